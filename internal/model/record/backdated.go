package record

import (
	"cmp"
	"encoding/json"
	"strconv"
	"strings"
)

// Backdated is set in a record's Confidence, by the store that stamps it, if the report says when its thing was seen,
// by an age or a date. Its sequence number then orders only the telling. Like the stamp, it is no part of the ID.
const Backdated = 1 << 7

// IsBackdated reports whether a stored confidence has that bit, and is not of a later format.
func IsBackdated(confidence uint8) bool { return confidence-Backdated <= 100 }

// Percent returns a stored confidence as its source gave it.
func Percent(confidence uint8) uint8 { return confidence &^ bit(IsBackdated(confidence), Backdated) }

// Doubt is the Confidence of a record that only says what may be so. It has no weight, ends nothing, and is never Backdated.
const Doubt = 101

// IsDoubt reports whether a stored confidence is that of a doubt.
func IsDoubt(confidence uint8) bool { return confidence == Doubt }

// A backdated record's ObservedAt is the date on which its thing was seen. The reading of a report with an age says only when
// it was told, so it is kept in Cites, round whatever the report cites. Every release that reads the mark then asks it for proof.
type telling struct {
	Reading int64           `json:"told_at_microseconds"`
	Cites   json.RawMessage `json:"cites,omitempty"`
}

const tellingPrefix = `{"told_at_microseconds":`

// Backdate marks a report that gave an age, or else a date.
func (r *Record) Backdate(aged bool) {
	if r.Confidence |= Backdated; aged && r.ObservedAt != NoReading {
		e := *cmp.Or(r.Extra, &Extra{})
		told := tellingPrefix + strconv.FormatInt(r.ObservedAt, 10)
		if e.Cites != "" {
			told += `,"cites":` + e.Cites
		}
		e.Cites, r.Extra, r.ObservedAt = told+"}", &e, NoReading
	}
}

// AsTold returns a record with its reading and its citations as its source gave them. Releases up to 0.2.0 stored that.
func (r *Record) AsTold() *Record {
	if r.Extra == nil || !IsBackdated(r.Confidence) || r.ObservedAt != NoReading {
		return r
	}
	var told telling
	if !strings.HasPrefix(r.Extra.Cites, tellingPrefix) || json.Unmarshal([]byte(r.Extra.Cites), &told) != nil {
		return r
	}
	given, e := *r, *r.Extra
	if given.ObservedAt, given.Extra, e.Cites = told.Reading, &e, string(told.Cites); e == (Extra{}) {
		given.Extra = nil
	}
	return &given
}
