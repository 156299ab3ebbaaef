package picture

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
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

// The replica may lack any block: a live write, a home-only one, or a third network's.
func TestAdoptingRunsGivesWhatBuildingThemWould(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds")
	}
	all := policies(t)
	eachTangle(t, func(t *testing.T, rng *rand.Rand, records []record.Record) {
		policy := pick(rng, all...)
		r := newReplica(2, policy)
		f := follower{held: map[answer.Key]answer.Summary{}}
		for _, k := range piecesOf(rng, spread(rng, records)) {
			switch rng.IntN(10) {
			case 0:
			case 1:
				r.take(rng, k)
			default:
				r.adopt(k)
			}
			switch rng.IntN(12) {
			case 0:
				r.SetPolicy(pick(rng, policy, pick(rng, all...)))
			case 1:
				must(t, r.read().Tend(true))
			case 2, 3:
				r.read().Settle()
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
	})
}

// awaitingImport returns a replica that holds home's blocks, and a block that it has yet to get.
func awaitingImport(t *testing.T) (r *replica, imported piece) {
	r, rng := settledReplica(t, policyWith(t, "1", inStep()))
	imported.records = canonical(slices.DeleteFunc(spread(rng, tangle(rng, 1500, 25)), func(r record.Record) bool { return r.Teller.Network != networks[1] }))
	imported.span = frontier.Span{Log: frontier.Log{Origin: networks[1], Life: 9}, Range: frontier.Range{To: uint64(len(imported.records))}}
	return r, imported
}

func TestAWrongRunIsFoundOutAndRebuilt(t *testing.T) {
	t.Parallel()
	for name, falsify := range map[string]func([]record.Record) []record.Record{
		"a value":     func(all []record.Record) []record.Record { all[len(all)-1].Value = record.TextValue("?"); return all },
		"a lost fact": func(all []record.Record) []record.Record { return all[len(runs(all)[0]):] },
		"a new fact":  func(all []record.Record) []record.Record { all[len(all)-1].Thing = "zzz"; return all },
	} {
		r, imported := awaitingImport(t)
		r.adoptRun(imported, piece{records: falsify(slices.Clone(imported.records))}.run())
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

// A replica's earlier judgement may be at fault too: here, by another treaty than its fingerprint says.
func TestWrongVerdictsAreFoundOutAndRebuilt(t *testing.T) {
	r, imported := awaitingImport(t)
	sound := r.Policy()
	r.edition.Load().policy = policies(t)[0].WithTreaty(new(*sound.Treaty), "faulty")
	r.edition.Load().policy.Treaty.Grain *= 1000
	r.adopt(imported)
	r.read().Settle()
	r.edition.Load().policy = sound
	must(t, r.read().Audit())
	if r.check(t); !r.wasWrong() {
		t.Error("no alarm")
	}
}
