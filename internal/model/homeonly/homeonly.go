// Package homeonly decides which observations would give a home-only report away,
// and so must stay at home with it: those that repeat, retell, cite, withdraw or rule on one.
// It goes by what is held. A report that has yet to arrive keeps nothing at home, and [Exposing] says what it recalls when it does.
package homeonly

import (
	"encoding/json"
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

// Refers reports whether a shareable record speaks of others. Only those, and those that it Retells, can give one away.
func Refers(r *record.Record) bool {
	e := r.AsTold().Extra
	return !r.HomeOnly && (r.Value.Kind == record.Withdrawn || mayHoldID(r.Value.Text) ||
		e != nil && (e.Repeats != "" || e.Cites != "" || e.Ruling != "" || mayHoldID(e.Note) || mayHoldID(e.Bulletin)))
}

// Retells reports whether a shareable record tells a bulletin, which may so far be home-only.
func Retells(r *record.Record) bool { return !r.HomeOnly && isTelling(r) }

func isTelling(r *record.Record) bool { return r.Extra != nil && r.Extra.Bulletin != "" }

// NeedsCheck reports whether a record could give a home-only report away, and so must not be saved unchecked.
func NeedsCheck(r *record.Record) bool { return Refers(r) || Retells(r) }

// MayKeep reports whether Thing.Admit could keep a record at home, given which citations
// name a home-only record. It spares most records a look at their thing's history.
func MayKeep(r *record.Record, policy *verdict.Policy, atHome func(Citation) bool) bool {
	if r.HomeOnly || !atHome(Citation{Thing: r.Thing}) {
		return false
	}
	if Retells(r) && atHome(TellingsOf(r)) || Reassures(r, policy) && atHome(Citation{Withdrawals: WithdrawalsOf(r)}) {
		return true
	}
	hasSecrets := func(source string) bool { return atHome(Citation{Thing: r.Thing, Source: source}) }
	return Refers(r) && (hasSecrets(r.Teller.Source) || r.Extra != nil && (r.Extra.Ruling != "" || r.Extra.Bulletin != "") ||
		slices.ContainsFunc(referencesOf(r), func(ref record.Reference) bool {
			return isUnnamed(ref) || ref.ID != record.ID{} || ref.Network == r.Teller.Network && hasSecrets(ref.Source)
		}))
}

// Bearing counts the names of home-only records that could bear on a shareable record's lane. Records only accrue,
// so a decision to share it is out of date if the count has risen. A try of it that was kept at home always raises it.
func Bearing(r *record.Record, atHome func(Citation) bool) (n int) {
	var names []Citation
	if atHome(Citation{Thing: r.Thing}) {
		names = []Citation{{Thing: r.Thing}, {KeptTry: r.ID()}, {Thing: r.Thing, Source: r.Teller.Source}, {Withdrawals: WithdrawalsOf(r)}}
		if isTelling(r) {
			names = append(names, TellingsOf(r))
		}
	}
	if Refers(r) {
		names = append(names, Citations(r, false)...)
	}
	for _, name := range names {
		if atHome(name) {
			n++
		}
	}
	return n
}

func isUnnamed(ref record.Reference) bool { return ref.Network == record.Unnamed }

func referencesOf(r *record.Record) []record.Reference {
	if r = r.AsTold(); r.Extra == nil {
		return nil
	}
	return append(record.References(json.RawMessage(r.Extra.Repeats)), record.References(json.RawMessage(r.Extra.Cites))...)
}
