package memnet

import (
	"slices"
	"time"
)

// line is send on a fair path. The caller holds net.mu.
func (p *pipe) line(b []byte, end error) {
	for part := range slices.Chunk(slices.Clone(b), segment) {
		p.waiting = append(p.waiting, parcel{bytes: part, packet: min(len(b), p.segment)})
	}
	if end != nil {
		p.waiting, p.ended = append(p.waiting, parcel{end: end}), true
	}
	if out := p.out; !slices.Contains(out.turns, p) {
		if out.turns = append(out.turns, p); len(out.turns) == 1 {
			go p.net.share(out)
		}
	}
}

// share sends a segment for each pipe in turn, until none has more.
func (n *Net) share(out *path) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for len(out.turns) > 0 {
		p := out.turns[0]
		if p.closed || p.broken() {
			p.waiting = nil
		}
		if len(p.waiting) > 0 {
			next := p.waiting[0]
			if rate := out.BytesPerSecond; rate > 0 {
				n.mu.Unlock()
				time.Sleep(time.Duration(len(next.bytes)) * time.Second / time.Duration(rate))
				n.mu.Lock()
			}
			out.bytes += int64(len(next.bytes))
			next.at = time.Now().Add(out.delay())
			p.waiting, p.queue = p.waiting[1:], append(p.queue, next)
			p.stirred.Raise()
		}
		if out.turns = out.turns[1:]; len(p.waiting) > 0 {
			out.turns = append(out.turns, p)
		}
	}
}

// delay draws how long a message takes. The caller holds net.mu.
func (p *path) delay() time.Duration {
	return p.Delay + time.Duration(p.random.Int64N(int64(p.Jitter)+1))
}
