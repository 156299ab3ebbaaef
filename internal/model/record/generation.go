package record

import (
	"hash/maphash"
	"runtime"
	"sync/atomic"
)

// A slab is tellers whose Index differs only in its low bits. They are freed together.
type slab struct {
	count   uint32
	_       [16]byte // with the allocator's header, this keeps each teller within a cache line
	tellers [slabTellers]Teller
}

const slabTellers = 64

func newSlab(number uint32) *slab {
	s, theirs := new(slab), new([slabTellers]names)
	for i := range s.tellers {
		t := &s.tellers[i]
		t.Index, t.names, theirs[i].teller = number*slabTellers+uint32(i), &theirs[i], t
	}
	return s
}

func (s *slab) number() uint32 { return s.tellers[0].Index / slabTellers }

// A Directory finds tellers by Index, with no lock.
type Directory []atomic.Pointer[slab]

// InUse returns the Directory of the tellers that have been asked for since the last Sweep.
func InUse() Directory { return Current().directory() }

// At returns the teller whose Index is i, or nil if it is not here.
func (d Directory) At(i uint32) *Teller {
	if s := d.slabOf(i); s != nil {
		return &s.tellers[i%slabTellers]
	}
	return nil
}

func (d Directory) slabOf(i uint32) *slab {
	if n := int(i / slabTellers); n < len(d) {
		return d[n].Load()
	}
	return nil
}

// A tellerTable is an open-addressed hash table, at most half full, that is read
// without a lock. A block can name 50,000 tellers, and a sync.Map takes several
// times as many cache misses to find each.
type tellerTable []atomic.Pointer[names]

// tellerSeed keeps a partner from choosing names that collide in the table.
var tellerSeed = maphash.MakeSeed()

// find returns a teller's names, or nil and the slot where they belong.
func (table tellerTable) find(network, row string) (*names, *atomic.Pointer[names]) {
	for i := maphash.String(tellerSeed, row); ; i++ {
		slot := table.slot(i)
		if t := slot.Load(); t == nil || t.row == row && t.Network == network {
			return t, slot
		}
	}
}

func (table tellerTable) slot(hash uint64) *atomic.Pointer[names] {
	return &table[hash&uint64(len(table)-1)]
}

// A Generation is the tellers that were asked for between one Sweep and the next. While anything
// holds a Generation, none of those is freed, nor any later one. So hold it only for the length of a task.
type Generation struct {
	// Number rises with each Sweep that may have given a teller's numbers to another.
	Number uint32

	byHash atomic.Pointer[tellerTable]
	slabs  atomic.Pointer[Directory]
	count  int // in byHash
}

func newGeneration(number uint32) *Generation {
	g := &Generation{Number: number}
	g.byHash.Store(new(make(tellerTable, 1024)))
	g.slabs.Store(new(Directory))
	return g
}

// Current returns the Generation that began with the last Sweep.
func Current() *Generation { return tellers.current.Load() }

func (g *Generation) directory() Directory { return *g.slabs.Load() }

func (g *Generation) find(network, row string) *Teller {
	if found, _ := g.byHash.Load().find(network, row); found != nil {
		return found.teller
	}
	return nil
}

// Teller returns the one whose Index is i. It must have been interned, or given to Index, since g began.
func (g *Generation) Teller(i uint32) *Teller {
	t := InUse().At(i)
	if t == nil {
		tellers.mu.Lock()
		t = use(i)
		tellers.mu.Unlock()
	}
	runtime.KeepAlive(g)
	return t
}

// Index returns a teller's, for Teller.
func (g *Generation) Index(t *Teller) uint32 {
	g.Teller(t.Index)
	runtime.KeepAlive(t)
	return t.Index
}

// use returns a teller that has not been freed, and brings its slab into the current Generation. The caller holds the lock.
func use(i uint32) *Teller {
	if g := Current(); g.directory().At(i) == nil {
		g.adopt(tellers.previous.directory().slabOf(i))
	}
	return InUse().At(i)
}

// peek is use for a look that should not keep the teller.
func peek(i uint32) *Teller {
	if t := InUse().At(i); t != nil {
		return t
	}
	return tellers.previous.directory().At(i)
}

// adopt lets a slab's tellers be found. The caller holds the lock.
func (g *Generation) adopt(s *slab) {
	if old := g.directory(); int(s.number()) >= len(old) {
		longer := make(Directory, 2*s.number()+16)
		for i := range old {
			longer[i].Store(old[i].Load())
		}
		g.slabs.Store(&longer)
	}
	g.directory()[s.number()].Store(s)
	for k := range s.count {
		g.list(&s.tellers[k])
	}
}

// list lets a teller be found by its names. The caller holds the lock.
func (g *Generation) list(t *Teller) {
	table := *g.byHash.Load()
	put := func(n *names) {
		_, slot := table.find(n.Network, n.row)
		slot.Store(n)
	}
	if g.count++; 2*g.count > len(table) {
		old := table
		table = make(tellerTable, 2*len(old))
		for i := range old {
			if n := old[i].Load(); n != nil {
				put(n)
			}
		}
		g.byHash.Store(new(table))
	}
	put(t.names)
}
