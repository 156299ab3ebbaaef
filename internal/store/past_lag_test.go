package store_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/memnet"
)

// A hitch is something that befalls a link, or the stores at its end. It calls report while it lasts.
type hitch struct {
	name    string
	isMerge bool
	befall  func(report func())
}

func hitchesOf(a, b *network, rng *rand.Rand) []hitch {
	between := func(least, most time.Duration) time.Duration {
		return least + time.Duration(rng.Int64N(int64(most-least)))
	}
	cut := func(how memnet.Cut, least, most time.Duration, failing int) func(func()) {
		return func(report func()) {
			a.cut(a, b, how)
			report()
			time.Sleep(between(least, most))
			down := slices.Clone(a.stores)
			rng.Shuffle(len(down), func(i, k int) { down[i], down[k] = down[k], down[i] })
			a.cut(a, b, memnet.Whole)
			time.Sleep(between(0, 300*time.Millisecond))
			for _, m := range down[:failing] {
				m.stop()
			}
			time.Sleep(between(0, 4*time.Second))
			for _, m := range down[:failing] {
				a.launch(m, a.operator.State.Documents())
			}
		}
	}
	away := func(m *machine) func(func()) {
		return func(report func()) {
			a.isolate(m, memnet.Silent)
			time.Sleep(between(6*time.Second, 30*time.Second))
			report()
			a.isolate(m, memnet.Whole)
		}
	}
	unlinked := func(m *machine) func(func()) {
		return func(report func()) {
			a.net.Cut(m.name, a.gateway.name, memnet.Reset)
			time.Sleep(between(time.Second, 30*time.Second))
			report()
			a.net.Cut(m.name, a.gateway.name, memnet.Whole)
		}
	}
	all := []hitch{
		{"a short cut", true, cut(memnet.Reset, 100*time.Millisecond, 2*time.Second, 0)},
		{"a cut that ends as most stores fail", true, cut(memnet.Reset, 2*time.Second, 5*time.Second, len(a.stores)-1)},
		{"a cut that ends as all stores fail", true, cut(memnet.Reset, 2*time.Second, 5*time.Second, len(a.stores))},
		{"a long silence", true, cut(memnet.Silent, 13*time.Second, 20*time.Second, rng.IntN(len(a.stores)))},
		{"a short silence", false, cut(memnet.Silent, time.Second, 3*time.Second, 0)},
		{"large reports", false, func(report func()) {
			for i := range 6 { // which fill the link for six seconds
				r := b.report("crew", 2, fmt.Sprint("site/", i), "")
				photo := make([]byte, 25_000)
				for k := range photo {
					photo[k] = byte(rng.Uint32())
				}
				r.Attribute, r.Value = "photo", record.TextValue(fmt.Sprintf("%x", photo))
				b.save(r)
			}
			report()
		}},
	}
	for _, m := range a.stores[:3] {
		all = append(all, hitch{m.name + " is away", false, away(m)}, hitch{m.name + " reaches no gateway", false, unlinked(m)})
	}
	return all
}

// Each hitch holds up the lifting of a closure, which came just before it to a partition that was due no checkpoint.
func TestAMergeIsALinkThatWasDownOrTenSecondsLate(t *testing.T) {
	t.Parallel()
	for seed := range *pastSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				rng := rand.New(rand.NewPCG(seed, 71))
				w.between = memnet.Path{Delay: 20 * time.Millisecond, BytesPerSecond: 50_000, Fair: true}
				a, b := w.pair([]int{3, 5}[seed%2])
				time.Sleep(20 * time.Second)
				hitches, listed := hitchesOf(a, b, rng), 0
				for _, i := range rng.Perm(len(hitches)) {
					h, p := hitches[i], record.Partition(rng.IntN(record.Partitions))
					road := thingsOfPartition(p, fmt.Sprint("road/", i), 1)[0]
					b.useUpCheckpoints(p)
					b.save(b.report("crew", 2, road, "closed"))
					time.Sleep(time.Second + time.Duration(rng.IntN(2500))*time.Millisecond)
					h.befall(func() { b.save(b.report("crew", 2, road, "open")) })
					time.Sleep(30 * time.Second)
					page, err := a.api().Merges(w.Context())
					w.must(err)
					merges := page.Merges[:len(page.Merges)-listed]
					if listed = len(page.Merges); len(merges) != map[bool]int{true: 1}[h.isMerge] {
						w.Errorf("after %s, the new merges are %+v", h.name, merges)
					} else if h.isMerge {
						if m, changes := a.lastMerge(time.Time{}); len(changes) != 1 || changes[road] != answer.ChangeCleared {
							w.Errorf("after %s, the merge %+v changed %v", h.name, m, changes)
						}
					}
				}
			})
		})
	}
}

// The link is back before any call between the stores has been answered.
func TestIDsThatWereLinkedJustBeforeACutAreListedOnceThoughTheStoresAreSlow(t *testing.T) {
	for after := time.Duration(0); after < time.Second; after += 250 * time.Millisecond {
		t.Run(after.String(), func(t *testing.T) {
			inWorld(t, func(w *world) {
				a, b := w.found("norvale", 3), w.found("tessaly", 1)
				a.wrap = func(next http.Handler) http.Handler {
					return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
						if strings.Contains(r.URL.Path, "past/") {
							time.Sleep(450 * time.Millisecond)
						}
						next.ServeHTTP(out, r)
					})
				}
				w.link(a, b)
				w.boot()
				a.sayOf(a.officer(), "same", "road/nv", "road/tg")
				b.save(b.report("crew", 2, "road/tg", "open"))
				officer := b.officer()
				time.Sleep(20*time.Second + after)
				b.sayOf(officer, "same", "road/nv", "road/tg")
				for a.status().Observations[b.name] < 3 {
					time.Sleep(time.Millisecond)
				}
				w.cut(a, b, memnet.Reset)
				time.Sleep(50 * time.Millisecond)
				w.leapt.Add(int64(6 * time.Hour))
				time.Sleep(50 * time.Millisecond)
				b.save(b.report("crew", 2, "road/tg", "closed"))
				healed := a.now()
				w.cut(a, b, memnet.Whole)
				if m, changes := a.lastMerge(healed); len(changes) != 1 || changes["road/nv"] != answer.ChangeHazardBegan {
					w.Errorf("the merge %+v changed %v", m, changes)
				}
			})
		})
	}
}

func TestLinksSayWhoHoldsUpAMerge(t *testing.T) {
	for _, want := range []string{answer.StalledPartner, answer.StalledHome} {
		t.Run(want, func(t *testing.T) {
			inWorld(t, func(w *world) {
				a, b := w.pair(3)
				partner := func() answer.Partner {
					links, err := a.at(a.stores[0]).Links(w.Context())
					w.must(err)
					return links.Partners[b.name]
				}
				time.Sleep(time.Minute)
				if p := partner(); p.Merging || p.Stalled != "" {
					w.Errorf("an idle partner is %+v", p)
				}
				stopAndWait(map[string][]*machine{answer.StalledPartner: b.stores, answer.StalledHome: a.stores[1:]}[want])
				w.leap(30 * time.Minute)
				if p := partner(); !p.Merging || p.Stalled != want {
					w.Errorf("after half an hour, the partner is %+v", p)
				}
			})
		})
	}
}
