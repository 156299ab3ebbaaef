package logstore

import (
	"cmp"
	"slices"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// A Crowd counts one origin's sessions in each partition. It reads each piece's survey once, and is for one goroutine.
type Crowd struct {
	ledger     *Ledger
	origin     string
	partitions [record.Partitions]crowded
	keys       []uint64
}

type crowded struct {
	sessions sketch
	read     map[frontier.Span]bool // those of its pieces
}

// NewCrowd returns the Crowd of an origin.
func (l *Ledger) NewCrowd(origin string) *Crowd { return &Crowd{ledger: l, origin: origin} }

// crowdSketch counts a partition to within about a twentieth, in 4 KiB.
const crowdSketch = 512

// Count returns about how many sessions the origin has in its fullest partitions, taking one for each of the Workers, and in all.
// Merging or judging a partition holds all its tellers in memory.
func (c *Crowd) Count() (atOnce, all int64, _ error) {
	var fullest []*sketch
	for p := range c.partitions {
		if err := c.look(record.Partition(p)); err != nil {
			return 0, 0, err
		}
		fullest = append(fullest, &c.partitions[p].sessions)
	}
	slices.SortFunc(fullest, func(a, b *sketch) int { return cmp.Compare(b.count(), a.count()) })
	union := sketch{size: crowdSketch}
	for i, s := range fullest {
		if union.join(s); i < max(c.ledger.Workers, 1) {
			atOnce = union.count()
		}
	}
	return atOnce, union.count(), nil
}

func (c *Crowd) look(p record.Partition) error {
	defer c.ledger.readers.enter()()
	was := &c.partitions[p]
	pieces, tail := c.ledger.contents(p, func(log frontier.Log) bool { return log.Origin == c.origin })
	if was.sessions.size = crowdSketch; len(pieces)+len(tail) == 0 { // as when it has been handed over
		was.sessions.lowest = nil
	}
	read := make(map[frontier.Span]bool, len(pieces))
	for _, piece := range pieces {
		if read[piece.span] = true; was.read[piece.span] {
			continue
		}
		survey, err := c.ledger.surveyOf(piece)
		if err != nil {
			return err
		}
		c.keys = survey.appendKeys(c.keys[:0])
		was.sessions.add(c.keys)
	}
	was.read, c.keys = read, c.keys[:0]
	for _, set := range tail {
		for i := range set.Records {
			c.keys = append(c.keys, set.Records[i].Teller.SessionKey)
		}
	}
	was.sessions.add(c.keys)
	return nil
}
