package fileimport_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.org/entente/client"
)

// A turn is a list of one body, or a ruling that its road is open.
type turn struct {
	abroad, second, rules bool // at the partner; of the body's second list
	hours                 int  // ago
	row                   string
}

// A history is what two networks load of one road. It is played twice: with the link up, and with some of its turns in a cut.
type history struct {
	seed                  uint64
	linked, timed, noGone bool
	before, apart, after  []turn
}

func inventHistory(seed uint64) history {
	r := rand.New(rand.NewPCG(seed, 4))
	h := history{seed: seed, linked: r.IntN(3) == 0, timed: r.IntN(3) == 0, noGone: r.IntN(3) == 0}
	hours, two, rows := 100, h.linked || r.IntN(2) == 0, map[bool]string{}
	turns := func(n int) (all []turn) {
		for range n {
			hours -= 6
			next := turn{abroad: r.IntN(2) == 0, second: two && r.IntN(2) == 0, rules: r.IntN(10) == 0, hours: hours}
			if !next.rules && r.IntN(4) > 0 {
				plain := func(status string) string { return "A," + status + ",," + ago(hours+1) }
				choices := []string{
					"", "", plain("closed"), plain("closed"), plain("flooded"), plain("restricted"), plain("open"), plain("open"), plain(""), plain(""), plain("unknown"),
					during("closed", hours+1, hours+3, -50, false), during("closed", hours+1, hours+3, hours+2, false),
					during("closed", hours+1, hours+3, hours+2, true), during("closed", hours+1, -30, -50, false),
				}
				rows[next.second] = choices[r.IntN(len(choices))]
			}
			next.row = rows[next.second]
			all = append(all, next)
		}
		return all
	}
	h.before, h.apart, h.after = turns(1+r.IntN(2)), turns(2+r.IntN(3)), turns(r.IntN(2))
	return h
}

func (h history) feed(t *testing.T, r *room, cut bool) feed {
	f := r.feed(t, outside)
	f.name, f.things = fmt.Sprint(h.seed, "-", cut), fmt.Sprint(h.seed, "-", cut)
	if h.noGone {
		f = f.with(noGoneValue...)
	}
	if h.timed {
		f = f.with(timedRows...)
	}
	return f.roads().with(periodic...)
}

func (h history) play(f feed, turns []turn, linkUp bool) {
	for _, next := range turns {
		list, row, loader := f, next.row, f.chief
		if next.abroad {
			loader = f.partner
		}
		if next.second {
			list = f.other()
		}
		if next.second && h.linked {
			row = strings.Replace(row, "A", "B", 1)
		}
		if next.rules {
			f.ruleOpen()
		} else {
			list.load(loader, ago(next.hours), "Z,open,,"+ago(300), cmp.Or(row, ","))
		}
		if linkUp {
			f.crossed("ABZ")
		}
	}
}

func (h history) compare(t *testing.T, r *room) {
	wariness := func(fact *client.Fact) int {
		return slices.Index([]bool{fact.Value == client.Text("open"), !fact.Hazard && fact.Value != client.Text("restricted"), !fact.Hazard, true}, true)
	}
	f, whole := h.feed(t, r, true), h.feed(t, r, false).status()
	for _, reader := range []*client.Client{r.here, r.there} {
		cut, err := reader.Fact(t.Context(), f.thing("A"), "status")
		if err != nil {
			t.Fatal(err)
		} else if len(cut.Reasons) == 0 && wariness(cut) < wariness(whole) {
			f.logInputs(cut)
			f.logInputs(whole)
			t.Fatalf("it shows %s, but after a cut %s, in no queue: %+v", whole.Value, cut.Value, h)
		}
	}
}

func TestAHistoryWithACutEndsNoLessCautiousThanWithout(t *testing.T) {
	t.Parallel()
	const perCut = 50
	for first := *firstSeed; first < *firstSeed+*seeds; first += perCut {
		histories := map[string]history{}
		for seed := first; seed < min(first+perCut, *firstSeed+*seeds); seed++ {
			histories[fmt.Sprint(seed)] = inventHistory(seed)
		}
		t.Run(fmt.Sprint("from ", first), func(t *testing.T) { playThroughACut(t, histories) })
	}
}

func playThroughACut(t *testing.T, histories map[string]history) {
	t.Parallel()
	r := newRoomOf(t, 1)
	heard := func() {
		r.Settle()
		r.feed(t, outside).hears("norvale", "tessaly")
		r.feed(t, outside).hears("tessaly", "norvale")
	}
	heard()
	together(t, histories, func(t *testing.T, h history) {
		for cut, turns := range map[bool][]turn{true: h.before, false: slices.Concat(h.before, h.apart)} {
			f := h.feed(t, r, cut)
			if f.saw(f.night, "open", 200); h.linked {
				f.link()
			}
			f.crossed("A")
			h.play(f, turns, true)
		}
	})
	heard()
	r.Do("cut")
	together(t, histories, func(t *testing.T, h history) { h.play(h.feed(t, r, true), h.apart, false) })
	r.Do("heal")
	heard()
	together(t, histories, func(t *testing.T, h history) {
		h.compare(t, r)
		h.play(h.feed(t, r, true), h.after, true)
		h.play(h.feed(t, r, false), h.after, true)
		h.compare(t, r)
	})
}
