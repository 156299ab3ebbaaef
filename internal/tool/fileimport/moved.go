package fileimport

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/geo"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/geometry"
)

// ErrRenumbered means that ids of a file have taken over the places or names of others, so that what crews have reported under them
// would move to other things. Nothing of it is sent. Options.Replace answers it.
var ErrRenumbered = errors.New("its ids seem to have moved to other things")

// ErrRowNumbers means that a file would lift caution from a thing which only its row's number identifies.
// Nothing of it is sent. Options.Replace answers it, as does a mapping whose ids are lasting.
var ErrRowNumbers = errors.New("its ids only count its rows, with no place or name to show that they mean the same things as before")

// A thing that is put right moves a few metres, and seldom a kilometre.
const nearMetres, farMetres = 25, 1000

// A mark tells one thing from another without its id: its place, to about ten metres, or else its name.
type mark struct {
	lon, lat int32
	name     string
}

func markOf(p orb.Point) mark {
	return mark{lon: int32(math.Round(p.Lon() * 1e4)), lat: int32(math.Round(p.Lat() * 1e4))}
}

// A move is a thing's leaving a mark, or coming to one.
type move struct {
	mark
	thing        string
	changed, far bool // both the feed and the file have the thing; and their places are far apart
}

// moves are what could show that a list has been renumbered. The two ends of one may be in different shares.
type moves struct {
	left map[mark]move
	came []move

	unproven string // the first thing that is known only by a row number, and whose caution would be lifted
}

// A numbering finds out whether a file's ids just count its rows, in any order. Each export may give such ids out afresh.
type numbering struct {
	seen        rowSet
	count, last int
	broken      bool
}

const maxRowNumber = 1 << 27

func (n *numbering) add(id string) {
	if n.broken {
		return
	}
	i, err := strconv.Atoi(id)
	if n.broken = err != nil || i < 0 || i > maxRowNumber || strconv.Itoa(i) != id || n.seen.has(i); !n.broken {
		n.seen.add(i)
		n.count, n.last = n.count+1, max(n.last, i)
	}
}

// countsRows reports whether the ids run from 0, 1 or, as under a sheet's header, 2, with no more gaps than there are unread rows.
func (n *numbering) countsRows(unread int) bool {
	first := 2
	for i := range 2 {
		if n.seen.has(i) {
			first = min(first, i)
		}
	}
	return !n.broken && n.last-first < n.count+unread
}

// goneThings returns those that have left the list. Their names may still stand.
func (r *recollection) goneThings() map[string]bool {
	gone := map[string]bool{}
	for key, h := range r.facts {
		if slices.ContainsFunc(h.Standing, func(l answer.Listing) bool { return seq(l.Seq).gone() }) {
			gone[key.Thing] = true
		}
	}
	for key, h := range r.facts {
		if key.Attribute != "name" && slices.ContainsFunc(h.Standing, func(l answer.Listing) bool { return !seq(l.Seq).gone() }) {
			delete(gone, key.Thing)
		}
	}
	return gone
}

func (m *moves) find(p *pass, statements []*statement) {
	places, names := map[string]orb.Point{}, map[string]string{} // the feed's, of things that it still lists
	listed, counted := map[string]bool{}, !p.mapping.LastingIDs && p.numbering.countsRows(p.Problems.Count())
	p.unmarked = map[string]bool{}
	gone := p.goneThings()
	for key, h := range p.facts {
		if counted && len(h.Standing) > 0 {
			listed[key.Thing] = true
		}
		if key.Attribute == "name" && gone[key.Thing] {
			continue
		}
		for _, l := range h.Standing {
			if at, placed := p.points[key.Thing]; placed && !seq(l.Seq).gone() {
				places[key.Thing] = at
			}
			if key.Attribute == "name" && l.Value.Text != "" && !seq(l.Seq).gone() {
				names[key.Thing] = l.Value.Text
			}
		}
	}
	shift := func(thing string, from, to mark, known, far bool) {
		if m.came = append(m.came, move{to, thing, known, far}); known {
			m.left[from] = move{thing: thing, changed: true}
		}
	}
	for rows := range runs(statements, sameThing) {
		thing, name, location := rows[0].Thing, "", []byte(nil)
		for _, s := range rows {
			if len(s.Location) > 0 {
				location = s.Location
			}
			if s.Attribute == "name" {
				name = s.Value.Text
			}
		}
		if _, placed := places[thing]; listed[thing] && (name == "" || names[thing] == "") && (location == nil || !placed) {
			p.unmarked[thing] = true
		}
		if was, known := names[thing]; name != "" && name != was {
			shift(thing, mark{name: was}, mark{name: name}, known, false)
		}
		if was, known := places[thing]; location != nil {
			if is := geometry.PlaceOf(string(location)).Point; !known || geo.Distance(was, is) > nearMetres {
				shift(thing, markOf(was), markOf(is), known, known && geo.Distance(was, is) > farMetres)
			}
		}
		delete(places, thing)
		delete(names, thing)
	}
	for thing, at := range places {
		m.left[markOf(at)] = move{thing: thing}
	}
	for thing, name := range names {
		m.left[mark{name: name}] = move{thing: thing}
	}
}

// judge counts the things that seem to have moved. It fails if one has taken another's mark, unless most that move take nobody's, as vehicles do.
// A new id in the place of one that has gone is only counted, since lists of events have those all day.
func (m *moves) judge(vouched bool) (int, error) {
	slices.SortFunc(m.came, func(a, b move) int { return strings.Compare(a.thing, b.thing) })
	moved, wandered, taken := map[string]bool{}, 0, []error{}
	for _, to := range m.came {
		from, vacated := m.left[to.mark]
		if vacated && (to.changed || from.changed) {
			taken = append(taken, fmt.Errorf("%w: %.80q has the place or name that the feed gave to %.80q", ErrRenumbered, to.thing, from.thing))
		} else if to.changed && to.name == "" {
			wandered++
		}
		if to.far || vacated && (to.changed || to.name == "") {
			moved[to.thing] = true
		}
	}
	if len(taken) > 0 && len(taken) >= wandered && !vouched {
		return 0, taken[0]
	}
	if m.unproven != "" && !vouched {
		return 0, fmt.Errorf("%w, and it is less cautious about %.80q", ErrRowNumbers, m.unproven)
	}
	return len(moved), nil
}
