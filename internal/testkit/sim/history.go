package sim

import (
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/timeline"
)

// A key names a report by who made it.
type key struct {
	network, source, boot string
	seq                   uint64
}

// never is when a report that has had no answer was saved.
const never = time.Duration(math.MaxInt64)

// A report is an observation as its device made it. Its times are true times.
type report struct {
	key
	client.Observation
	authority, level string
	made             span
	saved            time.Duration
	shown            time.Duration // when a default read at home first showed it; 0 if none has
	id               client.ID
	hiddenUntil      time.Duration // see hide
	wait             time.Duration // that its receipt gave it, as far as the story bears that out
	device           *device
	strayed          time.Duration // its device's clock, by when it was made

	erasByMaking, erasBySaving int // how many its network had had
}

// A point is a time before which an answer claims to reflect an origin. With no era, any may have shown its label.
type point struct {
	origin, era string
	label       time.Time
}

// A sighting is an answer. Omits is the earliest time at which anything that it lacks was saved, by origin.
type sighting struct {
	what   string
	at     time.Duration
	points []point
	omits  map[string]time.Duration
}

// A reading is a network's time, taken between two true times.
type reading struct {
	era              timeline.EraKey
	earliest, latest int64
	asked, told      time.Duration
}

// A history is what the clients of a world sent and got.
type history struct {
	w *world

	mu        sync.Mutex
	reports   []*report
	byKey     map[key]*report
	verdicts  map[string]string // by policy version and inputs
	sightings []sighting
	glimpses  []glimpse
	readings  []reading
	orders    map[[32]byte]*timeline.Order
	eras      map[timeline.EraKey]span
	polled    time.Duration // when they were last looked for
	breaches  int
	tally     tally

	outside map[string]int64 // how many records a story has sent outside the history, by origin

	deserved    string // the alarm that the story's lie should raise
	accusations map[string]int
}

// A tally says how much a run put to the test.
type tally struct {
	Saved, Reads, Refusals, Faults, ImportPoints, OrderedPairs int
	Summarised, SummariesCompared, FilesSpoiled, Repairs       int
}

func newHistory(w *world) *history {
	return &history{
		w: w, byKey: map[key]*report{}, verdicts: map[string]string{},
		orders: map[[32]byte]*timeline.Order{}, eras: map[timeline.EraKey]span{}, accusations: map[string]int{},
		outside: map[string]int64{},
	}
}

// broke fails the test. It may be called from any goroutine.
func (h *history) broke(promise, format string, args ...any) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.breach(promise, format, args...)
}

// breach is broke for a caller that holds h.mu.
func (h *history) breach(promise, format string, args ...any) {
	if h.breaches++; h.breaches <= 5 && h.w.ctx.Err() == nil {
		what := fmt.Sprintf(format, args...)
		h.w.note("broke", "promise", promise, "how", what)
		h.w.t.Errorf("seed %d broke %s at %.3f s: %s", h.w.seed, promise, time.Since(h.w.began).Seconds(), what)
	}
}

func (h *history) count(f func(*tally)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	f(&h.tally)
}

func (h *history) made(d *device, o client.Observation, began time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	r := &report{
		key: key{d.network.name, d.claims.Name, d.boot, o.Seq}, Observation: o,
		authority: d.claims.Authority, level: d.claims.Level, made: span{began, h.w.now()}, saved: never,
		device: d, strayed: d.clock.hasStrayed(), erasByMaking: h.countEras(d.network),
	}
	h.reports, h.byKey[r.key] = append(h.reports, r), r
}

// sendsOutside notes records that a network is about to be sent, and that the story checks itself.
func (h *history) sendsOutside(n *network, records int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.outside[n.name] += records
}

func (h *history) answered(k key, result client.Result) {
	h.mu.Lock()
	defer h.mu.Unlock()
	r := h.byKey[k]
	switch {
	case !result.Saved():
		h.breach("P5", "%v was refused for good: %s", k, result.Error)
	case r.saved == never:
		r.saved, r.id, r.erasBySaving = h.w.now(), result.ID, h.countEras(r.device.network)
		if wait := result.Stamp.Wait(); wait > 0 {
			r.wait = min(wait, h.longestWait(r))
		}
		if slices.Contains(result.Warnings, intake.KeptHome) {
			h.keptHome(r)
		}
		h.tally.Saved++
	case r.id != result.ID:
		h.breach("P3", "%v was saved as both %s and %s", k, r.id, result.ID)
	}
}

// keptHome notes that a store has made a report home-only. The caller holds h.mu.
func (h *history) keptHome(r *report) {
	if !r.HomeOnly && !h.mayStayHome(r) {
		h.breach("P2", "%v was kept at home, though it speaks of no home-only report", r.key)
	}
	r.HomeOnly = true
}

// mayStayHome reports whether a report repeats or withdraws what a source has said of its
// thing, some of which is home-only, or names a home-only report on another. A repeat may be so before its receipt has said it.
// It must cross if what it repeats, or a claim that it withdraws, had been saved as shareable.
func (h *history) mayStayHome(r *report) bool {
	shared := func(said *report) bool {
		switch {
		case said.HomeOnly || said.saved >= r.made.from || said.hiddenUntil != 0 || said.network != r.network || said.Thing != r.Thing:
			return false
		case r.Repeats != nil:
			return said.key == key{r.Repeats.Network, r.Repeats.Source, r.Repeats.Boot, r.Repeats.Seq}
		}
		return said.source == r.source && said.Attribute == r.Attribute && !said.Withdrawn && said.Bulletin == ""
	}
	return !slices.ContainsFunc(h.reports, shared) && slices.ContainsFunc(h.reports, func(said *report) bool {
		switch {
		case said == r || said.network != r.network:
			return false
		case said.Thing != r.Thing:
			return said.HomeOnly && r.Repeats != nil && said.key == key{r.Repeats.Network, r.Repeats.Source, r.Repeats.Boot, r.Repeats.Seq}
		case r.Repeats != nil:
			return said.network == r.Repeats.Network && said.source == r.Repeats.Source && said.HomeOnly
		}
		return r.Withdrawn && said.source == r.source && (said.HomeOnly || said.Repeats != nil && h.mayStayHome(said))
	})
}

// mayBeRecalled reports whether a shareable report repeats one of its own network that is home-only, and
// came after it. It is then owed to no partner, and its network may show it in either lane, or in both. The caller holds h.mu.
func (h *history) mayBeRecalled(r *report) bool {
	if r.HomeOnly || r.Repeats == nil || r.Repeats.Network != r.network {
		return false
	}
	original := h.byKey[key{r.network, r.Repeats.Source, r.Repeats.Boot, r.Repeats.Seq}]
	return original != nil && original.HomeOnly && original.saved >= r.made.from
}

// recallable counts those, by origin.
func (h *history) recallable() map[string]int64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	counts := map[string]int64{}
	for _, r := range h.reports {
		if h.mayBeRecalled(r) {
			counts[r.network]++
		}
	}
	return counts
}

// lastThing returns the thing of a network's latest saved report.
func (h *history) lastThing(n *network) string {
	h.mu.Lock()
	defer h.mu.Unlock()
	thing, at := h.w.things[0], time.Duration(0)
	for _, r := range h.reports {
		if r.network == n.name && r.saved != never && r.saved > at {
			thing, at = r.Thing, r.saved
		}
	}
	return thing
}

// shareable counts the reports that may cross a link, by origin.
func (h *history) shareable() map[string]int64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	counts := map[string]int64{}
	for _, n := range h.w.networks {
		counts[n.name] = 0
	}
	for _, r := range h.reports {
		if !r.HomeOnly {
			counts[r.network]++
		}
	}
	return counts
}

// write lists every report, and every answer that showed import points.
func (h *history) write(w io.Writer) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, r := range h.reports {
		fmt.Fprintf(w, "report %v thing=%q home_only=%t made=%v saved=%s\n", r.key, r.Thing, r.HomeOnly, r.made, r.saved)
	}
	for _, s := range h.sightings {
		fmt.Fprintf(w, "answer %s at=%s points=%v omits=%v\n", s.what, s.at, s.points, s.omits)
	}
}
