package sim

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/server/node"
)

// Each read here is checked against the history as it returns. An error means only that it was not answered.

// readHistory reads every observation of a thing.
func (n *network) readHistory(ctx context.Context, thing string, stores ...*machine) error {
	_, err := n.observations(ctx, thing, stores...)
	return err
}

// errCutShort says that a store was killed under a stream that had yielded, which cannot fail over.
var errCutShort = errors.New("its store was killed")

func (n *network) observations(ctx context.Context, thing string, stores ...*machine) (map[key]bool, error) {
	seen, err := n.streamObservations(ctx, thing, stores)
	if errors.Is(err, errCutShort) && len(stores) > 1 {
		return n.streamObservations(ctx, thing, stores)
	}
	return seen, err
}

func (n *network) streamObservations(ctx context.Context, thing string, stores []*machine) (map[key]bool, error) {
	h, began := n.w.history, n.w.now()
	var got []*client.Saved
	var fresh answer.Freshness
	if len(stores) == 1 {
		ctx = noteFreshness(ctx, &fresh)
	}
	lives := map[*machine]*node.Node{}
	for _, m := range stores {
		lives[m] = m.running()
	}
	var answered sync.Map
	killed := func(m *machine) bool {
		_, served := answered.Load(m.url())
		return served && lives[m] != nil && m.running() != lives[m]
	}
	err := n.reader(stores...).Observations(noteAnswerers(ctx, &answered), func(o *client.Saved) error {
		got = append(got, o)
		return nil
	}, client.About(thing))
	if err != nil && len(got) > 0 && slices.ContainsFunc(stores, killed) {
		return nil, errors.Join(err, errCutShort)
	} else if err != nil {
		return nil, err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	what, seen := describe("history of "+thing, began, stores), map[key]bool{}
	for _, unconfirmed := range answered.Range {
		fresh.Unconfirmed = fresh.Unconfirmed || unconfirmed.(bool)
	}
	for _, o := range got {
		if r := h.original(what, n, o.Key, o.Provenance, o.Value, seen); r != nil && r.Note != o.Note {
			h.breach("P2", "%s: %v has the note %q, not %q", what, r.key, o.Note, r.Note)
		}
	}
	for _, r := range h.reports {
		switch {
		case r.network != n.name || r.Thing != thing:
		case seen[r.key] && r.shown == 0:
			r.shown = n.w.now()
		case !seen[r.key] && r.shown != 0 && r.shown < began && !n.mayLack(r, began, fresh.Unconfirmed):
			h.breach("P1", "%s: lacks %v, which a default read showed at %s", what, r.key, r.shown)
		}
	}
	h.covers(what, n, began, fresh.Unconfirmed, importPoints(fresh.Imports), func(r *report) bool { return r.Thing != thing || seen[r.key] })
	return seen, nil
}

func describe(what string, began time.Duration, stores []*machine) string {
	from := stores[0].name
	if len(stores) > 1 {
		from = stores[0].network.name
	}
	return fmt.Sprintf("%q, asked of %s at true time %s", what, from, began)
}

// original checks that an answer shows a report once, and as it was made. The caller holds h.mu.
func (h *history) original(what string, n *network, fact answer.Key, p answer.Provenance, value *client.Value, seen map[key]bool) *report {
	k := key{p.Network, p.Source, p.Boot, p.Seq}
	r := h.byKey[k]
	if r == nil {
		h.breach("P2", "%s: nobody made %v", what, k)
		return nil
	}
	// A recalled repeat's twin is another record, so the repeat may be there too if it had crossed.
	form := k
	if form.boot += " as it was saved"; p.HomeOnly && r.network == n.name && h.mayBeRecalled(r) {
		form.boot, p.HomeOnly, p.ID = k.boot+" as its twin", false, r.id
	}
	if seen[form] {
		h.breach("P3", "%s: %v appears twice", what, k)
	}
	seen[k], seen[form] = true, true
	// A repeat or withdrawal of a home-only report stays at home, as its receipt will say.
	if r.saved == never && p.HomeOnly {
		h.keptHome(r)
	}
	if r.HomeOnly && r.network != n.name {
		h.breach("P2", "%s: home-only %v has crossed", what, k)
	}
	sameValue := value == nil && r.Withdrawn || value != nil && !r.Withdrawn && *value == r.Value
	if !sameValue || fact.Thing != r.Thing || fact.Attribute != r.Attribute || p.Authority != r.authority || p.Level != r.level ||
		p.Bulletin != r.Bulletin || (p.Repeats == nil) != (r.Repeats == nil) || int(p.Confidence) != r.Confidence ||
		p.HomeOnly != r.HomeOnly || r.saved != never && p.ID != r.id {
		h.breach("P2", "%s: %+v came back as %+v %+v %v", what, *r, fact, p, value)
	}
	return r
}

func importPoints(imports map[string]answer.Import) (points []point) {
	for origin, p := range imports {
		if p.AsOf != nil {
			points = append(points, point{origin, "", *p.AsOf})
		}
	}
	return points
}

// covers checks that an answer reflects all that was saved at home before it
// began, and notes what it lacks of other networks. The caller holds h.mu.
func (h *history) covers(what string, n *network, began time.Duration, unconfirmed bool, points []point, reflects func(*report) bool) {
	h.tally.Reads++
	if unconfirmed && !n.mayBeUnconfirmed(began) {
		h.breach("P5", "%s: is unconfirmed, though no store has started while another was away", what)
	}
	s := sighting{what, h.w.now(), points, map[string]time.Duration{}}
	for _, p := range points {
		s.omits[p.origin] = never
	}
	for _, r := range h.reports {
		switch {
		case r.saved >= began && r.network == n.name, r.saved == never, reflects(r), n.mayLack(r, began, unconfirmed):
		case r.network == n.name:
			h.breach("P1", "%s: lacks %v, saved at %s", what, r.key, r.saved)
			return
		case !r.HomeOnly && !h.mayBeRecalled(r):
			s.omits[r.network] = min(s.omits[r.network], r.saved)
		}
	}
	if len(points) > 0 {
		h.sightings = append(h.sightings, s)
	}
}

// readFact reads the verdict on a thing's status.
func (n *network) readFact(ctx context.Context, thing string, stores ...*machine) error {
	h, began := n.w.history, n.w.now()
	fact, err := n.reader(stores...).Fact(ctx, thing, "status", client.Limit(1000))
	if client.NotFound(err) {
		fact = &client.Fact{Freshness: answer.Freshness{Unconfirmed: strings.Contains(err.Error(), answer.UnconfirmedNote)}}
	} else if err != nil {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	what, seen := describe("status of "+thing, began, stores), map[key]bool{}
	latest := map[key]uint64{}      // by boot, of first-hand reports
	said := map[key]time.Duration{} // by source: when the latest report was made that a summary's input may stand for
	var inputs []string
	for _, in := range fact.Inputs {
		if in.FromSummary {
			if r := h.summarised(what, n, thing, in); r != nil {
				source := key{network: r.network, source: r.source}
				said[source] = max(said[source], r.made.to)
			}
			continue
		}
		r := h.original(what, n, fact.Key, in.Provenance, in.Value, seen)
		if r != nil && firstHand(r) {
			boot := key{r.network, r.source, r.boot, 0}
			latest[boot] = max(latest[boot], r.seq)
		}
		inputs = append(inputs, fmt.Sprint(in.ID, in.Era, in.Earliest, in.Latest))
	}
	h.covers(what, n, began, fact.Unconfirmed, picturePoints(thing, fact.Imports), func(r *report) bool {
		return r.Thing != thing || r.Attribute != "status" || r.HomeOnly || !firstHand(r) ||
			latest[key{r.network, r.source, r.boot, 0}] >= r.seq || h.mayHaveLapsed(r) ||
			fact.FromSummary && fact.Imports[r.network].Summary && (said[key{network: r.network, source: r.source}] >= r.made.to || h.mayBeCold(r))
	})
	if len(fact.Inputs) > 0 {
		h.glimpse(what, n, began, fact)
		h.notSilentlyMerged(what, fact.Verdict)
		fact.Verdict = h.ageless(what, n, began, h.confirmed(what, fact))
	}
	if len(inputs) > 0 && !fact.FromSummary {
		slices.Sort(inputs)
		h.sameVerdict(what, fmt.Sprint(fact.PolicyVersion, inputs), fact.Verdict)
	}
	return nil
}

// mayHaveLapsed reports whether a report's own source, or three others of its level, have reported on its fact four weeks later. The caller holds h.mu.
func (h *history) mayHaveLapsed(r *report) bool {
	const fourWeeks = 28 * 24 * time.Hour
	if h.w.now()-r.made.from < fourWeeks {
		return false
	}
	followers := map[string]bool{}
	for _, y := range h.reports {
		if firstHand(y) && y.network == r.network && y.level == r.level && y.Thing == r.Thing && y.Attribute == r.Attribute && y.made.to-r.made.from > fourWeeks {
			followers[y.source] = true
		}
	}
	return followers[r.source] || len(followers) >= 3
}

func firstHand(r *report) bool { return r.Repeats == nil && r.Bulletin == "" }

// sameVerdict checks that equal inputs under one policy have always given one verdict. The caller holds h.mu.
func (h *history) sameVerdict(what, basis string, v answer.Verdict) {
	text, _ := json.Marshal(v) // it has just been decoded
	if before, ok := h.verdicts[basis]; ok && before != string(text) {
		h.breach("P4", "%s: the same inputs and policy gave\n%s\nand before that\n%s", what, text, before)
	}
	h.verdicts[basis] = string(text)
}

// window is the example treaty's.
const window = 10 * time.Minute

// notSilentlyMerged checks a verdict against the example treaty's margin, and its
// rule that a credible hazard is never outvoted. The caller holds h.mu.
func (h *history) notSilentlyMerged(what string, v answer.Verdict) {
	if v.Status != "settled" {
		return
	}
	if 4*v.Support < 7*v.Opposition {
		h.breach("P6", "%s: settled by only %d to %d", what, v.Support, v.Opposition)
	}
	credible := func(in answer.Input) bool {
		return in.Class != "unverified" && in.Class != "routine" && (in.Confidence == 0 || in.Confidence >= 50)
	}
	made := func(in answer.Input) span {
		if in.FromSummary {
			return h.madeOn(v.Thing, in.Network, in.Source)
		}
		return h.byKey[key{in.Network, in.Source, in.Boot, in.Seq}].made
	}
	for _, in := range v.Inputs {
		// Any credible class may answer for a road, if it truly came more than the window later.
		answered := strings.HasPrefix(v.Thing, "road/") && slices.ContainsFunc(v.Inputs, func(later answer.Input) bool {
			return credible(later) && (later.Role == "supports" || later.Role == "opposes") && made(later).to-made(in).from > window
		})
		if credible(in) && !answered && in.Role == "opposes" && *in.Value == client.Text("closed") && v.Value == client.Text("open") && v.Thing[:4] != "line" {
			h.breach("P6", "%s: settled as open against %+v", what, in)
		}
	}
}

// readCounts reads the network's status.
func (n *network) readCounts(ctx context.Context, _ string, stores ...*machine) error {
	_, err := n.status(ctx, stores...)
	return err
}

func (n *network) status(ctx context.Context, stores ...*machine) (*client.Status, error) {
	h, began := n.w.history, n.w.now()
	status, err := n.reader(stores...).Status(ctx)
	if err != nil {
		return nil, err
	}
	what, made := describe("status", began, stores), h.shareable()
	h.mu.Lock()
	defer h.mu.Unlock()
	for origin, count := range status.Observations {
		if most := made[origin] + h.outside[origin]; count > most {
			h.breach("P3", "%s: counts %d observations of %s, which has made %d", what, count, origin, most)
		}
		if _, labelled := status.Imports[origin]; !labelled && origin != n.name && count > 0 {
			h.breach("P5", "%s: has no import point for %s", what, origin)
		}
	}
	// At best, the observations counted are those that were saved first.
	inOrder := slices.Clone(h.reports)
	slices.SortStableFunc(inOrder, func(a, b *report) int { return int(a.saved - b.saved) })
	counted, left := map[*report]bool{}, map[string]int64{}
	for _, r := range inOrder {
		uncounted := r.HomeOnly || h.mayBeRecalled(r)
		if !uncounted && !n.mayLack(r, began, status.Unconfirmed) {
			left[r.network]++
		}
		counted[r] = uncounted || left[r.network] <= status.Observations[r.network]
	}
	h.covers(what, n, began, status.Unconfirmed, importPoints(status.Imports), func(r *report) bool { return counted[r] })
	return status, nil
}
