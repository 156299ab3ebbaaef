package answer

import (
	"encoding/json"
	"time"

	"example.org/entente/internal/model/record"
)

// Flags on a report that need no verdict to tell.
const (
	FlagTwin       = "twin"       // a different report has the same source, boot and seq
	FlagUnreadable = "unreadable" // of a later format, so stored but given no weight
	FlagBackdated  = "backdated"  // told with an age or a date, so its seq does not say when it was seen
)

// An Observation is one report as it was sent, with its origin and stamp.
type Observation struct {
	Key
	Value *record.Value `json:"value,omitempty"`
	// Hazard is not part of the report, so only a fact's history has it.
	Hazard bool `json:"hazard,omitempty" doc:"In a fact's history: the treaty in force counts the value as a danger."`
	Provenance
	Note     string          `json:"note,omitempty"`
	Location json.RawMessage `json:"location,omitempty"`
}

// ObservationOf returns r as readers see it.
func ObservationOf(r *record.Record) Observation {
	o := Observation{Key: Key{r.Thing, r.Attribute}, Value: ValueOf(r.Value), Provenance: ProvenanceOf(r, r.ID())}
	if r.Extra != nil {
		o.Note, o.Location = r.Extra.Note, rawJSON(r.Extra.Location)
	}
	if r.Value.Kind > record.Withdrawn || r.Extra != nil && r.Extra.Unknown != "" {
		o.Flags = append(o.Flags, FlagUnreadable)
	}
	if record.IsBackdated(r.Confidence) {
		o.Flags = append(o.Flags, FlagBackdated)
	}
	return o
}

// ValueOf returns v, or nil if it is a withdrawal or unreadable.
func ValueOf(v record.Value) *record.Value {
	if v.Kind >= record.Withdrawn {
		return nil
	}
	return &v
}

// ProvenanceOf returns the provenance of r, whose ID is id.
func ProvenanceOf(r *record.Record, id record.ID) Provenance {
	r, t := r.AsTold(), r.Teller
	p := Provenance{
		ID: id, Network: t.Network, Authority: t.Authority, Source: t.Source, Level: t.Level, Boot: t.Boot, Seq: r.Seq,
		Witness: t.WitnessName, Era: r.Stamp.Era.Name(), Confidence: record.Percent(r.Confidence), Withdrawn: r.Value.Kind == record.Withdrawn, HomeOnly: r.HomeOnly,
	}
	if p.Doubt = record.IsDoubt(r.Confidence); p.Doubt {
		p.Confidence = 0
	}
	p.Earliest, p.Latest = r.Stamp.Labels()
	// RFC 3339 cannot spell other years, and a partner's record may hold any reading.
	if at := time.UnixMicro(r.ObservedAt).UTC(); r.ObservedAt != record.NoReading && 0 <= at.Year() && at.Year() <= 9999 {
		p.ObservedAt = &at
	}
	if e := r.Extra; e != nil {
		until, cites := record.CutUntil(e.Cites)
		p.Repeats, p.Cites, p.Until, p.Bulletin = rawJSON(e.Repeats), rawJSON(cites), until.Time(), e.Bulletin
		if weighed, ok := record.Weighed(e.Ruling); ok {
			lasts, _ := record.Lasts(e.Ruling)
			p.Ruling = &Ruling{Weighed: weighed, Lasts: int64(lasts / time.Second), Treaty: record.MadeUnder(e.Ruling)}
		}
	}
	return p
}

// StoredConfidence returns the confidence as a record has it, but for the mark of a backdated one.
func (p *Provenance) StoredConfidence() uint8 {
	if p.Doubt {
		return record.Doubt
	}
	return p.Confidence
}

// rawJSON passes stored JSON through. A partner's record may hold anything
// there; that is shown as a string, so that one record cannot spoil an answer.
func rawJSON(stored string) json.RawMessage {
	if stored == "" {
		return nil
	}
	if b := []byte(stored); json.Valid(b) {
		return b
	}
	quoted, _ := json.Marshal(stored) // a string always encodes
	return quoted
}
