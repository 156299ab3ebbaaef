package picture

// An arena holds the claims of a partition's small facts in a few large arrays.
// Allocated one by one, they cost the garbage collector a cache miss for each of
// millions of facts, which was a third of a busy store's time.
type arena struct {
	free   []claim // the rest of the newest array
	handed int     // claims' worth of room in all the arrays, apart from free
	live   int     // claims in use
}

// minArray is the least that an array holds, in claims.
const minArray = 256

// room returns an empty slice with a capacity of exactly n.
func (a *arena) room(n int) []claim {
	if len(a.free) < n {
		a.handed += len(a.free)
		a.free = make([]claim, max(n, minArray, a.live/16))
	}
	room := a.free[:0:n]
	a.free, a.handed = a.free[n:], a.handed+n
	return room
}

// compact moves the small facts' claims into one array, in the order in which
// they are judged, if more than one part in parts of the arena is waste. The
// caller holds the partition's lock.
func (p *Partition) compact(parts int) {
	a := &p.arena
	if a.handed-a.live <= a.live/parts+minArray {
		return
	}
	a.free, a.handed = make([]claim, a.live), 0
	for id := range p.facts.used {
		if f := p.facts.at(id); f.marks&isCrowded == 0 {
			f.claims = append(a.room(len(f.claims)), f.claims...)
		}
	}
}
