package check

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
)

// A Span is when a call began and ended, in true time.
type Span struct{ Began, Ended time.Duration }

// A Write is an observation, from its first sending until it was first called saved.
type Write struct {
	Span
	Observation
	HomeOnly bool
	IDs      []record.ID // one from each store that called it saved
}

// A Read is one call and its answer. It has exactly one of the answers.
type Read struct {
	Span
	Network, Store string
	answer.Key

	Fact    *answer.Fact         // of Key; its zero value if the store knew of no such fact
	History []answer.Observation // of Key's thing; not nil
	Status  *answer.Status
	Latest  *time.Time // of the network's timeline
	Era     string     // of Latest
}

// A History is everything that some clients sent and got back, and nobody else
// writes about their things.
type History struct {
	Networks []string
	Writes   []Write
	Reads    []Read
	// Others had saved this many observations in each network by this time.
	Others   map[string]int64
	OthersBy time.Duration
}

type reportKey struct {
	network, source string
	seq             uint64
}

// A review is a History, indexed.
type review struct {
	*History
	byThing  map[string][]*Write
	byKey    map[reportKey]*Write
	savedAt  map[string][]time.Duration // of each network's shareable writes, sorted
	times    map[string][]*Read         // each network's readings of its timeline, in order
	pictures map[[2]string]string
	joints   map[[2]string]string
	problems []string
}

func (r *review) fail(promise string, read *Read, format string, args ...any) {
	if len(r.problems) < maxProblems {
		r.problems = append(r.problems, fmt.Sprintf("%s: %s, asked from %v to %v, %s",
			promise, read.Store, read.Began, read.Ended, fmt.Sprintf(format, args...)))
	}
}

// Check returns the ways in which the record breaks a promise.
func (h *History) Check() []string {
	r := &review{
		History: h, byThing: map[string][]*Write{}, byKey: map[reportKey]*Write{},
		savedAt: map[string][]time.Duration{}, times: map[string][]*Read{}, pictures: map[[2]string]string{}, joints: map[[2]string]string{},
	}
	r.indexWrites()
	sort.Slice(h.Reads, func(i, j int) bool { return h.Reads[i].Began < h.Reads[j].Began })
	for i := range h.Reads {
		if read := &h.Reads[i]; read.Latest != nil {
			r.times[read.Network] = append(r.times[read.Network], read)
		}
	}
	for i := range h.Reads {
		switch read := &h.Reads[i]; {
		case read.Fact != nil:
			r.fact(read)
		case read.History != nil:
			r.history(read)
		case read.Status != nil:
			r.status(read)
		}
	}
	return r.problems
}

func (r *review) indexWrites() {
	ids := map[record.ID]bool{}
	for i := range r.Writes {
		w := &r.Writes[i]
		r.byThing[w.Thing], r.byKey[reportKey{w.Network, w.Source, w.Seq}] = append(r.byThing[w.Thing], w), w
		if !w.HomeOnly {
			r.savedAt[w.Network] = append(r.savedAt[w.Network], w.Ended)
		}
		if (ids[w.IDs[0]] || len(slices.Compact(slices.Clone(w.IDs))) > 1) && len(r.problems) < maxProblems {
			r.problems = append(r.problems, fmt.Sprintf("P3: report %d of %s has the ids %v, which are not one and its own", w.Seq, w.Source, w.IDs))
		}
		ids[w.IDs[0]] = true
	}
	for _, times := range r.savedAt {
		slices.Sort(times)
	}
}

// before returns a true time that had passed when a network's timeline read t.
// Labels can jump when an era ends, so it stops at the first reading from which
// the timeline could have reached t.
func (r *review) before(network string, t time.Time) (passed time.Duration) {
	times := r.times[network]
	for i, read := range times {
		if !read.Latest.Before(t) {
			break
		}
		passed = read.Began
		if i+1 == len(times) {
			break
		}
		if gap := times[i+1].Ended - read.Began; !read.Latest.Add(gap+gap/10+time.Second).Before(t) && times[i+1].Latest.Before(*read.Latest) {
			break
		}
	}
	return passed
}

// horizons returns, for each origin, the time by which anything saved there must show in an answer.
func (r *review) horizons(read *Read, imports map[string]answer.Import) map[string]time.Duration {
	horizons := map[string]time.Duration{read.Network: read.Began}
	for _, partner := range r.Networks {
		if point, ok := imports[partner]; !ok && partner != read.Network && imports != nil {
			r.fail("P5", read, "gave no import point for %s", partner)
		} else if point.AsOf != nil {
			horizons[partner] = r.before(partner, *point.AsOf)
		}
	}
	return horizons
}

// owed fails an answer for each write that it had to reflect and does not.
func (r *review) owed(read *Read, horizons map[string]time.Duration, reflected func(*Write) bool) {
	for _, w := range r.byThing[read.Thing] {
		home := w.Network == read.Network
		if w.Ended >= horizons[w.Network] || w.HomeOnly && !home || reflected(w) {
			continue
		}
		promise := "P1"
		if !home {
			promise = "P5 (import point)"
		}
		r.fail(promise, read, "left out report %d of %s's %s on %s, saved at %v", w.Seq, w.Network, w.Source, w.Thing, w.Ended)
	}
}

// shown tests one observation of an answer, and returns the write that it is.
func (r *review) shown(read *Read, p *answer.Provenance, value *record.Value, seen map[*Write]bool) *Write {
	w := r.byKey[reportKey{p.Network, p.Source, p.Seq}]
	switch {
	case w == nil || w.Began > read.Ended:
		r.fail("P3", read, "showed report %d of %s, which nobody had sent", p.Seq, p.Source)
		return nil
	case seen[w]:
		r.fail("P3", read, "showed report %d of %s twice", p.Seq, p.Source)
	case w.HomeOnly && w.Network != read.Network:
		r.fail("P2", read, "showed report %d of %s, which is home-only in %s", p.Seq, p.Source, w.Network)
	case p.ID != w.IDs[0] || p.Authority != w.Authority || p.Level != w.Level || p.Bulletin != w.Extra.Bulletin ||
		string(p.Repeats) != w.Extra.Repeats || w.Thing != read.Thing || (value == nil) != p.Withdrawn || value != nil && *value != w.Value:
		r.fail("P2", read, "showed report %d of %s altered", p.Seq, p.Source)
	}
	seen[w] = true
	return w
}

func (r *review) history(read *Read) {
	seen := map[*Write]bool{}
	for i := range read.History {
		r.shown(read, &read.History[i].Provenance, read.History[i].Value, seen)
	}
	r.owed(read, r.horizons(read, nil), func(w *Write) bool { return seen[w] })
}

// fact rests on this: a source's highest-numbered first-hand report is always an input.
func (r *review) fact(read *Read) {
	firstHand := func(w *Write) bool { return w.Extra.Bulletin == "" && w.Extra.Repeats == "" }
	seen, newest := map[*Write]bool{}, map[reportKey]uint64{}
	for i := range read.Fact.Inputs {
		in := &read.Fact.Inputs[i]
		if in.FromSummary {
			source := reportKey{network: in.Network, source: in.Source}
			newest[source] = max(newest[source], r.summarised(read, in))
		} else if w := r.shown(read, &in.Provenance, in.Value, seen); w != nil && firstHand(w) {
			source := reportKey{network: w.Network, source: w.Source}
			newest[source] = max(newest[source], w.Seq)
		}
	}
	horizons := r.horizons(read, read.Fact.Imports)
	for partner, point := range read.Fact.Imports {
		// While urgent things are an era ahead, the other point is put in that era's labels, which no reading can place.
		oneEra := !slices.ContainsFunc(r.times[partner], func(t *Read) bool { return t.Era != point.PictureEra })
		if point.PictureAsOf != nil && (oneEra || point.PictureEra == point.Era || point.PictureAsOf.Equal(*point.UrgentAsOf)) {
			horizons[partner] = max(horizons[partner], r.before(partner, *point.PictureAsOf))
		}
	}
	if read.Fact.NextOffset == 0 {
		r.owed(read, horizons, func(w *Write) bool {
			return w.Attribute != read.Attribute || !firstHand(w) || newest[reportKey{network: w.Network, source: w.Source}] >= w.Seq ||
				read.Fact.FromSummary && w.Network != read.Network && r.mayBeCold(w, read)
		})
	}
}

// summarised tests an input that has no number, and returns the highest that it may have.
func (r *review) summarised(read *Read, in *answer.Input) (seq uint64) {
	for _, w := range r.byThing[read.Thing] {
		if w.Network == in.Network && w.Source == in.Source && w.Attribute == read.Attribute && w.Began <= read.Ended && !w.HomeOnly &&
			(in.Value == nil && w.Value.Kind == record.Withdrawn || in.Value != nil && *in.Value == w.Value) {
			seq = max(seq, w.Seq)
		}
	}
	if seq == 0 || in.Network == read.Network {
		r.fail("P2", read, "showed %v from %s's %s by a summary, which it had not sent", in.Value, in.Network, in.Source)
	}
	return seq
}

// mayBeCold reports whether a write's own network may have set it aside, so that a summary leaves it out.
// A write may have waited in an outbox, so half of the example treaty's window is enough.
func (r *review) mayBeCold(w *Write, read *Read) bool {
	return slices.ContainsFunc(r.byThing[w.Thing], func(later *Write) bool {
		return later.Network == w.Network && later.Attribute == w.Attribute && later.Began <= read.Ended && later.Ended-w.Began > 5*time.Minute
	})
}

func (r *review) status(read *Read) {
	s := read.Status
	if key := [2]string{s.HoldingsDigest, s.PolicyVersion}; !s.OnSummary() { // the holdings digest does not cover a summary
		if other, ok := r.pictures[key]; ok && other != s.PictureDigest {
			r.fail("P4", read, "showed picture %s for holdings %s, which under the same policy had given %s", s.PictureDigest, s.HoldingsDigest, other)
		}
		r.pictures[key] = s.PictureDigest
		if other := r.joints[key]; other == "" {
			r.joints[key] = s.JointDigest
		} else if s.JointDigest != "" && other != s.JointDigest {
			r.fail("P4", read, "showed the joint digest %s for holdings %s, which under the same policy had given %s", s.JointDigest, s.HoldingsDigest, other)
		}
	}
	for origin, horizon := range r.horizons(read, s.Imports) {
		saved, _ := slices.BinarySearch(r.savedAt[origin], horizon)
		least := int64(saved)
		if horizon > r.OthersBy {
			least += r.Others[origin]
		}
		if s.Observations[origin] < least {
			r.fail("P1, P5", read, "counted %d observations of %s, which had saved %d by %v", s.Observations[origin], origin, least, horizon)
		}
	}
}
