package logstore

import (
	"math"
	"slices"

	"example.org/entente/internal/base/threshold"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/segfile"
)

func (l *Ledger) allPieces() (all []*piece) {
	for p := range record.Partitions {
		part := &l.partitions[p]
		part.mu.Lock()
		for _, log := range part.logs {
			all = append(all, log.pieces...)
		}
		part.mu.Unlock()
	}
	return all
}

// DiskBytes returns the size of the ledger's files.
func (l *Ledger) DiskBytes() (n int64) {
	for _, s := range []*segfile.Shelf{l.wal, l.packs} {
		for _, size := range s.Manifest(nil).Sizes {
			n += int64(size)
		}
	}
	return n
}

// Collect deletes pack files that are damaged or less than minLive full of
// pieces, after moving those out. It keeps any in which a piece is set aside, and reports whether it found others.
func (l *Ledger) Collect(minLive float64) (bool, error) {
	if l.releaseAside(); len(l.wasteful(minLive)) == 0 {
		return false, nil
	}
	// Once the writers are out, every block in a closed file is a piece or never will be.
	closed := l.packs.Rotate()
	l.readers.wait()
	doomed := slices.DeleteFunc(l.wasteful(minLive), func(n uint32) bool { return !slices.Contains(closed, n) })
	const filesAtOnce = 16
	doomed = doomed[:min(len(doomed), filesAtOnce)]
	all := l.allPieces()
	for _, number := range doomed {
		if err := l.evacuate(all, number); err != nil {
			return true, err
		}
	}
	l.readers.wait()
	if err := l.save(nil, nil, doomed); err != nil {
		return true, err
	}
	return true, l.packs.Remove(doomed)
}

func (l *Ledger) wasteful(minLive float64) []uint32 {
	sizes, live := l.packs.Manifest(nil).Sizes, map[uint32]uint32{}
	for _, p := range l.allPieces() {
		at := p.place.Load()
		live[at.Segment] += at.Size
		survey := p.survey.Load().place
		live[survey.Segment] += survey.Size
	}
	numbers := l.packs.Damaged()
	for number, size := range sizes {
		if used := live[number]; float64(used) < minLive*float64(size) && size-used > threshold.WorthCollecting {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return slices.DeleteFunc(slices.Compact(numbers), l.faults.pins)
}

func (l *Ledger) evacuate(all []*piece, number uint32) error {
	var moving []*piece
	var payloads [][]byte
	for _, p := range all {
		if p.survey.Load().place.Segment == number {
			survey, err := l.surveyOf(p)
			if err != nil {
				return err
			}
			l.keepSurvey(p, survey)
		}
		if p.place.Load().Segment != number {
			continue
		}
		payload, err := l.payload(p)
		if err != nil {
			return err
		}
		moving, payloads = append(moving, p), append(payloads, payload)
	}
	if len(moving) == 0 {
		return nil
	}
	places, err := l.packs.Append(payloads...)
	if err != nil {
		return err
	}
	for i, p := range moving {
		p.place.Store(&places[i])
		l.unlisted.Add(int64(places[i].Size))
	}
	return nil
}

// Scrub reads one partition's pieces, so that damage is found while peers can still mend it.
func (l *Ledger) Scrub(p record.Partition) { l.ScrubSome(p, 0, math.MaxInt64) }

// ScrubSome is Scrub from one piece on, until it has read so many bytes. It returns the next piece, or 0 at the end.
func (l *Ledger) ScrubSome(p record.Partition, from int, most int64) (read int64, next int) {
	pieces, _ := l.contents(p, every)
	for next = from; next < len(pieces); next++ {
		if read >= most {
			return read, next
		}
		_, _ = l.payload(pieces[next]) // a failure is reported through Lost or Unreadable
		read += int64(pieces[next].place.Load().Size)
	}
	return read, 0
}

// Audit counts afresh whatever part of a partition's tally is another replica's word. A
// replica that holds another history of some log then shows it in its digest.
func (l *Ledger) Audit(p record.Partition) error {
	_, _, err := l.tally(p, func(t Tally) bool { return !t.Adopted })
	return err
}
