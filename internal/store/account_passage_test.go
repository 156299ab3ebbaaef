package store_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/model/quota"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/memnet"
)

// readings returns reports of one source on things of the first few partitions, so that their blocks are large.
func (n *network) readings(source, kind, value string, count int, partitions record.Partition) []record.Record {
	records := slices.Repeat([]record.Record{n.report(source, 2, "", value)}, count)
	for i := range records {
		records[i].Thing = n.nextThing(kind, partitions)
		records[i].Seq = n.seq
	}
	return records
}

func (n *network) nextThing(kind string, partitions record.Partition) string {
	for {
		n.seq++
		if thing := fmt.Sprint(kind, "/", n.seq); record.PartitionOf(thing) < partitions {
			return thing
		}
	}
}

// fill has a network take an origin's account for full, and returns a time since which it has been.
func (n *network) fill(origin *network, limits quota.Amount) time.Time {
	origin.populate(10)
	n.await(time.Minute, n.holds(counts{origin.name: 10}))
	time.Sleep(5 * time.Second)
	n.publish(n.state().NewLimits(n.operator.Root, origin.name, limits))
	n.await(time.Minute, n.raised("account_full", true))
	time.Sleep(5 * time.Second)
	return origin.now()
}

func TestWarningsAndUrgentKindsPassAFullAccount(t *testing.T) {
	seeds := 12
	if testing.Short() {
		seeds = 1
	}
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				rng := rand.New(rand.NewPCG(seed, 7))
				if rng.IntN(3) == 0 {
					w.lingering(20 * time.Second)
				}
				row := []*network{w.found("norvale", 1), w.found("tessaly", 1+2*rng.IntN(2))}
				if seed%3 > 0 {
					row = append(row, w.found("ostia", 1))
				}
				for i := range row[1:] {
					w.link(row[i], row[i+1])
				}
				w.boot()
				origin, full, reader := row[0], row[max(1, seed%3)], row[len(row)-1]
				since := full.fill(origin, quota.Amount{Bytes: 100})
				saved, passing := 10, map[string]string{}
				for round := range 3 {
					cut := rng.IntN(2) == 0
					if cut {
						w.cut(row[len(row)-2], reader, memnet.Reset)
					}
					records := origin.readings("head-end", "road", "open", []int{0, 40, 3000}[rng.IntN(3)], 2)
					for _, said := range [][2]string{{"road", "closed"}, {"road", "restricted"}, {"line", "down"}, {"bridge", "closed"}, {"shelter", "open"}} {
						if thing := origin.nextThing(said[0], 2); rng.IntN(3) > 0 {
							records, passing[thing] = append(records, origin.report("crew", 3, thing, said[1])), said[1]
						}
					}
					origin.save(records...)
					if saved += len(records); cut {
						time.Sleep(30 * time.Second)
						w.cut(row[len(row)-2], reader, memnet.Whole)
					}
					for thing, value := range passing {
						if w.await(time.Minute, reader.shows(thing)); reader.fact(thing).Value.Text != value {
							w.Errorf("round %d: %s", round, reader.fact(thing).Sentence)
						}
					}
				}
				origin.save(origin.readings("head-end", "road", "open", 2000, 255)...)
				last := origin.now()
				time.Sleep(time.Minute)
				status := reader.status()
				if held := status.Observations[origin.name]; held > int64(saved) || reader.imported(origin, last)() == nil {
					w.Errorf("it holds %d, of %d and 2000 more, and its point is %v, though it has been full since %v", held, saved, status.Imports[origin.name].AsOf, since)
				}
				full.publish(full.state().NewLimits(full.operator.Root, origin.name, quota.Amount{}))
				w.await(2*time.Minute, reader.holds(counts{origin.name: int64(saved + 2000)}))
				w.await(time.Minute, reader.imported(origin, last))
			})
		})
	}
}

func TestAFloodPassesAFullAccountSlowlyAndHoldsUpNoCrew(t *testing.T) {
	if testing.Short() {
		t.Skip("it saves tens of thousands of reports")
	}
	for _, flood := range [][2]string{{"road", "closed"}, {"shelter", "open"}} {
		t.Run(flood[0], func(t *testing.T) {
			inWorld(t, func(w *world) {
				origin, n := w.found("norvale", 1), w.found("tessaly", 1)
				w.link(origin, n)
				w.boot()
				since := n.fill(origin, quota.Amount{Bytes: 100})
				origin.save(origin.readings("head-end", flood[0], flood[1], 20_000, 255)...)
				time.Sleep(time.Minute)
				for _, thing := range []string{"road/crew", "bridge/crew"} {
					origin.save(origin.report("crew", 3, thing, "closed"))
					w.await(5*time.Second, n.shows(thing))
				}
				first, sent := n.status().Observations[origin.name], w.net.Bytes(origin.gateway.name, n.gateway.name)
				time.Sleep(5 * time.Minute)
				more := n.status().Observations[origin.name] - first
				// A source has saved up 1,024 reports and earns four a second. A block has about 80.
				if first < 512 || first > 1024+4*70+160 || more < 300 || more > 4*300+160 || n.imported(origin, since.Add(time.Minute))() == nil {
					w.Errorf("%d passed in the first minute, and %d in five more, and its point is %v", first, more, n.status().Imports[origin.name].AsOf)
				}
				if sent = w.net.Bytes(origin.gateway.name, n.gateway.name) - sent; sent > 500_000 {
					w.Errorf("meanwhile the link carried %d bytes", sent)
				}
				n.publish(n.state().NewLimits(n.operator.Root, origin.name, quota.Amount{}))
				w.await(time.Minute, n.holds(counts{origin.name: 20_012}))
			})
		})
	}
}
