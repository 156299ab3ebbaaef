package picture

import (
	"sync"
	"sync/atomic"

	"entente/internal/record"
)

// authorities numbers the authorities that have reported. Each fact keeps the
// numbers of its inputs' authorities, modulo 64, as a set of bits, so that a
// search by authority need not read 40 million claims.
type authorities struct {
	mu      sync.Mutex
	numbers map[string]int

	byTeller atomic.Pointer[tellerBits]
}

func (a *authorities) number(name string) int {
	a.mu.Lock()
	defer a.mu.Unlock()
	n, ok := a.numbers[name]
	if !ok {
		if a.numbers == nil {
			a.numbers = map[string]int{}
		}
		n = len(a.numbers)
		a.numbers[name] = n
	}
	return n
}

// bits returns the bits of the authorities that have reported and are wanted, and
// whether another authority may share one of them.
func (a *authorities) bits(wanted func(name string) bool) (bits uint64, shared bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for name, n := range a.numbers {
		if wanted(name) {
			bits, shared = bits|1<<(n%64), shared || n%64+64 < len(a.numbers)
		}
	}
	return bits, shared
}

// tellerBits holds, by a teller's Index, 64 plus the place of its authority's
// bit, or zero if that has not been looked up.
type tellerBits []atomic.Uint32

func (bits tellerBits) of(t *record.Teller) uint8 {
	if int(t.Index) < len(bits) {
		return uint8(bits[t.Index].Load())
	}
	return 0
}

func (a *authorities) known() tellerBits {
	if bits := a.byTeller.Load(); bits != nil {
		return *bits
	}
	return nil
}

// learn fills in a teller's entry. One that is lost when the table grows is looked up again.
func (a *authorities) learn(t *record.Teller) uint8 {
	bits, entry := a.known(), 64+a.number(t.Authority)%64
	if int(t.Index) >= len(bits) {
		bits = make(tellerBits, 2*t.Index+1024)
		a.byTeller.Store(new(bits))
	}
	bits[t.Index].Store(uint32(entry))
	return uint8(entry)
}
