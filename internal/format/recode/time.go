package recode

import (
	"slices"

	"example.org/entente/internal/format/arith"
	"example.org/entente/internal/model/record"
)

type timeModel struct {
	together, anchored arith.Bit
	clock              [2][stride/2 + 1]arith.Signed
	guessed            [kinds]arith.Bit
	copies             arith.Number
	stamp              [2]stampModel // against the table, and against the copy before
}

type stampModel struct {
	sameEra, unbounded arith.Bit
	era                arith.Number
	earliest           arith.Signed
	latest             [2]arith.Signed
}

// times codes the readings and stamps of the thing's reports. A reader makes their records.
func (c *bodyCoder) times() {
	m := &c.m.time
	if c.Reading() {
		c.made = slices.Grow(c.made[:0], len(c.reports))[:len(c.reports)]
		c.locate(c.reports)
	}
	for i := range c.reports {
		r := &c.reports[i]
		k := r.track
		if c.Reading() {
			c.made[i] = record.Record{Thing: c.thing, Teller: k.teller, Seq: k.seq(r.position)}
			r.Record = &c.made[i]
		}
		var reading int64
		if before := c.reports[max(i, 1)-1]; before.track == k && before.position+1 == r.position && c.Bit(&m.together, r.ObservedAt == before.ObservedAt) {
			reading = before.ObservedAt
		} else {
			reading = c.clock(k, r.Seq, r.ObservedAt/k.unit) * k.unit
		}
		u := &c.uploads[r.upload]
		stamp := c.Table.stamp(u, reading)
		if !c.Bit(&m.guessed[u.kind], r.Stamp == stamp) {
			stamp = c.stamp(&m.stamp[0], r.Stamp, stamp)
		}
		if r.when = zero(stamp.Era) + int64(stamp.Latest); stamp.Earliest != record.NoEarliest {
			r.when -= (int64(stamp.Latest) - int64(stamp.Earliest)) / 2
		}
		if c.Reading() {
			r.ObservedAt, r.Stamp = reading, stamp
		}
		for n := range c.below(&m.copies, len(r.copies), c.left+1) {
			c.take(1)
			if stamp = c.stamp(&m.stamp[1], at(r.copies, n).Stamp, stamp); c.Reading() {
				r.copies = append(r.copies, record.Record{Stamp: stamp})
			}
		}
	}
}

// steps are the twelfths of the usual time between reports in which a clock's error is
// measured, by the distance to the nearer anchor.
var steps = [stride/2 + 1]int64{12, 4, 6, 9, 9, 12, 12, 12, 12}

// clock codes a clock, as measured from the nearer anchor toward the other.
func (c *bodyCoder) clock(k *track, seq uint64, clock int64) int64 {
	m := &c.m.time
	i, from, to := k.cell(seq)
	near, far, distance := c.anchors[i].clock, c.anchors[i+1].clock, seq-from
	if to-seq < distance {
		near, far, distance = far, near, to-seq
	}
	if distance == 0 && c.Bit(&m.anchored, clock == near) {
		return near
	}
	sign := int64(1 - 2*one(far < near))
	span := (far - near) * sign
	step := between(0, span, uint64(steps[distance]), 12*(to-from)) >> k.calm
	return near + sign*c.Near(&m.clock[one(k.calm > 0)][distance], (clock-near)*sign, between(0, span, distance, to-from), step)
}

// stamp codes a stamp by how it differs from a guess.
func (c *bodyCoder) stamp(m *stampModel, s, guess record.Stamp) record.Stamp {
	era := guess.Era
	if !c.Bit(&m.sameEra, s.Era == era) {
		if i := c.below(&m.era, slices.Index(c.eras, s.Era)+1, len(c.eras)+1); i > 0 {
			era = c.eras[i-1]
		} else {
			era = record.Era(c.Number(&m.era, uint64(s.Era)))
		}
	}
	shift := int32(zero(guess.Era) - zero(era))
	latest, earliest := guess.Latest+shift, guess.Earliest+shift
	if guess.Earliest == record.NoEarliest {
		earliest = latest
	}
	moved := int32(0)
	if c.Bit(&m.unbounded, (s.Earliest == record.NoEarliest) != (guess.Earliest == record.NoEarliest)) != (guess.Earliest == record.NoEarliest) {
		earliest = record.NoEarliest
	} else {
		moved = int32(c.Signed(&m.earliest, int64(s.Earliest-earliest)))
		earliest += moved
	}
	return record.Stamp{Era: era, Earliest: earliest, Latest: latest + int32(c.Signed(&m.latest[one(moved != 0)], int64(s.Latest-latest)))}
}
