package logstore

import (
	"slices"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// A crest has each session's highest number in some older pieces of one origin and lane. New records nearly always
// lie above it, and a count then reads none of those pieces' surveys. It is only in memory, and never changes. See journal/later-storms.md.
type crest struct {
	marks []uint64 // in order: a hash of the session's key, above that number. Sessions that share a hash share a mark.
}

const (
	worthACrest = 4       // pieces
	mostMarks   = 8 << 10 // of one crest. Devices that often restart have more sessions, each in few pieces.
	allMarks    = 2 << 20 // of a ledger
)

func markOf(key uint64, seq uint32) uint64 { return (key^key>>32)<<32 | uint64(seq) }

// reaches reports whether its pieces may have any of some sessions' numbers.
func (c *crest) reaches(sessions []surveyed) bool {
	return slices.ContainsFunc(sessions, func(s surveyed) bool {
		least := markOf(s.key, s.low)
		i, _ := slices.BinarySearch(c.marks, least)
		return i < len(c.marks) && c.marks[i]>>32 == least>>32
	})
}

// raiseCrests takes in the pieces whose surveys have been saved. It is upkeep.
func (l *Ledger) raiseCrests() {
	room := allMarks
	for p := range record.Partitions {
		pieces, _ := l.contents(record.Partition(p), sharedLog)
		lanes := map[frontier.Log][]*piece{}
		for _, piece := range pieces {
			lane := piece.span.Log
			lane.Life = 0
			lanes[lane] = append(lanes[lane], piece)
		}
		for _, pieces := range lanes {
			room -= l.raiseCrest(pieces, min(room, mostMarks))
		}
	}
}

// raiseCrest takes one origin's lane, and returns the size of its crest.
func (l *Ledger) raiseCrest(pieces []*piece, most int) int {
	var old []uint64
	var under, loose []*piece
	for _, p := range pieces {
		if kept := p.survey.Load(); kept.crest != nil {
			old, under = kept.crest.marks, append(under, p)
		} else if kept.place.Size > 0 && !kept.apart && !p.draft {
			loose = append(loose, p)
		}
	}
	// Home's pieces are soon joined again, which would undo the work.
	large := func(p *piece) bool { return p.span.Log.Origin != l.Home && p.span.Len() >= ManyRecords }
	if len(loose) < worthACrest && !slices.ContainsFunc(loose, large) {
		return len(old)
	}
	raised := l.crestOf(old, loose, most)
	if raised != nil {
		old, loose = raised.marks, append(loose, under...)
	}
	for _, p := range loose {
		kept := *p.survey.Load()
		kept.crest, kept.apart = raised, raised == nil
		p.survey.Store(&kept)
	}
	return len(old)
}

// crestOf returns that of some marks and pieces, or nil if it would be too large or a survey cannot be read.
func (l *Ledger) crestOf(old []uint64, pieces []*piece, most int) *crest {
	marks := slices.Clone(old)
	for i, p := range pieces {
		s, err := l.surveyOf(p)
		if err != nil {
			return nil
		}
		for key, numbers := range s.all {
			marks = append(marks, markOf(key, numbers.high))
		}
		if i == len(pieces)-1 || len(marks) > 2*most {
			if marks = highest(marks); len(marks) > most {
				return nil
			}
		}
	}
	return &crest{slices.Clone(marks)}
}

// highest sorts some marks, and keeps the last of each hash.
func highest(marks []uint64) []uint64 {
	slices.Sort(marks)
	kept := marks[:0]
	for i, mark := range marks {
		if i == len(marks)-1 || marks[i+1]>>32 != mark>>32 {
			kept = append(kept, mark)
		}
	}
	return kept
}

// crestChecks remember which crests some fresh records lie above.
type crestChecks []crestCheck

type crestCheck struct {
	*crest
	cleared bool
}

// clears reports whether a piece's crest shows that it has none of their numbers.
func (all *crestChecks) clears(p *piece, fresh *surveyor) bool {
	c := p.survey.Load().crest
	if c == nil {
		return false
	}
	i := slices.IndexFunc(*all, func(check crestCheck) bool { return check.crest == c })
	if i < 0 {
		i, *all = len(*all), append(*all, crestCheck{c, !c.reaches(fresh.sessions)})
	}
	return (*all)[i].cleared
}
