package picture

import (
	"iter"
	"math"
)

// An arena holds the claims of a partition's small facts in a few large arrays,
// so that a fact needs no pointer. With a slice each, millions of facts cost the
// garbage collector a cache miss apiece, which was a third of a busy store's time.
type arena struct {
	arrays [][]claim // the last has room to spare
	handed int       // claims' worth of room given out
	live   int       // claims in use
}

// A plot is some of one fact's claims. A fact has two: one for the network that
// its partition met first, and one for the rest. So a merge moves no claim that was there.
type plot struct {
	at         uint32 // in its array, or the number of its crowd
	array      uint16
	used, room uint8
}

// crowded is the room of a plot whose claims are in a crowd.
const crowded = math.MaxUint8

// A crowd is the claims of a plot that has too many for the arena, indexed by slot key.
type crowd struct {
	index
	claims  []claim
	shelved []claim // in no slot, and not in the index; see shelve
}

// minArray is the least that an array holds, in claims.
const minArray = 256

func (p *Partition) claimsIn(plot plot) []claim {
	if plot.room == crowded {
		return p.crowds[plot.at].claims
	}
	return p.arena.claims(plot)
}

// claimsOf yields a fact's claims, in no order.
func (p *Partition) claimsOf(f *fact) iter.Seq[*claim] {
	return func(yield func(*claim) bool) {
		for _, plot := range f.plots {
			for _, claims := range [...][]claim{p.claimsIn(plot), p.shelvedIn(plot)} {
				for i := range claims {
					if !yield(&claims[i]) {
						return
					}
				}
			}
		}
	}
}

func (p *Partition) countClaims(f *fact) (n int) {
	for _, plot := range f.plots {
		n += len(p.claimsIn(plot)) + len(p.shelvedIn(plot))
	}
	return n
}

func (a *arena) claims(p plot) []claim {
	if p.used == 0 {
		return nil
	}
	return a.arrays[p.array][p.at:][:p.used:p.used]
}

// put replaces a plot's claims, and moves it if they do not fit.
func (a *arena) put(p *plot, claims []claim) {
	n := len(claims)
	if n > int(p.room) {
		last := len(a.arrays) - 1
		if last < 0 || cap(a.arrays[last])-len(a.arrays[last]) < n {
			a.arrays, last = append(a.arrays, make([]claim, 0, max(minArray, a.live/16))), last+1
		}
		p.array, p.at, p.room = uint16(last), uint32(len(a.arrays[last])), uint8(n)
		a.arrays[last], a.handed = a.arrays[last][:int(p.at)+n], a.handed+n
	}
	p.used, a.live = uint8(n), a.live+n-int(p.used)
	copy(a.claims(*p), claims)
}

// compact moves the small facts' claims into one array, in the order in which
// they are judged, if more than one part in parts of the arena is waste. The
// caller holds the partition's lock.
func (p *Partition) compact(parts int) {
	old := p.arena
	if old.handed-old.live <= old.live/parts+minArray {
		return
	}
	p.arena = arena{arrays: [][]claim{make([]claim, 0, old.live)}}
	for id := range p.facts.used {
		plots := &p.facts.at(id).plots
		for i, was := range plots {
			if was.room != crowded {
				plots[i] = plot{}
				p.arena.put(&plots[i], old.claims(was))
			}
		}
	}
}
