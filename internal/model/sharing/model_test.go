package sharing

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/watermark"
)

// The model has three networks with one partition each. They meet in pairs, at random, so any two may be cut off for long.

var (
	seeds    = flag.Int("seeds", 200, "how many histories to try")
	networks = []string{"tessaly", "norvale", "ostia"}
	kinds    = []string{"bridge", "shelter", "substation"}
)

type report struct {
	origin, kind string
	at           int
}

// A flaw leaves one safeguard out.
type flaw int

const (
	sound flaw = iota
	clearsAtOnce
	pointsIgnoreMarks
	trustsLostCopies
	statesNewestDivision
	flaws
)

type listing struct {
	at      int
	spans   frontier.Frontier
	omitted []Omission
}

type network struct {
	name     string
	old      bool // it runs 1d8e3fed
	signed   Signed
	held     frontier.Frontier
	points   map[string]int
	listings map[string]listing // the newest of each origin, to pass on
	writers  [2]Writer
	copies   []Copy
	seen     map[report]bool // in records or summaries
}

type world struct {
	flaw      flaw
	now       int
	nets      []*network
	logs      map[frontier.Log][]report
	divisions map[Writer]Division
	broken    error
}

func newWorld(f flaw, old bool) *world {
	w := &world{flaw: f, logs: map[frontier.Log][]report{}, divisions: map[Writer]Division{}}
	for _, name := range networks {
		n := &network{
			name: name, old: old && name == "ostia", points: map[string]int{}, listings: map[string]listing{}, seen: map[report]bool{},
			signed: Signed{Rules: map[string][]*Rule{}, Divisions: map[Writer]Division{}, Aware: map[string]bool{}, Since: map[Grant]watermark.Point{}, CaughtUp: map[Grant]bool{}},
		}
		w.nets = append(w.nets, n)
		w.restart(n, 0, true)
		w.restart(n, 1, true)
	}
	return w
}

func (n *network) rules() *Rules { return New(n.signed) }

func (n *network) own() frontier.Frontier {
	return n.held.Only(func(log frontier.Log) bool { return log.Origin == n.name })
}

func (w *world) copied(n *network) func() frontier.Frontier {
	held := n.held
	for _, c := range n.copies {
		if w.flaw == trustsLostCopies {
			held = held.Plus(c.To...)
		}
	}
	return func() frontier.Frontier { return Copied(n.copies, held) }
}

// restart begins a life. Until then, the writer is stale. One that dies at once never states its division.
func (w *world) restart(n *network, store int, states bool) {
	writer := Writer{n.name, frontier.Life(len(w.divisions) + 1)}
	if n.writers[store], w.divisions[writer] = writer, n.rules().Division(n.name); states {
		n.signed.Divisions[writer] = w.divisions[writer]
	}
}

func (w *world) sign(n *network, kind string, all bool, with []string, rival bool) {
	rule := n.rules().Next(n.name, kind, all, with)
	if rule.Nonce = fmt.Sprint(w.now); rival {
		rule.Replaces = nil
	}
	n.signed.Rules[n.name] = append(slices.Clip(n.signed.Rules[n.name]), rule)
	if w.flaw == statesNewestDivision {
		n.signed.Divisions[n.writers[0]] = n.rules().Division(n.name)
	}
}

func (w *world) write(n *network, store int, r report) frontier.Span {
	writer := n.writers[store]
	log := frontier.Log{Origin: n.name, Life: writer.Life, Lane: w.divisions[writer].Lane(r.kind+"/1", frontier.Bulk)}
	at := uint64(len(w.logs[log]))
	span := frontier.Span{Log: log, Range: frontier.Range{From: at, To: at + 1}}
	w.logs[log], n.held, n.seen[r] = append(w.logs[log], r), n.held.Plus(span), true
	return span
}

func (w *world) reports(spans ...frontier.Span) (all []report) {
	for _, s := range spans {
		all = append(all, w.logs[s.Log][s.Range.From:s.Range.To]...)
	}
	return all
}

// copyFor copies what a reader lacks. It may die before it has said so, or lose the copies afterwards.
func (w *world) copyFor(n, reader *network, dies, loses bool) {
	c, before := Copy{From: reader.held.Lacks(n.rules().Uncopied(n.own(), w.copied(n), reader.name)...)}, n.held
	for _, r := range w.reports(c.From...) {
		if c.To = append(c.To, w.write(n, 0, r)); dies {
			return
		}
	}
	if n.copies = append(n.copies, c); loses {
		n.held = before
	}
}

// tell passes on documents. An old network keeps statements, and refuses rules.
func tell(from, to *network) {
	for name, edits := range from.signed.Rules {
		if len(edits) > len(to.signed.Rules[name]) && !to.old {
			to.signed.Rules[name], to.signed.Aware[to.name] = edits, true
		}
	}
	maps.Copy(to.signed.Divisions, from.signed.Divisions)
	maps.Copy(to.signed.Aware, from.signed.Aware)
	maps.Copy(to.signed.Since, from.signed.Since)
	maps.Copy(to.signed.CaughtUp, from.signed.CaughtUp)
}

func (w *world) show(from, to *network, reports []report) {
	rules := from.rules()
	for _, r := range reports {
		if to.seen[r] = true; rules.Withholds(r.origin, r.kind, to.name) {
			w.broken = fmt.Errorf("%s gave %s %v", from.name, to.name, r)
		}
	}
}

// meet is a link or a drive. One that breaks brings only some of the records, and a summary none.
func (w *world) meet(from, to *network, arrives func(frontier.Log) bool, summary bool) {
	marked, rules := to.rules().Omissions(from.name, to.name), from.rules()
	tell(from, to)
	given := from.held.Only(func(log frontier.Log) bool { return rules.Access(log, to.name) == Given && arrives(log) }).Minus(to.held)
	if w.show(from, to, w.reports(given...)); summary {
		return
	}
	if to.held = to.held.Plus(given...); to.old && slices.ContainsFunc(given, func(s frontier.Span) bool { return s.Log.Lane > frontier.Bulk }) {
		w.broken = fmt.Errorf("%s was sent a lane that it cannot read", to.name)
	}
	if spans, whole := rules.Listing(from.name, from.own(), w.copied(from), to.name); whole {
		from.listings[from.name] = listing{w.now, spans, rules.Omissions(from.name, to.name)}
	}
	for origin, l := range from.listings {
		if origin == to.name || !Covers(l.omitted, rules.Omissions(origin, to.name)) ||
			slices.ContainsFunc(l.spans, func(e frontier.Entry) bool { return !rules.MayName(e.Log, to.name) }) {
			continue
		}
		marks := marked
		if to.listings[origin] = l; origin != from.name {
			marks = to.rules().Omissions(origin, to.name)
		}
		if len(l.spans.Minus(to.held)) == 0 && (Covers(marks, l.omitted) || w.flaw == pointsIgnoreMarks) {
			to.points[origin] = max(to.points[origin], l.at)
		}
	}
}

// keep signs what a network's stores owe.
func (w *world) keep(n *network) {
	rules := n.rules()
	for _, other := range networks {
		for _, g := range rules.Pending(n.name, other) {
			if _, said := rules.Since(g); !said {
				n.signed.Since[g] = watermark.Point{MS: int64(w.now)}
			}
		}
		for _, g := range rules.Pending(other, n.name) {
			if since, said := rules.Since(g); said && int64(n.points[other]) > since.MS || w.flaw == clearsAtOnce {
				n.signed.CaughtUp[g] = true
			}
		}
	}
}

// check finds a report that an import point has passed, and that its network neither holds nor warns of.
func (w *world) check(n *network) {
	marks, holds := n.rules().Marks(n.name), map[report]bool{}
	for _, r := range w.reports(n.held.Spans()...) {
		holds[r] = true
	}
	for _, log := range w.logs {
		for _, r := range log {
			if r.at < n.points[r.origin] && !holds[r] && !marks[r.kind].Partial {
				w.broken = fmt.Errorf("%s could show a false all-clear, for lack of %v", n.name, r)
			}
		}
	}
}

// run plays a seed. With secrets, Tessaly never gives Ostia its substations, and reports so many at each turn.
func (w *world) run(seed uint64, secrets int) {
	rng := rand.New(rand.NewPCG(seed, 49))
	if secrets > 0 {
		w.sign(w.nets[0], "substation", false, []string{"norvale"}, false)
	}
	for w.now = 1; w.now < 150 && w.broken == nil; w.now++ {
		order, kind, store, odd := rng.Perm(len(networks)), kinds[rng.IntN(len(kinds))], rng.IntN(2), rng.IntN(5)
		n, other := w.nets[order[0]], w.nets[order[1]]
		secret := secrets > 0 && n.name == "tessaly" && kind == "substation"
		switch step := rng.IntN(20); {
		case step < 4:
			for i := 0; i == 0 || secret && i < secrets; i++ {
				w.write(n, store, report{n.name, kind, w.now})
			}
		case step < 6:
			if with := [][]string{nil, nil, nil, {other.name}, networks}[odd]; !n.old && !secret {
				w.sign(n, kind, odd < 2, with, w.now%7 == 0)
			}
		case step < 8:
			w.restart(n, store, odd > 0)
		case step < 10:
			w.copyFor(n, other, odd == 0 && secrets == 0, odd == 1)
		case step < 12:
			w.keep(n)
		default:
			w.meet(other, n, func(log frontier.Log) bool { return odd > 0 || int(log.Life)%2 == store }, odd == 1)
		}
		w.check(n)
	}
}

// heal lets everything through, and finds an import point that stands still for no reason.
func (w *world) heal() {
	began := w.now
	for range 5 {
		for _, n := range w.nets {
			w.restart(n, 0, true)
			w.keep(n)
			for _, other := range w.nets {
				if w.now++; other != n {
					w.copyFor(n, other, false, false)
					w.meet(n, other, func(frontier.Log) bool { return true }, false)
					w.check(other)
				}
			}
		}
	}
	for _, origin := range w.nets {
		for _, n := range w.nets {
			withheld := origin.rules().Withheld(origin.name, n.name)
			if held := n.old && len(withheld) > 0; n != origin && held == (n.points[origin.name] > began) {
				w.broken = fmt.Errorf("the point of %s for %s is %d at %d", n.name, origin.name, n.points[origin.name], w.now)
			} else if !n.old && !slices.Equal(withheld, n.rules().Partial(origin.name, n.name)) {
				w.broken = fmt.Errorf("%s still marks what %s gives it", n.name, origin.name)
			}
		}
	}
}

func TestNothingLeaksAndNoPointPassesAnUnmarkedGap(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seeds) {
		w := newWorld(sound, seed%3 == 0)
		w.run(seed, 0)
		if w.heal(); w.broken != nil {
			t.Fatalf("seed %d: %v", seed, w.broken)
		}
	}
}

func TestTwoModelWorldsLookAlikeToTheExcluded(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seeds / 4) {
		a, b := newWorld(sound, seed%3 == 0), newWorld(sound, seed%3 == 0)
		a.run(seed, 1)
		b.run(seed, 3)
		if a.broken != nil || b.broken != nil || !reflect.DeepEqual(a.nets[2].seen, b.nets[2].seen) {
			t.Fatalf("seed %d: %v, %v; it has seen\n%v and\n%v", seed, a.broken, b.broken, a.nets[2].seen, b.nets[2].seen)
		}
	}
}

func TestTheModelNeedsEachSafeguard(t *testing.T) {
	t.Parallel()
	for f := sound + 1; f < flaws; f++ {
		found := 0
		for seed := range uint64(100) {
			w := newWorld(f, seed%3 == 0)
			if w.run(seed, 0); w.broken != nil {
				found++
			}
		}
		if t.Logf("flaw %d breaks %d seeds of 100", f, found); found == 0 {
			t.Errorf("no seed notices flaw %d", f)
		}
	}
}
