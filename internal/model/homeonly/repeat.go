package homeonly

import (
	"encoding/json"

	"entente/internal/record"
)

// Vouched is the originals, bulletins and lists of weighed inputs, that a batch's sender knows to be
// shareable. They need not have arrived. Each is in the form that a record holds.
type Vouched map[string]bool

// Add vouches for what a record repeats, tells or weighs.
func (v *Vouched) Add(r *record.Record) {
	if *v == nil {
		*v = Vouched{}
	}
	if r.Extra != nil {
		(*v)[lineageOf(r)] = true
	}
}

func lineageOf(r *record.Record) string { return r.Extra.Repeats + r.Extra.Bulletin + r.Extra.Ruling }

// Covers reports whether what a record repeats, tells or weighs is vouched for.
func (v Vouched) Covers(r *record.Record) bool {
	return r.Extra != nil && v[lineageOf(r)]
}

// Original returns the report of its own network that a record repeats, unless its sender vouches for it.
func (v Vouched) Original(r *record.Record) (original record.Reference, ok bool) {
	if r.Extra == nil || r.Extra.Repeats == "" || v.Covers(r) {
		return original, false
	}
	err := json.Unmarshal([]byte(r.Extra.Repeats), &original)
	return original, err == nil && original.Network == r.Teller.Network
}

// unheard returns a record's Original if the thing does not have it. It has yet to arrive,
// or is on another thing, and either way may be home-only.
func (t *Thing) unheard(r *record.Record) (record.Reference, bool) {
	original, ok := t.Vouched.Original(r)
	_, held := t.reports[original]
	return original, ok && !held
}

func isTelling(r *record.Record) bool { return r.Extra != nil && r.Extra.Bulletin != "" }

// Retells reports whether a shareable record tells a bulletin, which may so far be home-only.
func Retells(r *record.Record) bool { return !r.HomeOnly && isTelling(r) }

// A telling is of a bulletin on one attribute.
type telling struct{ bulletin, attribute string }

// retellsHome reports whether a record's bulletin has so far been told only at home.
// A sender that vouches for it publishes it.
func (t *Thing) retellsHome(r *record.Record) bool {
	return isTelling(r) && t.tellings[telling{r.Extra.Bulletin, r.Attribute}].onlyHome() && !t.Vouched.Covers(r)
}
