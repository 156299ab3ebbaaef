package homeonly

import (
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

// NameOf returns the name by which others repeat or cite a record.
func NameOf(r *record.Record) Citation {
	return Citation{Source: r.Teller.Source, Boot: r.Teller.Boot, Seq: r.Seq}
}

// Exposing takes the records of a thing, and the names of some of a network's home-only reports. It returns the ids of the shareable records
// that are to be recalled: those that repeat or cite such a report, or a record that stays at home for that. It also reports whether
// any shareable record gives one away, as do an earlier try and those for which isRecallable fails.
func Exposing(policy *verdict.Policy, network string, history []record.Record, originals []Citation) (recall []record.ID, exposed bool) {
	linked := slices.ContainsFunc(history, func(r record.Record) bool { return record.IsLink(r.Attribute) })
	weighed := weighedIn(history)
	history = slices.DeleteFunc(slices.Clone(history), func(r record.Record) bool { return r.Teller.Network != network })
	shared := map[Citation]bool{}
	for i := range history {
		if r := &history[i]; !r.HomeOnly {
			shared[NameOf(r)] = true
		}
	}
	secret := map[Citation]bool{}
	for _, name := range originals {
		secret[name], exposed = !shared[name], exposed || shared[name]
	}
	speaks := func(r *record.Record) bool {
		return slices.ContainsFunc(Citations(r, true), func(c Citation) bool { return secret[c] })
	}
	for grown := true; grown; {
		grown = false
		for i := range history {
			if r := &history[i]; r.HomeOnly && !secret[NameOf(r)] && !shared[NameOf(r)] && speaks(r) {
				secret[NameOf(r)], secret[Citation{ID: r.ShareableID()}], grown = true, true, true
			}
		}
	}
	for i := range history {
		if r := &history[i]; !r.HomeOnly && speaks(r) {
			// A notice that is owed under another id could not be saved first.
			if exposed = true; isRecallable(r, policy) && !weighed[r.ID()] && (!linked || !isClaim(r)) {
				recall = append(recall, r.ID())
			}
		}
	}
	return recall, exposed
}

// weighedIn returns the ids that some records' rulings name. A twin has another, and would reopen such a ruling, in the past too.
func weighedIn(history []record.Record) map[record.ID]bool {
	weighed := map[record.ID]bool{}
	for i := range history {
		if e := history[i].Extra; e != nil {
			ids, _ := record.Weighed(e.Ruling)
			for _, id := range ids {
				weighed[id] = true
			}
		}
	}
	return weighed
}

// isRecallable reports whether no partner can be the less cautious for a record's recall. A ruling or a link that went missing could open
// what it had closed. An all-clear may have crossed just before a cut, and whatever ends it must then be sent as if it had.
func isRecallable(r *record.Record, policy *verdict.Policy) bool {
	return (r.Extra == nil || r.Extra.Ruling == "") && !record.IsLink(r.Attribute) && !Reassures(r, policy)
}
