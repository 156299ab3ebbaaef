package store

import (
	"time"

	"example.org/entente/internal/base/threshold"
	"example.org/entente/internal/model/record"
)

// A scrubber reads every block in turn, so that damage is found while peers can still mend it.
// A round takes about an hour, and two minutes more for each GiB.
type scrubber struct {
	first       record.Partition // differs at each start, so that restarts starve none
	done, piece int              // partitions, and pieces of the next
	read        int64            // bytes, since the start
	due         time.Time
}

const (
	scrubRate    = 8 << 20 // bytes a second, at most
	scrubAtStart = 1 << 20 // bytes that the first round reads with no wait, which is all of a small store
)

// A scrubbable is what a scrubber needs of a ledger.
type scrubbable interface {
	ScrubSome(p record.Partition, from int, most int64) (read int64, next int)
	Audit(p record.Partition) error
}

func newScrubber(now time.Time) scrubber { return scrubber{first: record.Partition(now.UnixMilli())} }

// step reads some more, if that is due. It reports whether more is due at once.
func (s *scrubber) step(ledger scrubbable, now time.Time) (more bool, err error) {
	if now.Before(s.due) {
		return false, nil
	}
	p, most, firstRound := s.first+record.Partition(s.done), int64(scrubRate), s.done < record.Partitions
	if firstRound && s.read < scrubAtStart {
		most = scrubAtStart - s.read
	}
	read, next := ledger.ScrubSome(p, s.piece, most)
	s.read, s.piece, s.due = s.read+read, next, now.Add(time.Duration(read)*time.Second/scrubRate)
	if next > 0 {
		return false, nil
	}
	if s.done++; firstRound && s.read < scrubAtStart && s.done < record.Partitions {
		s.due = now
		return true, nil
	}
	if s.due = s.due.Add(threshold.ScrubEvery); firstRound && s.read < scrubAtStart {
		return false, nil
	}
	return false, ledger.Audit(p)
}
