package console_test

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/maptile"
	"golang.org/x/sync/errgroup"

	"example.org/entente/client"
	"example.org/entente/internal/server/httpapi"
	"example.org/entente/internal/testkit/lab/labtest"
)

var things = flag.Int("things", 20_000, "things in BenchmarkPages; the full storm has 2,000,000")

const sourcesASide = 4000

var kinds = []struct{ name, gauge, clear, hazard string }{
	{"road", "water_depth_cm", "open", "closed"}, {"line", "load_amps", "energized", "down"},
	{"bridge", "load_limit_t", "open", "closed"}, {"shelter", "free_beds", "open", "full"},
}

// placeOf puts things in a region of 6 by 3 degrees, crowded toward its middle.
func placeOf(thing int) orb.Point {
	r := rand.New(rand.NewPCG(uint64(thing), 1))
	return orb.Point{7 + 3*(r.Float64()+r.Float64()), 59 + 1.5*(r.Float64()+r.Float64())}
}

// share is one source's reports. Each side gives every thing's status, and they differ
// on a quarter. The first also gives a gauge and a position. road/0 is as busy as the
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
		sources = append(sources, client.Enrolment{Name: fmt.Sprint("crew-", i), Authority: fmt.Sprint("District ", i%20), Level: levels[len(levels)-1-i%3]})
	}
	tokens, err := operator.EnrolAll(ctx, sources)
	var group errgroup.Group
	group.SetLimit(16)
	for i, token := range tokens {
		group.Go(func() error {
			source := operator.As(token)
			defer source.Close()
			now, err := source.Time(ctx)
			if err == nil {
				_, err = source.Report(ctx, &client.Batch{Header: client.Header{Boot: "1", TimeToken: now.Token}, Observations: share(side, i)})
			}
			return err
		})
	}
	return errors.Join(err, group.Wait())
}

// BenchmarkPages times each call that the console makes, over HTTP, on three stores a side.
func BenchmarkPages(b *testing.B) {
	l := labtest.Start(b, 3, 1, "norvale", "tessaly")
	for side, name := range l.Order {
		if err := load(b.Context(), l.Operator(name), l.Networks[name].Levels, side); err != nil {
			b.Fatal(err)
		}
	}
	s := l.Settle()
	b.Logf("%s holds %d facts, %d contested, from %v observations", l.Dir, s.Facts, s.Contested, s.Observations)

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
		{"table", fixed("/v1/facts?limit=100")},
		{"filter", fixed("/v1/facts?limit=100&kind=bridge&attribute=status&value=closed")},
		{"authority", fixed("/v1/facts?limit=100&authority=District+7")},
		{"in-view", fixed("/v1/facts?limit=100&bbox=9,60,11,61")},
		{"search", func() string { return fmt.Sprint("/v1/facts?limit=100&text=", rand.IntN(10_000)) }},
		{"queue", fixed("/v1/contested?escalated=true&limit=100")},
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
