package record

import "hash/maphash"

// A firsts finds the first teller of each session, or each source or witness. It is an open-addressed hash
// table with no pointers, which takes a fifth of a map's memory. Its user holds the lock of the tellers.
type firsts struct {
	slots []firstSlot
	count uint32
}

type firstSlot struct {
	hash  uint32
	after uint32 // one more than the teller's Index, or 0 for none
}

// hashOf returns that of a network's name and two others.
func hashOf(network, a, b string) uint32 {
	return uint32(maphash.Comparable(tellerSeed, [...]string{network, a, b}))
}

// find returns the slot of the teller that has a hash and that is accepts, or else an empty one.
func (f *firsts) find(hash uint32, is func(*Teller) bool) *firstSlot {
	if 4*int(f.count) >= 3*len(f.slots) {
		f.grow()
	}
	for i := hash; ; i++ {
		if s := &f.slots[i&uint32(len(f.slots)-1)]; s.after == 0 || s.hash == hash && is(peek(s.after-1)) {
			return s
		}
	}
}

// first returns the teller that find would. If there is none, that becomes t.
func (f *firsts) first(t *Teller, hash uint32, is func(*Teller) bool) *Teller {
	s := f.find(hash, is)
	if s.after == 0 {
		*s, f.count = firstSlot{hash, t.Index + 1}, f.count+1
	}
	return peek(s.after - 1)
}

func (f *firsts) grow() {
	old := f.slots
	f.slots = make([]firstSlot, max(2*len(old), 64))
	for _, s := range old {
		if s.after != 0 {
			i := s.hash
			for f.slots[i&uint32(len(f.slots)-1)].after != 0 {
				i++
			}
			f.slots[i&uint32(len(f.slots)-1)] = s
		}
	}
}

// numbers hands out the lowest that are not taken, so that the tables which they index stay short.
type numbers struct {
	taken []bool // at the last Sweep
	next  uint32
}

func (n *numbers) mark(number uint32) {
	n.taken = append(n.taken, make([]bool, max(int(number)+1-len(n.taken), 0))...)
	n.taken[number] = true
}

func (n *numbers) take() uint32 {
	for int(n.next) < len(n.taken) && n.taken[n.next] {
		n.next++
	}
	n.next++
	return n.next - 1
}
