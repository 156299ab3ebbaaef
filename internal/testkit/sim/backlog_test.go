package sim

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/memnet"
)

// noise is the random bytes in each report of a backlog, which no packing can shrink.
const noise = 210

// A transfer is backlogs that cross one link, from a to b. They are too large
// for the history's checks, so it is judged by counts and digests.
type transfer struct {
	*world
	a, b  *network
	saved int64
}

// transferOver tells a story of a transfer, and then checks that it ends with equal holdings.
func transferOver(t *testing.T, path memnet.Path, story func(*transfer)) {
	eachSeed(t, "1", func(w *world) {
		w.pool = 0
		w.build(pair, small)
		x := &transfer{world: w, a: w.networks[0], b: w.networks[1]}
		x.a.enrol(true)
		w.links[0].set(path)
		story(x)
		x.finish()
		if here, there := x.status(x.a), x.status(x.b); here.HoldingsDigest != there.HoldingsDigest {
			w.t.Errorf("the origin has %+v, and the importer %+v", here, there)
		}
	})
}

// dish is the satellite link, with no queue that its connections share.
var dish = func() memnet.Path { p := satellite; p.Fair = true; return p }()

func (x *transfer) status(n *network) *client.Status {
	status, err := n.reader(n.stores...).Status(x.ctx)
	x.must(err)
	return status
}

func (x *transfer) held() int64 { return x.status(x.b).Observations[x.a.name] }

// sent returns the bytes that have left for the importer, TLS included.
func (x *transfer) sent() int64 { return x.net.Bytes(x.a.gateways[0].name, x.b.gateways[0].name) }

func (x *transfer) save(observations ...client.Observation) {
	d := x.a.devices[0]
	x.must(d.Observe(observations...))
	x.must(d.Flush(x.ctx, func(*client.Entry, client.Result) {}))
	x.saved += int64(len(observations))
}

// pile cuts the link, saves a backlog, lets it be packed, and mends the link. Few things make large blocks.
func (x *transfer) pile(reports, things int) {
	x.cutLinks(memnet.Reset)
	random, note := rand.NewChaCha8([32]byte{byte(x.random.Uint64())}), make([]byte, noise)
	for i := 0; i < reports; {
		var batch []client.Observation
		for ; i < reports && len(batch) < 1000; i++ {
			_, _ = random.Read(note) // never fails
			o := status(fmt.Sprint("road/", i%things), "open")
			o.Note = base64.StdEncoding.EncodeToString(note)
			batch = append(batch, o)
		}
		x.save(batch...)
	}
	x.sleep(10 * time.Second)
	x.cutLinks(memnet.Whole)
}

// until waits for a condition, looking so often.
func (x *transfer) until(what string, every time.Duration, done func() bool) {
	x.t.Helper()
	for start := time.Now(); !done(); x.sleep(every) {
		if time.Since(start) > promised {
			x.t.Fatalf("waited %s for %s", promised, what)
		}
	}
}

func (x *transfer) finish() {
	x.until("the backlog", 250*time.Millisecond, func() bool { return x.held() == x.saved })
}

func TestKilledGatewayCostsOnlyWhatWasInFlight(t *testing.T) {
	const (
		reports, things = 16_000, 8
		// The wire holds 300 ms. Each of six streams may have a TLS record half
		// read and a piece half passed on. Then the link and its watches open again.
		inFlight = 5e6/8*0.3 + 6*(16<<10+32<<10) + 50_000
	)
	transferOver(t, dish, func(x *transfer) {
		cost := func(meanwhile func(before int64)) int64 {
			x.pile(reports, things)
			before := x.sent()
			meanwhile(before)
			x.finish()
			return x.sent() - before
		}
		whole := cost(func(int64) {})
		for _, n := range x.networks {
			for _, percent := range []int64{50, 99} {
				again := cost(func(before int64) {
					x.until("the moment to kill", time.Millisecond, func() bool { return x.sent()-before >= whole*percent/100 })
					n.gateways[0].stop(false)
					if x.sleep(time.Second); x.held() == x.saved {
						x.t.Error("the kill came after the transfer")
					}
					n.gateways[0].start()
				}) - whole
				if x.t.Logf("%s's gateway killed at %d%% of %d bytes: %d more", n.name, percent, whole, again); again > inFlight {
					x.t.Errorf("at most %d bytes were in flight", int64(inFlight))
				}
			}
		}
	})
}

// On this path everything shares one queue, so heartbeats do wait behind the backlog.
func TestProgressOnlyRisesOnASlowFlappingLink(t *testing.T) {
	transferOver(t, trickle, func(x *transfer) {
		x.pile(2000, 1000)
		ups := func() int64 { return x.b.gateways[0].running().Gateway.Stats().Partners[0].LinkUps }
		rounds := 0
		for held := int64(0); held < x.saved; rounds++ {
			before, upsBefore := held, ups()
			x.sleep(30 * time.Second)
			x.cutLinks(memnet.Reset)
			x.sleep(time.Second)
			if held = x.held(); held <= before || ups() != upsBefore+1 {
				x.t.Fatalf("round %d took the importer from %d reports to %d, and the link came up %d times", rounds+1, before, held, ups()-upsBefore)
			}
			x.cutLinks(memnet.Whole)
		}
		x.t.Logf("%d rounds, in which %d%% of the link was payload", rounds, 100*x.saved*noise/(int64(rounds)*30*trickle.BytesPerSecond))
	})
}

func TestNewReportsCrossAheadOfTheBacklog(t *testing.T) {
	const things = 8
	transferOver(t, dish, func(x *transfer) {
		x.pile(60_000, things)
		before := x.sent()
		x.until("the backlog to flow", 100*time.Millisecond, func() bool { return x.sent()-before > dish.BytesPerSecond })
		// Each is at the far end of a log that has a backlog.
		for i := range things {
			o, start := status(fmt.Sprint("road/", i), "closed"), time.Now()
			o.Attribute = "gate"
			x.save(o)
			x.until("a new report", 50*time.Millisecond, func() bool {
				_, err := x.b.reader(x.b.stores...).Fact(x.ctx, o.Thing, o.Attribute)
				return err == nil
			})
			took, held := time.Since(start), x.held()
			if x.t.Logf("crossed in %s, with %d of %d reports held", took, held, x.saved); took > 5*time.Second || held > x.saved/2 {
				x.t.Error("it waited for the backlog")
			}
		}
	})
}

func TestBacklogFillsALinkOfLongRoundTrips(t *testing.T) {
	transferOver(t, dish, func(x *transfer) {
		x.pile(120_000, 1000)
		start := time.Now()
		x.finish()
		// Only the noise counts as carried, and the summary up to a byte a report, so that fetching it again gains nothing.
		// The time includes dialling.
		var summary int64
		for _, m := range x.b.stores {
			summary += m.running().Store.Stats().SummaryBytes
		}
		carried := x.saved*noise + min(summary, x.saved)
		share := float64(carried) / time.Since(start).Seconds() / float64(dish.BytesPerSecond)
		if x.t.Logf("%.1f%% of the link over %s", 100*share, time.Since(start)); share < 0.8 {
			x.t.Fail()
		}
	})
}
