package verdict_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

// forge gives tessaly a theft, after which some of its eras are sound.
func (w *world) forge() (sound []record.Era) {
	for era := range record.Era(w.eras) {
		if w.IntN(3) == 0 {
			sound = append(sound, 1+era)
		}
	}
	w.policy = w.with(func(b *verdict.Basis) {
		b.Overdrawn, b.Forged = nil, []verdict.Forged{{Network: "tessaly", Sound: sound}}
	})
	return sound
}

func TestOnlyTheHazardsCountOfAnEraThatMayHoldForgeries(t *testing.T) {
	t.Parallel()
	eachWorld(t, func(w *world, records []record.Record) error {
		sound := w.forge()
		suspect := func(r *record.Record) bool {
			return r.Teller.Network == "tessaly" && !slices.Contains(sound, r.Stamp.Era)
		}
		for i, in := range w.decide(records).Inputs {
			r := &records[i]
			if counts := in.Role.Counted() || in.Role == verdict.RoleRuling; counts && suspect(r) && !w.policy.Rule(w.thing, w.attribute).Sense(r.Value).Warns() {
				return fmt.Errorf("%d counts, though only %v are sound", i, sound)
			}
		}
		like := w.with(func(b *verdict.Basis) { b.Forged = nil })
		if some(records, suspect) {
			if some(records, func(r *record.Record) bool { return r.Teller.Network == "tessaly" && !suspect(r) || w.revoked(r) }) {
				return nil
			}
			like = w.with(func(b *verdict.Basis) { b.Forged, b.Overdrawn = nil, []string{"tessaly"} })
		}
		return errors.Join(w.sameOutcome(records, like, records), w.sameOutcome(records, w.policy, pruned(records)))
	})
}

func TestRowsOfAForgedNetworkGiveTheWholeMerge(t *testing.T) {
	t.Parallel()
	eachFederation(t, func(m *merge, records []record.Record) error {
		m.forge()
		return m.endsAsTheWholeMerge(records)
	})
}
