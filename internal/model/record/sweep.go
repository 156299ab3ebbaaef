package record

import (
	"runtime"
	"weak"

	"example.org/entente/internal/base/freelist"
)

// Sweep frees the tellers that nobody has asked for since the last Sweep, and to which nothing points.
// It runs a collection, during which only the tellers in use can be interned. See journal/freeing-names.md.
func Sweep() {
	tellers.mu.Lock()
	defer tellers.mu.Unlock()
	sweep()
}

// SweepAll frees every teller to which nothing points, if all together take over so many bytes. Nobody can ask for one between its two sweeps.
func SweepAll(over int64) (swept bool) {
	tellers.mu.Lock()
	defer tellers.mu.Unlock()
	if swept = tellers.total > over; swept {
		sweep()
		sweep()
	}
	return swept
}

// SweepPast has Intern itself Sweep once all tellers take so many bytes, since a scan can make them faster than any timer
// would notice. If that frees too few, the next waits until they have grown by step. It does not wait for a sweep.
func SweepPast(bytes, step int64) {
	tellers.step.Store(step)
	tellers.ceiling.Store(bytes)
}

// Taken returns about how many bytes all tellers take. It does not wait for a sweep.
func Taken() int64 { return tellers.taken.Load() }

// Overflows counts the sweeps that SweepPast has caused.
func Overflows() int64 { return tellers.overflows.Load() }

// SetStreaming says whether more names are passing through than fit.
func SetStreaming(is bool) { tellers.streaming.Store(is) }

// PinnedBytes returns about how much memory a record keeps from being freed, besides its own. That is nothing unless names are streaming.
func PinnedBytes() int64 {
	const usualRow = 50
	if !tellers.streaming.Load() {
		return 0
	}
	return tellerBytes + witnessBytes + usualRow
}

// crowded reports whether a sweep is due. The caller holds the lock.
func crowded() bool {
	ceiling := tellers.ceiling.Load()
	return ceiling > 0 && tellers.total > max(ceiling, tellers.survived+tellers.step.Load())
}

func sweep() {
	defer func() {
		tellers.survived = tellers.total
		tellers.taken.Store(tellers.total)
	}()
	freelist.Shed() // scratch buffers point to whatever they last held
	previous, silent := weaken()
	runtime.GC()
	if tellers.previous = previous.Value(); tellers.previous != nil {
		return
	}
	g := Current()
	for _, w := range silent {
		if s := w.Value(); s != nil {
			g.adopt(s)
		}
	}
	tellers.census = newCensus()
	for i, slabs := 0, g.directory(); i < len(slabs); i++ {
		if s := slabs[i].Load(); s != nil {
			recount(s)
		}
	}
	tellers.previous = g
	tellers.current.Store(newGeneration(g.Number + 1))
}

// weaken lets go of the previous Generation. It returns that, and the slabs that only it had.
func weaken() (previous weak.Pointer[Generation], silent []weak.Pointer[slab]) {
	for i, slabs := 0, tellers.previous.directory(); i < len(slabs); i++ {
		if s := slabs[i].Load(); s != nil && InUse().slabOf(s.tellers()[0].Index) == nil {
			silent = append(silent, weak.Make(s))
		}
	}
	previous, tellers.previous = weak.Make(tellers.previous), nil
	return previous, silent
}

// recount enters a surviving slab in a new census, with the numbers that its tellers have.
func recount(s *slab) {
	tellers.slabNumbers.mark(s.number())
	for k := range s.count {
		t := &s.tellers()[k]
		t.firsts()
		tellers.sessionNumbers.mark(t.Session)
		tellers.witnessNumbers.mark(t.SourceIndex)
		tellers.witnessNumbers.mark(t.Witness)
		charge(t)
	}
}
