package picture

// An arena holds the claims of a partition's small facts in a few large arrays,
// so that a fact needs no pointer. With a slice each, millions of facts cost the
// garbage collector a cache miss apiece, which was a third of a busy store's time.
type arena struct {
	arrays [][]claim // the last has room to spare
	handed int       // claims' worth of room given out
	live   int       // claims in use
}

// A plot is one fact's part of an arena.
type plot struct {
	at         uint32
	array      uint16
	used, room uint8
}

// A crowd is the claims of a fact that has too many for a plot, indexed by slot key.
type crowd struct {
	index
	claims []claim
}

// minArray is the least that an array holds, in claims.
const minArray = 256

// claimsOf returns a fact's claims, in no order.
func (p *Partition) claimsOf(f *fact) []claim {
	if f.marks&isCrowded != 0 {
		return p.crowds[f.plot.at].claims
	}
	return p.arena.claims(f.plot)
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
		if f := p.facts.at(id); f.marks&isCrowded == 0 {
			claims := old.claims(f.plot)
			f.plot = plot{}
			p.arena.put(&f.plot, claims)
		}
	}
}
