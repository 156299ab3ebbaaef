package logstore

import "cmp"

// doubts has some numbers of each session, by its index in a surveyor. It is empty if none has any.
type doubts []seqRange

func (d *doubts) widen(s *surveyor, index int, numbers seqRange) {
	if numbers == noNumbers {
		return
	}
	for len(*d) < len(s.sessions) {
		*d = append(*d, noNumbers)
	}
	(*d)[index].widen(numbers)
}

func (d doubts) has(index int32, seq uint32) bool { return len(d) > 0 && d[index].has(seq) }

// doubtsOf returns the fresh numbers that the counted records of a kind of thing may have too.
func (c *counter) doubtsOf(kind kinds) (d doubts) {
	var crests crestChecks
	for _, p := range c.counted {
		if p.piece == nil {
			for i := range p.set.Records {
				if r := &p.set.Records[i]; c.fresh.spans(r) {
					d.widen(c.fresh, int(c.fresh.slots[r.Teller.Session]-1), seqRange{seqOf(r), seqOf(r)})
				}
			}
		} else if p.piece.kinds&kind != 0 && !crests.clears(p.piece, c.fresh) {
			c.meet(p.piece, &d)
		}
	}
	return d
}

// An overlapped is the fresh numbers of one session that a piece spans.
type overlapped struct {
	index int32 // in the surveyor
	seqRange
}

// meet widens some doubts by the fresh numbers that a piece spans. It reads each survey once.
func (c *counter) meet(p *piece, d *doubts) {
	met, known := c.met[p]
	if !known {
		s, err := c.ledger.surveyOf(p)
		met, c.err = overlapsOf(c.fresh.sessions, s), cmp.Or(c.err, err)
		c.met[p] = met
	}
	for _, o := range met {
		d.widen(c.fresh, int(o.index), o.seqRange)
	}
}

func overlapsOf(sessions []surveyed, s survey) (met []overlapped) {
	first := 0
	for key, numbers := range s.all {
		for first < len(sessions) && sessions[first].key < key {
			first++
		}
		if first == len(sessions) {
			break
		}
		// Two sessions may share a key, on either side.
		for i := first; i < len(sessions) && sessions[i].key == key; i++ {
			if both := sessions[i].within(numbers); both != noNumbers {
				met = append(met, overlapped{int32(i), both})
			}
		}
	}
	return met
}
