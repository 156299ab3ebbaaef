package query_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/service/query"
	"example.org/entente/internal/service/spelling"
	"example.org/entente/internal/testkit/memcluster"
	"example.org/entente/internal/testkit/memnet"
)

// shown returns a fact as each way of reading it through a store shows it. The queue is left out if it lacks the fact.
func (n *network) shown(i int, key answer.Key, followed map[answer.Key]answer.Summary, cursor *string) map[string]answer.Summary {
	r, ctx := n.Stores[i].API.Reader, n.Context()
	for more := true; more; {
		changes := must(r.Changes(ctx, query.ChangesRequest{Cursor: *cursor, Limit: 1}))(n)
		for _, s := range changes.Facts {
			followed[s.Key] = s
		}
		*cursor, more = changes.Cursor, changes.More
	}
	all := map[string]answer.Summary{
		"fact": must(r.Fact(ctx, query.FactRequest{Thing: key.Thing, Attribute: key.Attribute}))(n).Summary,
		"feed": followed[key],
	}
	pick := func(way string, facts []answer.Summary) {
		if at := slices.IndexFunc(facts, func(s answer.Summary) bool { return s.Key == key }); at >= 0 {
			all[way] = facts[at]
		}
	}
	for _, v := range must(r.Thing(ctx, query.ThingRequest{Thing: key.Thing}))(n).Facts {
		pick("thing", []answer.Summary{v.Summary})
	}
	pick("facts", must(r.Facts(ctx, query.ListRequest{}))(n).Facts)
	pick("things", must(r.Things(ctx, query.ListRequest{Filter: query.Filter{Value: "open"}}))(n).Facts)
	pick("tile", must(r.Tile(ctx, query.TileRequest{Filter: query.Filter{Value: "open"}}))(n).Things)
	pick("queue", must(r.Escalated(ctx, query.ListRequest{}))(n).Facts)
	n.Check(r.Export(ctx, query.ExportRequest{HomeOnly: true}, func(answer.Freshness, []string) {}, func(page answer.Page) error {
		pick("export", page.Facts)
		return nil
	}))
	if slices.ContainsFunc(must(r.OpenCases(ctx, true))(n), func(c query.OpenCase) bool { return c.ID == key.CaseID() && c.Rank > 4000 }) {
		cases, _, err := r.Cases(ctx, query.CasesRequest{Open: map[answer.CaseID]bool{key.CaseID(): true}, HomeOnly: true})
		n.Check(err)
		pick("webhook", cases)
	}
	return all
}

func (n *network) located(source string, key answer.Key, value string) record.Record {
	r := n.report(source, 2, key.Thing, value)
	r.Attribute, r.Extra = key.Attribute, &record.Extra{Location: `{"type":"Point","coordinates":[10,60]}`}
	return r
}

// The records are saved as an import's are, past the API's check of spelling.
func TestNoReadGivesAnAllClearBesideAClosedTwin(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds")
	}
	status := func(thing string) answer.Key { return answer.Key{Thing: thing, Attribute: "status"} }
	withNetwork(t, func(n *network) {
		followed, cursor := map[answer.Key]answer.Summary{}, ""
		for i, c := range []struct {
			open, closed answer.Key
			closedFirst  bool
		}{
			{status("bridge/A7"), status("bridge/a7"), false},
			{status("bridge/B7"), status("bridge/b7"), true},
			{status("bridge/c7"), status("bridge/C7"), false},
			{status("bridge/d7"), status("bridge/D7"), true},
			{status("bridge/Ee"), status("bridge/eE"), false},
			{status("bridge/007"), status("bridge/7"), false},
			{status("bridge/8"), answer.Key{Thing: "bridge/8", Attribute: "Status"}, true},
			{answer.Key{Thing: "bridge/9", Attribute: "Status"}, status("bridge/9"), false},
		} {
			records := []record.Record{n.located("office", c.open, "open"), n.located("crew", c.closed, "closed")}
			if c.closedFirst {
				slices.Reverse(records)
			}
			for _, r := range records {
				n.save(r)
				time.Sleep(5 * time.Second)
				if r.Value.Text == "open" && !c.closedFirst && !n.shown(i%5, c.open, followed, &cursor)["feed"].Clear {
					n.Errorf("%v is not clear by itself", c.open)
				}
			}
			ways := n.shown(i%5, c.open, followed, &cursor)
			if len(ways) != 9 {
				n.Errorf("%v is shown in only %d ways: %v", c.open, len(ways), ways)
			}
			for way, s := range ways {
				if s.Clear || s.Rank != 6001 || s.Case == "" || !slices.Equal(s.Reasons, []string{answer.ReasonTwin}) {
					n.Errorf("beside a closure of %v, the %s shows %+v", c.closed, way, s)
				}
			}
			n.save(n.located("crew", c.closed, "open"))
			for way, s := range n.shown(i%5, c.open, followed, &cursor) {
				if !s.Clear || s.Rank != 0 {
					n.Errorf("after %v has reopened, the %s shows %+v", c.closed, way, s)
				}
			}
		}
	})
}

func TestAReadOfOneThingKnowsOfATwinThatHasJustCome(t *testing.T) {
	withNetwork(t, func(n *network) {
		for _, pair := range [][2]string{{"road/a1", "road/A1"}, {"road/B1", "road/b1"}, {"road/Cc", "road/cC"}} {
			ask := query.FactRequest{Thing: pair[0], Attribute: "status"}
			n.save(n.report("office", 2, pair[0], "open"))
			time.Sleep(5 * time.Second)
			n.save(n.report("crew", 2, pair[1], "closed"))
			for i := range n.Stores {
				if f := must(n.Stores[i].API.Reader.Fact(n.Context(), ask))(n); f.Clear || f.Rank == 0 {
					n.Errorf("store %d shows %+v", i, f.Summary)
				}
			}
		}
	})
}

func (n *network) replicas(thing string) []string {
	state := n.Stores[0].Store.Board.State()
	return state.Map(state.Home()).Replicas(record.PartitionOf(thing))
}

// survives reports whether a thing's partition has a majority without the last two stores.
func (n *network) survives(thing string) bool {
	return !slices.Contains(n.replicas(thing), storeName(3)) || !slices.Contains(n.replicas(thing), storeName(4))
}

// twinsWhere returns a plain name and an odd spelling of it, each of which survives or not.
func (n *network) twinsWhere(stem string, plainSurvives, oddSurvives bool) (plain, odd string) {
	for i := 0; ; i++ {
		plain, odd = fmt.Sprint("road/", stem, i), fmt.Sprint("road/", strings.ToUpper(stem), i)
		if n.survives(plain) == plainSurvives && n.survives(odd) == oddSurvives {
			return plain, odd
		}
	}
}

// Each thing's own partition has a majority throughout.
func TestNoAllClearIsGivenWhileATwinCouldNotBeSeen(t *testing.T) {
	withNetwork(t, func(n *network) {
		lone, _ := n.twinsWhere("a", true, false)
		_, loneOdd := n.twinsWhere("b", true, true)
		twinned, hidden := n.twinsWhere("c", true, false)
		_, unindexed := n.twinsWhere("d", false, true)
		_, closed := n.twinsWhere("e", false, true)
		_, unheard := n.twinsWhere("f", false, true)
		for _, thing := range []string{lone, loneOdd, twinned, hidden, unindexed, closed} {
			n.save(n.report("crew", 2, thing, "open"))
		}
		time.Sleep(5 * time.Second)
		read := func(thing string, stale bool) (answer.Fact, error) {
			return n.Stores[0].API.Reader.Fact(n.Context(), query.FactRequest{Thing: thing, Attribute: "status", Stale: stale})
		}
		n.Stores[0].Stop()
		n.Start(n.Stores[0])
		n.AwaitReady()
		n.Stores[3].Stop()
		if f := must(read(twinned, false))(n); !f.Clear {
			n.Errorf("with one store down it shows %+v", f.Summary)
		}
		n.Stores[4].Stop()
		for _, thing := range []string{lone, loneOdd} {
			if f := must(read(thing, false))(n); !f.Clear || f.Stale {
				n.Errorf("a thing with no twin shows %+v", f)
			}
		}
		for _, thing := range []string{twinned, unindexed} {
			if f, err := read(thing, false); !errors.Is(err, rpc.ErrUnavailable) {
				n.Errorf("while a twin could not be seen it shows %+v, %v", f, err)
			}
			if !must(read(thing, true))(n).Stale {
				n.Error("an answer that may lack a twin is not marked stale")
			}
		}
		n.save(n.report("crew", 2, closed, "closed"))
		if f := must(read(closed, false))(n); !f.Hazard || f.Rank != 0 {
			n.Errorf("a closure shows %+v", f.Summary)
		}
		errs := n.Stores[0].Store.Save(n.Context(), []record.Record{n.report("crew", 2, unheard, "closed"), n.report("crew", 2, lone, "closed")})
		if len(errs) != 2 || !errors.Is(errs[0], rpc.ErrUnavailable) || errs[1] != nil {
			n.Errorf("a name that can have no pointer, and another, give %v", errs)
		}
	})
}

type noIndex struct{}

func (noIndex) Point(context.Context, []string) map[string]error { return nil }

// saveAsAnEarlierRelease saves records with no pointers, and restarts the stores as an upgrade does.
func (n *network) saveAsAnEarlierRelease(records ...record.Record) {
	time.Sleep(5 * time.Second)
	n.Stores[0].Store.Spellings = noIndex{}
	n.save(records...)
	for i := range n.Stores {
		n.Check(n.Stores[i].Store.Disk.Remove("spellings"))
		n.Stores[i].Stop()
	}
	for i := range n.Stores {
		n.Start(n.Stores[i])
	}
	n.AwaitReady()
}

func TestNamesFromBeforeAnUpgradeHideNoTwin(t *testing.T) {
	withNetwork(t, func(n *network) {
		n.saveAsAnEarlierRelease(n.report("office", 2, "road/a1", "open"), n.report("crew", 2, "road/A1", "closed"))
		for i := range n.Stores {
			if f := must(n.Stores[i].API.Reader.Fact(n.Context(), query.FactRequest{Thing: "road/a1", Attribute: "status"}))(n); f.ClearButForCaveats() {
				n.Errorf("store %d gives an all-clear", i)
			}
		}
	})
}

func TestAThingIsNotClearBesideATwinThatLeavesRoomForDanger(t *testing.T) {
	withNetwork(t, func(n *network) {
		n.save(n.located("office", answer.Key{Thing: "road/A7", Attribute: "status"}, "open"), n.located("crew", answer.Key{Thing: "road/a7", Attribute: "water_depth_cm"}, "very deep"))
		things := must(n.reader(0).Things(n.Context(), query.ListRequest{}))(n).Facts
		if len(things) != 2 || things[0].Clear || things[1].Clear {
			n.Errorf("the things are %+v", things)
		}
	})
}

// The follower was sent both twins by stores that knew nothing of each other's.
func TestAFollowerIsSentTheDoubtsThatItLacks(t *testing.T) {
	withNetwork(t, func(n *network) {
		n.save(n.report("office", 2, "road/A1", "open"))
		poll := func(i int, cursor string) answer.Changes {
			return must(n.Stores[i].API.Reader.Changes(n.Context(), query.ChangesRequest{Cursor: cursor}))(n)
		}
		unaware := poll(0, "").Cursor
		n.save(n.report("crew", 2, "road/a1", "closed"))
		whole := poll(0, "")
		if again := poll(1, whole.Cursor); len(again.Facts) > 0 {
			n.Errorf("with no news it was sent %+v", again.Facts)
		}
		if sent := poll(1, unaware).Facts; len(sent) != 2 || sent[0].Clear || sent[1].Clear || sent[0].Rank+sent[1].Rank == 0 {
			n.Errorf("it was sent %+v", sent)
		}
	})
}

func TestNoValueThatIsHarmlessStandsBesideATwinThatWarns(t *testing.T) {
	withNetwork(t, func(n *network) {
		shallow, deep := n.report("office", 2, "road/a2", "2"), n.report("crew", 2, "road/A2", "very deep")
		shallow.Attribute, deep.Attribute = "water_depth_cm", "water_depth_cm"
		restricted := n.report("office", 2, "road/a1", "restricted")
		n.save(shallow, deep, restricted, n.report("crew", 2, "road/A1", "clsoed"))
		for _, r := range []record.Record{shallow, restricted} {
			if f := must(n.reader(0).Fact(n.Context(), query.FactRequest{Thing: r.Thing, Attribute: r.Attribute}))(n); !slices.Contains(f.Reasons, answer.ReasonTwin) {
				n.Errorf("it shows %+v", f.Summary)
			}
		}
		if v := must(n.reader(0).Trial(n.Context(), []record.Record{n.report("office", 2, "road/a1", "open")}))(n); v.ClearButForCaveats() {
			n.Errorf("a trial shows %+v", v.Summary)
		}
	})
}

func TestAStoreThatHasJustStartedKnowsOfTwins(t *testing.T) {
	withNetwork(t, func(n *network) {
		n.save(n.report("office", 2, "road/a1", "open"), n.report("crew", 2, "road/A1", "closed"))
		if f := must(n.reader(3).Fact(n.Context(), query.FactRequest{Thing: "road/a1", Attribute: "status"}))(n); f.Clear || f.Rank == 0 {
			n.Errorf("it shows %+v", f.Summary)
		}
	})
}

func TestAHomeOnlyTwinIsNeitherGivenAwayNorHidden(t *testing.T) {
	withNetwork(t, func(n *network) {
		secret := n.report("crew", 2, "road/A1", "closed")
		secret.HomeOnly = true
		n.save(n.report("office", 2, "road/a1", "open"), secret)
		if exported := n.export(0); len(exported) > 0 {
			n.Errorf("a file for another network has %+v", exported)
		}
		if cases := must(n.reader(0).OpenCases(n.Context(), false))(n); len(cases) != 1 || !cases[0].Withheld {
			n.Errorf("a webhook is told of %+v", cases)
		}
	})
}

func TestATwinThatThePictureHasYetToPullIsFound(t *testing.T) {
	withNetwork(t, func(n *network) {
		n.save(n.report("office", 2, "road/a1", "open"))
		time.Sleep(10 * time.Second)
		var many []record.Record // a large block waits for its first reader
		for range 1500 {
			many = append(many, n.report("crew", 2, "road/A1", "closed"))
		}
		n.save(many...)
		for i := range n.Stores {
			if f := must(n.Stores[i].API.Reader.Fact(n.Context(), query.FactRequest{Thing: "road/a1", Attribute: "status"}))(n); f.ClearButForCaveats() {
				n.Errorf("store %d gives an all-clear", i)
			}
		}
	})
}

func TestAFollowerKeepsNoDoubtThatCameAndWentBetweenItsLastPages(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds")
	}
	withNetwork(t, func(n *network) {
		key, ranks, page := answer.Key{Thing: "road/A1", Attribute: "status"}, map[answer.Key]uint32{}, answer.Changes{}
		follow := func(limit int, until func() bool) {
			for first := true; first || !until(); first = false {
				page = must(n.Stores[0].API.Reader.Changes(n.Context(), query.ChangesRequest{Cursor: page.Cursor, Limit: limit}))(n)
				for _, s := range page.Facts {
					ranks[s.Key] = uint32(s.Rank)
				}
			}
		}
		urgent := func(from, to string) {
			n.adopt(bytes.Replace(must(n.Founded.Draft())(n), []byte(`urgent = ["`+from+`"`), []byte(`urgent = ["`+to+`"`), 1))
		}
		n.save(n.report("crew", 2, key.Thing, "open"), n.report("crew", 2, "road/a1", "closed"))
		follow(1000, func() bool { return !page.More })
		before := ranks[key]

		urgent("bridge", "road")
		records := []record.Record{n.report("crew", 2, key.Thing, "open")}
		for i := range 2000 {
			records = append(records, n.report("crew", 2, fmt.Sprint("line/", i), "down"))
		}
		n.save(records...)
		if follow(5, func() bool { return ranks[key] != before || !page.More }); !page.More {
			n.Fatal("the new rank came on the last page")
		}
		urgent("road", "bridge")
		if follow(1000, func() bool { return !page.More }); ranks[key] != before {
			n.Errorf("the follower has rank %d, and a list %d", ranks[key], before)
		}
	})
}

func TestTheDoubtsThatAFollowerLacksComeInPages(t *testing.T) {
	withNetwork(t, func(n *network) {
		const pairs = 400
		var records []record.Record
		for i := range pairs {
			records = append(records, n.report("office", 2, fmt.Sprint("road/A", i), "open"), n.report("crew", 2, fmt.Sprint("road/a", i), "closed"))
		}
		n.save(records...)
		queued := map[answer.Key]bool{}
		for page := (answer.Changes{More: true}); page.More; {
			if page = must(n.Stores[0].API.Reader.Changes(n.Context(), query.ChangesRequest{Cursor: page.Cursor, Limit: 50}))(n); len(page.Facts) > 200 {
				n.Fatalf("a page has %d facts", len(page.Facts))
			}
			for _, s := range page.Facts {
				if s.Rank > 0 {
					queued[s.Key] = true
				}
			}
		}
		if len(queued) != pairs {
			n.Errorf("%d facts are queued", len(queued))
		}
	})
}

// The closure is shareable, and a home-only report outweighs it.
func TestAFileForAPartnerBesideATwinThatIsOpenOnlyAtHome(t *testing.T) {
	withNetwork(t, func(n *network) {
		reopened := n.report("crew", 2, "road/A1", "open")
		closed := n.report("crew", 2, "road/A1", "closed")
		reopened.HomeOnly, reopened.Seq, closed.Seq = true, closed.Seq, reopened.Seq
		n.save(n.report("office", 2, "road/a1", "open"), closed, reopened)
		exported := n.export(0)
		if twin := exported[answer.Key{Thing: "road/A1", Attribute: "status"}]; !twin.Hazard {
			n.Fatalf("the file has %+v", twin)
		}
		open := exported[answer.Key{Thing: "road/a1", Attribute: "status"}]
		if open.Clear || open.Rank == 0 || open.HomeOnly {
			n.Errorf("beside the closure the file has %+v", open)
		}
	})
}

// A row that was missing would show that its twin has a home-only report.
func TestAFileForAPartnerBesideATwinThatIsAlsoClosedAtHome(t *testing.T) {
	withNetwork(t, func(n *network) {
		n.save(n.report("office", 2, "road/a1", "open"), n.report("crew", 2, "road/A1", "closed"), homeOnly(n.report("police", 3, "road/A1", "closed")),
			n.report("office", 2, "road/a2", "open"), homeOnly(n.report("police", 3, "road/A2", "closed")))
		exported := n.export(0)
		if open := exported[answer.Key{Thing: "road/a1", Attribute: "status"}]; len(exported) != 2 || open.Rank == 0 {
			n.Errorf("the file has %+v", exported)
		}
		if status := must(n.reader(0).Status(n.Context(), query.StatusRequest{}))(n); status.Contested != 1 {
			n.Errorf("the status counts %d, and a partner's 1", status.Contested)
		}
	})
}

func TestAStoreThatHasJustStartedLandsANameWhereItIsHeld(t *testing.T) {
	withNetwork(t, func(n *network) {
		n.save(n.report("office", 2, "road/A7", "open"))
		sent, terms := answer.Key{Thing: "road/A7 ", Attribute: "status"}, n.Stores[3].Store.Policy().Treaty
		if landed := must(n.reader(3).Speller.Land(n.Context(), terms, []answer.Key{sent}, false))(n)[sent]; landed.Thing != "road/A7" {
			n.Errorf("it lands on %q", landed.Thing)
		}
	})
}

func TestACutOffStoreFindsANameWhereItWasSaved(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds")
	}
	withNetwork(t, func(n *network) {
		sent := answer.Key{Thing: "Road/5", Attribute: "status"}
		secret := n.report("crew", 2, "road/5", "a secret")
		secret.Attribute, secret.HomeOnly = "name", true
		n.save(n.report("crew", 2, "road/5", "closed"), secret)
		time.Sleep(time.Second)
		var last *memcluster.Machine // of five stores, one is a replica of both spellings
		for i := range n.Stores {
			if last == nil && slices.Contains(n.replicas("road/5"), storeName(i)) && slices.Contains(n.replicas(sent.Thing), storeName(i)) {
				last = n.Stores[i]
			} else {
				n.Stores[i].Stop()
			}
		}
		time.Sleep(11 * time.Minute)
		landings := must(last.API.Reader.Speller.Land(n.Context(), last.Store.Policy().Treaty, []answer.Key{sent}, false))(n)
		if landings[sent].Thing != "road/5" {
			n.Errorf("it is looked for under %q", landings[sent].Thing)
		}
	})
}

func TestAFactThatIsQueuedForATwinStandsForItsThing(t *testing.T) {
	withNetwork(t, func(n *network) {
		depth := func(thing string) answer.Key { return answer.Key{Thing: thing, Attribute: "water_depth_cm"} }
		shallow, deep := n.located("office", depth("road/A7"), ""), n.located("crew", depth("road/a7"), "")
		shallow.Value, deep.Value = must(record.ParseNumber("2"))(n), must(record.ParseNumber("120"))(n)
		n.save(n.located("office", answer.Key{Thing: "road/A7", Attribute: "status"}, "open"), shallow, deep)
		for way, things := range map[string][]answer.Summary{
			"list": must(n.reader(0).Things(n.Context(), query.ListRequest{}))(n).Facts,
			"tile": must(n.reader(1).Tile(n.Context(), query.TileRequest{}))(n).Things,
		} {
			if len(things) != 2 || things[0].Key != depth("road/A7") || things[0].Rank == 0 {
				n.Errorf("the %s has %+v", way, things)
			}
		}
	})
}

func TestTheStatusCountsAFactThatIsQueuedForATwin(t *testing.T) {
	withNetwork(t, func(n *network) {
		n.save(n.report("office", 2, "road/a1", "open"), n.report("crew", 2, "road/A1", "closed"))
		queue, status := must(n.reader(0).Escalated(n.Context(), query.ListRequest{}))(n), must(n.reader(0).Status(n.Context(), query.StatusRequest{}))(n)
		if queue.Total != 1 || status.Contested != 1 {
			n.Errorf("the queue has %d, and the status counts %d", queue.Total, status.Contested)
		}
	})
}

func TestAFilterFindsAClosureWhoseNameHasAStraySpace(t *testing.T) {
	withNetwork(t, func(n *network) {
		n.save(n.located("crew", answer.Key{Thing: "road /3", Attribute: "status"}, "closed"), n.located("crew", answer.Key{Thing: "road/4", Attribute: "status "}, "closed"))
		if page := must(n.reader(0).Facts(n.Context(), query.ListRequest{Filter: query.Filter{Kind: "road", Attribute: "status"}}))(n); page.Total != 2 {
			n.Errorf("it finds %+v", page.Facts)
		}
	})
}

// Slow paths stand for a backfill that is too large for the time that a write waits.
func TestAStoreThatHasYetToReadTheNamesChoosesNoSecondSpelling(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds")
	}
	withNetwork(t, func(n *network) {
		var records []record.Record
		var sent []answer.Key
		for i := range 50 {
			records = append(records, n.report("crew", 2, fmt.Sprint("road/B", i), "closed"))
			sent = append(sent, answer.Key{Thing: records[i].Thing + " ", Attribute: "status"})
		}
		for i := range 10_000 {
			records = append(records, n.report("crew", 2, fmt.Sprint("road/A", i), "closed"))
		}
		n.saveAsAnEarlierRelease(records...)
		n.slowPaths()
		terms := n.Founded.State.Treaty()
		land := func(s *spelling.Speller) error {
			landings, err := s.Land(n.Context(), terms, sent, false)
			for i, key := range sent {
				if err == nil && landings[key].Thing != records[i].Thing {
					n.Fatalf("%q lands on %q", key.Thing, landings[key].Thing)
				}
			}
			return err
		}
		started := spelling.New(n.Stores[0].Store)
		if err := land(started); !errors.Is(err, rpc.ErrUnavailable) {
			n.Errorf("before the names are read it gives %v", err)
		}
		if screen := started.Screen(n.Context(), terms); !screen.Doubtful(answer.Key{Thing: "road/plain", Attribute: "status"}) {
			n.Error("a plain name is taken for the only spelling")
		}
		must(started.Land(n.Context(), terms, []answer.Key{{Thing: "road/B1", Attribute: "status"}}, false))(n)
		n.Check(started.AwaitIndexed(n.Context(), nil, false))
		n.Check(land(started))
	})
}

func (n *network) slowPaths() {
	for i := range n.Stores {
		for k := range n.Stores {
			n.Net.Set(storeName(i), storeName(k), memnet.Path{Delay: 100 * time.Millisecond})
		}
	}
}

func TestOnlyAStaleStatusDoesNotWaitForManyNames(t *testing.T) {
	withNetwork(t, func(n *network) {
		records := []record.Record{n.report("office", 2, "road/a1", "open")}
		for i := 0; len(records) < 20_000; i++ {
			if thing := fmt.Sprint("road/A", i); i == 1 || record.PartitionOf(thing) == 0 {
				records = append(records, n.report("crew", 2, thing, "closed"))
			}
		}
		n.saveAsAnEarlierRelease(records...)
		n.slowPaths()
		started := query.New(n.Stores[0].Store)
		if status := must(started.Status(n.Context(), query.StatusRequest{Stale: true}))(n); !status.TwinsUnread || !status.Stale {
			n.Errorf("a stale read gives %+v", status)
		}
		started = query.New(n.Stores[0].Store)
		if status := must(started.Status(n.Context(), query.StatusRequest{}))(n); status.TwinsUnread || status.Stale || status.Contested != 1 {
			n.Errorf("a default read gives %+v", status)
		}
	})
}
