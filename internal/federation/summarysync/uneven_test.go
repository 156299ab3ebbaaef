package summarysync

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/model/watermark"
)

// lying has the origin sign pieces of an altered history.
func lying(alter func([]record.Record), sign func() *Piece) *Piece {
	truth := history
	defer func() { history = truth }()
	history = slices.Clone(truth)
	alter(history)
	return sign()
}

func TestBlocksOfAnyEndsAccuseNoHonestOrigin(t *testing.T) {
	for seed := range uint64(300) {
		r, rng, all := newReplica(t), rand.New(rand.NewPCG(seed, 0)), uint64(len(history))
		n := 1 + rng.Uint64N(all)
		held := rng.Uint64N(n)
		r.keep(r.opening(Urgent, held, n), r.opening(Hazards, held, n), r.opening(Rest, held, n))
		for n += 1 + rng.Uint64N(4); n <= all; n += 1 + rng.Uint64N(4) {
			r.keep(r.patch(n))
		}
		for from := uint64(0); from < all; {
			to := min(from+1+rng.Uint64N(5), all)
			r.receive(from-min(from, rng.Uint64N(2)), to)
			from = to
		}
		r.Look(key, r.known)
		if lie, err := r.compared(); lie != nil || err != nil {
			t.Fatalf("seed %d, blocks %v: %+v %v", seed, r.logs.blocks, lie, err)
		}
	}
}

func TestABlockAcrossTheCutHidesNoLie(t *testing.T) {
	const closedBridge, closedRoad = 3, 4
	for name, c := range map[string]struct {
		blocks [][2]uint64
		alter  func([]record.Record)
	}{
		"a value": {[][2]uint64{{0, 7}}, func(h []record.Record) { h[closedBridge].Value = record.TextValue("restricted") }},
		"a stamp": {[][2]uint64{{0, 7}}, func(h []record.Record) { h[closedBridge].Stamp.Earliest += 5000; h[closedBridge].Stamp.Latest += 5000 }},
		"a source": {[][2]uint64{{0, 7}}, func(h []record.Record) {
			h[closedBridge].Teller = record.Intern(origin, "chief", "b1", "roads", "chief-engineer")
		}},
		"silence on a thing of another block": {[][2]uint64{{0, 5}, {5, 7}}, func(h []record.Record) { h[closedRoad] = h[1] }},
		"more silence than the block allows":  {[][2]uint64{{0, 7}}, func(h []record.Record) { h[closedRoad] = h[1] }},
	} {
		r := newReplica(t)
		r.keep(lying(c.alter, func() *Piece { return r.opening(All, 0, 6) }))
		r.Look(key, r.known)
		for _, b := range c.blocks {
			r.receive(b[0], b[1])
		}
		r.Look(key, r.known)
		if lie, err := r.compared(); lie == nil {
			t.Errorf("%s was not found out: %v", name, err)
		}
	}
}

func TestABlockAcrossTheCutLeavesThePoint(t *testing.T) {
	r := newReplica(t)
	r.keep(r.opening(All, 0, 6))
	r.receive(3, 7)
	if got, _ := r.Look(key, r.known); got.All != at(6) || !r.verdict(bridge).Hazard {
		t.Errorf("it claims %+v. %s", got, r.verdict(bridge).Sentence)
	}
}

func TestAnInventionIsFoundUnderAnyPolicy(t *testing.T) {
	for _, lies := range []bool{false, true} {
		r, other := newReplica(t), policyOf(t, verdict.Source{Network: origin, Name: "crew"})
		r.keep(lying(func(h []record.Record) {
			if lies {
				h[3].Value = record.TextValue("restricted")
			}
		}, func() *Piece { return r.signed(other, *r.opening(All, 0, 6)) }))
		r.receive(0, 6)
		r.Look(key, r.known)
		if lie, err := r.compared(); err != nil || (lie != nil) != lies {
			t.Error(lies, lie, err)
		}
	}
}

// hideClosure puts an earlier report in the place of the first road's closure.
func hideClosure(h []record.Record) { h[4] = h[1] }

func TestASilenceIsFoundUnderAnotherPolicy(t *testing.T) {
	for _, lies := range []bool{false, true} {
		r, other := newReplica(t), policyOf(t, verdict.Source{Network: origin, Name: "thief"})
		r.keep(lying(func(h []record.Record) {
			if lies {
				hideClosure(h)
			}
		}, func() *Piece { return r.signed(other, *r.opening(All, 0, 6)) }))
		r.receive(0, 6)
		r.Look(key, r.known)
		if lie, err := r.compared(); lie != nil || (err != nil) != lies || lies && (!errors.Is(err, ErrSilent) || !strings.Contains(err.Error(), roads[0])) {
			t.Error(lies, lie, err)
		}
	}
}

// So a summary has to hold back harmless news until its patch: the importer has the same bytes either way.
func TestARowCannotTellNewsFromARetry(t *testing.T) {
	const first, closure, news = 0, 3, 6 // the bridge's reports
	var bodies [][]byte
	for _, retried := range []bool{false, true} {
		r := newReplica(t)
		piece := lying(func(h []record.Record) {
			crew := h[closure].Teller
			if h[closure].Teller = record.Intern(origin, crew.Source, "b2", crew.Authority, crew.Level); retried {
				h[first].Seq = h[news].Seq
			}
		}, func() *Piece {
			r.receive(0, news+1)
			if v := r.verdict(bridge); v.Clear == retried {
				t.Errorf("retried %t: the records give %s", retried, v.Sentence)
			}
			return r.opening(All, 0, news)
		})
		bodies = append(bodies, piece.Signed.Body)
	}
	if !bytes.Equal(bodies[0], bodies[1]) {
		t.Error("the summaries differ, so the news need not wait")
	}
}

func TestASummaryWaitsForItsRecordsUntilTheyCannotCome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplica(t)
		r.keep(r.opening(All, 0, 6))
		r.stolen = true
		r.bequeath()
		time.Sleep(time.Hour)
		if due := r.Due(func(Key) watermark.Point { return at(2) }); len(due) > 0 || !r.InUse(key) {
			t.Fatal("it was given up while its history was crossing")
		}
		r.known.Imported = at(7)
		time.Sleep(time.Hour)
		if _, err := r.compared(); err == nil {
			t.Error("it passed for true")
		}
	})
}

func TestALentSummaryHasNoPointUntilItIsPatched(t *testing.T) {
	r := newReplica(t)
	r.known.Imported = at(1)
	lent := r.opening(All, 0, 6)
	lent.At = watermark.Point{}
	r.keep(lent)
	if r.claims(0, 0, true); !r.verdict(bridge).Hazard {
		t.Error("its rows are not judged")
	}
	r.keep(r.patch(8))
	r.claims(8, 8, true)
}

// The import point may move through old points while the newer records of a lent cut are still on their way.
func TestALentSummaryOutlastsPointsThatAreOlderThanItsCut(t *testing.T) {
	const minute = 60_000
	for _, lost := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r := newReplica(t)
			r.known.Imported, r.heard = at(1), at(1) // another replica fetched it, and this one has yet to hear of that inventory
			lent := r.opening(All, 0, 6)
			lent.At = watermark.Point{}
			r.keep(lent)
			for _, ms := range []int64{1, 2, minute, 2 * minute, 3 * minute, 10 * minute} {
				r.known.Imported = at(ms)
				if saved := r.bequeath(); len(saved) > 0 || !r.verdict(bridge).Hazard {
					t.Fatalf("at %d, it saves %q and shows %v", ms, saved, r.verdict(bridge).Value)
				}
				r.heard.MS = max(r.heard.MS+slackMS, 10*minute)
				time.Sleep(hearWithin * 2 / 3)
			}
			var want []string
			if r.known.Imported = r.heard; lost {
				want = []string{bridge, roads[0], roads[1]}
			} else {
				r.receive(0, 6)
			}
			saved := r.bequeath()
			if got, _ := r.Look(key, r.known); got.Summary || !slices.Equal(saved, want) {
				t.Errorf("lost %t: it saves %q and claims %+v", lost, saved, got)
			}
		})
	}
}

// The crew's all-clear has set a passer-by's closure aside. Then a policy frees it, and the store forgets the one before.
func TestALaterPolicyAccusesNoHonestSummary(t *testing.T) {
	const closure = 2
	truth := history
	defer func() { history = truth }()
	history = slices.Clone(truth)
	history[closure].Teller = record.Intern(origin, "passer-by", "b1", "public", treaty.ExampleLevel(origin, 0))
	for i := range history {
		history[i].Stamp.Earliest, history[i].Stamp.Latest = 60*history[i].Stamp.Earliest, 60*history[i].Stamp.Earliest+4
	}
	first := policyOf(t)
	wider, err := treaty.Parse(bytes.ReplaceAll(treaty.Example(first.Treaty.Members), []byte(`window = "10m"`), []byte(`window = "24h"`)))
	if err != nil {
		t.Fatal(err)
	}
	wider.Version++
	for name, later := range map[string]*verdict.Policy{
		"a revocation": policyOf(t, verdict.Source{Network: origin, Name: "crew"}),
		"a treaty":     first.WithTreaty(wider, "wider"),
	} {
		for _, lies := range []bool{false, true} {
			r := newReplica(t)
			r.keep(lying(func(h []record.Record) {
				if lies {
					hideClosure(h)
				}
			}, func() *Piece { return r.opening(All, 0, 6) }))
			r.policy = later
			r.start()
			r.receive(0, 6)
			r.Look(key, r.known)
			if lie, err := r.compared(); lie != nil || (err != nil) != lies || lies && !strings.HasSuffix(err.Error(), fmt.Sprintf("[%q]", roads[0]+" status, by crew")) {
				t.Error(name, lies, lie, err)
			}
		}
	}
}

func TestABulletinThatIsToldAgainIsNoInvention(t *testing.T) {
	truth := history
	defer func() { history = truth }()
	history = slices.Clone(truth)
	for i, value := range []string{"closed", "open", "closed"} {
		history[i].Thing, history[i].Value, history[i].Extra = bridge, record.TextValue(value), &record.Extra{Bulletin: "closure notice"}
	}
	r, other := newReplica(t), policyOf(t, verdict.Source{Network: origin, Name: "thief"})
	r.keep(r.signed(other, *r.opening(All, 0, 3)))
	r.receive(0, 3)
	r.Look(key, r.known)
	if lie, err := r.compared(); lie != nil || err != nil {
		t.Error(lie, err)
	}
}

// A warning that is retried in a later era has its first copy's earliest there, which no record of that era has.
func TestARetryInALaterEraIsNoInvention(t *testing.T) {
	const closure, retry = 3, 6
	truth := history
	defer func() { history = truth }()
	next := record.NewEra(era.Label(time.Hour), 2)
	policy := func(revoked ...verdict.Source) *verdict.Policy {
		from, to := timeline.EraKey{Network: origin, Era: era}, timeline.EraKey{Network: origin, Era: next}
		crossing := timeline.Crossing{A: from, B: to, Sent: time.Hour.Milliseconds(), Back: time.Hour.Milliseconds() + 10, Latest: 10}
		order := timeline.NewOrder(timeline.Evidence{Crossings: []timeline.Crossing{crossing}})
		return verdict.NewPolicy(verdict.Basis{Treaty: policyOf(t).Treaty, Revoked: revoked, Order: order, Version: fmt.Sprint(revoked)})
	}
	for name, c := range map[string]struct {
		signedUnder *verdict.Policy
		seq         uint64 // of the second closure, in the records
		laterBy     int32  // in the summary
	}{
		"a retry, in a block across the cut": {policy(), closure, 0},
		"a retry, under another policy":      {policy(verdict.Source{Network: origin, Name: "thief"}), closure, 0},
		"a lie: it was no retry":             {policy(), retry, 0},
		"a lie: it came later":               {policy(), closure, 50000},
	} {
		history = slices.Clone(truth)
		history[retry] = history[closure]
		history[retry].Seq, history[retry].Stamp = c.seq, record.Stamp{Era: next, Latest: 8}.Unbound(record.UnknownWait)
		history = append(history[:retry+1], history[0])
		history[retry+1].Attribute, history[retry+1].Seq = "deck", retry+1
		r := newReplica(t)
		r.policy = policy()
		r.start()
		r.keep(lying(func(h []record.Record) {
			if h[retry].Seq = closure; c.laterBy > 0 {
				h[retry].Stamp = record.Stamp{Era: next, Earliest: c.laterBy, Latest: c.laterBy}
				h[retry].Seq = retry
			}
		}, func() *Piece { return r.signed(c.signedUnder, *r.opening(All, 0, retry+1)) }))
		r.receive(0, retry+2)
		r.Look(key, r.known)
		if lie, err := r.compared(); err != nil || (lie != nil) != strings.HasPrefix(name, "a lie") {
			t.Errorf("%s: %+v, %v", name, lie, err)
		}
	}
}
