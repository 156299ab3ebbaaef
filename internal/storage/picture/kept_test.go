package picture

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

var keptSeeds = flag.Uint64("kept-seeds", 60, "how many histories of kills and policies to try")

var listSeries = record.FeedSeries("fema:", "shelters")

// keptPolicies adds to the usual ones those in which two networks loaded a list apart, at home only and then openly.
func keptPolicies(t *testing.T) []*verdict.Policy {
	all := policies(t)
	b := all[2].Basis
	b.Overlaps = []verdict.Overlap{{Series: listSeries, Teller: networks[0], Other: networks[1], Until: math.MaxInt64}}
	shared := verdict.NewPolicy(b)
	b.Kept = b.Overlaps
	return append(all, shared, verdict.NewPolicy(b))
}

// listedApart returns a closure from one network's list, and an all-clear from the other's later one.
func listedApart(thing string) (records []record.Record) {
	for i, value := range []string{"closed", "open"} {
		t := tellerOf(1-i, 3, 3)
		r := report(record.Intern(t.Network, t.Source, record.ListBoot+"shelters", t.Authority, t.Level), uint64(i+1)<<32, int32(90*i), value)
		r.Thing, r.Extra = thing, &record.Extra{Bulletin: record.FeedEdition(listSeries, epoch.Add(time.Duration(i)*time.Hour)).Name()}
		records = append(records, r)
	}
	return records
}

func TestAKeptPictureEqualsARebuiltOneAfterEachStart(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds")
	}
	t.Parallel()
	all := keptPolicies(t)
	for seed := range *keptSeeds {
		rng := rand.New(rand.NewPCG(seed, 0))
		// Most changes of policy spare most facts, and it is those that can leave a verdict behind.
		policy := func() *verdict.Policy { return pick(rng, pick(rng, all...), all[2], all[3], all[4], all[4]) }
		r := newReplica(rng.Uint64(), policy())
		records := append(spread(rng, tangle(rng, 300, 1+rng.IntN(4))), listedApart("bridge/listed")...)
		for i := range records {
			records[i].Thing += fmt.Sprint(min(i, len(records)-2) / 60) // so that some things have only recent claims
		}
		for pieces := piecesOf(rng, records); len(pieces) > 0; {
			for turn := range 3 {
				n := min(len(pieces), 1+rng.IntN(6))
				for _, k := range pieces[:n] {
					r.take(rng, k)
				}
				if pieces = pieces[n:]; turn < 2 {
					r.read().Settle()
					must(t, r.read().Tend(rng.IntN(8) == 0))
				}
				switch rng.IntN(16) {
				case 0:
					pick(rng, r.disk.FlipBit, r.disk.Truncate, r.disk.Delete)()
				case 1, 2:
					r.SetPolicy(policy())
				}
			}
			pick(rng, r.disk.Unmount, r.disk.Unmount, r.disk.Unmount, r.disk.CutPower, r.Close)()
			r.start(policy())
			if r.check(t); t.Failed() || r.wasWrong() {
				t.Fatalf("seed %d: %v", seed, r.spoiled)
			}
		}
	}
}

func TestAnOverlapThatTurnsFromHomeOnlyToSharedIsJudgedAgain(t *testing.T) {
	all, records := keptPolicies(t), listedApart("bridge/listed")
	shared, kept := all[len(all)-2], all[len(all)-1]
	p := filled(kept, records...)
	before := look(p)
	p.picture.SetPolicy(shared)
	after := look(p)
	if same(t, after, look(filled(shared, records...))); after.Totals == before.Totals {
		t.Error("the totals are the same, whether or not the partner knows of the overlap")
	}
}
