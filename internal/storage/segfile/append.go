package segfile

import (
	"errors"
	"fmt"
	"slices"

	"example.org/entente/internal/base/threshold"
)

const (
	segmentSize  = threshold.Segment // a segment ends at the first commit past this
	commitSize   = 2 << 20           // a commit takes no further large request past this
	smallRequest = 256 << 10
)

type request struct {
	payloads [][]byte
	size     int // framed
	places   []Place
	err      error
	done     chan struct{}
}

// Append returns once the payloads are durable. Concurrent calls share a sync.
// After an error they may or may not be there at the next Open.
func (s *Shelf) Append(payloads ...[]byte) ([]Place, error) {
	r := &request{payloads: payloads, done: make(chan struct{})}
	for _, p := range payloads {
		r.size += headerSize + len(p)
	}
	s.mu.Lock()
	if s.health.hung() {
		s.mu.Unlock()
		return nil, errHung // or requests would pile up without end
	}
	s.queue = append(s.queue, r)
	s.mu.Unlock()
	for {
		select {
		case <-r.done:
			return r.places, r.err
		case s.turn <- struct{}{}:
			select {
			case <-r.done:
			default:
				s.commit()
			}
			<-s.turn
		}
	}
}

// commit writes and syncs the front of the queue, and every small request, so
// that new reports do not wait behind a backlog. The caller holds the turn.
func (s *Shelf) commit() {
	var group []*request
	size := 0
	s.mu.Lock()
	s.queue = slices.DeleteFunc(s.queue, func(r *request) bool {
		take := size < commitSize || r.size < smallRequest && size < segmentSize
		if take {
			group, size = append(group, r), size+r.size
		}
		return take
	})
	s.health.begin()
	s.mu.Unlock()

	err := s.write(group, size)
	s.mu.Lock()
	s.health.end(err)
	s.mu.Unlock()
	for _, r := range group {
		r.err = err
		close(r.done)
	}
}

func (s *Shelf) write(group []*request, size int) error {
	seg, err := s.writable()
	if err != nil {
		return fmt.Errorf("start a %s file: %w", s.kind, err)
	}
	buf := slices.Grow(s.buffer[:0], size)
	if cap(buf) <= 3*commitSize {
		s.buffer = buf
	}
	for _, r := range group {
		for _, p := range r.payloads {
			at := Place{seg.number, seg.size + uint32(len(buf)), uint32(headerSize + len(p))}
			buf, r.places = appendFrame(buf, at, seg.size, p), append(r.places, at)
		}
	}
	// A failed write, as on a full disk, is simply written over by the next.
	if _, err := seg.file.WriteAt(buf, int64(seg.size)); err != nil {
		return fmt.Errorf("write %s: %w", s.name(seg.number), err)
	}
	err = seg.file.Sync()
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil {
		// The kernel may have dropped the pages and will not say so twice.
		s.active = nil
		return fmt.Errorf("sync %s: %w", s.name(seg.number), err)
	}
	seg.size += uint32(len(buf))
	s.end = Place{Segment: seg.number, Offset: seg.size}.start()
	return nil
}

func (s *Shelf) writable() (*segment, error) {
	s.mu.Lock()
	seg, number, closed := s.active, s.last+1, s.segments == nil
	usable := seg != nil && seg.size < segmentSize && !seg.damaged
	s.mu.Unlock()
	if closed {
		return nil, errors.New("the shelf is closed")
	}
	if usable {
		return seg, nil
	}
	file, err := s.disk.Create(s.name(number))
	if err != nil {
		return nil, err
	}
	if err := s.disk.Sync(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	seg = &segment{number: number, file: file}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.segments[number], s.active, s.last = seg, seg, number
	return seg, nil
}
