package logstore

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/segfile"
)

// A failed read is no proof of damage, and even a wrong checksum may be the fault of a cable. So a piece is given up in steps.
//
//  1. One that the disk does not give stays held, and is tried again.
//  2. One that is damaged, or stays unreadable while the rest of the disk works, is set aside. It leaves the frontier, so peers supply it.
//  3. Its file is kept, and it is tried now and then, until its records are held again.

const (
	// readPatience is how long a piece may be unreadable on a working disk before it is set aside.
	readPatience = time.Minute
	// The wait between tries of the pieces that are set aside doubles up to longestWait, since a bad sector can stall its disk.
	shortestWait, longestWait = time.Second, 10 * time.Minute
)

type asidePiece struct {
	_     struct{} `cbor:",toarray"`
	Span  frontier.Span
	Block [3]uint32
}

type unread struct {
	since time.Time
	why   error
}

// faults are the pieces that a read has failed on.
type faults struct {
	outage atomic.Bool // the disk as a whole fails

	triedUnread, triedAside time.Time // these three are upkeep's
	wait                    time.Duration

	mu     sync.Mutex
	unread map[*piece]unread
	aside  []asidePiece
}

func (f *faults) noteUnread(p *piece, why error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.unread == nil {
		f.unread = map[*piece]unread{}
	}
	if _, known := f.unread[p]; !known {
		f.unread[p] = unread{time.Now(), why}
	}
}

func (f *faults) listUnread() []*piece {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.SortedFunc(maps.Keys(f.unread), byPosition)
}

func (f *faults) forget(p *piece) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.unread, p)
}

// excuse begins the patience afresh for every piece.
func (f *faults) excuse() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for p, u := range f.unread {
		f.unread[p] = unread{time.Now(), u.why}
	}
}

// givesUp reports whether a piece whose read has just ended in err is to be set aside.
func (f *faults) givesUp(p *piece, err error) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	u, known := f.unread[p]
	return errors.Is(err, segfile.ErrDamaged) || err != nil && known && time.Since(u.since) > readPatience
}

func (f *faults) setAside(p *piece) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.unread, p)
	f.aside = append(f.aside, asidePiece{Span: p.span, Block: listPlace(*p.place.Load())})
}

func (f *faults) listAside() []asidePiece {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.aside)
}

// pins reports whether a pack file has a piece that is set aside.
func (f *faults) pins(number uint32) bool {
	return slices.ContainsFunc(f.listAside(), func(a asidePiece) bool { return placeOf(a.Block).Segment == number })
}

// Unreadable says why some piece that is still held could not be read, or returns nil.
func (l *Ledger) Unreadable() error {
	f := &l.faults
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.unread) == 0 {
		return nil
	}
	return f.unread[slices.MinFunc(slices.Collect(maps.Keys(f.unread)), byPosition)].why
}

func (l *Ledger) noteBroken(p record.Partition, why error) {
	part := &l.partitions[p]
	part.mu.Lock()
	part.broken = true
	part.mu.Unlock()
	l.edits.Add(1)
	l.Lost(p, why)
}

// Broken reports whether a partition's frontier still lists something that is to be set aside.
func (l *Ledger) Broken(p record.Partition) bool {
	part := &l.partitions[p]
	part.mu.Lock()
	defer part.mu.Unlock()
	return part.broken
}

// Regained reports whether a partition has been mended, and all that was ever set aside of it is held again.
func (l *Ledger) Regained(p record.Partition) bool {
	part := &l.partitions[p]
	part.mu.Lock()
	mended := part.mended && !part.broken
	part.mu.Unlock()
	return mended && !slices.ContainsFunc(l.faults.listAside(), func(a asidePiece) bool {
		return a.Span.Log.Partition == p && len(l.Lacks(a.Span)) > 0
	})
}

// Mend takes each piece on which a read has failed a step further.
func (l *Ledger) Mend() (err error) {
	l.retryUnread()
	for p := range record.Partitions {
		if p := record.Partition(p); l.Broken(p) {
			err, l.faults.wait = errors.Join(err, l.mend(p)), 0
		}
	}
	l.retryAside()
	return err
}

func (l *Ledger) retryUnread() {
	f := &l.faults
	if time.Since(f.triedUnread) < shortestWait {
		return
	}
	pieces := f.listUnread()
	if len(pieces) == 0 {
		f.outage.Store(false)
		return
	}
	f.triedUnread = time.Now()
	works := l.diskWorks()
	if f.outage.Store(!works); !works || time.Since(f.triedUnread) > readPatience/2 { // it may have hung for as long as it was away
		f.excuse()
		return
	}
	for _, p := range pieces {
		if !slices.ContainsFunc(l.parts(p.span), func(held part) bool { return held.piece == p }) {
			f.forget(p)
		} else if _, err := l.payload(p); err == nil {
			f.forget(p)
		} else if f.givesUp(p, err) {
			l.noteBroken(p.span.Log.Partition, err)
		}
	}
}

// diskWorks reports whether the disk takes a file, and gives it back.
func (l *Ledger) diskWorks() bool {
	if l.save(nil, nil, nil) != nil {
		return false
	}
	_, damage, err := readState(l.Disk)
	return err == nil && damage == nil
}

// mend rebuilds a partition without the pieces that are given up.
func (l *Ledger) mend(p record.Partition) error {
	defer l.exclusive(p)()
	var found holdings
	for _, log := range l.clear(p) {
		for _, piece := range log.pieces {
			if _, err := l.payload(piece); l.faults.givesUp(piece, err) {
				l.faults.setAside(piece)
			} else {
				found.pieces = append(found.pieces, piece)
			}
		}
		found.tail = append(found.tail, log.tail...)
	}
	err := l.restore(found)
	l.Lost(p, segfile.ErrDamaged)
	part := &l.partitions[p]
	part.mu.Lock()
	defer part.mu.Unlock()
	part.broken, part.mended = err != nil, true
	return err
}

// retryAside takes back the pieces that can be read again.
func (l *Ledger) retryAside() {
	f := &l.faults
	if l.releaseAside(); time.Since(f.triedAside) < f.wait {
		return
	}
	for _, a := range f.listAside() {
		if payload, err := l.packs.Read(placeOf(a.Block)); err == nil {
			if b, err := block.Stored(payload); err == nil {
				_ = l.Put(*b) // or it stays aside
			}
		}
	}
	f.triedAside, f.wait = time.Now(), min(max(2*f.wait, shortestWait), longestWait)
}

// releaseAside leaves to Collect the pieces whose records are held again.
func (l *Ledger) releaseAside() {
	f := &l.faults
	kept := slices.DeleteFunc(f.listAside(), func(a asidePiece) bool {
		held := len(l.Lacks(a.Span)) == 0
		if held {
			l.packs.Condemn(placeOf(a.Block).Segment)
			l.edits.Add(1)
			l.unlisted.Add(1)
		}
		return held
	})
	f.mu.Lock()
	defer f.mu.Unlock()
	f.aside = kept
}
