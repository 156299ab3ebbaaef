package query_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/service/query"
	"example.org/entente/internal/store"
)

func (n *network) sameJSON(got, want any) {
	n.Helper()
	if g, w := must(json.Marshal(got))(n), must(json.Marshal(want))(n); string(g) != string(w) {
		n.Errorf("got  %.2000s\nwant %.2000s", g, w)
	}
}

func TestEveryStoreGivesTheSameAnswers(t *testing.T) {
	withNetwork(t, func(n *network) {
		n.populate(300)
		gauge := n.report("gauge", 1, thingName(0), "")
		gauge.Attribute, gauge.Value, gauge.Extra = "load_limit_t", record.NumberValue(0, 0), &record.Extra{Bulletin: "urn:bulletin:1", Cites: `["a"]`}
		secret := n.report("crew", 2, "road/secret", "")
		secret.HomeOnly = true
		n.save(gauge, secret)
		var first []any
		for i := range n.Stores {
			r, ctx := n.reader(i), n.Context()
			status := must(r.Status(ctx, query.StatusRequest{}))(n)
			fact := must(r.Fact(ctx, query.FactRequest{Thing: thingName(0), Attribute: "status"}))(n)
			thing := must(r.Thing(ctx, query.ThingRequest{Thing: thingName(0)}))(n)
			queue := must(r.Escalated(ctx, query.ListRequest{}))(n)
			if status.Observations["norvale"] != 401 || status.Facts != 301 || status.Contested != 100 || queue.Total != 101 { // the secret is a misfit
				n.Errorf("status is %+v, and %d are in the queue", status, queue.Total)
			}
			if fact.Status != "contested" || fact.Value.Text != "closed" || len(fact.Inputs) != 2 || fact.Authority != "police-authority" || fact.PolicyVersion == "" {
				n.Errorf("fact is %+v", fact)
			}
			if len(thing.Facts) != 2 || thing.Facts[0].Inputs[0].ID != gauge.ID() || thing.Position == nil {
				n.Errorf("thing is %+v", thing)
			}
			all := []any{status, fact, thing, queue, must(r.Fact(ctx, query.FactRequest{Thing: secret.Thing, Attribute: "status"}))(n)}
			if first == nil {
				first = all
			}
			n.sameJSON(all, first)
		}
		if missing, err := n.reader(1).Fact(n.Context(), query.FactRequest{Thing: thingName(0), Attribute: "colour"}); !errors.Is(err, query.ErrNotFound) || missing.PolicyVersion == "" {
			n.Errorf("an unreported fact gave %+v, %v", missing, err)
		}
	})
}

func TestPagesListEachFactOnceDuringWrites(t *testing.T) {
	withNetwork(t, func(n *network) {
		n.populate(300)
		var listed []string
		for req, i := (query.ListRequest{Filter: query.Filter{Kind: "road"}, Limit: 17}), 0; ; i++ {
			page := must(n.reader(i%5).Facts(n.Context(), req))(n)
			for _, f := range page.Facts {
				listed = append(listed, f.Thing)
			}
			if page.Total != 150 {
				n.Errorf("page %d counts %d", i, page.Total)
			}
			if req.Cursor = page.Next; page.Next == "" {
				break
			}
			n.save(n.report("crew", 2, fmt.Sprint("road/!", i), "open"), n.report("crew", 2, thingName(299), "closed"))
		}
		if again := must(n.reader(0).Facts(n.Context(), query.ListRequest{Filter: query.Filter{Kind: "road"}, Limit: 17}))(n); again.Total != 150+150/17 {
			n.Errorf("a new first page counts %d", again.Total)
		}
		if len(listed) != 150 || !slices.IsSorted(listed) || len(slices.Compact(listed)) != 150 {
			n.Errorf("listed %v", listed)
		}
		var queue []answer.Summary
		for req := (query.ListRequest{Limit: 7}); ; {
			page := must(n.reader(len(queue)%5).Escalated(n.Context(), req))(n)
			if queue, req.Cursor = append(queue, page.Facts...), page.Next; page.Next == "" {
				break
			}
		}
		n.sameJSON(queue, must(n.reader(0).Escalated(n.Context(), query.ListRequest{}))(n).Facts)
		if len(queue) != 100 || !strings.HasPrefix(queue[49].Thing, "bridge/") || queue[49].Rank <= queue[50].Rank {
			n.Errorf("bridges are urgent, but the queue is %+v", queue)
		}
	})
}

func TestAThingWithManyFactsIsPagedAndListedOnce(t *testing.T) {
	withNetwork(t, func(n *network) {
		var records []record.Record
		for i := range 250 {
			records = append(records, n.report("crew", 2, "plant/1", "fine"))
			records[i].Attribute = fmt.Sprintf("part-%03d", i)
		}
		dissent := n.report("police", 2, "plant/1", "broken")
		dissent.Attribute = "part-123"
		n.save(append(records, dissent)...)
		seen := 0
		for req := (query.ThingRequest{Thing: "plant/1"}); ; {
			thing := must(n.reader(2).Thing(n.Context(), req))(n)
			for _, f := range thing.Facts {
				if seen++; f.Attribute != records[seen-1].Attribute {
					n.Fatalf("fact %d is %s", seen, f.Attribute)
				}
			}
			if req.After = thing.Next; thing.Next == "" {
				break
			}
		}
		things := must(n.reader(3).Things(n.Context(), query.ListRequest{}))(n)
		if seen != 250 || things.Total != 1 || things.Facts[0].Attribute != "part-123" {
			n.Errorf("saw %d facts, and things are %+v", seen, things)
		}
	})
}

func TestHistoryHasEachObservationOnceAndFlagsTwins(t *testing.T) {
	withNetwork(t, func(n *network) {
		n.populate(30)
		first := n.report("crew", 2, "road/busy", "open")
		retry, twin := first, first
		retry.Stamp.Latest, twin.Value = 400, record.TextValue("closed")
		busy := []record.Record{first, retry, twin, n.report("crew", 2, store.PrivatePrefix+"source", "secret")}
		for range 5000 {
			busy = append(busy, n.report("crew", 2, first.Thing, "open"))
		}
		n.save(busy...)
		for thing, want := range map[string]int{"": 5042, first.Thing: 5002, "road/none": 0, busy[3].Thing: 0} {
			seen, twins, began := map[record.ID]bool{}, 0, false
			n.Check(observations(n.Context(), n.reader(4), query.ObservationsRequest{Thing: thing},
				func(f answer.Freshness) { began = f.PolicyVersion != "" },
				func(o *answer.Observation) error {
					if seen[o.ID] || o.Latest.Sub(*o.Earliest) != 4*record.Tick {
						return fmt.Errorf("%+v is a second or wider copy", o)
					}
					if seen[o.ID] = true; slices.Contains(o.Flags, answer.FlagTwin) {
						twins++
					}
					return nil
				}))
			if !began || len(seen) != want || twins != min(want, 2) {
				n.Errorf("history of %q has %d observations and %d twins", thing, len(seen), twins)
			}
		}
		full := errors.New("the disk is full")
		if err := n.reader(0).Records(n.Context(), query.ObservationsRequest{}, func(answer.Freshness) {}, func([]record.Record) error { return full }); !errors.Is(err, full) {
			n.Errorf("a failing yield gave %v", err)
		}
	})
}

func TestAnExportThatLosesItsMajorityFails(t *testing.T) {
	withNetwork(t, func(n *network) {
		n.populate(300)
		err := n.reader(0).Export(n.Context(), query.ExportRequest{}, func(answer.Freshness, []string) {}, func(answer.Page) error {
			for _, m := range n.Stores[1:] {
				if m.Stop != nil {
					m.Stop()
				}
			}
			return nil
		})
		if !errors.Is(err, rpc.ErrUnavailable) {
			n.Errorf("the export ended with %v", err)
		}
	})
}

func TestTilesShowEachThingOnce(t *testing.T) {
	withNetwork(t, func(n *network) {
		const things = 3000
		n.populate(things)
		n.save(n.report("crew", 2, "road/nowhere", "open"))
		world := must(n.reader(0).Tile(n.Context(), query.TileRequest{}))(n)
		var contested, settled int64
		for _, c := range world.Cells {
			if contested, settled = contested+c.Contested, settled+c.Settled; c.Position.Lon < 0 || c.Position.Lon > 30 || c.Position.Lat > 59 {
				n.Errorf("a cell is at %+v", c.Position)
			}
		}
		if world.Total != things || len(world.Things) > 0 || contested != things/3 || settled != 2*things/3 {
			n.Errorf("the world has %d things, %d contested and %d settled", world.Total, contested, settled)
		}
		n.sameJSON(must(n.reader(3).Tile(n.Context(), query.TileRequest{}))(n), world)
		shown := map[string]int{}
		for x := 7; x <= 10; x++ { // some things lie on the equator and the meridian, which are edges
			for y := 3; y <= 9; y++ {
				for _, thing := range must(n.reader(y%5).Tile(n.Context(), query.TileRequest{Z: 4, X: x, Y: y}))(n).Things {
					shown[thing.Thing]++
				}
			}
		}
		if len(shown) != things || slices.Max(slices.Collect(maps.Values(shown))) != 1 {
			n.Errorf("tiles show %d things, or one twice", len(shown))
		}
		if few := must(n.reader(1).Tile(n.Context(), query.TileRequest{Filter: query.Filter{Status: "contested"}}))(n); len(few.Things) != things/3 {
			n.Errorf("%d contested things are shown", len(few.Things))
		}
	})
}

func TestPreviewForetellsATreatyAndTheOldOneStaysReadable(t *testing.T) {
	withNetwork(t, func(n *network) {
		n.populate(300)
		old, draft, before := n.Founded.State.Draft(n.Founded.State.TreatyDigest()).Text, n.lenientDraft(), n.export(0)
		foretold := map[answer.Key]string{}
		for req := (query.PreviewRequest{Treaty: draft, Limit: 30}); ; {
			p := must(n.reader(1).Preview(n.Context(), req))(n)
			if p.Examined != 300 || p.Changed != 100 || p.NewlySettled != 100 || p.NewlyContested+p.ValueChanged != 0 {
				n.Fatalf("preview is %+v", p)
			}
			for _, d := range p.Facts {
				foretold[d.Key] = d.Draft.Status
			}
			if req.Cursor = p.Next; p.Next == "" {
				break
			}
		}
		n.adopt(draft)
		changed := map[answer.Key]string{}
		for key, f := range n.export(2) {
			if f.Status != before[key].Status {
				changed[key] = f.Status
			}
		}
		if len(changed) != 100 || !maps.Equal(changed, foretold) {
			n.Errorf("%d facts changed, and %d were foretold", len(changed), len(foretold))
		}
		then := must(n.reader(3).Fact(n.Context(), query.FactRequest{Thing: thingName(0), Attribute: "status", Treaty: old}))(n)
		if then.Status != "contested" || !strings.HasSuffix(then.PolicyVersion, "+"+treaty.Digest(old)) {
			n.Errorf("under the old treaty the fact is %+v", then)
		}
	})
}

func TestAFollowerEndsEqualToAnExport(t *testing.T) {
	withNetwork(t, func(n *network) {
		held, cursor := map[answer.Key]answer.Summary{}, ""
		follow := func(after string, stores ...int) (sent int) {
			for i, more := 0, true; more; i++ {
				c := must(n.reader(stores[i%len(stores)]).Changes(n.Context(), query.ChangesRequest{Cursor: cursor, Limit: 40}))(n)
				for _, f := range c.Facts {
					held[f.Key] = f
				}
				if cursor, more, sent = c.Cursor, c.More, sent+len(c.Facts); len(c.Facts) > 40 || len(cursor) > 6000 || i > 100 {
					n.Fatalf("after %s, page %d has %d facts and a cursor of %d bytes", after, i, len(c.Facts), len(cursor))
				}
			}
			if !reflect.DeepEqual(held, n.export(stores[0])) {
				n.Fatalf("after %s the follower differs from an export", after)
			}
			return sent
		}
		follow("nothing", 0)
		n.populate(600)
		follow("the first reports", 0, 1, 2, 3, 4)
		n.save(n.report("crew", 2, thingName(1), "closed"))
		if sent := follow("one report", 3); sent != 1 {
			n.Errorf("one report sent %d facts", sent)
		}
		n.adopt(n.lenientDraft())
		if sent := follow("a treaty", 4, 2); sent != 200 {
			n.Errorf("a treaty that touches 200 facts sent %d", sent)
		}
		n.Stores[1].Stop()
		n.save(n.report("crew", 2, thingName(2), "closed"))
		follow("a store's death", 0, 2)
		n.Start(n.Stores[1])
		n.AwaitReady()
		n.Stores[2].Stop()
		if sent := follow("a restart", 1); sent != 0 {
			n.Errorf("a restart that changed nothing sent %d facts", sent)
		}

		now := must(n.reader(0).Changes(n.Context(), query.ChangesRequest{FromNow: true}))(n)
		n.save(n.report("crew", 2, thingName(5), "closed"))
		if next := must(n.reader(3).Changes(n.Context(), query.ChangesRequest{Cursor: now.Cursor}))(n); len(now.Facts) != 0 || len(next.Facts) != 1 {
			n.Errorf("from now came %d facts and then %d", len(now.Facts), len(next.Facts))
		}
	})
}

func TestBadRequestsAreRefusedByField(t *testing.T) {
	withNetwork(t, func(n *network) {
		n.populate(10)
		r, ctx := n.reader(0), n.Context()
		queue := must(r.Escalated(ctx, query.ListRequest{Limit: 1}))(n)
		second := func(_ any, err error) error { return err }
		for i, c := range []struct {
			field string
			err   error
		}{
			{"limit", second(r.Facts(ctx, query.ListRequest{Limit: query.MaxLimit + 1}))},
			{"offset", second(r.Fact(ctx, query.FactRequest{Offset: -1}))},
			{"cursor", second(r.Facts(ctx, query.ListRequest{Cursor: queue.Next}))},
			{"cursor", second(r.Changes(ctx, query.ChangesRequest{Cursor: "A4OAgAA"}))},
			{"cursor", second(r.Escalated(ctx, query.ListRequest{Cursor: "?"}))},
			{"status", second(r.Facts(ctx, query.ListRequest{Filter: query.Filter{Status: "open"}}))},
			{"bbox", second(r.Facts(ctx, query.ListRequest{Filter: query.Filter{BBox: []float64{0, 0, 1}}}))},
			{"bbox", second(r.Facts(ctx, query.ListRequest{Filter: query.Filter{BBox: []float64{0, math.NaN(), 1, 1}}}))},
			{"tile", second(r.Tile(ctx, query.TileRequest{Z: 2, X: 4}))},
			{"treaty", second(r.Preview(ctx, query.PreviewRequest{Treaty: []byte("format = ")}))},
			{"treaty", second(r.Fact(ctx, query.FactRequest{Thing: thingName(0), Treaty: []byte("?")}))},
		} {
			if !errors.Is(c.err, rpc.ErrRefused) || !strings.Contains(c.err.Error(), c.field+":") {
				n.Errorf("case %d gave %v, want a refusal of %s", i, c.err, c.field)
			}
		}
	})
}

func observations(ctx context.Context, r *query.Reader, req query.ObservationsRequest, begin func(answer.Freshness), yield func(*answer.Observation) error) error {
	return r.Records(ctx, req, begin, func(run []record.Record) error { return query.EachObservation(run, yield) })
}

func TestPagesOfLongValuesEndEarlyAndMissNothing(t *testing.T) {
	withNetwork(t, func(n *network) {
		const count, most = 300, 16<<20 + 1<<20
		long := strings.Repeat("x", 60_000)
		var records []record.Record
		for i := range count {
			records = append(records, n.report("crew", 2, thingName(i), long), n.report(fmt.Sprint("crew ", i), 2, "shelter/1", fmt.Sprint(long, i)))
		}
		n.save(records...)
		r, ctx := n.reader(0), n.Context()
		walk := func(name string, want int, page func() (answer any, entries int, more bool)) {
			seen := 0
			for more := true; more; {
				got, entries, goesOn := page()
				if size := len(must(json.Marshal(got))(n)); size > most {
					n.Errorf("a page of %s has %d bytes", name, size)
				}
				seen, more = seen+entries, goesOn
			}
			if seen != want {
				n.Errorf("the pages of %s have %d entries, want %d", name, seen, want)
			}
		}
		var list answer.Page
		walk("facts", count+1, func() (any, int, bool) {
			list = must(r.Facts(ctx, query.ListRequest{Cursor: list.Next, Limit: query.MaxLimit}))(n)
			return list, len(list.Facts), list.Next != ""
		})
		var changes answer.Changes
		walk("changes", count+1, func() (any, int, bool) {
			changes = must(r.Changes(ctx, query.ChangesRequest{Cursor: changes.Cursor}))(n)
			return changes, len(changes.Facts), changes.More
		})
		var fact answer.Fact
		walk("inputs", count, func() (any, int, bool) {
			fact = must(r.Fact(ctx, query.FactRequest{Thing: "shelter/1", Attribute: "status", Offset: fact.NextOffset, Limit: query.MaxLimit}))(n)
			return fact, len(fact.Inputs), fact.NextOffset != 0
		})
		history := must(r.Newest(ctx, query.NewestRequest{Key: fact.Key, Limit: query.MaxLimit}))(n)
		if shown := len(history.Observations); history.Total != count || shown < 100 || shown*len(long) > most {
			n.Errorf("the history shows %d of %d", shown, history.Total)
		}
	})
}

func TestATileHeedsABox(t *testing.T) {
	withNetwork(t, func(n *network) {
		n.save(at(n.report("crew", 2, "road/1", "open"), 10), at(n.report("crew", 2, "road/2", "open"), 20))
		if tile := must(n.reader(0).Tile(n.Context(), query.TileRequest{Filter: query.Filter{BBox: []float64{9, 59, 11, 61}}}))(n); tile.Total != 1 {
			n.Errorf("it has %+v", tile.Things)
		}
	})
}
