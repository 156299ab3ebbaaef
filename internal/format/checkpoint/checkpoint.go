// Package checkpoint is the format in which a network notes what one partition held, and when. It is pure.
//
// One store's checkpoints of a partition form a *chain*. The first names every range that is held, but for those that it
// inherits, and each of the others only what has come since the one before. internal/storage/logstore/FORMAT.md has the bytes.
package checkpoint

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/watermark"
)

// A Checkpoint is what a partition held. Private records are left out.
type Checkpoint struct {
	Held frontier.Frontier
	// Summarised are the records for which partners' summaries stood in.
	Summarised []frontier.Span
	// Partial says that only some tiers of a summary had come. Its records are not among the Summarised.
	Partial bool
	// Imports are the partition's import points.
	Imports map[string]watermark.Point
}

// A step is one checkpoint as it is stored.
type step struct {
	_ struct{} `cbor:",toarray"`
	// Logs continue the chain's list of logs.
	Logs []frontier.Log
	// Grown is three numbers for each new range: its log's place in that list, its distance from that log's last end, and its length.
	Grown      []int64
	Summarised []frontier.Span
	Partial    bool
	// Points continue the chain's list of networks and their eras. Moved says how far each has come since, in order.
	Points []timeline
	Moved  []int64
}

type timeline struct {
	_       struct{} `cbor:",toarray"`
	Network string
	Era     record.Era
}

// A Chain is the state of one chain after some of its steps. The zero Chain has had none.
type Chain struct {
	logs      []frontier.Log
	places    map[frontier.Log]int
	held      []frontier.Ranges // by place
	digest    uint64
	timelines []timeline
	reached   []int64 // by timeline; the last of a network is its import point
	last      step

	steps, firstBytes, bytes int
}

// Len returns the number of steps.
func (c *Chain) Len() int { return c.steps }

// Full reports whether a new chain would cost little beside this one, and be quicker to read.
func (c *Chain) Full() bool {
	const least, most = 128, 4096
	return c.steps >= most || c.steps >= least && c.bytes > 8*c.firstBytes
}

// Digest identifies what is held. It is zero for nothing.
func (c *Chain) Digest() uint64 { return c.digest }

// Summarised returns that of the last checkpoint.
func (c *Chain) Summarised() []frontier.Span { return c.last.Summarised }

// Checkpoint returns the last.
func (c *Chain) Checkpoint() Checkpoint {
	last := Checkpoint{Summarised: c.last.Summarised, Partial: c.last.Partial, Imports: map[string]watermark.Point{}}
	for place, log := range c.logs {
		if len(c.held[place]) > 0 {
			last.Held = append(last.Held, frontier.NewEntry(log, c.held[place]))
		}
	}
	slices.SortFunc(last.Held, func(a, b frontier.Entry) int { return frontier.CompareLogs(a.Log, b.Log) })
	for i, t := range c.timelines {
		last.Imports[t.Network] = watermark.Point{Era: t.Era, MS: c.reached[i]}
	}
	return last
}

func end(held frontier.Ranges) uint64 {
	if len(held) == 0 {
		return 0
	}
	return held[len(held)-1].To
}

// Step returns the bytes that take the chain to another checkpoint, which must hold all that the last did. It changes nothing.
func (c *Chain) Step(to Checkpoint) []byte {
	var s step
	for _, e := range to.Held {
		var had frontier.Ranges
		place, known := c.places[e.Log]
		if known {
			had = c.held[place]
		} else {
			place, s.Logs = len(c.logs)+len(s.Logs), append(s.Logs, e.Log)
		}
		last := end(had)
		for _, held := range e.Held {
			for _, r := range had.Lacks(held) {
				s.Grown, last = append(s.Grown, int64(place), int64(r.From-last), int64(r.Len())), max(last, r.To)
			}
		}
	}
	s.Summarised, s.Partial, s.Moved = to.Summarised, to.Partial, make([]int64, len(c.timelines))
	current := map[string]int{}
	for i, t := range c.timelines {
		current[t.Network] = i
	}
	for _, network := range slices.Sorted(maps.Keys(to.Imports)) {
		point := to.Imports[network]
		if i, known := current[network]; known && c.timelines[i].Era == point.Era {
			s.Moved[i] = point.MS - c.reached[i]
		} else {
			s.Points, s.Moved = append(s.Points, timeline{Network: network, Era: point.Era}), append(s.Moved, point.MS)
		}
	}
	return wire.MustMarshal(s)
}

var errStep = errors.New("a checkpoint does not follow from the one before it")

// Apply takes the next step, and returns the spans that it adds. After an error the chain is of no use.
func (c *Chain) Apply(b []byte) (added []frontier.Span, _ error) {
	var s step
	if err := wire.Unmarshal(b, &s); err != nil || len(s.Grown)%3 != 0 || len(s.Moved) != len(c.timelines)+len(s.Points) {
		return nil, errors.Join(errStep, err)
	}
	if c.steps == 0 {
		c.firstBytes += len(b)
	}
	if c.places == nil {
		c.places = make(map[frontier.Log]int, len(s.Logs))
	}
	for _, log := range s.Logs {
		c.places[log], c.logs, c.held = len(c.logs), append(c.logs, log), append(c.held, nil)
	}
	for grown := range slices.Chunk(s.Grown, 3) {
		place := grown[0]
		if place < 0 || place >= int64(len(c.logs)) {
			return nil, errStep
		}
		had := c.held[place]
		from := end(had) + uint64(grown[1])
		span := frontier.Span{Log: c.logs[place], Range: frontier.Range{From: from, To: from + uint64(grown[2])}}
		if !span.Valid() {
			return nil, errStep
		}
		c.held[place], added = had.Plus(span.Range), append(added, span)
		c.digest += hashOf(span.Log, c.held[place]) - hashOf(span.Log, had)
	}
	c.timelines, c.reached = append(c.timelines, s.Points...), append(c.reached, make([]int64, len(s.Points))...)
	for i, ms := range s.Moved {
		c.reached[i] += ms
	}
	c.last, c.steps, c.bytes = s, c.steps+1, c.bytes+len(b)
	return added, nil
}

// From returns a chain that has had no steps, and inherits the ranges of some others' first steps. Each of those had inherited the ones before it.
func From(firsts [][]byte) (*Chain, error) {
	c := new(Chain)
	for _, first := range firsts {
		if _, err := c.Apply(first); err != nil {
			return nil, err
		}
		c.timelines, c.reached, c.last, c.steps = nil, nil, step{}, 0
	}
	return c, nil
}

func hashOf(log frontier.Log, held frontier.Ranges) uint64 {
	if len(held) == 0 {
		return 0
	}
	b := append(binary.AppendUvarint(make([]byte, 0, 64), uint64(log.Life)), byte(log.Lane))
	for _, r := range held {
		b = binary.AppendUvarint(binary.AppendUvarint(b, r.From), r.To)
	}
	return xxh3.HashSeed(b, xxh3.HashString(log.Origin))
}
