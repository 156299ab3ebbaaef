package summarysync

import (
	"errors"
	"slices"
	"testing"

	"example.org/entente/internal/model/watermark"
)

func (r *replica) standingOf(Key) Standing { return r.known }

// bequeath returns the things whose warnings the replica saves.
func (r *replica) bequeath() (things []string) {
	r.must(r.Bequeath(key, r.standingOf, func(warnings []Warning) error {
		for _, w := range warnings {
			things = append(things, w.Fact.Thing)
		}
		return nil
	}))
	slices.Sort(things)
	return things
}

func TestAForsakenSummaryShowsItsHazardsUntilTheyAreSaved(t *testing.T) {
	for name, befall := range map[string]func(*replica){
		"its key is stolen":          func(r *replica) { r.stolen = true },
		"its origin leaves":          func(r *replica) { r.left = true },
		"the import point passes it": func(r *replica) { r.known.Imported = at(slackMS + 7) },
		"a later one has less": func(r *replica) {
			less := r.opening(All, 0, 2)
			less.At = at(60_000)
			r.keep(less)
		},
	} {
		r := newReplica(t)
		r.keep(r.opening(All, 0, 3))
		r.keep(r.patch(6)) // which ends the closure of the second road
		if r.claims(6, 6, true); len(r.bequeath()) > 0 {
			t.Fatal("a summary that stands has left doubts")
		}
		befall(r)
		full := errors.New("the disk is full")
		err := r.Bequeath(key, r.standingOf, func([]Warning) error { return full })
		if got, _ := r.Look(key, r.known); !errors.Is(err, full) || !got.Summary || got.All != (watermark.Point{}) || !r.verdict(bridge).Hazard {
			t.Errorf("when %s and nothing is saved, it claims %+v, shows %v and says %v", name, got, r.verdict(bridge).Value, err)
		}
		if saved := r.bequeath(); !slices.Equal(saved, []string{bridge, roads[0]}) || r.verdict(bridge).Hazard || len(r.bequeath()) > 0 {
			t.Errorf("when %s, it saves %q and then shows %v", name, saved, r.verdict(bridge).Value)
		}
	}
}

func TestAHazardWhoseRecordHasComeLeavesNoDoubt(t *testing.T) {
	r := newReplica(t)
	r.keep(r.opening(All, 0, 8))
	r.receive(0, 6) // with an earlier closure of the second road, and its end
	r.left = true
	if saved := r.bequeath(); !slices.Equal(saved, roads[1:]) {
		t.Errorf("it saves %q", saved)
	}
}

// A cut can have records that were saved just after its point, so those may still be on their way.
func TestAPointThatHasOnlyJustReachedASummaryLeavesNoDoubt(t *testing.T) {
	for _, imported := range []watermark.Point{at(6), at(7), at(slackMS)} {
		r := newReplica(t)
		r.keep(r.opening(All, 0, 6))
		r.known.Imported = imported
		if saved := r.bequeath(); len(saved) > 0 || !r.verdict(bridge).Hazard {
			t.Errorf("at %d, it saves %q and shows %v", imported.MS, saved, r.verdict(bridge).Value)
		}
		r.receive(0, 6)
		if got, _ := r.Look(key, r.known); got.Summary || len(r.bequeath()) > 0 {
			t.Errorf("once its records have come, it claims %+v", got)
		}
	}
}
