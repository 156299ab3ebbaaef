package verdict_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/testkit/drill/check"
)

type modelOrder struct{ order *timeline.Order }

func eraKey(e check.Era) timeline.EraKey { return timeline.EraKey{Network: e.Network, Era: e.ID} }

func (m modelOrder) Cap(e check.Era) (int64, bool) { return m.order.Cap(eraKey(e)) }

func (m modelOrder) LostSince(e check.Era, ms int64) int64 { return m.order.LostSince(eraKey(e), ms) }

func (m modelOrder) Floor(from check.Era, ms int64, to check.Era) (int64, bool) {
	return m.order.Floor(eraKey(from), ms, eraKey(to))
}

// The drill's model is internal/model/verdict/README.md written out plainly. It has no
// overdrafts, earlier treaties, unreadable records or copies, and does not break ties by id.
func TestAgreesWithTheDrillsModel(t *testing.T) {
	t.Parallel()
	eachWorld(t, (*world).agreesWithTheModel)
}

// Random worlds seldom have one session tell a name three times.
func TestEveryShortRunOfTellingsAgreesWithTheDrillsModel(t *testing.T) {
	w := &world{policy: verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})}
	for attribute, values := range map[string][]record.Value{
		"status":         {record.TextValue("closed"), record.TextValue("restricted"), record.TextValue("open"), {Kind: record.Withdrawn}},
		"load_limit_t":   {record.NumberValue(5, 0), record.NumberValue(10, 0), record.NumberValue(40, 0)},
		"water_depth_cm": {record.NumberValue(100, 0), record.NumberValue(35, 0), record.NumberValue(20, 0), record.NumberValue(0, 0)},
	} {
		var extend func(told []record.Value)
		extend = func(told []record.Value) {
			if err := w.agreesWithTheModel(inTurn(attribute, told...)); err != nil {
				t.Fatalf("%s, told as %v: %v", attribute, told, err)
			}
			for _, value := range values {
				if len(told) < 5 {
					extend(append(told, value))
				}
			}
		}
		extend(nil)
	}
}

// Nor do they often give such tellings ages that run against their numbers.
func TestRunsOfAgedTellingsAgreeWithTheModelAndCanBePruned(t *testing.T) {
	t.Parallel()
	w := &world{Rand: rand.New(rand.NewPCG(1, 0)), policy: verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})}
	for run := range 2 * *seeds {
		records := inTurn("status", make([]record.Value, 3+w.IntN(5))...)
		for i := range records {
			records[i].Value = pick(w, record.TextValue("closed"), record.TextValue("restricted"), record.TextValue("open"), record.Value{Kind: record.Withdrawn})
			records[i].Stamp = timed("desk", 3, "", 1+30*w.Int32N(6), nil).Stamp
		}
		if run >= *seeds {
			for i := 1 + w.IntN(len(records)-1); i < len(records); i++ {
				records[i].Teller = restarted(records[i].Teller)
			}
		}
		if err := errors.Join(w.agreesWithTheModel(records), w.sameOutcome(records, w.policy, pruned(records))); err != nil {
			t.Fatalf("%+v: %v", records, err)
		}
	}
}

func (w *world) agreesWithTheModel(records []record.Record) error {
	var kept []record.Record
	var held []check.Held
	for _, r := range records {
		lineage, _ := verdict.LineageOf(&r)
		if lineage == verdict.Unreadable || slices.ContainsFunc(kept, func(k record.Record) bool {
			return k.ID() == r.ID() || lineage == verdict.Bulletin && k.Teller == r.Teller && k.Seq == r.Seq
		}) {
			continue
		}
		o := check.Observation{Network: r.Teller.Network, Authority: r.Teller.Authority, Level: r.Teller.Level,
			Source: r.Teller.Source, Boot: r.Teller.JoinedBoot, Seq: r.Seq,
			Thing: r.Thing, Attribute: r.Attribute, Value: r.Value, ObservedAt: r.ObservedAt, Confidence: record.Percent(r.Confidence)}
		if r.Extra != nil {
			o.Extra = *r.Extra
		}
		kept, held = append(kept, r), append(held, check.Held{Observation: o, Stamp: r.Stamp, Backdated: record.IsBackdated(r.Confidence), ID: r.ID(),
			Revoked: slices.Contains(w.policy.Revoked, verdict.Source{Network: o.Network, Name: o.Source})})
	}
	if len(kept) == 0 {
		return nil
	}
	model := check.Model{Treaty: w.policy.Treaty, Order: modelOrder{w.policy.Order}}
	for _, o := range w.policy.Overlaps {
		model.Overlaps = append(model.Overlaps, check.Overlap(o))
	}
	got := decide(w.judge(), verdict.NewPolicy(verdict.Basis{Treaty: w.policy.Treaty, Revoked: w.policy.Revoked, Overlaps: w.policy.Overlaps, Order: w.policy.Order}), kept)
	want := model.Decide(held)
	if got.Rule.String() != want.Rule || got.Value != want.Value || int(got.Rank) != want.Rank {
		return fmt.Errorf("%v by %v, rank %d; the model says %v by %s, rank %d", got.Value, got.Rule, got.Rank, want.Value, want.Rule, want.Rank)
	}
	return nil
}
