// Package segfile keeps checksummed frames in append-only segment files, with
// group commit. It knows nothing of what the frames hold.
package segfile

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"example.org/entente/internal/platform/host"
)

// ErrDamaged means that stored bytes are not what was written. Fetch them again from a peer.
var ErrDamaged = errors.New("damaged")

// ErrUnreadable means that the disk gave no bytes. They may be whole, and come at the next try.
var ErrUnreadable = errors.New("unreadable")

// A Place is where a frame lies.
type Place struct{ Segment, Offset, Size uint32 }

func (p Place) start() uint64 { return uint64(p.Segment)<<32 | uint64(p.Offset) }

// A Manifest lists segments and how many of their bytes are known to be synced.
// Its owner stores it elsewhere, so that a lost or shortened file is noticed.
type Manifest struct {
	Sizes map[uint32]uint32
	End   uint64 // see Shelf.End
}

// A Shelf is safe for concurrent use. A file is never reopened for writing.
type Shelf struct {
	disk   host.Disk
	kind   string
	turn   chan struct{} // held by whoever is writing
	buffer []byte        // for whoever has the turn

	mu       sync.Mutex
	segments map[uint32]*segment
	active   *segment // nil when the next write must start a segment
	last     uint32
	end      uint64
	queue    []*request
	health   health
}

type segment struct {
	number, size uint32
	passed       uint32 // how much of it OpenAfter did not read
	file         host.File
	damaged      bool
}

func (s *Shelf) name(number uint32) string { return fmt.Sprintf("%08d.%s", number, s.kind) }

// Open yields every whole frame of the files with the extension kind, and
// describes whatever known promised but the files no longer hold.
func Open(disk host.Disk, kind string, known Manifest, yield func(Place, []byte) error) (_ *Shelf, damage []string, _ error) {
	return OpenAfter(disk, kind, known, Manifest{}, yield)
}

// OpenAfter is Open for an owner that has its own list of the frames in listed. Those
// bytes are passed over unread, unless their file is too short to have them all.
func OpenAfter(disk host.Disk, kind string, known, listed Manifest, yield func(Place, []byte) error) (_ *Shelf, damage []string, _ error) {
	end := max(known.End, listed.End)
	s := &Shelf{
		disk: disk, kind: kind, turn: make(chan struct{}, 1),
		segments: map[uint32]*segment{}, last: uint32(end >> 32), end: end,
	}
	names, err := disk.List()
	if err != nil {
		return nil, nil, err
	}
	for _, name := range names {
		var number uint32
		if _, err := fmt.Sscanf(name, "%d", &number); err != nil || name != s.name(number) {
			continue
		}
		seg, err := s.load(number, known.Sizes[number], listed.Sizes[number], yield)
		if err != nil {
			s.Close()
			return nil, nil, fmt.Errorf("read %s: %w", name, err)
		}
		if seg.damaged {
			damage = append(damage, fmt.Sprintf("%s is damaged at byte %d", name, seg.size))
		}
		s.segments[number], s.last = seg, max(s.last, number)
		s.end = max(s.end, Place{Segment: number, Offset: seg.size}.start())
	}
	for _, number := range slices.Sorted(maps.Keys(known.Sizes)) {
		if s.segments[number] == nil {
			damage = append(damage, s.name(number)+" is missing")
		}
	}
	return s, damage, nil
}

// Passed reports whether OpenAfter passed over a place.
func (s *Shelf) Passed(at Place) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	seg := s.segments[at.Segment]
	return seg != nil && at.Size > 0 && at.Offset+at.Size <= seg.passed
}

func (s *Shelf) load(number, promised, listed uint32, yield func(Place, []byte) error) (*segment, error) {
	file, err := s.disk.Open(s.name(number))
	if err != nil {
		return nil, err
	}
	promised = max(promised, listed)
	from, b, err := readDurable(file, int64(promised), int64(listed))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	unbroken, synced, err := scan(number, uint32(from), b, yield)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &segment{
		number: number, size: unbroken, passed: uint32(from), file: file,
		damaged: unbroken < max(promised, synced),
	}, nil
}

// readDurable returns the bytes of a file that will outlast a power cut, but for the listed
// ones. Past those known to be synced, a killed process leaves some that are not yet durable,
// and a failed sync some that never will be. From here on, all that is returned counts as held.
func readDurable(file host.File, synced, listed int64) (from int64, b []byte, err error) {
	size, err := file.Size()
	if err != nil || size == listed {
		return listed, nil, err
	}
	if err = file.Sync(); err == nil && size > synced {
		if err = file.Uncache(synced); err == nil {
			size, err = file.Size()
		}
	}
	if err != nil {
		return 0, nil, err
	}
	if size >= listed {
		from = listed
	}
	b = make([]byte, size-from)
	_, err = io.ReadFull(io.NewSectionReader(file, from, size-from), b)
	return from, b, err
}

// Read returns the payload at a place.
func (s *Shelf) Read(at Place) ([]byte, error) {
	s.mu.Lock()
	seg := s.segments[at.Segment]
	s.mu.Unlock()
	if seg == nil {
		return nil, fmt.Errorf("read %s: the file is closed", s.name(at.Segment))
	}
	b := make([]byte, at.Size)
	if n, err := seg.file.ReadAt(b, int64(at.Offset)); n == len(b) {
		if payload, ok := readFrame(b, at); ok {
			return payload, nil
		}
	} else if !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%s at byte %d: %w: %w", s.name(at.Segment), at.Offset, ErrUnreadable, err)
	}
	s.Condemn(at.Segment)
	return nil, fmt.Errorf("%s at byte %d: %w", s.name(at.Segment), at.Offset, ErrDamaged)
}

// Condemn adds a segment to those that are Damaged. Nothing more is written to it.
func (s *Shelf) Condemn(number uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if seg := s.segments[number]; seg != nil {
		seg.damaged = true
	}
}

// End returns a number that rises with each synced write, across restarts too.
func (s *Shelf) End() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.end
}

// Manifest describes the shelf as it will be once the segments in without are removed.
func (s *Shelf) Manifest(without []uint32) Manifest {
	s.mu.Lock()
	defer s.mu.Unlock()
	m := Manifest{Sizes: map[uint32]uint32{}, End: s.end}
	for number, seg := range s.segments {
		if !slices.Contains(without, number) {
			m.Sizes[number] = seg.size
		}
	}
	return m
}

// Damaged returns the segments in which damage has been seen.
func (s *Shelf) Damaged() (numbers []uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for number, seg := range s.segments {
		if seg.damaged {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// Rotate ends the segment being written, and returns all that exist so far.
func (s *Shelf) Rotate() []uint32 {
	s.turn <- struct{}{}
	defer func() { <-s.turn }()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.active = nil
	return slices.Sorted(maps.Keys(s.segments))
}

// Remove deletes segments that Rotate returned and that nobody is reading.
func (s *Shelf) Remove(numbers []uint32) (err error) {
	for _, number := range numbers {
		s.mu.Lock()
		seg := s.segments[number]
		delete(s.segments, number)
		s.mu.Unlock()
		if seg != nil {
			err = errors.Join(err, s.disk.Remove(s.name(number)), seg.file.Close())
		}
	}
	return errors.Join(err, s.disk.Sync())
}

// Close closes the files. Later appends and reads fail.
func (s *Shelf) Close() {
	s.turn <- struct{}{}
	defer func() { <-s.turn }()
	s.mu.Lock()
	segments := s.segments
	s.segments, s.active = nil, nil
	s.mu.Unlock()
	for _, seg := range segments {
		_ = seg.file.Close() // all that was acknowledged has been synced
	}
}
