package picture

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/run"
)

// spoil returns an offer whose labels are right, and about half of whose rows are wrong in one way each.
func spoil(rng *rand.Rand, p *Picture, o Offer) Offer {
	o.Runs = slices.Clone(o.Runs)
	for i, bytes := range o.Runs {
		given, w := p.load(bytes), new(run.Writer)
		cursors := run.Cursors{given.Scan()}
		cursors.Seek(run.Key{})
		for c := range cursors.Each {
			if !c.Key.Fact || c.Size() == 0 {
				continue
			}
			var r row
			switch r.read(c); rng.IntN(10) {
			case 0:
				r.value = record.TextValue("open")
			case 1:
				r.hash++
			case 2:
				r.marks ^= showsHazard
			case 3:
				r.authorities = nil
			case 4:
				r.due.MS++
			}
			r.write(w)
			w.End(c.Key, c.Label)
		}
		o.Runs[i] = w.Close()
		given.Release()
	}
	return o
}

// Each of three replicas may lack any block, or be under another policy, and either lender may be faulty.
func TestBorrowingVerdictsGivesWhatJudgingWould(t *testing.T) {
	t.Parallel()
	all, borrowed, seeds := policies(t), int64(0), uint64(9)
	if testing.Short() {
		seeds = 3
	}
	for seed := range seeds {
		rng := rand.New(rand.NewPCG(seed, 7))
		policy, faulty := pick(rng, all...), int(seed%3)
		replicas := []*replica{newReplica(1, policy), newReplica(2, policy), newReplica(3, policy)}
		r, f := replicas[2], follower{held: map[answer.Key]answer.Summary{}}
		for _, k := range piecesOf(rng, spread(rng, tangle(rng, 200, 1+rng.IntN(6)))) {
			for _, one := range replicas {
				if rng.IntN(25) > 0 {
					one.take(rng, k)
				}
			}
			switch rng.IntN(12) {
			case 0:
				pick(rng, replicas...).SetPolicy(pick(rng, all...))
			case 1, 2:
				policy = pick(rng, policy, pick(rng, all...))
				for _, one := range replicas {
					one.SetPolicy(policy)
				}
			case 3:
				must(t, pick(rng, replicas...).read().Tend(true))
			case 4:
				f.follow(r, 1+rng.IntN(20), rng.IntN(2) == 0)
			case 5, 6, 7, 8:
				var offers [2]Offer
				for i, lender := range replicas[:2] {
					var err error
					lender.read().Settle()
					offers[i], err = lender.read().Offer(rng.IntN(2000))
					if must(t, err); i == faulty {
						offers[i] = spoil(rng, lender.Picture, offers[i])
					}
				}
				borrowed += r.read().SettleBeside(offers[0], offers[1])
				r.check(t)
			}
		}
		if f.follow(r, 1+rng.IntN(20), true); !reflect.DeepEqual(f.held, look(r.read()).Stored) {
			t.Error("a follower of the change feed holds other facts than a fresh read")
		}
		if must(t, r.read().Audit()); t.Failed() || len(r.spoiled) > 0 {
			t.Fatalf("seed %d: the audit found %v", seed, r.spoiled)
		}
	}
	if borrowed == 0 {
		t.Error("no verdict was borrowed")
	}
}
