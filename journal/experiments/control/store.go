package control

// A Fault is what happens to a disk.
type Fault int

// The faults.
const (
	Sound    Fault = iota
	Wipe           // the store knows that it is old
	Rollback       // to the start; it is old only once a peer that remembers more is in reach
)

// A MapRule says what a store does with two maps of one number.
type MapRule int

// The rules for maps.
const (
	Highest  MapRule = iota // hold both, obey the higher digest, and copy from the other too
	ByNumber                // 0.1.0: keep the first, and fence by number
	ByDigest                // keep the first, and fence by digest
)

// The first map is ABC. Its rival children are ABD and, with a higher digest, ACD.
var (
	replicas = [3]uint8{0b0111, 0b1011, 0b1101}
	names    = [4]any{"A", "B", "C", "D"}
)

// A store follows store/standing.go and store/repair.go.
type store struct {
	held           records
	maps, settled  uint8 // sets of the children
	copied         uint8 // the newest map for which it has all that was saved under earlier ones
	heard, sound   uint8 // the peers that it has caught up with under its map, and those not old
	best           uint8 // the highest copied among the sound
	old, remembers bool  // remembers: it has a mark of the victim that the backup lacks
}

func highest(maps uint8) uint8 { return [8]uint8{0, 0, 1, 1, 2, 2, 2, 2}[maps] }

func (s store) now() uint8  { return highest(s.maps) }
func (s store) base() uint8 { return highest(s.maps & s.settled) }

// inUse yields the replicas of each map from the last settled one to the one in force.
func (s store) inUse(yield func(k, replicas uint8) bool) {
	for k := s.base(); k <= s.now(); k++ {
		if has(s.maps|1, int(k)) && !yield(k, replicas[k]) {
			return
		}
	}
}

func (s store) holders() (all uint8) {
	for _, set := range s.inUse {
		all |= set
	}
	return all
}

func (m Model) fence(a, b uint8) bool { return a == b || m.MapRule == ByNumber && a > 0 && b > 0 }

func (m Model) ready(w world, s int, under uint8) bool {
	at := w.stores[s]
	return has(replicas[under], s) && !at.old && at.now() == under && at.copied == under
}

// marks reports whether what store s sees of the victim now can expose a rollback later.
func (m Model) marks(w world, s int) bool { return m.Fault == Rollback && !w.harmed && s != m.Victim }

// learn gives store s documents. One that is no longer a holder drops the partition.
func (m Model) learn(w world, s int, maps, settled uint8) world {
	at := &w.stores[s]
	was := at.now()
	if m.MapRule == Highest || at.maps == 0 {
		at.maps |= maps
	}
	if at.settled |= settled; at.now() != was {
		at.heard, at.sound, at.best = 0, 0, 0
	}
	if !has(at.holders(), s) {
		*at = store{maps: at.maps, settled: at.settled, old: at.old, remembers: at.remembers}
	}
	return w
}

// meet is one round of repair, in which s pulls from t.
func (m Model) meet(w world, s, t int) world {
	w = m.learn(w, s, w.stores[t].maps, w.stores[t].settled)
	at, peer := &w.stores[s], &w.stores[t]
	if !has(at.holders(), s) || !has(at.holders(), t) {
		return w
	}
	if s == m.Victim && w.harmed && peer.remembers {
		*at = store{held: at.held, maps: at.maps, settled: at.settled, old: true}
		for i := range w.stores {
			w.stores[i].remembers = false // one life is disowned once
		}
	}
	at.remembers = at.remembers || t == m.Victim && peer.held != 0 && m.marks(w, s)
	if !m.fence(at.now(), peer.now()) {
		return w
	}
	if at.held |= peer.held; !at.old && at.copied == at.now() {
		return w
	}
	if at.heard |= 1 << t; !peer.old {
		at.sound, at.best = at.sound|1<<t, max(at.best, peer.copied)
	}
	self, covered, fenced := uint8(1)<<s, true, true
	for _, set := range at.inUse {
		covered = covered && (set&self == 0 || set&^at.heard == self)
	}
	if at.old = at.old && !covered; at.old {
		self = 0
	}
	for k, set := range at.inUse {
		fenced = fenced && (k == at.now() || most(set&(at.sound|self)))
	}
	if at.holders()&^at.heard == 1<<s || m.fence(at.best, at.now()) || fenced && at.base() < at.now() && max(at.best, at.copied) >= at.base() {
		at.copied = at.now()
	}
	if !at.old && at.copied == at.now() {
		at.heard, at.sound, at.best = 0, 0, 0
	}
	return w
}

// heal lets all stores meet until nothing changes.
func (m Model) heal(w world) world {
	for before := (world{harmed: !w.harmed}); w != before; {
		before = w
		for pair := range 16 {
			if s, t := pair/4, pair%4; s != t {
				w = m.meet(w, s, t)
			}
		}
	}
	return w
}

// healed reports whether, after heal, any replica is bad.
func (m Model) healed(w world, bad func(store) bool) bool {
	for s, at := range m.heal(w).stores {
		if has(replicas[at.now()], s) && bad(at) {
			return true
		}
	}
	return false
}

// steps yields all that can happen next.
func (m Model) steps(w world, yield func(world, step)) {
	for i, c := range w.claimants {
		if c.phase < won {
			m.calls(w, i, yield)
		}
	}
	for s, at := range w.stores {
		var whole uint8
		for t := range w.stores {
			if t != s {
				yield(m.meet(w, s, t), step{"%s repairs from %s", names[s], names[t]})
			}
			if m.ready(w, t, at.now()) {
				whole |= 1 << t
			}
		}
		for k := 1; k <= m.Maps; k++ {
			yield(m.learn(w, s, 1<<k, 0), step{"%s is given child %d", names[s], k})
		}
		if s == 0 && at.now() > 0 && most(whole) {
			yield(m.learn(w, s, 0, 1<<at.now()), step{"%s declares child %d settled", names[s], at.now()})
		}
	}
	if m.Fault != Sound && !w.harmed {
		w.harmed, w.stores[m.Victim] = true, store{old: m.Fault == Wipe}
		for i, c := range w.claimants {
			if !m.Slow && has(c.acks, m.Victim) {
				w.claimants[i] = claimant{phase: c.phase, value: c.value}
			}
		}
		for s := range w.stores {
			if at := &w.stores[s]; !m.Slow && has(at.heard, m.Victim) {
				at.heard, at.sound, at.best = 0, 0, 0
			}
		}
		yield(w, step{"%s is %s", names[m.Victim], [...]any{Wipe: "wiped", Rollback: "rolled back"}[m.Fault]})
	}
}
