package picture

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

func TestNoRestartOrDamageChangesAnAnswer(t *testing.T) {
	all := policies(t)
	eachTangle(t, func(t *testing.T, rng *rand.Rand, records []record.Record) {
		r := newReplica(rng.Uint64(), all[0])
		for _, k := range piecesOf(rng, spread(rng, records)) {
			switch r.take(rng, k); rng.IntN(12) {
			case 0:
				r.Close()
				r.start(pick(rng, all...))
			case 1:
				r.disk.CutPower()
				r.start(r.Policy())
			case 2:
				r.disk.Unmount()
				r.pieces = r.pieces[:rng.IntN(len(r.pieces)+1)] // the logs were rolled back
				r.start(r.Policy())
			case 3:
				pick(rng, r.disk.FlipBit, r.disk.Truncate, r.disk.Delete)()
			case 4:
				r.SetPolicy(pick(rng, all...))
			case 5, 6:
				r.read().Settle()
			case 7, 8, 9:
				must(t, r.read().Tend(rng.IntN(2) == 0))
			}
		}
		if r.check(t); r.wasWrong() {
			t.Error(r.spoiled)
		}
	})
}

// settledReplica returns a replica with some hundred facts, all judged and saved.
func settledReplica(t *testing.T, policy *verdict.Policy) (*replica, *rand.Rand) {
	rng := rand.New(rand.NewPCG(1, 1))
	r := newReplica(1, policy)
	r.hold(piecesOf(rng, spread(rng, tangle(rng, 1500, 25)))...)
	r.read().Settle()
	must(t, r.read().Tend(true))
	return r, rng
}

func TestARestartReplaysAndJudgesOnlyWhatCameSinceTheCheckpoint(t *testing.T) {
	r, _ := settledReplica(t, policyWith(t, "1", inStep()))
	late := piece{frontier.Span{Log: frontier.Log{Origin: networks[0], Life: 9}, Range: frontier.Range{To: 1}}, []record.Record{report(tellerOf(0, 1, 3), 1, 0, "open")}}
	r.hold(late)
	r.disk.Unmount()
	r.replayed = 0
	r.start(policyWith(t, "1", inStep()))
	r.check(t)
	if judged := r.Work(); r.replayed != 1 || judged != 1 {
		t.Errorf("replayed %d records and judged %d facts, want one of each", r.replayed, judged)
	}
}

func TestADroppedPartitionLeavesNoFileAndFailsTheReadsUnderWay(t *testing.T) {
	r, _ := settledReplica(t, policyWith(t, "1", inStep()))
	read := r.read()
	r.pieces = nil
	r.Drop(0)
	must(t, r.read().Tend(false))
	if names, _ := r.disk.Mount().List(); len(names) > 0 || r.DiskBytes() != 0 || read.Err() == nil {
		t.Errorf("left %v, of %d bytes, and the read has the error %v", names, r.DiskBytes(), read.Err())
	}
}

func TestAListGoesOnWhereDamageStoppedIt(t *testing.T) {
	policy, r := policyWith(t, "1", inStep()), newReplica(1, policyWith(t, "1", inStep()))
	k := piece{span: frontier.Span{Log: frontier.Log{Origin: networks[0]}, Range: frontier.Range{To: 3000}}}
	for i := range k.span.Len() {
		k.records = append(k.records, report(tellerOf(0, 1, 3), uint64(i), 0, "open"))
		k.records[i].Thing = fmt.Sprintf("road/%04d", i)
	}
	r.hold(k)
	r.start(policy)
	var listed []string
	r.read().Read(func(v View) {
		for row := range v.Facts(Filter{}) {
			if listed = append(listed, row.Key().Thing); len(listed) == 1 {
				for range 200 {
					r.disk.FlipBit()
				}
			}
		}
	})
	if len(listed) != len(k.records) || !slices.IsSorted(listed) || len(r.spoiled) != 1 {
		t.Errorf("listed %d of %d facts, after the troubles %v", len(listed), len(k.records), r.spoiled)
	}
}

func TestVerdictsKeepUpWithNewFactsButNotWithEveryRepeat(t *testing.T) {
	const rounds, batch = 40, 100
	for things, most := range map[int]int64{rounds * batch: rounds * batch, batch: rounds * batch / 4} {
		r := newReplica(1, policyWith(t, "1", inStep()))
		for round := range rounds {
			k := piece{span: frontier.Span{Log: frontier.Log{Origin: networks[0], Life: frontier.Life(round)}, Range: frontier.Range{To: batch}}}
			for i := range batch {
				k.records = append(k.records, report(tellerOf(0, round, 3), 1, 0, "open"))
				k.records[i].Thing = fmt.Sprintf("road/%04d", (round*batch+i)%things)
			}
			r.hold(k)
			must(t, r.read().Tend(false))
		}
		if judged := r.Work(); r.read().LastTotals().Facts != int64(things) || judged > most {
			t.Errorf("%d of %d facts have verdicts, after %d judgements", r.read().LastTotals().Facts, things, judged)
		}
	}
}

func TestAFullDiskStopsNoRead(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 2))
	r := newReplica(1, policyWith(t, "1", inStep()))
	r.disk.SetRoom(0)
	r.hold(piecesOf(rng, spread(rng, tangle(rng, 1500, 25)))...)
	if r.check(t); r.read().Tend(true) == nil {
		t.Error("a checkpoint claims to have been saved")
	}
	r.disk.SetRoom(1 << 30)
	if must(t, r.read().Tend(false)); r.dir.Unsaved() != 0 {
		t.Errorf("%d bytes are still in memory", r.dir.Unsaved())
	}
}

func TestAReadThatCannotSeeAllOfTheLogsSaysSo(t *testing.T) {
	r, _ := settledReplica(t, policyWith(t, "1", inStep()))
	r.failing = errors.New("input/output error")
	for deleted := "?"; deleted != ""; {
		deleted = r.disk.Delete()
	}
	r.start(r.Policy())
	for name, call := range map[string]func(*Partition){
		"fact":  func(p *Partition) { p.Fact(p.Policy(), bridge, allOf) },
		"list":  func(p *Partition) { look(p) },
		"holds": func(p *Partition) { p.Holds(answer.Key{Thing: "road/2"}) },
	} {
		p := r.read()
		if call(p); !errors.Is(p.Err(), r.failing) {
			t.Errorf("%s: the read has the error %v", name, p.Err())
		}
	}
	r.failing = nil
	r.check(t)
}

func TestARevocationJudgesOnlyTheFactsOfItsSource(t *testing.T) {
	r, _ := settledReplica(t, policyWith(t, "1", inStep()))
	spoke, silent := verdict.Source{Network: networks[0], Name: "source-3"}, verdict.Source{Network: networks[0], Name: "silent"}
	facts := map[answer.Key]bool{}
	for _, k := range r.pieces {
		for _, x := range k.records {
			if x.Teller.Network == spoke.Network && x.Teller.Source == spoke.Name {
				facts[answer.Key{Thing: x.Thing, Attribute: x.Attribute}] = true
			}
		}
	}
	for want, revoked := range [][]verdict.Source{{silent}, {silent, spoke}} {
		r.Close()
		r.start(policyWith(t, "revoked", inStep(), revoked...))
		r.check(t)
		if judged := r.Work(); judged != int64(want*len(facts)) {
			t.Errorf("revoking %v judged %d facts, want %d", revoked, judged, want*len(facts))
		}
	}
}

func TestAReadFinishesUnderThePolicyThatItBeganWith(t *testing.T) {
	all := policies(t)
	eachTangle(t, func(t *testing.T, rng *rand.Rand, records []record.Record) {
		first, second := pick(rng, all...), pick(rng, all...)
		p := filled(first, records...)
		read := p.picture.Partition(0)
		p.picture.Pin("", read)
		p.picture.SetPolicy(second)
		p.Settle()
		got, want := look(read), look(filled(first, records...))
		got.State = want.State // the feed has gone on
		same(t, got, want)
		same(t, look(p), look(filled(second, records...)))
	})
}

func TestWritesReadsAndUpkeepMayRunTogether(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 3))
	r := newReplica(1, policyWith(t, "1", inStep()))
	pieces, done := piecesOf(rng, spread(rng, tangle(rng, 60, 25))), make(chan struct{})
	for life := range frontier.Life(30) {
		for _, k := range piecesOf(rng, spread(rng, tangle(rng, 40, 25))) {
			k.span.Log.Life += 2 + 2*life
			pieces = append(pieces, k)
		}
	}
	var wg sync.WaitGroup
	for _, work := range []func(p *Partition){
		func(p *Partition) { look(p) },
		func(p *Partition) { _ = p.Tend(true) },
		func(p *Partition) { _ = p.Audit() },
	} {
		wg.Go(func() {
			for {
				select {
				case <-done:
					return
				default:
					work(r.read())
				}
			}
		})
	}
	for _, k := range pieces {
		if rng.IntN(4) == 0 {
			r.adopt(k)
		} else {
			r.take(rng, k)
		}
		r.read().Settle()
	}
	close(done)
	wg.Wait()
	if r.check(t); len(r.spoiled) > 0 {
		t.Error(r.spoiled)
	}
}
