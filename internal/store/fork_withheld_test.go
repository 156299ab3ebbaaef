package store_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/federation/fetch"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/testkit/knownissue"
	"example.org/entente/internal/testkit/memnet"
)

// besideAForker boots two networks whose link is cut, and a third that has none and restricts substations. It may entrust them to the first.
func (w *world) besideAForker(entrusts bool) (a, forker, b *network) {
	a, forker, b = w.found("norvale", 1), w.found("tessaly", 1), w.found("aldmoor", 1)
	w.link(a, b)
	w.boot()
	w.cut(a, b, memnet.Reset)
	if entrusts {
		a.share("substation", forker.name)
		forker.share("substation", a.name)
	} else {
		forker.share("substation", "nobody")
	}
	time.Sleep(10 * time.Second)
	for _, n := range []*network{a, b} {
		n.publish(slices.Concat(forker.state().SharedDocuments(), a.state().SharedDocuments())...)
	}
	return a, forker, b
}

// inThePartitionOf returns a thing of some kind that lies beside another.
func inThePartitionOf(other, kind string) string {
	for i := 0; ; i++ {
		if name := fmt.Sprint(kind, "/beside-", i); record.PartitionOf(name) == record.PartitionOf(other) {
			return name
		}
	}
}

// Each story forks one log: one that all may have or one from before the rule, with or without a withheld report, and held as far by both or not.
func TestANetworkFromWhichAKindIsWithheldFindsAFork(t *testing.T) {
	for seed := range uint64(8) {
		entrusts, mixed, uneven := seed&1 > 0, seed&2 > 0, seed&4 > 0
		t.Run(fmt.Sprintf("entrusts %t, mixed %t, uneven %t", entrusts, mixed, uneven), func(t *testing.T) {
			inWorld(t, func(w *world) {
				random := rand.New(rand.NewPCG(seed, 0))
				a, forker, b := w.besideAForker(entrusts)
				forked, life := fmt.Sprint("bridge/", random.IntN(1000)), frontier.Life(1)
				for record.PartitionOf(forked) >= 96 { // the partitions take turns, and these have theirs within the wait
					forked = fmt.Sprint("bridge/", random.IntN(1000))
				}
				if !mixed {
					forker.save(forker.report("crew", 2, "road/1", "open"))
					life = forker.ownSpans()[0].Log.Life
					for _, n := range []*network{a, b} {
						n.publish(forker.state().SharedDocuments()...)
					}
				}
				secret := forker.report(secretSource, 2, inThePartitionOf(forked, "substation"), "closed")
				a.plant(a.stores[0], forker.seal(2, 0, secret)) // which the other must not be shown
				var same []record.Record
				for range random.IntN(5) {
					same = append(same, forker.report("crew", 2, inThePartitionOf(forked, "road"), "open"))
				}
				if entrusts && mixed {
					same = append(same, secret)
				}
				a.plant(a.stores[0], forker.seal(life, 0, append(same, forker.report("crew", 2, forked, "closed"))...))
				b.plant(b.stores[0], forker.seal(life, 0, append(same, forker.report("crew", 2, forked, "open"))...))
				if uneven {
					n := []*network{a, b}[random.IntN(2)]
					n.plant(n.stores[0], forker.seal(life, uint64(len(same)+1), forker.report("crew", 2, inThePartitionOf(forked, "road"), "open")))
				}
				w.cut(a, b, memnet.Whole)
				w.await(8*time.Minute, b.raised("partner_overdrawn", true))
				w.await(time.Minute, a.raised("partner_overdrawn", true))
				if f := b.fact(forked); f.Clear || f.Rank == 0 {
					w.Errorf("the one that was given the all-clear says %q", f.Sentence)
				}
			})
		})
	}
}

func TestNoMemberIsShownALogThatHasAKindWhichIsWithheldFromIt(t *testing.T) {
	inWorld(t, func(w *world) {
		a, forker, b := w.besideAForker(false)
		secret := forker.report(secretSource, 2, inThePartitionOf(thing, "substation"), "closed")
		withheld, harmless := forker.seal(1, 0, secret, forker.report("crew", 2, thing, "closed")), forker.seal(2, 0, forker.report("crew", 2, thing, "closed"))
		a.plant(a.stores[0], withheld)
		a.plant(a.stores[0], harmless)
		b.plant(b.stores[0], forker.seal(1, 0, secret, forker.report("crew", 2, thing, "open")))
		w.cut(a, b, memnet.Whole)
		time.Sleep(8 * time.Minute)

		s := b.stores[0].Store
		to := s.Routes.Endpoint(b.gateway.name, a.name, "")
		var shown []frontier.Span
		w.must(fetch.NewClient(s.Board, s.Routes, s.Budget).BlocksBy(w.Context(), "store/fetch-to-compare", to, []frontier.Span{withheld.Span, harmless.Span}, nil, nil, func(blocks []block.Block) error {
			for _, b := range blocks {
				shown = append(shown, b.Span)
			}
			return nil
		}))
		if !slices.Equal(shown, []frontier.Span{harmless.Span}) {
			w.Errorf("it is shown %v", shown)
		}
		listed := func(ctx context.Context) string {
			got, err := rpc.Method[map[record.Partition]uint64, any]("store/log-fingerprints").Call(ctx, to, map[record.Partition]uint64{record.PartitionOf(thing): 0})
			w.must(err)
			return string(wire.MustMarshal(got))
		}
		before := listed(w.Context())
		a.plant(a.stores[0], forker.seal(3, 0, secret))
		if a.plant(a.stores[0], forker.seal(1, 2, secret)); listed(w.Context()) != before || len(before) < 20 {
			w.Errorf("the fingerprints were %x, and are now %x", before, listed(w.Context()))
		}
		unfound := b.raised("partner_overdrawn", true)()
		knownissue.Shows(w.T, "withheld-kind-hides-a-fork", unfound != nil, "%v", unfound)
	})
}
