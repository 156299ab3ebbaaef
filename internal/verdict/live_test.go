package verdict_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"entente/internal/record"
	"entente/internal/timeline"
	"entente/internal/verdict"
)

func claimsOf(records []record.Record) (claims []verdict.Claim, idOf func(int) record.ID) {
	for i := range records {
		claims = append(claims, verdict.ClaimOf(&records[i]))
	}
	return claims, func(i int) record.ID { return records[i].ID() }
}

func (w *world) entries(p *verdict.Policy, records []record.Record, all bool) []verdict.Entry {
	claims, idOf := claimsOf(records)
	return sharedJudge.Entries(p, w.thing, w.attribute, claims, idOf, all)
}

// sameAsWhole compares the verdict on some entries with that on all the claims.
func (w *world) sameAsWhole(entries []verdict.Entry, records []record.Record) error {
	want := w.decide(records)
	claims, idOf := claimsOf(records)
	got := sharedJudge.DecideEntries(w.policy, w.thing, w.attribute, claims, idOf, entries)
	for i, e := range entries {
		if a, b := got.Inputs[i], want.Inputs[e.Claim]; a.Weight != b.Weight || a.Role != b.Role {
			return fmt.Errorf("claim %d is %v at %d", e.Claim, a.Role, a.Weight)
		}
	}
	if gist(got) != gist(want) || got.Rank != want.Rank || got.Reasons != want.Reasons {
		return fmt.Errorf("the entries give %s, rank %d for %v", gist(got), got.Rank, got.Reasons.Names())
	}
	return nil
}

// Each network finds its live entries from its own claims and documents alone, as it must during a cut.
func TestEachNetworksLiveEntriesGiveTheWholesVerdict(t *testing.T) {
	eachWorld(t, func(w *world, records []record.Record) error {
		slices.SortFunc(records, func(a, b record.Record) int {
			return cmp.Or(record.CompareTellers(a.Teller, b.Teller), record.Compare(&a, &b))
		})
		records = slices.CompactFunc(records, func(a, b record.Record) bool { return a.Sum() == b.Sum() })
		whole, from := w.entries(w.policy, records, false), 0
		var summary []verdict.Entry
		for _, network := range networks {
			own := slices.DeleteFunc(slices.Clone(records), func(r record.Record) bool { return r.Teller.Network != network })
			atHome := w.with(func(b *verdict.Basis) {
				b.Revoked = slices.DeleteFunc(slices.Clone(b.Revoked), func(s verdict.Source) bool { return s.Network != network })
				b.Order = timeline.NewOrder(timeline.Evidence{
					Crossings: slices.DeleteFunc(slices.Clone(w.evidence.Crossings), func(c timeline.Crossing) bool { return c.A.Network != network || c.B.Network != network }),
					Caps:      slices.DeleteFunc(slices.Clone(w.evidence.Caps), func(c timeline.Cap) bool { return c.Era.Network != network }),
				})
			})
			for _, e := range w.entries(atHome, own, false) {
				e.Claim += from
				if at := slices.IndexFunc(whole, func(o verdict.Entry) bool { return o.Claim == e.Claim }); at >= 0 {
					e.TakeEcho(whole[at])
				}
				summary = append(summary, e)
			}
			from += len(own)
		}
		return w.sameAsWhole(summary, records)
	})
}

// With one era in each network, and crossings that agree, a report is later than all that the ones it covers are later than.
func TestColdEntriesChangeNothing(t *testing.T) {
	cold := 0
	eachWorld(t, func(w *world, records []record.Record) error {
		for i := range records {
			records[i].Stamp.Era = 1
		}
		w.policy = w.with(func(b *verdict.Basis) {
			w.evidence.Crossings = slices.DeleteFunc(w.evidence.Crossings, func(c timeline.Crossing) bool { return c.Earliest > c.Back })
			b.Order = timeline.NewOrder(w.evidence)
		})
		all := w.entries(w.policy, records, true)
		cold += len(all) - len(w.entries(w.policy, records, false))
		return w.sameAsWhole(all, records)
	})
	if cold == 0 {
		t.Error("no entry was cold")
	}
}
