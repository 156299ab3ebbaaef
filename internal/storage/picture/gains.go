package picture

import "sync/atomic"

// Gains counts the times that a picture has taken in claims, and those at which some had odd names.
// While it stays the same, OddNames has nothing new.
type Gains struct{ All, Odd uint64 }

type gains struct{ all, odd atomic.Uint64 }

func (a *gains) count(odd bool) {
	if a.all.Add(1); odd {
		a.odd.Add(1)
	}
}

// Gains takes no lock.
func (p *Picture) Gains() Gains { return Gains{p.gains.all.Load(), p.gains.odd.Load()} }

func (l *layer) mayHaveOddNames() bool {
	odd, err := l.HasOddNames()
	return odd || err != nil
}
