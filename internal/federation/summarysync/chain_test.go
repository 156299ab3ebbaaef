package summarysync

import (
	"fmt"
	"slices"
	"testing"

	format "example.org/entente/internal/format/summary"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/model/watermark"
)

// The first chain's files are still there, as they are while another partition's chain in them stands.
func TestASecondSummaryOutlivesARestart(t *testing.T) {
	for _, tiers := range [][]Tiers{{Urgent}, {Urgent, Later}, {Urgent, Hazards, Rest}} {
		r := newReplica(t)
		for _, tier := range []Tiers{Urgent, Hazards, Rest} {
			r.keep(r.opening(tier, 0, 3))
		}
		r.receive(0, 3)
		r.claims(3, 3, false)
		for _, tier := range tiers {
			r.keep(r.opening(tier, 3, 6))
		}
		r.start()
		if len(tiers) == 1 {
			r.claims(6, 0, true)
		} else {
			r.claims(6, 6, true)
		}
		if !r.verdict(bridge).Hazard {
			t.Errorf("with %v: %s", tiers, r.verdict(bridge).Sentence)
		}
	}
}

func TestTheTiersThatStandArePatched(t *testing.T) {
	r := newReplica(t)
	r.keep(r.opening(Urgent, 0, 6))
	r.receive(6, 8)
	r.keep(r.patch(8))
	r.claims(8, 0, true)
	if r.keep(r.opening(Later, 0, 6)); r.Chain(key).Tiers != Urgent {
		t.Error("tiers that the patch left out have joined the chain")
	}
	r.start()
	r.claims(8, 0, true)
	r.receive(0, 6)
	r.Look(key, r.known)
	if lie, err := r.compared(); lie != nil || err != nil {
		t.Error(lie, err)
	}
}

func TestAPatchComesInHalves(t *testing.T) {
	r := newReplica(t)
	r.keep(r.opening(Urgent, 0, 3), r.opening(Later, 0, 3))
	urgent := r.Chain(key).Patch(nil, spans(0, 6), at(6))
	urgent.Tiers = Urgent
	r.keep(r.signed(r.policy, urgent))
	r.claims(6, 3, true)
	r.start()
	r.claims(6, 3, true)
	if lent, _ := r.Lend(&Request{Scope: r.Chain(key).Opening, Tiers: Later}); !slices.Equal(lent.Body, r.opening(Later, 0, 3).Signed.Body) {
		t.Error("it lends another piece than its first")
	}
	r.keep(r.patch(8)) // the other half comes first
	r.claims(6, 6, true)
	r.keep(r.patch(8))
	r.claims(8, 8, true)
	r.receive(0, 3)
	r.receive(3, 6)
	r.receive(6, 8)
	r.claims(8, 8, false)
	if lie, err := r.compared(); lie != nil || err != nil {
		t.Error(lie, err)
	}
}

func TestAWithheldNameSpoilsNoSummary(t *testing.T) {
	alias, name := verdict.Source{Network: origin, Name: "withheld-1"}, verdict.Source{Network: origin, Name: "tablet"}
	home := policyOf(t, name, alias).Basis
	home.Withheld = []verdict.Source{name}
	r := newReplica(t)
	r.policy = policyOf(t, alias)
	r.keep(r.signed(verdict.NewPolicy(home), *r.opening(All, 0, 6)))
	r.claims(6, 6, true)
}

func TestTheSummaryOfAMemberThatHasLeftEndsAtOnce(t *testing.T) {
	r := newReplica(t)
	r.keep(r.opening(All, 0, 6))
	r.claims(6, 6, true)
	r.left = true
	r.bequeath()
	r.claims(0, 0, false)
	due := r.Due(func(Key) watermark.Point { return watermark.Point{} })
	if want := []string{bridge + " status, by crew", roads[0] + " status, by crew"}; len(due) != 1 || !due[0].Lost || !slices.Equal(r.Hazards(due[0]), want) {
		t.Errorf("%+v is due, and should have told of %v", due, want)
	}
}

func TestAnOpeningAsksLittle(t *testing.T) {
	ask := func(thing string, q verdict.Question) format.Ask {
		return format.Ask{Thing: thing, Facts: []format.Question{{Attribute: "status", Question: q}}}
	}
	asks := []format.Ask{ask(bridge, verdict.Question{Names: []verdict.Prefix{1}})}
	for i := range mostAsks + 1 {
		asks = append(asks, ask(fmt.Sprintf("road/%05d", i), verdict.Question{Originals: []string{"tessaly crew b1 1"}}))
	}
	opening, patch := Scope{Key: key, New: spans(0, 3)}, Scope{Key: key, Earlier: spans(0, 3)}
	if patch.SetAsks(slices.Clone(asks), MostBody); len(patch.Asks) != mostAsks || patch.Check() != nil {
		t.Errorf("a patch has %d asks: %v", len(patch.Asks), patch.Check())
	}
	if opening.SetAsks(slices.Clone(asks[:3]), 1<<20); len(opening.Asks) != 3 {
		t.Errorf("of 3 asks, %d are left", len(opening.Asks))
	}
	if opening.SetAsks(asks, 1<<20); len(opening.Asks) != 1 || opening.Asks[0].Thing != bridge {
		t.Errorf("%d asks are left, where only the ruling's should be", len(opening.Asks))
	}
}
