package console_test

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/geojson"
	"github.com/paulmach/orb/maptile"
	"golang.org/x/sync/errgroup"

	"example.org/entente/client"
	"example.org/entente/internal/server/httpapi"
	"example.org/entente/internal/store"
	"example.org/entente/internal/testkit/lab/labtest"
)

var things = flag.Int("things", 20_000, "things in BenchmarkPages; the full storm has 2,000,000")

var alone = flag.Bool("alone", false, "in BenchmarkPages, both sides report to one network, which halves the disk")

const sourcesASide = 4000

var kinds = []struct{ name, gauge, clear, hazard string }{
	{"road", "water_depth_cm", "open", "closed"}, {"line", "load_amps", "energized", "down"},
	{"bridge", "load_limit_t", "open", "closed"}, {"shelter", "free_beds", "open", "full"},
}

var towns = []string{"Anacostia", "Tromsø", "Saint-Étienne", "UPPER MARLBORO", "Kent Narrows"}

// districts divides the region into 72 areas, each with a ragged boundary of 8,000 points.
func districts() []byte {
	all := geojson.NewFeatureCollection()
	for n := range 72 {
		var ring orb.Ring
		for i := range 8000 {
			sin, cos := math.Sincos(2 * math.Pi * float64(i) / 8000)
			far := (0.25 + 0.01*math.Sin(float64(i)/20)) / max(math.Abs(sin), math.Abs(cos))
			ring = append(ring, orb.Point{7.25 + float64(n%12)/2 + far*cos, 59.25 + float64(n/12)/2 + far*sin})
		}
		all.Append(&geojson.Feature{Geometry: orb.Round(orb.Polygon{append(ring, ring[0])}), Properties: geojson.Properties{"name": fmt.Sprint("d", n)}})
	}
	text, _ := all.MarshalJSON() // it has only numbers and text
	return text
}

// thousandRulings times the preview, the making and the undoing of rulings on the first entries of a kind. It leaves the last round's standing.
func thousandRulings(b *testing.B, officer *client.Client, kind string) {
	q, err := officer.Queue(b.Context(), client.Param("kind", kind), client.Limit(client.MaxBulk))
	if err != nil {
		b.Fatal(err)
	}
	slowest := map[string]float64{}
	send := func(step string, bulk client.Bulk) (entries []client.BulkEntry) {
		began := time.Now()
		bulk.Reason = "until inspected"
		results, err := officer.RuleBulk(b.Context(), bulk)
		if i := slices.IndexFunc(results, func(r client.BulkResult) bool { return r.Error != "" }); err != nil || i >= 0 {
			b.Fatal(err, results[max(i, 0):i+1])
		}
		slowest[step] = max(slowest[step], 1e3*time.Since(began).Seconds())
		for _, r := range results {
			entries = append(entries, r.BulkEntry)
		}
		return entries
	}
	var facts, made []client.BulkEntry
	for _, e := range q.Facts {
		facts = append(facts, client.BulkEntry{Thing: e.Thing, Attribute: e.Attribute})
	}
	rule := func() {
		made = send("rule", client.Bulk{Rulings: send("preview", client.Bulk{Rulings: facts, DryRun: true})})
	}
	for rule(); b.Loop(); rule() {
		send("undo", client.Bulk{Rulings: made, Undo: true})
	}
	b.ReportMetric(float64(len(made)), "rulings")
	for step, ms := range slowest {
		b.ReportMetric(ms, step+"-ms")
	}
}

// placeOf puts things in a region of 6 by 3 degrees, crowded toward its middle.
func placeOf(thing int) orb.Point {
	r := rand.New(rand.NewPCG(uint64(thing), 1))
	return orb.Point{7 + 3*(r.Float64()+r.Float64()), 59 + 1.5*(r.Float64()+r.Float64())}
}

// share is one source's reports. Each side gives every thing's status, and they differ
// on a quarter. The first also gives a gauge, a name and a position. road/0 is as busy as the
// storm's busiest thing: it has 0.9 reports for each thing there is, from all sources.
func share(side, source int) (all []client.Observation) {
	for i := source; i < *things; i += sourcesASide {
		k := kinds[i/7%len(kinds)]
		o := status(fmt.Sprintf("%s/%d", k.name, i), k.clear)
		if i%13 == 0 || side == 1 && i%4 == 0 {
			o.Value = client.Text(k.hazard)
		}
		if side == 0 {
			at := placeOf(i)
			o.Location = fmt.Appendf(nil, `{"type":"Point","coordinates":[%.5f,%.5f]}`, at[0], at[1])
			all = append(all, client.Observation{Thing: o.Thing, Attribute: k.gauge, Value: client.Number(int64(1+i%31), 0)})
			all = append(all, client.Observation{Thing: o.Thing, Attribute: "name", Value: client.Text(fmt.Sprint(towns[i%len(towns)], " Crossing ", i%9973))})
		}
		all = append(all, o)
	}
	for range max(1, *things*9/20/sourcesASide) {
		all = append(all, status("road/0", []string{"open", "flooded"}[source%2]))
	}
	for i := range all {
		all[i].Seq = uint64(i + 1)
	}
	return all
}

func load(ctx context.Context, operator *client.Client, levels []string, side int) error {
	var sources []client.Enrolment
	for i := range sourcesASide {
		sources = append(sources, client.Enrolment{Name: fmt.Sprint("crew-", side, "-", i), Authority: fmt.Sprint("District ", 20*side+i%20), Level: levels[len(levels)-1-i%3]})
	}
	tokens, err := operator.EnrolAll(ctx, sources)
	var group errgroup.Group
	group.SetLimit(16)
	for i, token := range tokens {
		group.Go(func() error {
			source := operator.As(token)
			defer source.Close()
			for ; ; time.Sleep(time.Second) {
				now, err := source.Time(ctx)
				if err == nil {
					_, err = source.Report(ctx, &client.Batch{Header: client.Header{Boot: "1", TimeToken: now.Token}, Observations: share(side, i)})
				}
				if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Status != http.StatusTooManyRequests {
					return err
				}
			}
		})
	}
	return errors.Join(err, group.Wait())
}

// awaitPacked waits until the stores have exchanged and packed all that was loaded, however long that takes.
func awaitPacked(b *testing.B, l labtest.Lab) {
	for _, network := range l.Networks {
		for _, url := range network.URLs {
			for ; ; time.Sleep(time.Second) {
				var node struct{ Store store.Stats }
				if _, body := fetch(b, "GET", url+"/v1/node", network.OperatorToken); json.Unmarshal(body, &node) != nil {
					b.Fatalf("%s", body)
				} else if node.Store.Unpacked == 0 && node.Store.Backlog["norvale"]+node.Store.Backlog["tessaly"] == 0 {
					break
				}
			}
		}
	}
}

// BenchmarkPages times each call that the console makes, over HTTP, on three stores a side.
func BenchmarkPages(b *testing.B) {
	sides := []string{"norvale", "tessaly"}
	if *alone {
		sides[1] = sides[0]
	}
	l := labtest.Start(b, 3, 1, slices.Compact(slices.Clone(sides))...)
	for side, name := range sides {
		if err := load(b.Context(), l.Operator(name), l.Networks[name].Levels, side); err != nil {
			b.Fatal(err)
		}
	}
	awaitPacked(b, l)
	s := l.Settle()
	b.Logf("%s holds %d facts, %d contested, from %v observations", l.Dir, s.Facts, s.Contested, s.Observations)

	file, began := districts(), time.Now()
	if _, err := l.Operator("norvale").LoadAreas(b.Context(), file); err != nil {
		b.Fatal(err)
	}
	b.Logf("%d MB of areas took %v to load", len(file)/1e6, time.Since(began))
	officer := l.Operator("norvale").As(enrol(b, l, "norvale", "berg", "officer", 0))
	for _, kind := range []string{"bridge", "shelter"} {
		b.Run("rulings-"+kind, func(b *testing.B) { thousandRulings(b, officer, kind) })
	}

	fixed := func(path string) func() string { return func() string { return path } }
	tile := func(z maptile.Zoom) func() string {
		return func() string {
			t := maptile.At(placeOf(rand.IntN(*things)), z)
			return fmt.Sprintf("/v1/tile?z=%d&x=%d&y=%d", z, t.X, t.Y)
		}
	}
	for _, call := range []struct {
		name string
		path func() string
	}{
		{"banner", fixed("/v1/links?")},
		{"status", fixed("/v1/status?")},
		{"table", fixed("/v1/facts?limit=100&names=true")},
		{"filter", fixed("/v1/facts?limit=100&kind=bridge&attribute=status&value=closed")},
		{"authority", fixed("/v1/facts?limit=100&authority=District+7")},
		{"in-view", fixed("/v1/facts?limit=100&bbox=9,60,11,61")},
		{"search", func() string { return fmt.Sprint("/v1/facts?limit=100&text=", rand.IntN(10_000)) }},
		{"search-name", func() string { return fmt.Sprint("/v1/facts?limit=100&text=tromso+", rand.IntN(10_000)) }},
		{"search-broad", fixed("/v1/facts?limit=100&text=anacostia")},
		{"search-nothing", fixed("/v1/facts?limit=100&text=atlantis")},
		{"contested", fixed("/v1/contested?limit=100")},
		{"queue", fixed("/v1/queue?mine=true&limit=100")},
		{"queue-area", func() string { return fmt.Sprint("/v1/queue?mine=true&limit=100&area=d", rand.IntN(72)) }},
		{"totals", fixed("/v1/totals?by=area,kind")},
		{"totals-beds", fixed("/v1/totals?sum=free_beds&where=status:open&by=area")},
		{"sitrep", fixed("/v1/sitrep?")},
		{"tile-0", tile(0)},
		{"tile-5", tile(5)},
		{"tile-8", tile(8)},
		{"tile-12", tile(12)},
		{"why", func() string {
			return fmt.Sprint("/v1/fact?limit=50&attribute=status&thing=road/", 28*rand.IntN(*things/28)+1)
		}},
		{"history", func() string {
			return fmt.Sprint("/v1/history?limit=25&attribute=status&thing=road/", 28*rand.IntN(*things/28)+1)
		}},
		{"busiest-why", fixed("/v1/fact?limit=50&attribute=status&thing=road/0")},
		{"busiest-history", fixed("/v1/history?limit=25&attribute=status&thing=road/0")},
	} {
		b.Run(call.name, func(b *testing.B) {
			var took []time.Duration
			for network := l.Networks["norvale"]; b.Loop(); {
				began := time.Now()
				if header, body := fetch(b, "GET", network.URLs[0]+call.path()+"&stale=true", network.OperatorToken); !strings.HasPrefix(header.Get("Status"), "200") {
					b.Fatalf("%s", body)
				}
				took = append(took, time.Since(began))
			}
			slices.Sort(took)
			b.ReportMetric(1e3*took[len(took)/2].Seconds(), "p50-ms")
			b.ReportMetric(1e3*took[(len(took)*99+99)/100-1].Seconds(), "p99-ms")
		})
	}
	b.Run("preview", func(b *testing.B) {
		var terms httpapi.Terms
		_, body := fetch(b, "GET", l.Networks["norvale"].URLs[0]+"/v1/treaty", l.Networks["norvale"].OperatorToken)
		if err := json.Unmarshal(body, &terms); err != nil {
			b.Fatal(err)
		}
		for operator := l.Operator("norvale"); b.Loop(); {
			if _, err := operator.Preview(b.Context(), []byte(strings.Replace(terms.Text, "margin = 1.75", "margin = 1.2", 1))); err != nil {
				b.Fatal(err)
			}
		}
	})
}
