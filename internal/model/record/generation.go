package record

import (
	"hash/maphash"
	"runtime"
	"sync/atomic"
	"unsafe"
)

// A slab is tellers whose Index differs only in its low bits. They are freed together.
//
// A teller has ten pointers, and following them was most of each collection's work. So tellers and their names
// lie in plain words, which the collector passes over, and the slab holds all that they point to: its
// slabNames, the texts of its rows, and networks' names, which last for good. Any new pointer needs a holder too.
type slab struct {
	theirs *slabNames
	count  uint32
	_      [12]byte // with the allocator's header, this keeps each teller within a cache line
	words  [slabTellers * unsafe.Sizeof(Teller{}) / 8]uint64
}

type slabNames struct {
	slab  *slab
	texts []string
	words [slabTellers * unsafe.Sizeof(names{}) / 8]uint64
}

const slabTellers = 64

func (s *slab) tellers() *[slabTellers]Teller {
	return (*[slabTellers]Teller)(unsafe.Pointer(&s.words))
}

func newSlab(number uint32) *slab {
	s := &slab{theirs: new(slabNames)}
	s.theirs.slab = s
	theirs := (*[slabTellers]names)(unsafe.Pointer(&s.theirs.words))
	for i := range slabTellers {
		t := &s.tellers()[i]
		t.Index, t.names, theirs[i].teller = number*slabTellers+uint32(i), &theirs[i], t
	}
	return s
}

func (s *slab) number() uint32 { return s.tellers()[0].Index / slabTellers }

// A Directory finds tellers by Index, with no lock.
type Directory []atomic.Pointer[slab]

// InUse returns the Directory of the tellers that have been asked for since the last Sweep.
func InUse() Directory { return Current().directory() }

// At returns the teller whose Index is i, or nil if it is not here.
func (d Directory) At(i uint32) *Teller {
	if s := d.slabOf(i); s != nil {
		return &s.tellers()[i%slabTellers]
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
type tellerTable struct {
	slots []atomic.Pointer[names]
	tags  []atomic.Uint32 // 0 for an empty slot. They spare a new teller the cache misses of reading others' names.
}

func newTellerTable(size int) *tellerTable {
	return &tellerTable{make([]atomic.Pointer[names], size), make([]atomic.Uint32, size)}
}

// tellerSeed keeps a partner from choosing names that collide in the table.
var tellerSeed = maphash.MakeSeed()

// tagOf returns the hash of a row, which is never 0.
func tagOf(row string) uint32 { return uint32(maphash.String(tellerSeed, row)) | 1<<31 }

// find returns a teller's names, or nil.
func (table *tellerTable) find(tag uint32, network, row string) *names {
	for i, mask := tag, uint32(len(table.tags)-1); ; i++ {
		t := table.slots[i&mask].Load()
		if t == nil {
			return nil
		} else if table.tags[i&mask].Load() == tag && t.row == row && t.Network == network {
			return t
		}
	}
}

// put adds names that the table lacks.
func (table *tellerTable) put(tag uint32, n *names) {
	i, mask := tag, uint32(len(table.tags)-1)
	for table.tags[i&mask].Load() != 0 {
		i++
	}
	table.tags[i&mask].Store(tag)
	table.slots[i&mask].Store(n)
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
	g.byHash.Store(newTellerTable(1024))
	g.slabs.Store(new(Directory))
	return g
}

// Current returns the Generation that began with the last Sweep.
func Current() *Generation { return tellers.current.Load() }

func (g *Generation) directory() Directory { return *g.slabs.Load() }

func (g *Generation) find(tag uint32, network, row string) *Teller {
	if found := g.byHash.Load().find(tag, network, row); found != nil {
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
		g.list(&s.tellers()[k])
	}
}

// list lets a teller be found by its names. The caller holds the lock.
func (g *Generation) list(t *Teller) {
	table := g.byHash.Load()
	if g.count++; 2*g.count > len(table.slots) {
		old := table
		table = newTellerTable(2 * len(old.slots))
		for i := range old.slots {
			if tag := old.tags[i].Load(); tag != 0 {
				table.put(tag, old.slots[i].Load())
			}
		}
		g.byHash.Store(table)
	}
	table.put(t.tag, t.names)
}
