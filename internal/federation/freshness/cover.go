package freshness

import (
	"maps"
	"slices"
	"sync"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/watermark"
)

// A Cover is a reach that each of some partitions has had at some replica.
type Cover struct {
	_          struct{} `cbor:",toarray"`
	Partitions [record.Partitions / 8]byte
	Reach      Reach
}

// IsWhole reports whether it has every partition.
func (c *Cover) IsWhole() bool {
	return !slices.ContainsFunc(c.Partitions[:], func(b byte) bool { return b != 0xff })
}

// A Survey finds how far the whole network has come with each other one, from what stores say in the calls that they make anyway.
// It lags by a round or two of those. It is safe for concurrent use.
type Survey struct {
	Meter *Meter
	Held  func() []record.Partition // those for which this store answers
	// Later reports whether one of an origin's points should replace another.
	Later func(origin string, a, b watermark.Point) bool

	mu    sync.Mutex
	whole Reach       // its maps never change
	peers []peerCover // the last heard comes first
}

type peerCover struct {
	name string
	Cover
}

// Own returns the cover of this store's partitions.
func (s *Survey) Own() (c Cover) {
	held := s.Held()
	for _, p := range held {
		c.Partitions[p/8] |= 1 << (p % 8)
	}
	if len(held) > 0 {
		c.Reach = s.Meter.glance(held)
	}
	return c
}

// Imports labels a reach that every partition has had, and reports whether it knows of any. It makes no call.
func (s *Survey) Imports() (_ map[string]answer.Import, known bool) {
	held := s.Held()
	s.mu.Lock()
	if len(held) == record.Partitions { // it asks nobody, so what it has heard would only grow old
		s.whole, s.peers = Reach{}, nil
	}
	whole := s.whole
	if s.mu.Unlock(); len(held) == record.Partitions {
		return s.Meter.Glance(held), true
	}
	return s.Meter.Label(whole), whole.Imports != nil
}

// Hear takes the cover of one of a few stores, which all call each other.
func (s *Survey) Hear(store string, c Cover) {
	const mostPeers = 16
	all := s.Own()
	s.mu.Lock()
	s.peers = slices.Insert(slices.DeleteFunc(s.peers, func(p peerCover) bool { return p.name == store }), 0, peerCover{store, c})
	s.peers = s.peers[:min(len(s.peers), mostPeers)]
	for _, p := range s.peers {
		all = s.add(all, p.Cover)
	}
	s.mu.Unlock()
	s.take(all)
}

// add joins two covers. One that has no further partition holds nothing back.
func (s *Survey) add(a, b Cover) Cover {
	both := a
	for i, some := range b.Partitions {
		both.Partitions[i] |= some
	}
	switch both.Partitions {
	case a.Partitions:
		return a
	case b.Partitions:
		return b
	}
	both.Reach = s.Meter.Together(a.Reach, b.Reach)
	return both
}

// take notes a cover if it is whole. What one has said stays true, so a later one that says less takes nothing back.
func (s *Survey) take(c Cover) {
	if !c.IsWhole() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	old := s.whole
	s.whole = Reach{Imports: map[string]watermark.Point{}, Pictures: map[string]watermark.Picture{}}
	for _, origin := range slices.AppendSeq(slices.Collect(maps.Keys(old.Imports)), maps.Keys(c.Reach.Imports)) {
		best := c.Reach
		if s.Later(origin, old.picture(origin).All, best.picture(origin).All) {
			best = old
		}
		s.whole.SetCourse(origin, best.course(origin))
		s.whole.Pictures[origin] = best.picture(origin)
	}
}

// Gather returns this store's cover together with some that Gather has returned at others, or nil if it has no partners.
func (s *Survey) Gather(others [][]byte) []byte {
	if len(s.Meter.Partners()) == 0 {
		return nil
	}
	all := s.Own()
	for _, said := range others {
		if c := (Cover{}); wire.Unmarshal(said, &c) == nil {
			all = s.add(all, c)
		}
	}
	return wire.MustMarshal(&all)
}

// Learn takes what Gather has returned at any store.
func (s *Survey) Learn(said []byte) {
	if c := (Cover{}); wire.Unmarshal(said, &c) == nil {
		s.take(c)
	}
}
