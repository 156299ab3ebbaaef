// Package intake is what a source sends and what it is told back: the shape of a
// batch, its JSON and compact encodings, its limits, and the checks that turn an
// observation into a record. It is pure, and shared by the server and the client.
package intake

import (
	"encoding/json"
	"fmt"
	"time"

	"example.org/entente/internal/model/record"
)

// Limits on a batch. Lengths are in bytes.
const (
	MaxBody     = 32 << 20 // a request
	MaxRows     = 100_000  // observations in a batch
	MaxName     = 256      // a source, authority, level, network, boot, witness or attribute
	MaxThing    = 1024     // a thing or a bulletin
	MaxText     = 64 << 10 // a value, a note or cites
	MaxLocation = 1 << 20
	MaxWeighed  = 50_000 // inputs that one ruling names
	MaxDepth    = 16     // nesting of a location
)

// UnknownTime is the time token of a batch whose observations may have waited for any time, as in a broker's backlog.
const UnknownTime = "unknown"

// A Header is what all observations of a batch share.
type Header struct {
	Boot        string    `json:"boot" doc:"Names one life of the device's numbering and clock. Any text."`
	SentAt      time.Time `json:"sent_at,omitzero" doc:"The device's clock when it sent the batch."`
	TimeToken   string    `json:"time_token,omitzero" doc:"A token that the device held before it made any observation in the batch, or the word unknown if they may be of any age."`
	TimeTokenAt time.Time `json:"time_token_at,omitzero" doc:"The device's clock when it received that token."`
	Steady      bool      `json:"steady,omitzero" doc:"The device's clock never steps within this boot."`
	Exact       bool      `json:"exact_names,omitzero" doc:"Save every thing and attribute under the very bytes sent, even where the network spells it otherwise."`
	Accuracy    float64   `json:"accuracy_seconds,omitzero" doc:"For imports: every observed_at is a date and time that is right to within this many seconds. The stamp holds it if either the sender's clock or the network's is right."`
}

// A Batch is one request to save observations.
type Batch struct {
	Header
	Observations []Observation `json:"observations"`
}

// An Observation is one report, as its source sends it.
type Observation struct {
	Seq        uint64          `json:"seq" doc:"Rises with each report of this boot."`
	Thing      string          `json:"thing" doc:"Any text. A prefix before a slash is the thing's kind."`
	Attribute  string          `json:"attribute"`
	Value      record.Value    `json:"value" required:"false" doc:"A string, number or boolean. Required unless withdrawn."`
	ObservedAt time.Time       `json:"observed_at,omitzero" doc:"The device's clock when it made the observation."`
	Dated      bool            `json:"dated,omitzero" doc:"observed_at is a date from some other clock than the sender's. It can only make the report older than it would be without one."`
	Age        float64         `json:"age_seconds,omitzero" minimum:"0" doc:"The thing was seen this long before the observation was made, to within a tenth: as for a radio message that is typed in late."`
	Until      time.Time       `json:"until,omitzero" doc:"When the value is expected to end, by the network's clock. The fact is overdue from then, and no longer clear. A hazard stands all the same."`
	Witness    string          `json:"witness,omitzero" doc:"Who or what, behind this source, saw it: such as one sensor. One witness's report never replaces another's."`
	Confidence int             `json:"confidence,omitzero" minimum:"1" maximum:"100" doc:"In percent. A number with a decimal point, up to 1.0, is read as a fraction."`
	Doubt      bool            `json:"doubt,omitzero" doc:"The sender cannot tell whether this is the newest word. It has no weight and ends nothing, and queues the fact if that shows otherwise."`
	Withdrawn  bool            `json:"withdrawn,omitzero" doc:"The source takes back its claim on this fact."`
	HomeOnly   bool            `json:"home_only,omitzero" doc:"Never leaves this network."`
	Shareable  bool            `json:"shareable,omitzero" doc:"The sender knows that what this repeats, tells or weighs may leave the network, though the network cannot tell."`
	Note       string          `json:"note,omitzero"`
	Location   json.RawMessage `json:"location,omitzero" doc:"A GeoJSON geometry, in longitude and latitude."`
	Cites      json.RawMessage `json:"cites,omitzero" doc:"What this first-hand report refers to: an id, a reference as in repeats, free text, or a list of them."`
	Bulletin   string          `json:"bulletin,omitzero" doc:"The outside message that this report retells."`
	Repeats    *Reference      `json:"repeats,omitzero" doc:"The observation that this report retells."`
	Ruling     *Ruling         `json:"ruling,omitzero" doc:"Makes this a ruling. Give the reason in note."`
	Follows    *uint64         `json:"follows,omitzero" doc:"The highest seq that the sender has had saved on this fact under this witness, or 0. The report is not saved while its device has a higher one there that the batch lacks: a clone of the sender made that."`
	Unanswered []Own           `json:"unanswered,omitzero" maxItems:"64" doc:"With follows: the sender's own reports on this fact that the batch lacks, and that a refusal has named. They are not taken for a clone's."`

	share   bool          // its confidence came as a fraction of 1
	cutNote bool          // its note was not UTF-8
	spelt   *record.Extra // as sent, where Record has respelt it
}

// A Reference names an observation by who said it.
type Reference struct {
	Network string `json:"network"`
	Source  string `json:"source"`
	Boot    string `json:"boot"`
	Seq     uint64 `json:"seq"`
	Witness string `json:"witness,omitzero" doc:"The witness that it named, if any."`
}

// A Ruling names the inputs that its author weighed.
type Ruling struct {
	Weighed []record.ID `json:"weighed"`
}

// A FieldError is input that will never be accepted as it is.
type FieldError struct {
	Field, Problem string
}

func (e *FieldError) Error() string { return e.Field + ": " + e.Problem }

func bad(field, format string, args ...any) error {
	return &FieldError{field, fmt.Sprintf(format, args...)}
}

// ErrTooManyRows means that a batch is to be split.
var ErrTooManyRows = bad("observations", "more than %d in one batch", MaxRows)

// A Reader yields the observations of an encoded batch, one at a time.
type Reader struct {
	Header
	Count   int
	Version byte // of the compact encoding, or 0 for JSON
	// Next fills in the next observation, which has yet to be checked. A
	// *FieldError spoils only that observation; any other error, the batch.
	Next func(*Observation) error
	// Rewind has Next begin again.
	Rewind func()
}
