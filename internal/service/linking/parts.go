package linking

import (
	"errors"
	"math"
)

// Nothing says how large some ids' claims are until they have been fetched. So work on many ids counts what it fetches, and begins a part again with fewer if that is too much.

var errTooLarge = errors.New("the claims of these ids do not fit in memory together")

// A load is the bytes of claims that have been fetched for one part, and the most that it may have. With the zero load there is no limit.
type load struct{ bytes, room int }

// round returns about the most that one round of calls is to bring.
func (l load) round() int {
	if l.room == 0 {
		return roundBytes
	}
	return min(roundBytes, l.room/2)
}

// A pace is how many ids or pairs the next part has.
type pace struct{ atOnce, most, room int }

func paceFor(most, room int) *pace { return &pace{most, most, room} }

// loadOf returns that with which a part of so many begins. One alone always fits.
func (p *pace) loadOf(count int) load {
	if count == 1 {
		return load{room: math.MaxInt}
	}
	return load{room: p.room}
}

// heed takes the end of a part, and returns its error unless it is to be tried again with fewer.
func (p *pace) heed(count int, l load, err error) error {
	if errors.Is(err, errTooLarge) {
		p.atOnce = max(1, min(p.atOnce, count)/4)
		return nil
	} else if l.bytes < p.room/4 {
		p.atOnce = min(2*p.atOnce, p.most)
	}
	return err
}

// inParts gives work all of some items, a part at a time, with a new Gathering in which heavy ids are abridged. Work must Gather before it does anything else.
func inParts[T any](s *Service, items []T, begin func(count int) *Gathering, work func(g *Gathering, part []T) error) error {
	const share = 32 // several may be at work
	for p := paceFor(4<<10, int(min(s.store.Budget.Limit()/share, roundBytes))); len(items) > 0; {
		count := min(p.atOnce, len(items))
		g := begin(count)
		g.load, g.Wanted.Brief = p.loadOf(count), true
		err := work(g, items[:count])
		if err == nil {
			items = items[count:]
		}
		if err := p.heed(count, g.load, err); err != nil {
			return err
		}
	}
	return nil
}
