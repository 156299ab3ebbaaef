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
			if lie, err := r.compared(); lie != nil || (err != nil) != lies || lies && !strings.HasSuffix(err.Error(), fmt.Sprintf("[%q]", roads[0]+" status")) {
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
