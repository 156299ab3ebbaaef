package picture

import (
	"slices"
	"sync"

	"entente/internal/record"
)

// authorities numbers the authorities that have reported. Each fact keeps the
// numbers of its inputs' authorities, modulo 64, as a set of bits, so that a
// search by authority need not read 40 million claims.
type authorities struct {
	mu      sync.Mutex
	numbers map[string]int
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

// bit returns an authority's bit, or zero if it never reported, and whether
// another authority shares that bit.
func (a *authorities) bit(name string) (bit uint64, shared bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	n, ok := a.numbers[name]
	if !ok {
		return 0, false
	}
	return 1 << (n % 64), n%64+64 < len(a.numbers)
}

// authorityBit returns the bit of a teller's authority, without a lock after the first time.
func (b *bench) authorityBit(teller uint32) uint64 {
	if int(teller) >= len(b.bits) || b.bits[teller] == 0 {
		b.learnAuthority(teller)
	}
	return 1 << (b.bits[teller] % 64)
}

func (b *bench) learnAuthority(teller uint32) {
	if n := int(teller) + 1; len(b.bits) < n {
		b.bits = slices.Grow(b.bits, n-len(b.bits))[:n]
	}
	b.bits[teller] = 64 + uint8(b.picture.authorities.number(record.TellerAt(teller).Authority)%64)
}
