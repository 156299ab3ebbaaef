package summarysync

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/storage/picture"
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
		if saved := r.bequeath(); !slices.Equal(saved, []string{bridge, roads[0], roads[1]}) || r.verdict(bridge).Hazard || len(r.bequeath()) > 0 {
			t.Errorf("when %s, it saves %q and then shows %v", name, saved, r.verdict(bridge).Value)
		}
	}
}

func TestAHazardWhoseRecordHasComeLeavesNoDoubt(t *testing.T) {
	r := newReplica(t)
	r.keep(r.opening(All, 0, 8))
	r.receive(0, 6) // with the first road's closure, and an earlier one of the second road, and its end
	r.left = true
	if saved := r.bequeath(); !slices.Equal(saved, []string{bridge, roads[1]}) {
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

// The origin's time began anew just after a summary's point. That leaves its records no less time to be saved.
func TestANewEraLeavesNoDoubtAtOnce(t *testing.T) {
	for name, hear := range map[string]func(*replica, watermark.Point){
		"an import point": func(r *replica, p watermark.Point) { r.known.Imported = p },
		"a summary with less": func(r *replica, p watermark.Point) {
			less := r.opening(All, 0, 2)
			less.At = p
			r.keep(less)
		},
	} {
		for ms, doubts := range map[int64]bool{0: false, slackMS - 1: false, slackMS: true} {
			r := newReplica(t)
			r.Later = func(_ string, a, b watermark.Point) bool { return a.Era > b.Era || a.Era == b.Era && a.MS > b.MS }
			r.keep(r.opening(All, 0, 6))
			r.claims(6, 6, true)
			hear(r, watermark.Point{Era: at(0).Era + 1, MS: ms})
			if saved := r.bequeath(); len(saved) > 0 != doubts {
				t.Errorf("after %s, %d ms into the era, it saves %q", name, ms, saved)
			}
		}
	}
}

// judged returns the verdict on the bridge from some records.
func (r *replica) judged(records []record.Record) answer.Verdict {
	p := picture.New(r.policy).Partition(key.Partition)
	for i := range records {
		p.Apply(records[i : i+1])
	}
	v, _ := p.Fact(r.policy, answer.Key{Thing: bridge, Attribute: "status"}, picture.Span{Limit: 100})
	return v
}

// randomHistory has reports, rulings, their withdrawals and notices on the bridge, seconds or minutes apart.
func (r *replica) randomHistory(rng *rand.Rand) (records []record.Record, told string) {
	var now int32
	for n := range 2 + rng.IntN(4) {
		now += []int32{8, 8, 600, 6000}[rng.IntN(4)]
		source, grade := []string{"crew", "crew", "other crew", "chief", "chief", record.NoticeSource}[rng.IntN(6)], 3
		said := record.Record{
			Thing: bridge, Attribute: "status", Seq: uint64(n + 1), ObservedAt: record.NoReading, Stamp: record.Stamp{Era: era, Earliest: now, Latest: now + 4},
			Value: []record.Value{record.TextValue("closed"), record.TextValue("restricted"), record.TextValue("open"), record.TextValue("open"), {Kind: record.Withdrawn}}[rng.IntN(5)],
		}
		switch {
		case source == "chief":
			var named []record.ID
			for _, in := range r.judged(records).Inputs {
				named = append(named, in.ID)
			}
			said.Extra, grade = &record.Extra{Ruling: record.NewRuling(named)}, 4
		case source == record.NoticeSource:
			said.Value, said.Confidence = record.Value{Kind: record.Withdrawn}, record.Doubt
		case rng.IntN(3) == 0:
			said.Stamp.Earliest = record.NoEarliest
		}
		said.Teller = record.Intern(origin, source, "b1", "roads", treaty.ExampleLevel(origin, grade))
		records, told = append(records, said), told+fmt.Sprintln(source, said.Value, said.Stamp.Earliest, said.Stamp.Latest)
	}
	return records, told
}

func TestTheEndOfASummaryWithoutItsRecordsEasesNothingUnseen(t *testing.T) {
	truth := history
	defer func() { history = truth }()
	ease := func(v answer.Verdict) int {
		return slices.Index([]string{"closed", "restricted", "", "open"}, v.Value.Text)
	}
	for seed := range uint64(400) {
		r, rng := newReplica(t), rand.New(rand.NewPCG(seed, 58))
		var told string
		history, told = r.randomHistory(rng)
		all := uint64(len(history))
		held := 1 + rng.Uint64N(all-1)
		r.receive(0, held)
		r.keep(r.opening(All, held, all))
		r.Look(key, r.known)
		before, left := r.verdict(bridge), slices.Clone(history[:held])
		r.left = true
		r.must(r.Bequeath(key, r.standingOf, func(warnings []Warning) error {
			for _, w := range warnings {
				left = append(left, w.Doubt(r.policy, "norvale", timeline.Reading{Era: era + 1}))
			}
			return nil
		}))
		if after := r.judged(left); after.Rank == 0 && ease(after) > ease(before) {
			t.Errorf("seed %d: with %d records held, %q becomes %q, after\n%s", seed, held, before.Sentence, after.Sentence, told)
		}
	}
}

func TestALostWordOnALinkQueuesItsThing(t *testing.T) {
	truth := history
	defer func() { history = truth }()
	for held, want := range map[uint64]bool{1: false, 2: true} {
		word := sameas.Record(bridge, "bridge/2", "apart", 2)
		word.Teller, word.Stamp = record.Intern(origin, "chief", "b1", "roads", treaty.ExampleLevel(origin, 4)), truth[1].Stamp
		history = []record.Record{truth[0], word, truth[1]}
		r, left := newReplica(t), slices.Clone(history[:held])
		r.receive(0, held)
		r.keep(r.opening(All, held, 3))
		r.left = true
		r.must(r.Bequeath(key, r.standingOf, func(warnings []Warning) error {
			for _, w := range warnings {
				left = append(left, w.Doubt(r.policy, "norvale", timeline.Reading{Era: era + 1}))
			}
			return nil
		}))
		if v := r.judged(left); (v.Rank == 0) != want {
			t.Errorf("with %d records held: %s", held, v.Sentence)
		}
	}
}
