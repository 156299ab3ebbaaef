package query_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/paulmach/orb"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/format/areafile"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/query"
)

// A shelter is the plain model of one.
type shelter struct {
	id, name, status string
	contested        bool
	tenths, lon      int // of beds, or -1 for none; 0 for no place
}

func (n *network) reportShelters(rng *rand.Rand, from, count int) (all []shelter) {
	var records []record.Record
	say := func(thing, attribute string, value record.Value) {
		r := n.report("crew", 2, thing, "")
		r.Attribute, r.Value = attribute, value
		records = append(records, r)
	}
	for i := from; i < from+count; i++ {
		s := shelter{
			id: fmt.Sprint("shelter/", i), name: []string{"", "Øvre School", "Town HALL", "School hall"}[rng.IntN(4)],
			status: []string{"open", "open", "closed"}[rng.IntN(3)], tenths: rng.IntN(9)*7 - 1, lon: rng.IntN(12),
		}
		if say(s.id, "status", record.TextValue(s.status)); s.lon > 0 {
			records[len(records)-1].Extra = &record.Extra{Location: fmt.Sprintf(`{"type":"Point","coordinates":[%d,50]}`, s.lon)}
		}
		if s.contested = s.status == "open" && rng.IntN(3) == 0; s.contested {
			records = append(records, n.report("police", 3, s.id, "closed"))
		}
		if s.tenths > 0 {
			say(s.id, "free_beds", record.NumberValue(int64(s.tenths), -1))
		}
		if s.name != "" {
			say(s.id, "name", record.TextValue(s.name))
		}
		say(fmt.Sprint("road/", i), "status", record.TextValue("open"))
		all = append(all, s)
	}
	n.save(records...)
	return all
}

// restartOne has a random store down while some work is done through another.
func (n *network) restartOne(rng *rand.Rand, work func(*query.Reader)) {
	down := 1 + rng.IntN(len(n.Stores)-1) // reports are saved through the first
	n.Stores[down].Stop()
	time.Sleep(5 * time.Second)
	work(n.Stores[(down+1)%len(n.Stores)].API.Reader)
	n.Start(n.Stores[down])
	n.AwaitReady()
	time.Sleep(20 * time.Second)
}

func TestSearchesAreasAndTotalsMatchAPlainModel(t *testing.T) {
	withNetwork(t, func(n *network) {
		rng := rand.New(rand.NewPCG(1, 47))
		var shelters []shelter
		areas := map[string][2]int{} // from one longitude to another
		for round := range 3 {
			n.restartOne(rng, func(r *query.Reader) {
				shelters = append(shelters, n.reportShelters(rng, len(shelters), 150)...)
				for _, name := range []string{"Kent", fmt.Sprint("Zone ", round)} {
					west := 1 + rng.IntN(8)
					areas[name] = [2]int{west, west + 1 + rng.IntN(3)}
					box := orb.Bound{Min: orb.Point{float64(west), 40}, Max: orb.Point{float64(areas[name][1]), 60}}
					for range 2 { // as in a retry
						n.Check(r.Areas.Load(n.Context(), []areafile.Area{{Area: answer.Area{Name: name}, Polygons: orb.MultiPolygon{box.ToPolygon()}}}, false))
					}
				}
				delete(areas, fmt.Sprint("Zone ", round-2))
				must(r.Areas.Remove(n.Context(), []string{fmt.Sprint("zone ", round-2)}))(n)
			})
			for _, m := range n.Stores {
				n.checkTotals(m.API.Reader, shelters, areas)
				n.checkSearch(m.API.Reader, shelters, areas["Kent"])
			}
		}
		if _, err := n.reader(0).Facts(n.Context(), query.ListRequest{Filter: query.Filter{Area: "Kent,Zone 0"}}); err == nil || !strings.Contains(err.Error(), `"Zone 0"`) {
			n.Errorf("an area that was removed gives %v", err)
		}
	})
}

func (n *network) checkTotals(r *query.Reader, shelters []shelter, areas map[string][2]int) {
	want, got := map[string][2]int{}, map[string][2]int{} // things and tenths, by place and class
	for _, s := range shelters {
		class, places := "settled", []string{"all"}
		if s.contested {
			class = "contested"
		} else if s.status != "open" {
			continue
		} else if s.tenths < 0 {
			class = "unknown"
		}
		for name, span := range areas {
			if span[0] <= s.lon && s.lon <= span[1] {
				places = append(places, name)
			}
		}
		if s.lon == 0 {
			places = append(places, "unplaced")
		} else if len(places) == 1 {
			places = append(places, "outside")
		}
		for _, place := range places {
			want[place+class] = [2]int{want[place+class][0] + 1, want[place+class][1] + max(s.tenths, 0)}
		}
	}
	totals := must(r.Totals(n.Context(), query.TotalsRequest{Sum: "free_beds", Where: "status:Open", By: "area"}))(n)
	totals.All.Place = "all"
	for _, g := range append(totals.Groups, totals.All) {
		for class, tally := range map[string]answer.Tally{"settled": g.Settled, "contested": g.Contested, "overdue": g.Overdue, "unknown": g.Unknown} {
			if key := g.Area + g.Place + class; tally.Things > 0 {
				if got[key] = [2]int{int(tally.Things), want[key][1]}; tally.Sum != float64(want[key][1])/10 {
					n.Errorf("%s sums to %v, want %d tenths", key, tally.Sum, want[key][1])
				}
			}
		}
	}
	if !reflect.DeepEqual(got, want) || totals.Warnings != nil {
		n.Errorf("totals are %v with %v\nwant %v", got, totals.Warnings, want)
	}
}

func (n *network) checkSearch(r *query.Reader, shelters []shelter, kent [2]int) {
	for _, words := range []string{" hall ", "school shelter 1", "ovre", "hall ovre"} {
		var want, got []string
		for _, s := range shelters {
			text := strings.ToLower(s.id + " " + strings.ReplaceAll(s.name, "Ø", "o"))
			found := !slices.ContainsFunc(strings.Fields(words), func(word string) bool { return !strings.Contains(text, word) })
			if found && (kent[0] <= s.lon && s.lon <= kent[1] || s.lon == 0 && (s.contested || s.status != "open")) {
				want = append(want, s.id+" "+s.name)
			}
		}
		for req := (query.ListRequest{Filter: query.Filter{Text: words, Attribute: "status", Area: "KENT"}, Limit: 25}); ; {
			page := must(r.Facts(n.Context(), req))(n)
			for _, f := range page.Facts {
				got = append(got, f.Thing+" "+f.Name)
			}
			if req.Cursor = page.Next; req.Cursor == "" {
				break
			}
		}
		if slices.Sort(want); !slices.Equal(got, want) {
			n.Errorf("%q finds %q\nwant %q", words, got, want)
		}
	}
}

func TestTakingAndPuttingOffMatchAPlainModel(t *testing.T) {
	withNetwork(t, func(n *network) {
		rng := rand.New(rand.NewPCG(2, 47))
		n.populate(18)
		entries := must(n.reader(0).Queue(n.Context(), query.QueueRequest{}))(n).Facts
		type hold struct {
			action, by string
			until      time.Time
		}
		model := map[string]hold{}
		step := func(r *query.Reader) {
			e, by := entries[rng.IntN(len(entries))], []string{"ada", "bo"}[rng.IntN(2)]
			req := apitypes.Assign{
				Action: []string{"take", "take", "put-off", "release"}[rng.IntN(4)], Seconds: []int64{1, 3600}[rng.IntN(2)], Force: rng.IntN(5) == 0,
				Entries: []apitypes.AssignEntry{{Thing: e.Thing, Attribute: e.Attribute, Mark: e.Mark}},
			}
			rival := ""
			if h := model[e.Thing]; h.action == "take" && h.by != by && time.Now().Before(h.until) && !req.Force {
				rival = h.by
			} else {
				model[e.Thing] = hold{req.Action, by, time.Now().Add(time.Duration(req.Seconds) * time.Second)}
			}
			for range 1 + rng.IntN(2) {
				if got := must(r.Assignments.Assign(n.Context(), by, req))(n).TakenBy[0]; got != rival {
					n.Fatalf("%s asks %+v, and meets %q, want %q", by, req, got, rival)
				}
			}
			if req.Seconds == 1 {
				time.Sleep(1500 * time.Millisecond)
			}
			var hidden answer.Hidden
			for _, h := range model {
				if live := time.Now().Before(h.until); live && h.action == "put-off" {
					hidden.PutOff++
				} else if live && h.action == "take" && h.by != "ada" {
					hidden.Taken++
				}
			}
			if q := must(r.Queue(n.Context(), query.QueueRequest{Mine: true, Reader: "ada"}))(n); q.Hidden != hidden || int(q.Total+hidden.PutOff+hidden.Taken) != len(entries) {
				n.Fatalf("the queue has %d, and hides %+v, want %+v of %d", q.Total, q.Hidden, hidden, len(entries))
			}
		}
		for range 3 {
			n.restartOne(rng, func(r *query.Reader) {
				for range 15 {
					step(r)
				}
			})
		}
	})
}

func TestAnEntryIsNeverGivenToTwoAndComesBackWhenItChanges(t *testing.T) {
	withNetwork(t, func(n *network) {
		n.populate(60)
		n.save(n.report("crew", 2, "bridge/x", "open"), n.report("police", 2, "bridge/x", "restricted"))
		list := func(show string) answer.Queue {
			return must(n.reader(0).Queue(n.Context(), query.QueueRequest{Show: show}))(n)
		}
		req := apitypes.Assign{Action: "take"}
		for _, e := range list("").Facts {
			req.Entries = append(req.Entries, apitypes.AssignEntry{Thing: e.Thing, Attribute: e.Attribute, Mark: e.Mark})
		}
		won := 0
		for i := range req.Entries {
			var racers sync.WaitGroup
			var told [5]bool
			for k, m := range n.Stores {
				racers.Go(func() {
					time.Sleep(time.Duration(i*k) * 300 * time.Microsecond)
					out, err := m.API.Reader.Assignments.Assign(n.Context(), storeName(k), apitypes.Assign{Action: "take", Entries: req.Entries[i : i+1]})
					told[k] = err == nil && out.TakenBy[0] == ""
				})
			}
			racers.Wait()
			for k, yes := range told {
				if taken := list("").Facts[i].Taken; yes && (taken == nil || taken.By != storeName(k)) {
					n.Errorf("%v were told that it is theirs, and it is %+v", told, taken)
				} else if yes {
					won++
				}
			}
		}
		req.Action, req.Force = "put-off", true
		must(n.reader(1).Assignments.Assign(n.Context(), "ada", req))(n)
		if q := list(""); q.Total != 0 || list("put-off").Total != 21 || won == 0 {
			n.Errorf("%d races were won, and %d entries are not put off", won, q.Total)
		}
		n.save(n.report("army", 2, "bridge/x", "closed"))
		if q := list(""); q.Total != 1 || q.Facts[0].Thing != "bridge/x" || q.Facts[0].PutOff != nil {
			n.Errorf("after a closure the queue has %+v", q.Facts)
		}
	})
}
