package picture

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"entente/internal/answer"
	"entente/internal/frontier"
	"entente/internal/record"
)

type follower struct {
	mark Mark
	held map[answer.Key]answer.Summary
}

func (f *follower) follow(r *replica, limit int, toTheEnd bool) {
	for more := true; more; more = more && toTheEnd {
		r.read().Read(func(v View) {
			var facts []answer.Summary
			facts, f.mark, more = v.Changes(f.mark, limit)
			for _, s := range facts {
				f.held[s.Key] = s
			}
		})
	}
}

// Each replica may lack any block: a live write, a home-only one, or a third network's.
func TestAdoptingVerdictsGivesWhatJudgingWould(t *testing.T) {
	all, adopted := policies(t), int64(0)
	eachTangle(t, func(t *testing.T, rng *rand.Rand, records []record.Record) {
		policy := pick(rng, all...)
		importer, r := newReplica(1, policy), newReplica(2, policy)
		r.donor = importer
		f := follower{held: map[answer.Key]answer.Summary{}}
		for _, k := range piecesOf(rng, spread(rng, records)) {
			if rng.IntN(10) > 0 {
				importer.take(rng, k)
			}
			switch rng.IntN(10) {
			case 0:
			case 1:
				r.take(rng, k)
			default:
				r.adopt(k)
			}
			switch one := pick(rng, importer, r); rng.IntN(12) {
			case 0:
				one.SetPolicy(pick(rng, policy, pick(rng, all...)))
			case 1:
				must(t, one.read().Tend(true))
			case 2, 3:
				one.read().Settle()
			case 4, 5:
				f.follow(r, 1+rng.IntN(20), rng.IntN(2) == 0)
			}
		}
		r.check(t)
		if f.follow(r, 1+rng.IntN(20), true); !reflect.DeepEqual(f.held, look(r.read()).Stored) {
			t.Error("a follower of the change feed holds other facts than a fresh read")
		}
		must(t, r.read().Audit())
		if r.check(t); len(r.spoiled) > 0 || r.read().Unchecked() {
			t.Errorf("the audit found %v, or left something unchecked", r.spoiled)
		}
		_, n := r.Work()
		adopted += n
	})
	if adopted == 0 {
		t.Error("no verdict was adopted")
	}
}

// pair returns two replicas that hold home's blocks, and a block that neither has yet.
func pair(t *testing.T) (importer, r *replica, imported piece) {
	importer, rng := settledReplica(t, policyWith(t, "1", inStep()))
	r = newReplica(2, importer.Policy())
	r.hold(importer.pieces...)
	r.read().Settle()
	r.donor = importer
	imported.records = canonical(slices.DeleteFunc(spread(rng, tangle(rng, 1500, 25)), func(r record.Record) bool { return r.Teller.Network != networks[1] }))
	imported.span = frontier.Span{Log: frontier.Log{Origin: networks[1], Life: 9}, Range: frontier.Range{To: uint64(len(imported.records))}}
	importer.hold(imported)
	return importer, r, imported
}

func TestAReplicaJudgesOnlyASampleAndWhatItHoldsOtherwise(t *testing.T) {
	_, r, imported := pair(t)
	write := report(tellerOf(0, 1, 3), 99, 0, "closed")
	write.Thing, write.Attribute = imported.records[0].Thing, imported.records[0].Attribute
	before, _ := r.Work()
	r.adopt(imported)
	r.hold(piece{frontier.Span{Log: frontier.Log{Origin: networks[0], Life: 9}, Range: frontier.Range{To: 1}}, []record.Record{write}})
	r.check(t)
	if judged, adopted := r.Work(); adopted < 100 || judged-before > 2+adopted/(sampleEvery-1) {
		t.Errorf("judged %d facts and adopted %d", judged-before, adopted)
	}
}

func TestAWrongRunIsFoundOutAndRebuilt(t *testing.T) {
	for name, falsify := range map[string]func([]record.Record) []record.Record{
		"a value":     func(all []record.Record) []record.Record { all[len(all)-1].Value = record.TextValue("?"); return all },
		"a lost fact": func(all []record.Record) []record.Record { return all[len(runs(all)[0]):] },
		"a new fact":  func(all []record.Record) []record.Record { all[len(all)-1].Thing = "zzz"; return all },
	} {
		_, r, imported := pair(t)
		r.AddRun([]frontier.Span{imported.span}, piece{records: falsify(slices.Clone(imported.records))}.run(), true)
		r.hold(imported)
		r.read().Settle()
		r.Close()
		r.start(r.Policy()) // the duty outlasts a restart
		if r.read().Settle(); r.read().Unchecked() {
			must(t, r.read().Audit())
		}
		if r.check(t); !r.wasWrong() {
			t.Errorf("%s: no alarm", name)
		}
	}
}

// The importer judges by another treaty than its stance says, as a faulty one might.
func TestWrongVerdictsAreFoundOutAndRebuilt(t *testing.T) {
	importer, r, imported := pair(t)
	importer.edition.Load().policy = policies(t)[0].WithTreaty(new(*r.Policy().Treaty), "faulty")
	importer.edition.Load().policy.Treaty.Grain *= 1000
	r.adopt(imported)
	r.read().Settle()
	must(t, r.read().Audit())
	if r.check(t); !r.wasWrong() {
		t.Error("no alarm")
	}
}

// The first byte of a run is in its first page, which any pass over its keys would find damaged.
func TestAReplicaAdoptsVerdictsWithoutReadingTheirClaims(t *testing.T) {
	importer, r, imported := pair(t)
	r.offers.Store(1) // so that this one is not sampled
	damaged := imported.run()
	damaged[0] ^= 1
	r.AddRun([]frontier.Span{imported.span}, damaged, true)
	r.hold(imported)
	before, _ := r.Work()
	r.read().Settle()
	judged, _ := r.Work()
	if got, want := r.partition(0).docket, importer.partition(0).docket; got.Totals != want.Totals || got.Label != want.Label || judged > before || len(r.spoiled) > 0 {
		t.Errorf("judged %d facts, met %v, and has %+v where the importer has %+v", judged-before, r.spoiled, got.standing, want.standing)
	}
}

func TestAnOfferThatRestsOnOtherClaimsIsNotTakenWhole(t *testing.T) {
	for _, onImporter := range []bool{true, false} {
		importer, r, imported := pair(t)
		r.offers.Store(1)
		more := piece{frontier.Span{Log: frontier.Log{Origin: networks[1], Life: 10}, Range: frontier.Range{To: 1}}, []record.Record{report(tellerOf(1, 99, 4), 1, 0, "closed")}}
		more.records[0].Thing, more.records[0].Attribute = imported.records[0].Thing, imported.records[0].Attribute
		if r.adopt(imported); onImporter {
			importer.hold(more)
			importer.read().Settle()
		} else {
			r.adopt(more)
		}
		r.check(t)
		if _, adopted := r.Work(); adopted < 100 || len(r.spoiled) > 0 {
			t.Errorf("adopted %d verdicts, and met %v", adopted, r.spoiled)
		}
	}
}

// The importer judged the revocation before the import, so its offer lacks the facts that only that changed.
func TestAReplicaThatAdoptsStillJudgesWhatANewPolicyAloneHasChanged(t *testing.T) {
	for _, next := range policies(t) {
		importer, r, _ := pair(t)
		r.offers.Store(1)
		r.hold(importer.pieces[len(importer.pieces)-1])
		r.read().Settle()
		importer.SetPolicy(next)
		must(t, importer.read().Tend(true))
		late := piece{frontier.Span{Log: frontier.Log{Origin: networks[1], Life: 10}, Range: frontier.Range{To: 1}}, []record.Record{report(tellerOf(1, 99, 4), 1, 0, "closed")}}
		importer.SmallRun = 1 // so that its sheets are not joined
		importer.hold(late)
		importer.read().Settle()
		r.SetPolicy(next)
		r.adopt(late)
		if r.check(t); len(r.spoiled) > 0 {
			t.Errorf("under %s it met %v", next.Version, r.spoiled)
		}
	}
}
