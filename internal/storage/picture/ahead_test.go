package picture

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// pairsIn returns so many pairs of ids, of which the second ids all lie in one partition and the first in another.
func pairsIn(seed uint64, n int) (pairs [][2]string) {
	for side, at := range []record.Partition{1, 2} {
		for i, found := 0, 0; found < n; i++ {
			if id := fmt.Sprintf("bridge/%c%d-%d", 'a'+side, seed, i); record.PartitionOf(id) == at {
				if side == 0 {
					pairs = append(pairs, [2]string{})
				}
				pairs[found][side], found = id, found+1
			}
		}
	}
	return pairs
}

// reportsUnder returns some by one network, under its own ids.
func reportsUnder(rng *rand.Rand, pairs [][2]string, network, n int) []record.Record {
	records := slices.DeleteFunc(tangle(rng, 2*n, 4), func(r record.Record) bool { return r.Teller.Network != networks[network] })
	for i := range records {
		records[i].Thing = pick(rng, pairs...)[network]
	}
	return records
}

// cutApart returns a store whose network has reported under its own ids of some pairs, and has had time to judge them.
func cutApart(t *testing.T, seed uint64, policy *verdict.Policy, pairs [][2]string) *lodging {
	l := newLodging(t, seed, policy)
	for _, pair := range pairs {
		l.save(saying(pair[0], pair[1], "same", 1)...)
	}
	l.judge()
	for _, pair := range pairs {
		r := report(tellerOf(0, 1, 2), 1, 1, "open")
		r.Thing = pair[0]
		l.save(r)
	}
	l.save(reportsUnder(rand.New(rand.NewPCG(seed, 1)), pairs, 0, 30)...)
	l.judge()
	l.atLeisure = true
	l.judge()
	l.judge()
	l.atLeisure = false
	return l
}

// spoilRows returns an offer in which about half of the rows are wrong in one way each, and all else is right.
func spoilRows(rng *rand.Rand, p *Picture, o Offer) Offer {
	o.Runs = slices.Clone(o.Runs)
	for i, bytes := range o.Runs {
		given, w := p.load(bytes), new(run.Writer)
		cursors := run.Cursors{given.Scan()}
		cursors.Seek(run.Key{})
		for c := range cursors.Each {
			var r row
			if !c.Key.Fact || c.Size() == 0 || record.IsLink(c.Key.Attribute) || rng.IntN(2) == 0 {
				copyEntry(w, c, &r)
				continue
			}
			switch r.read(c); rng.IntN(3) {
			case 0:
				r.value = record.TextValue("open")
			case 1:
				r.rank, r.marks = r.rank+1, r.marks|isEscalated
			case 2:
				r.authorities = nil
			}
			r.write(w)
			w.End(c.Key, c.Label)
		}
		o.Runs[i] = w.Close()
		given.Release()
	}
	return o
}

// The policy that comes with a merge may reach every fact, as new terms and new skews do.
func TestABacklogUnderAPartnersIDsMovesNoClaimAndIsJudgedOnce(t *testing.T) {
	for _, overdrawn := range [][]string{nil, {"elsewhere"}} {
		pairs := pairsIn(1, 20)
		l := cutApart(t, 1, policyWith(t, "1", timeline.Evidence{}), pairs)
		l.save(reportsUnder(rand.New(rand.NewPCG(1, 2)), pairs, 1, 60)...)
		policy := policyWith(t, "2", inStep())
		policy.Overdrawn = overdrawn
		l.SetPolicy(policy)
		before, hosts := l.Work(), l.Partition(2)
		hosts.Settle()
		hosts.judgeAhead(nil)
		ahead := l.Work()
		l.copied = [Cargoes]int{}
		if l.judge(); ahead == before || l.Work() != ahead || l.copied[Claims] != 0 {
			t.Errorf("with %q overdrawn, %d facts are judged with the backlog and %d after it, and %d ids' claims move", overdrawn, ahead-before, l.Work()-ahead, l.copied[Claims])
		}
	}
}

// Each of three replicas may lack some reports for a time, or be under another policy, and either lender may be faulty.
func TestBorrowingTheRowsOfHostsGivesWhatJudgingWould(t *testing.T) {
	t.Parallel()
	borrowed, seeds := int64(0), uint64(12)
	if testing.Short() {
		seeds = 3
	}
	all := []*verdict.Policy{
		policyWith(t, "1", timeline.Evidence{}), policyWith(t, "2", inStep()), policyWith(t, "3", inStep(), verdict.Source{Network: networks[0], Name: "source-1"}),
	}
	for seed := range seeds {
		rng, pairs := rand.New(rand.NewPCG(seed, 3)), pairsIn(seed, 12)
		var replicas [3]*lodging
		var late [3][]record.Record
		for i := range replicas {
			replicas[i] = cutApart(t, seed, all[0], pairs)
		}
		for round := range 6 {
			policy, records := pick(rng, all...), append(reportsUnder(rng, pairs, 1, 12), reportsUnder(rng, pairs, 0, 1)...)
			var offers [2]Offer
			for i, l := range replicas {
				if late[i] = append(late[i], records...); rng.IntN(8) > 0 {
					l.save(late[i]...)
					late[i] = nil
				}
				if l.SetPolicy(policy); rng.IntN(8) == 0 {
					l.SetPolicy(pick(rng, all...))
				}
				if p := l.Partition(2); i < len(offers) {
					p.Settle()
					p.judgeAhead(nil)
					offers[i], _ = p.Offer(pick(rng, 200, 400, 1<<20))
				}
			}
			if faulty := int(seed % 3); faulty < len(offers) {
				offers[faulty] = spoilRows(rng, replicas[faulty].Picture, offers[faulty])
			}
			borrowed += replicas[2].Partition(2).SettleBeside(offers[0], offers[1])
			for _, l := range replicas {
				l.judge()
			}
			var ids []string
			for _, pair := range pairs {
				ids = append(ids, pair[:]...)
			}
			replicas[2].check(fmt.Sprintf("seed %d, round %d", seed, round), ids)
		}
	}
	if borrowed == 0 {
		t.Error("no row was borrowed")
	}
}
