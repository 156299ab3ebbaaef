package store_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/trust"
)

// A thief forges all-clears in the true era, in made-up ones, and ahead of the time. None counts once its key is retired, and the network's later reports do.
func TestWhatAForkersKeyForgedNeverCountsAgain(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				random := rand.New(rand.NewPCG(seed, 5))
				holder, forker := w.found("norvale", 1), w.found("tessaly", 1+2*int(seed%2))
				w.link(holder, forker)
				w.boot()
				thief, err := forker.operator.Root.Certify("spare", trust.RoleStore)
				w.must(err)
				forker.publish(thief.Proof.Documents...)
				holder.publish(thief.Proof.Documents...)
				forge := func(life frontier.Life, r record.Record) block.Block {
					log := frontier.Log{Origin: forker.name, Life: life, Partition: record.PartitionOf(r.Thing), Lane: frontier.Bulk}
					set := block.Sort(frontier.Span{Log: log, Range: frontier.Range{To: 1}}, []record.Record{r})
					b := set.Pack()
					b.Seal, b.Positions = set.Sign(thief), nil
					return b
				}
				var things []string
				var last block.Block
				for life := range frontier.Life(6) {
					things = append(things, fmt.Sprint("bridge/forged-", life))
					r := forker.report("crew", 2, things[life], "open")
					r.Stamp.Era += record.Era([]int64{0, 0, -1 << 40, 1, 1 << 50}[random.IntN(5)])
					r.Stamp.Latest += random.Int32N(2) << 20
					last = forge(1+life, r)
					holder.plant(holder.stores[0], last)
				}
				other := forge(6, forker.report("crew", 2, things[5], "closed"))
				holder.publish(metadata.NewFork(holder.identity(), last.Head(), other.Head()))
				w.await(time.Minute, holder.raised("partner_overdrawn", true))
				forker.publish(forker.state().Retire(forker.operator.Root, thief.PublicKey(), true))
				w.await(time.Minute, holder.raised("partner_overdrawn", false))
				for round := range 2 {
					time.Sleep(time.Minute)
					again := fmt.Sprint("bridge/again-", round)
					forker.save(forker.report("crew", 2, again, "open"))
					time.Sleep(time.Minute)
					for _, n := range []*network{holder, forker} {
						// The forker also suspects a loss, since its partner holds records that it lacks.
						if f := n.fact(again); f.Status != "settled" || f.Rank > 0 || n == holder && !f.Clear {
							w.Errorf("of a later report, %s says %q", n.name, f.Sentence)
						}
					}
					for _, thing := range things {
						if f := holder.fact(thing); f.Status == "settled" || f.Rank == 0 {
							w.Errorf("of %s, it says %q", thing, f.Sentence)
						}
					}
					if ours, theirs := holder.status().PolicyVersion, forker.status().PolicyVersion; ours != theirs {
						w.Errorf("the policies are %s and %s", ours, theirs)
					}
					forker.halt()
					forker.start()
				}
			})
		})
	}
}
