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
		for _, n := range []*network{a, b} {
			w.must(n.raised("fork", true)())
		}
		w.must(b.alarmed(thing)())
	})
}

// In each story both hold a part of one log, which has a report that is withheld from both. Some positions differ, or none does.
func TestAForkBesideAWithheldReportRaisesAnAlarmAndNoTrueCopyDoes(t *testing.T) {
	seeds := uint64(4)
	if testing.Short() {
		seeds = 1
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				random := rand.New(rand.NewPCG(seed, 1))
				a, forker, b := w.besideAForker(false)
				var forked, honest []frontier.Log
				const stories = 8
				for turn := range record.Partition(stories) { // each turn examines one partition of 32
					near, p := "bridge/0", 32*turn
					for i := 0; record.PartitionOf(near) != p; i++ {
						near = fmt.Sprint("bridge/", i)
					}
					report := func(kind, value string) record.Record {
						return forker.report("crew", 2, inThePartitionOf(near, kind), value)
					}
					one := []record.Record{report("substation", "closed"), report("road", "closed")}
					for range 2 + random.IntN(8) {
						one = append(one, report([]string{"road", "bridge", "substation"}[random.IntN(3)], "open"))
					}
					other, forks := slices.Clone(one), random.IntN(2) == 0
					if forks { // the closure becomes an all-clear, or hides as a withheld report
						other[1] = report([]string{"road", "substation"}[random.IntN(2)], "open")
					}
					// The one that lacks the closure may hold more of the log. If it was told of an all-clear instead, it may also hold less.
					ends := []int{2 + random.IntN(len(one)-1), 2 + random.IntN(len(one)-1)}
					if record.KindOf(other[1].Thing) == "substation" {
						slices.Sort(ends)
					}
					var log frontier.Log
					first := random.IntN(2)
					for i, history := range [][]record.Record{one, other} {
						n := []*network{a, b}[(first+i)%2]
						for from, to := 0, 0; from < ends[i]; from = to {
							to = from + 1 + random.IntN(ends[i]-from)
							sealed := forker.seal(1, uint64(from), slices.Clone(history[from:to])...)
							n.plant(n.stores[0], sealed)
							log = sealed.Span.Log
						}
					}
					if forks {
						forked = append(forked, log)
					} else {
						honest = append(honest, log)
					}
				}
				w.cut(a, b, memnet.Whole)
				told := map[frontier.Log]bool{}
				for range 2*stories + 2 {
					time.Sleep(time.Minute)
					for _, log := range slices.Concat(forked, honest) {
						told[log] = told[log] || a.alarmed(log.String()+".")() == nil || b.alarmed(log.String()+".")() == nil
					}
				}
				for _, log := range slices.Concat(forked, honest) {
					if told[log] != slices.Contains(forked, log) {
						w.Errorf("%s: alarm %t", log, told[log])
					}
				}
				w.must(a.raised("partner_overdrawn", false)())
			})
		})
	}
}
