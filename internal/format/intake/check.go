package intake

import (
	"bytes"
	"fmt"
	"math"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
)

// maxSeconds is a year. A vaguer time, or a greater age, bounds nothing of use.
const maxSeconds = 366 * 24 * 60 * 60

// Check returns a *FieldError if no batch with this header can be saved. Clock
// readings and the time token are never a reason.
func (h *Header) Check() error {
	if !(0 <= h.Accuracy && h.Accuracy <= maxSeconds) {
		return bad("accuracy_seconds", "must be between 0 and %d", maxSeconds)
	}
	if h.Boot == record.AcknowledgementBoot {
		return bad("boot", "is kept for POST /v1/acknowledgements")
	}
	return CheckName("boot", h.Boot, MaxName)
}

// CheckName returns a *FieldError unless s is 1 to limit bytes of UTF-8.
func CheckName(field, s string, limit int) error {
	if s == "" {
		return bad(field, "is required")
	}
	return checkText(field, s, limit)
}

// CheckThing returns a *FieldError unless s can name a thing.
func CheckThing(s string) error {
	if s != "" && s[0] == 0 {
		return bad("thing", "must not start with a NUL character")
	}
	return CheckName("thing", s, MaxThing)
}

func checkText(field, s string, limit int) error {
	if len(s) > limit {
		return tooLong(field, len(s), limit)
	}
	if !utf8.ValidString(s) {
		return bad(field, "is not valid UTF-8")
	}
	return nil
}

func tooLong(field string, size, limit int) error {
	return bad(field, "is %d bytes long; the limit is %d", size, limit)
}

// Check returns a *FieldError if a store would refuse the observation.
func (o *Observation) Check() error { return new(*o).Record(new(record.Record)) }

// Record checks the observation and writes it to r, leaving the teller and stamp unset.
// What it has mended or respelt, Warnings and Verbatim then tell.
func (o *Observation) Record(r *record.Record) error {
	if err := CheckThing(o.Thing); err != nil {
		return err
	}
	if err := CheckName("attribute", o.Attribute, MaxName); err != nil {
		return err
	}
	if record.IsLink(o.Attribute) {
		return bad("attribute", "must not start with %q; to link ids, use /v1/same", record.LinkPrefix)
	}
	if o.Confidence < 0 || o.Confidence > 100 {
		return errConfidence
	}
	if !(0 <= o.Age && o.Age <= maxSeconds) {
		return bad("age_seconds", "must be between 0 and %d", maxSeconds)
	}
	if err := checkText("witness", o.Witness, MaxName); err != nil {
		return err
	}
	value, err := o.value()
	if err != nil {
		return err
	}
	*r = record.Record{
		Thing: o.Thing, Attribute: o.Attribute, Seq: o.Seq, Value: value,
		ObservedAt: Reading(o.ObservedAt), Confidence: uint8(o.Confidence), HomeOnly: o.HomeOnly,
	}
	if o.Doubt {
		if err := o.checkDoubt(); err != nil {
			return err
		}
		r.Confidence = record.Doubt
	}
	if o.hasExtra() {
		r.Extra, err = o.extra()
	}
	return err
}

func (o *Observation) checkDoubt() error {
	if o.Confidence != 0 || o.Repeats != nil || o.Ruling != nil {
		return bad("doubt", "has no weight, so it cannot have confidence, repeats or ruling")
	}
	if edition, _ := record.EditionOf(o.Bulletin); o.Bulletin != "" && !edition.OfFeed() {
		return bad("doubt", "can name only a bulletin that is the edition of a list, as in ISSUER:FEED@20270102T120000Z")
	}
	return nil
}

var errConfidence = bad("confidence", "must be a number from 1 to 100")

// Reading returns a device's clock reading in Unix microseconds. One that is
// missing, or that RFC 3339 could not spell, is record.NoReading.
func Reading(t time.Time) int64 {
	const year0, year10000 = -62167219200, 253402300800
	if s := t.Unix(); t.IsZero() || s < year0 || s >= year10000 {
		return record.NoReading
	}
	return t.UnixMicro()
}

func (o *Observation) value() (record.Value, error) {
	switch v := o.Value; {
	case o.Withdrawn && v != record.Value{}:
		return v, bad("value", "must be left out of a withdrawal")
	case o.Withdrawn:
		return record.Value{Kind: record.Withdrawn}, nil
	case v.Kind >= record.Withdrawn:
		return v, errValue
	case !v.Canonical():
		return v, bad("value", "number has more than %d digits, or an exponent beyond ±%d", record.MaxDigits, record.MaxExp)
	default:
		return v, checkText("value", v.Text, MaxText)
	}
}

var errValue = bad("value", `must be a string, number or boolean (to take a claim back, send "withdrawn": true)`)

func (o *Observation) hasExtra() bool {
	return o.Note != "" || len(o.Location) > 0 || len(o.Cites) > 0 || o.Bulletin != "" || o.Repeats != nil || o.Ruling != nil || !o.Until.IsZero()
}

func (o *Observation) extra() (_ *record.Extra, err error) {
	e := record.Extra{Note: o.Note, Bulletin: o.Bulletin}
	if len(o.Note) > MaxText {
		return nil, tooLong("note", len(o.Note), MaxText)
	}
	if !utf8.ValidString(o.Note) {
		e.Note, o.cutNote = strings.ToValidUTF8(o.Note, string(utf8.RuneError)), true
	}
	if err = checkText("bulletin", o.Bulletin, MaxThing); err != nil {
		return nil, err
	}
	point, cites := plainPoint(o.Location), plainCites(o.Cites)
	if point {
		e.Location = string(o.Location)
	} else if e.Location, err = compactJSON("location", o.Location, MaxLocation, checkLocation); err != nil {
		return nil, err
	}
	if cites {
		e.Cites = string(o.Cites)
	} else if e.Cites, err = compactJSON("cites", o.Cites, MaxText, checkCites); err != nil {
		return nil, err
	}
	if until, fits := record.UntilOf(o.Until); fits {
		e.Cites = until.AddTo(e.Cites)
	} else if !o.Until.IsZero() {
		return nil, bad("until", "must be in the years 1970 to 2105; leave it out if there is no end")
	}
	if o.Repeats != nil {
		if err = o.Repeats.check("repeats"); err != nil {
			return nil, err
		}
		b, _ := json.Marshal(o.Repeats) // checked text always encodes
		e.Repeats = string(b)
	}
	if o.Ruling != nil {
		if n := len(o.Ruling.Weighed); n == 0 || n > MaxWeighed {
			return nil, bad("ruling.weighed", "must name 1 to %d inputs", MaxWeighed)
		}
		if o.Repeats != nil || o.Bulletin != "" {
			return nil, bad("ruling", "is first-hand, so it cannot have repeats or bulletin")
		}
		e.Ruling = record.NewRuling(o.Ruling.Weighed)
	}
	spelt := e
	if !point && e.Location != "" {
		e.Location = canonical(e.Location)
	}
	if !cites && e.Cites != "" {
		e.Cites = canonical(e.Cites)
	}
	if e.Cites == "[]" {
		e.Cites = ""
	}
	if e != spelt {
		o.spelt = new(spelt)
	}
	if e == (record.Extra{}) {
		return nil, nil
	}
	return &e, nil
}

// Retell makes the observation that of a source which sees nothing for itself. If it
// does not say what it retells, it repeats an original that nobody can name.
func (o *Observation) Retell() error {
	if o.Ruling != nil {
		return bad("ruling", "a source that only retells cannot rule")
	}
	if o.Repeats == nil && o.Bulletin == "" {
		o.Doubt = false // a repeat has no weight either
		o.Repeats = &Reference{Network: record.Unnamed, Source: record.Unnamed, Boot: record.Unnamed}
	}
	return nil
}

// Warnings returns what was odd in how the observation was sent.
func (o *Observation) Warnings() (warnings []string) {
	if o.share {
		warnings = append(warnings, fmt.Sprintf("confidence: is in percent, so this fraction was read as %d", o.Confidence))
	} else if o.Confidence == 1 {
		warnings = append(warnings, "confidence: is in percent, so 1 weighs almost nothing; for certainty, send 100")
	}
	if o.cutNote {
		warnings = append(warnings, "note: had a broken character, which was replaced")
	}
	return warnings
}

// compactJSON returns raw without spaces between tokens, or "" for none or null.
func compactJSON(field string, raw []byte, limit int, check func(jsontext.Value) error) (string, error) {
	if len(raw) == 0 {
		return "", nil
	}
	v := jsontext.Value(bytes.Clone(raw))
	if err := v.Compact(jsontext.AllowInvalidUTF8(false), jsontext.AllowDuplicateNames(false)); err != nil {
		return "", explain(field, err)
	}
	if v.Kind() == 'n' {
		return "", nil
	}
	if len(v) > limit {
		return "", tooLong(field, len(v), limit)
	}
	return string(v), check(v)
}

func (r *Reference) check(field string) error {
	for _, name := range [...][2]string{{"network", r.Network}, {"source", r.Source}, {"boot", r.Boot}} {
		if err := CheckName(field+"."+name[0], name[1], MaxName); err != nil {
			return err
		}
	}
	return checkText(field+".witness", r.Witness, MaxName)
}

func checkCites(v jsontext.Value) error {
	items := []jsontext.Value{v}
	if v.Kind() == '[' {
		items = nil
		if err := json.Unmarshal(v, &items); err != nil {
			return explain("cites", err)
		}
	}
	for _, item := range items {
		switch item.Kind() {
		case '"':
		case '{':
			var r Reference
			if err := json.Unmarshal(item, &r, strict); err != nil {
				return explain("cites", err)
			}
			if err := r.check("cites"); err != nil {
				return err
			}
		default:
			return bad("cites", "must be a string, a reference (network, source, boot, seq), or a list of them")
		}
	}
	return nil
}

// Times returns what the sender says of when it made an observation of the batch.
func (h *Header) Times(o *Observation) timeline.DeviceTimes {
	return timeline.DeviceTimes{
		Steady: h.Steady, TokenAt: h.TimeTokenAt, ObservedAt: Instant(Reading(o.ObservedAt)), SentAt: h.SentAt,
		Accuracy: milliseconds(h.Accuracy), Dated: o.Dated, Age: milliseconds(o.Age),
	}
}

// milliseconds rounds up.
func milliseconds(seconds float64) time.Duration {
	return time.Duration(math.Ceil(seconds*1000)) * time.Millisecond
}
