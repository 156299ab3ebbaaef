package query_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/service/query"
	"example.org/entente/internal/service/sitrep"
	"example.org/entente/internal/testkit/memcluster"
)

// withThreeStores gives each store a replica of every partition, so that one that is away leaves all of them unconfirmed.
func withThreeStores(t *testing.T, test func(n *network)) {
	memcluster.Run(t, 3, func(c *memcluster.Cluster) {
		n := &network{Cluster: c}
		n.era = must(n.Stores[0].Store.Keeper.Now(c.Context()))(n).Era
		test(n)
	})
}

// unconfirm restarts the first store, out of reach of the last, which still keeps the time with the second. It returns what ends that.
func (n *network) unconfirm() (heal func()) {
	var healed atomic.Bool
	first, last := n.Stores[0], n.Stores[2]
	first.Refuse(func(to, _ string) bool { return !healed.Load() && to == last.Name })
	last.Refuse(func(to, _ string) bool { return !healed.Load() && to == first.Name })
	first.Stop()
	n.Start(first)
	// The restart ends in a new era, which takes seconds to found and to reach every store's policy.
	for quiet, version := 0, ""; quiet < 15; quiet++ {
		time.Sleep(time.Second)
		for _, m := range n.Stores {
			if now := m.Store.Policy().Version; now != version {
				quiet, version = 0, now
			}
		}
	}
	return func() { healed.Store(true) }
}

// healAt calls heal as the first store makes its nth call for a read, and returns how many it has made.
func (n *network) healAt(nth int64, heal func()) *atomic.Int64 {
	var calls atomic.Int64
	n.Stores[0].Refuse(func(to, method string) bool {
		if to == n.Stores[1].Name && (strings.Contains(method, "query/") || strings.Contains(method, "compare")) && calls.Add(1) == nth {
			heal()
		}
		return calls.Load() < nth && to == n.Stores[2].Name
	})
	return &calls
}

func clearAmong(facts []answer.Summary) (n int64) {
	for _, f := range facts {
		if f.Clear {
			n++
		}
	}
	return n
}

// momentReads are the reads that join several replies. Each returns its label, and how many things it vouches for.
var momentReads = []struct {
	name string
	read func(n *network, r *query.Reader) (answer.Freshness, int64)
}{
	{"facts", func(n *network, r *query.Reader) (answer.Freshness, int64) {
		page := must(r.Facts(n.Context(), query.ListRequest{}))(n)
		return page.Freshness, clearAmong(page.Facts)
	}},
	{"things", func(n *network, r *query.Reader) (answer.Freshness, int64) {
		page := must(r.Things(n.Context(), query.ListRequest{}))(n)
		return page.Freshness, clearAmong(page.Facts)
	}},
	{"a search", func(n *network, r *query.Reader) (answer.Freshness, int64) {
		page := must(r.Facts(n.Context(), query.ListRequest{Filter: query.Filter{Text: "road"}}))(n)
		return page.Freshness, clearAmong(page.Facts)
	}},
	{"a list by id", func(n *network, r *query.Reader) (answer.Freshness, int64) {
		page := must(r.Facts(n.Context(), query.ListRequest{Filter: query.Filter{Thing: thingName(1)}}))(n)
		return page.Freshness, clearAmong(page.Facts)
	}},
	{"a table of what is clear", func(n *network, r *query.Reader) (answer.Freshness, int64) {
		table := must(r.Table(n.Context(), query.TableRequest{Where: query.Where{Kind: "road", Clear: new(true)}}))(n)
		return table.Freshness, table.Total
	}},
	{"a tile", func(n *network, r *query.Reader) (answer.Freshness, int64) {
		tile := must(r.Tile(n.Context(), query.TileRequest{}))(n)
		return tile.Freshness, clearAmong(tile.Things)
	}},
	{"totals", func(n *network, r *query.Reader) (answer.Freshness, int64) {
		totals := must(r.Totals(n.Context(), query.TotalsRequest{Kind: "road", Where: "status:open"}))(n)
		return totals.Freshness, totals.All.Settled.Things
	}},
	{"the feed", func(n *network, r *query.Reader) (answer.Freshness, int64) {
		changes := must(r.Changes(n.Context(), query.ChangesRequest{}))(n)
		return changes.Freshness, clearAmong(changes.Facts)
	}},
	{"a thing", func(n *network, r *query.Reader) (answer.Freshness, int64) {
		thing := must(r.Thing(n.Context(), query.ThingRequest{Thing: thingName(1)}))(n)
		return thing.Freshness, clearAmong([]answer.Summary{thing.Facts[0].Summary})
	}},
	{"a preview", func(n *network, r *query.Reader) (answer.Freshness, int64) {
		draft := strings.ReplaceAll(string(must(n.Founded.Draft())(n)), `clear = ["restricted", "open"]`, `clear = ["open", "restricted"]`)
		preview := must(r.Preview(n.Context(), query.PreviewRequest{Treaty: []byte(draft)}))(n)
		if preview.Changed == 0 {
			n.Error("the draft changes nothing")
		}
		return preview.Freshness, int64(len(slices.DeleteFunc(preview.Facts, func(d answer.Difference) bool { return !d.Now.Clear && !d.Draft.Clear })))
	}},
	{"the situation report", func(n *network, r *query.Reader) (answer.Freshness, int64) {
		report := must(sitrep.Read(n.Context(), r, n.Stores[0].Store.Policy().Treaty, sitrep.Request{Kind: "shelter"}))(n)
		var settled int64
		for _, f := range report.Figures {
			settled += f.All.Settled.Things
		}
		return report.Freshness, settled
	}},
	{"an export", func(n *network, r *query.Reader) (label answer.Freshness, vouched int64) {
		n.Check(r.Export(n.Context(), query.ExportRequest{}, func(f answer.Freshness, _ []string) { label = f }, func(page answer.Page) error {
			vouched += clearAmong(page.Facts)
			return nil
		}))
		return label, vouched
	}},
}

// A store returns in the middle of a read, at any of its calls. The answer is then confirmed, or vouches for nothing.
func TestAnAnswerThatSaysUnconfirmedVouchesForNothing(t *testing.T) {
	seeds := uint64(4)
	if testing.Short() {
		seeds = 1
	}
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			withThreeStores(t, func(n *network) {
				rng := rand.New(rand.NewPCG(seed, 2))
				n.populate(3 + rng.IntN(20))
				beds := n.report("crew", 2, "shelter/1", "")
				beds.Attribute, beds.Value = "free_beds", record.NumberValue(40, 0)
				n.save(beds, n.report("crew", 2, "shelter/1", "open"))
				for _, c := range momentReads {
					if label, vouched := c.read(n, n.Stores[0].API.Reader); label.Unconfirmed || vouched == 0 {
						n.Fatalf("with every store in reach, %s vouches for %d things, with %+v", c.name, vouched, label)
					}
					nth := 1 + int64(seed) + rng.Int64N(2)
					calls := n.healAt(nth, n.unconfirm())
					if label, vouched := c.read(n, n.Stores[0].API.Reader); label.Unconfirmed == (vouched > 0) {
						n.Errorf("with a store back at call %d of %d, %s vouches for %d things, and unconfirmed is %t", nth, calls.Load(), c.name, vouched, label.Unconfirmed)
					}
					n.Stores[0].Refuse(nil)
					n.Stores[2].Refuse(nil)
					time.Sleep(5 * time.Second)
				}
			})
		})
	}
}

// restartAll begins a new era, of which an earlier policy knows nothing.
func (n *network) restartAll() {
	for _, m := range n.Stores[1:] {
		m.Stop()
	}
	time.Sleep(time.Minute)
	for _, m := range n.Stores[1:] {
		n.Start(m)
	}
	n.AwaitReady()
	time.Sleep(10 * time.Second)
}

// Something happens after some page of an export. Each later page is what an export that began afterwards has, with the same labels.
func TestEachPageOfAnExportIsOfOneMoment(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds")
	}
	events := map[string]func(n *network){
		"a treaty": func(n *network) { n.adopt(n.lenientDraft()) },
		"a revocation": func(n *network) {
			n.Check(n.Stores[0].Store.Revoke(n.Context(), "police", true, true))
		},
		"a new era": func(n *network) {
			n.restartAll()
			now := must(n.Stores[0].Store.Keeper.Now(n.Context()))(n)
			if now.Era == n.era {
				n.Fatal("the era has lasted")
			}
			var again []record.Record
			for i := range 300 {
				r := n.report("crew", 2, thingName(i), "open")
				r.Stamp = record.Stamp{Era: now.Era, Latest: 4}
				again = append(again, r)
			}
			n.save(again...)
		},
		"a restart beside an absent store": func(n *network) { n.unconfirmOthers() },
	}
	for name, event := range events {
		t.Run(name, func(t *testing.T) {
			withThreeStores(t, func(n *network) {
				const lookahead = 3 // pages that may have been read by then
				n.populate(300)
				at, before := rand.New(rand.NewPCG(uint64(len(name)), 3)).IntN(100), n.export(0)
				var pages []answer.Page
				n.Check(n.reader(0).Export(n.Context(), query.ExportRequest{}, func(answer.Freshness, []string) {}, func(page answer.Page) error {
					if pages = append(pages, page); len(pages) == at+1 {
						time.Sleep(time.Second) // for those
						event(n)
					}
					return nil
				}))
				after, label, changed := n.export(0), must(n.reader(0).Facts(n.Context(), query.ListRequest{}))(n).Freshness, 0
				for i, page := range pages {
					want := after
					if i <= at {
						want = before
					} else if i <= at+lookahead {
						continue
					}
					if isLate := page.PolicyVersion == label.PolicyVersion && page.Unconfirmed == label.Unconfirmed; isLate != (i > at) {
						n.Fatalf("with the event after page %d, page %d has the label %+v, and a list now has %+v", at, i, page.Freshness, label)
					}
					for _, f := range page.Facts {
						if !reflect.DeepEqual(f, want[f.Key]) {
							n.Fatalf("with the event after page %d, page %d has\n%+v, want\n%+v", at, i, f, want[f.Key])
						} else if !reflect.DeepEqual(f, before[f.Key]) {
							changed++
						}
					}
				}
				if changed == 0 {
					n.Error("the event changed no row")
				}
			})
		})
	}
}

// unconfirmOthers is unconfirm for a read that the first store is in the middle of. The second restarts, and the last is then away.
func (n *network) unconfirmOthers() {
	second, last := n.Stores[1], n.Stores[2]
	second.Refuse(func(to, _ string) bool { return to == last.Name })
	last.Refuse(func(to, _ string) bool { return to == second.Name })
	second.Stop()
	n.Start(second)
	time.Sleep(10 * time.Second)
	last.Stop()
	time.Sleep(5 * time.Second)
}

// A stream of observations has only the label that it began with.
func TestAHistoryThatBeganConfirmedEndsConfirmedOrFails(t *testing.T) {
	withThreeStores(t, func(n *network) {
		n.populate(300)
		err := n.reader(0).Records(n.Context(), query.ObservationsRequest{}, func(answer.Freshness) { n.unconfirmOthers() }, func([]record.Record) error { return nil })
		if !errors.Is(err, rpc.ErrUnavailable) {
			n.Errorf("the history ended with %v", err)
		}
		var label answer.Freshness
		n.Check(n.reader(0).Records(n.Context(), query.ObservationsRequest{}, func(f answer.Freshness) { label = f }, func([]record.Record) error { return nil }))
		if !label.Unconfirmed {
			n.Error("the next is confirmed")
		}
	})
}

func TestATrialIsNotClearWhileUnconfirmed(t *testing.T) {
	withThreeStores(t, func(n *network) {
		n.populate(2)
		n.unconfirmOthers()
		if v := must(n.reader(0).Trial(n.Context(), []record.Record{n.report("office", 3, thingName(1), "open")}))(n); v.Clear || !v.ClearButForCaveats() {
			n.Errorf("the trial gives %+v", v.Summary)
		}
	})
}
