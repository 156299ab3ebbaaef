package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"
)

// A Record is everything that the clients of one run sent and got back.
type Record struct {
	Networks []string
	Tag      string        // in the name of every source and thing of this run
	Alone    bool          // nobody else has written to these networks
	Patience time.Duration // the longest that service may stop
	Began    time.Time     // the wall clock at moment zero
	Load     Span
	Reports  []*Report
	Uploads  []*Upload
	Reads    []*Read
	Copies   []Copy
	Revoked  Revocation
	Codes    []Code
	Readings []Reading
	Faults   []Fault
	Troubles []string // nodes that crashed or never came back, and networks that never agreed
}

// A Name is what a source calls one of its observations.
type Name struct {
	Network string `json:"network"`
	Source  string `json:"source"`
	Boot    string `json:"boot"`
	Seq     int    `json:"seq"`
}

// Content is an observation as its source sends it.
type Content struct {
	Seq        int    `json:"seq"`
	Thing      string `json:"thing"`
	Attribute  string `json:"attribute"`
	Value      any    `json:"value,omitempty"`
	Withdrawn  bool   `json:"withdrawn,omitempty"`
	ObservedAt string `json:"observed_at,omitempty"`
	Confidence int    `json:"confidence,omitempty"`
	Note       string `json:"note,omitempty"`
	Location   any    `json:"location,omitempty"`
	Cites      string `json:"cites,omitempty"`
	Repeats    *Name  `json:"repeats,omitempty"`
	Bulletin   string `json:"bulletin,omitempty"`
	HomeOnly   bool   `json:"home_only,omitempty"`
}

func (c Content) firstHand() bool { return c.Repeats == nil && c.Bulletin == "" }

// A Teller is one boot of an enrolled source.
type Teller struct {
	Network   string `json:"network"`
	Source    string `json:"source"`
	Boot      string `json:"boot"`
	Authority string `json:"authority"`
	Level     string `json:"level"`
}

func (t Teller) name(seq int) Name { return Name{t.Network, t.Source, t.Boot, seq} }

// A Report is an observation that a client made, and every try at saving it.
type Report struct {
	Teller
	Content
	Top   bool // its level is its network's highest
	Made  Moment
	Tries []Try
}

// An Upload is a bulk source's batch of Count reports, numbered from First. The
// id in a try is a digest of all its ids.
type Upload struct {
	Teller
	First, Count int
	Made         Moment
	Tries        []Try
}

// A Try is one store's answer about one report or upload.
type Try struct {
	Span
	Store   string
	ID      string // set if it was saved
	Error   string
	Refused bool // for good
}

// saved returns when the client first heard that the report was saved.
func (r *Report) saved() (Moment, bool) {
	for _, try := range r.Tries {
		if try.ID != "" {
			return try.End, true
		}
	}
	return Moment{}, false
}

// A Row is an observation in a history, or an input of a verdict.
type Row struct {
	Teller
	Content
	ID       string     `json:"id"`
	Earliest *time.Time `json:"earliest"`
	Latest   *time.Time `json:"latest"`
	Era      string     `json:"era,omitempty"`
	Class    string     `json:"class,omitempty"`
	Weight   int64      `json:"weight,omitempty"`
	Role     string     `json:"role,omitempty"`

	FromSummary bool `json:"from_summary,omitempty"`
}

func (r Row) counted() bool { return r.Role == "supports" || r.Role == "opposes" }

// The kinds of read, named by their paths under /v1.
const (
	history = "observations"
	fact    = "fact"
	status  = "status"
	queue   = "contested"
)

// A Read is a read that was answered. A fact's 404 is an answer with no inputs.
type Read struct {
	Span
	Kind, Network, Store string
	Thing, Attribute     string // a history with no thing is the whole export
	Final                bool   // made after the networks had come to rest
	MayBeStale           bool
	Answer               Answer
}

func (r *Read) String() string {
	return fmt.Sprintf("%s %q %s at %s store %s, %v to %v", r.Kind, r.Thing, r.Attribute, r.Network, r.Store, r.Start.Real, r.End.Real)
}

// An Answer has the fields of every kind of read.
type Answer struct {
	Imports  map[string]Import `json:"imports"`
	Policy   string            `json:"policy_version"`
	Rows     []Row             `json:"inputs,omitempty"` // or a history's observations
	Rank     int               `json:"rank,omitempty"`
	Status   any               `json:"status,omitempty"` // a number in a 404
	Value    any               `json:"value,omitempty"`
	Counts   map[string]int    `json:"observations,omitempty"`
	Holdings string            `json:"holdings_digest,omitempty"`
	Picture  string            `json:"picture_digest,omitempty"`
	Joint    string            `json:"joint_digest,omitempty"`
	Facts    []Fact            `json:"facts,omitempty"`
	Next     string            `json:"next,omitempty"`
	HomeOnly bool              `json:"home_only,omitempty"`
	Hazard   bool              `json:"hazard,omitempty"`
	Clear    bool              `json:"clear,omitempty"`
	Reasons  []string          `json:"reasons,omitempty"`
	Position any               `json:"position,omitempty"`
	Stale    bool              `json:"stale,omitempty"`
	Tallies  map[string]*Tally `json:"tallies,omitempty"` // an export's bulk rows, by teller

	FromSummary bool `json:"from_summary,omitempty"`
}

// A Copy is the facts that a follower of the change feed ended with, and a fresh list of them.
type Copy struct {
	Network     string
	Kept, Fresh map[string]string
}

// A Revocation is a revoked source, and whether each of its stores refused its token at rest.
type Revocation struct {
	Teller
	Refuses map[string]bool
}

// A Code is an HTTP status that a path gave.
type Code struct {
	Path, Example string
	Status, Times int
}

// An Import is another network's last import point.
type Import struct {
	AsOf *time.Time `json:"as_of"`
	Era  string     `json:"era,omitempty"`
	Link string     `json:"link"`

	PictureAsOf *time.Time `json:"picture_as_of"`
	UrgentAsOf  *time.Time `json:"urgent_as_of"`
	PictureEra  string     `json:"picture_era,omitempty"`
	Summary     bool       `json:"summary,omitempty"`
}

// A Fact is an attribute of a thing.
type Fact struct {
	Thing     string `json:"thing"`
	Attribute string `json:"attribute"`
}

// A Reading is an answer to GET /v1/time.
type Reading struct {
	Span
	Network, Store   string
	Era              string
	Earliest, Latest time.Time
}

// A Fault is a harm, from when it had taken effect until its undoing began. An
// outage is one that leaves Target without a majority, and lasts until every
// store is back.
type Fault struct {
	Span
	Kind, Target, Detail string
	Held                 bool // kept up until every network had written and read under it
	Outage               bool
}

func (r *Record) summary() string {
	kinds := map[string]int{}
	for _, f := range r.Faults {
		kinds[f.Kind]++
	}
	var faults []string
	for _, kind := range slices.Sorted(maps.Keys(kinds)) {
		faults = append(faults, fmt.Sprint(kinds[kind], " ", kind))
	}
	bulk := 0
	for _, u := range r.Uploads {
		bulk += u.Count
	}
	return fmt.Sprintf("%d networks, %d observations and %d in bulk, %d reads, %d faults (%s)",
		len(r.Networks), len(r.Reports), bulk, len(r.Reads), len(r.Faults), strings.Join(faults, ", "))
}

// text is v as JSON, by which contents are compared and shown.
func text(v any) string {
	b, err := json.Marshal(v)
	if err != nil {
		panic(err) // every value here came from JSON or is a plain literal
	}
	return string(b)
}

func writeJSON(path string, v any) error { return os.WriteFile(path, []byte(text(v)), 0o600) }

func readJSON(path string, v any) error {
	b, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(b, v); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}
