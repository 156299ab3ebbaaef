package picture

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/knownissue"
)

func TestAHeavyFactIsJudgedWithinThePicturesLimits(t *testing.T) {
	const witnesses, size = 200, 60_000
	policy := policyWith(t, "1", inStep())
	// cost is what one more small report and one read take, where the heavy values lie in so many things.
	cost := func(things int) uint64 {
		p, source := Open(Config{Limits: Limits{CacheBytes: 64 << 10}}, policy).Partition(0), tellerOf(0, 1, 0)
		for i := range witnesses {
			witness := record.Intern(source.Network, source.Source, record.JoinBoot(source.Boot, fmt.Sprint(i)), source.Authority, source.Level)
			heavy := report(witness, 1, 1, fmt.Sprint(i, strings.Repeat("x", size)))
			heavy.Thing += strings.Repeat("0", i%things)
			p.Apply([]record.Record{heavy})
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		p.Apply([]record.Record{report(source, 2, 2, "closed")})
		p.Fact(policy, bridge, Span{Limit: 1})
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	spread, heaped := cost(witnesses), cost(1)
	knownissue.Shows(t, "memory-outside-the-budget", heaped > witnesses*size/2 && heaped > 4*spread, "with a cache of 64 KiB it takes %d KiB, against %d for the same values on many things", heaped>>10, spread>>10)
}

func TestAFactDoesNotGrowWithItsSourcesBoots(t *testing.T) {
	policy := policyWith(t, "1", inStep())
	p, source := Open(Config{Limits: Limits{CacheBytes: 64 << 10}}, policy).Partition(0), tellerOf(0, 1, 2)
	const boots = 300
	for i := range int32(boots) {
		boot := record.Intern(source.Network, source.Source, fmt.Sprint("boot-", i), source.Authority, source.Level)
		p.Apply([]record.Record{report(boot, 1, 10*i, "open")})
	}
	v, _ := p.Fact(policy, bridge, Span{Limit: 1})
	knownissue.Shows(t, "old-boots-stay-inputs", v.InputCount == boots, "one source's one value is held as %d claims", v.InputCount)
}
