package run

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"time"

	"example.org/entente/internal/model/record"
)

// A body of claims is groups. Within one, each field is as wide as its widest claim needs, so reading takes no branch.
const (
	groupBits = 4
	// GroupClaims is the most claims that a group has.
	GroupClaims = 1 << groupBits
	// A field is read with one load if it is no wider than this, and else with two.
	narrow = 56

	shortMantissa = 1 << 20
	hasTail       = hasOwnText | hasExtra | hasLongMantissa
)

const tickMS = int64(record.Tick / time.Millisecond)

// Claims writes a body of claims.
func (w *Writer) Claims(claims []Claim) {
	for w.hasClaims = true; len(claims) > 0; claims = claims[min(len(claims), GroupClaims):] {
		w.group(claims[:min(len(claims), GroupClaims)])
	}
}

func (w *Writer) group(claims []Claim) {
	var all [fields]uint64
	var marks uint16
	for i := range claims {
		row := &w.rows[i]
		w.spell(row, claims, i)
		n := &row.numbers
		all = [...]uint64{all[0] | n[0], all[1] | n[1], all[2] | n[2], all[3] | n[3], all[4] | n[4], all[5] | n[5], all[6] | n[6], all[7] | n[7]}
		marks |= row.marks
	}
	var codes uint32
	for field, n := range all {
		codes |= uint32(widthCodes[field][bits.Len64(n)]) << (4 * field)
	}
	l := layoutOf(codes)
	w.body = append(w.body, uint8(codes), uint8(codes>>8), uint8(codes>>16), uint8(codes>>24))

	threes := l + l>>8 + l>>16
	quick := uint8(threes>>(8*shapeField)) <= narrow && uint8(threes>>(8*latestField)) <= narrow
	const mostBytes = 1 + GroupClaims*fields*8 + slack
	at := len(w.body)
	if cap(w.body)-at < mostBytes {
		w.body = slices.Grow(w.body, mostBytes)
	}
	out, held, count := w.body[:cap(w.body)], uint64(len(claims)-1), uint(groupBits)
	put := func(n uint64, width uint) {
		held |= n << (count & 7)
		binary.LittleEndian.PutUint64(out[at:], held)
		count += width
		at, held, count = at+int(count/8), held>>(count&56), count&7
	}
	for i := range claims {
		row := &w.rows[i]
		own := l & row.present
		// Mostly a claim takes three stores.
		if quick {
			n, width := &row.numbers, func(field int) uint { return uint(uint8(own >> (8 * field))) }
			three := func(field int) {
				put(n[field]|(n[field+1]|n[field+2]<<(width(field+1)&63))<<(width(field)&63), width(field)+width(field+1)+width(field+2))
			}
			three(shapeField)
			three(latestField)
			put(n[mantissaField]|n[confidenceField]<<(width(mantissaField)&63), width(mantissaField)+width(confidenceField))
			continue
		}
		for field := range fields {
			n, width := row.numbers[field], uint(uint8(own))
			if own >>= 8; width > narrow {
				put(n&(1<<32-1), 32)
				n, width = n>>32, width-32
			}
			put(n, width)
		}
	}
	w.body = w.body[:at+int(count+7)/8]
	for i := 0; i < len(claims) && marks&hasTail != 0; i++ {
		if w.rows[i].marks&hasLongMantissa != 0 {
			w.Signed(claims[i].Value.Mant)
		}
		if w.rows[i].marks&hasOwnText != 0 {
			w.Text(claims[i].Value.Text)
		}
		if claims[i].Extra != nil {
			w.extra(&claims[i])
		}
	}
}

// A spelling is a claim as numbers. Those of the fields that it lacks are zero.
type spelling struct {
	numbers [fields]uint64
	present layout
	marks   uint16
}

func (w *Writer) spell(row *spelling, claims []Claim, i int) {
	c := &claims[i]
	id := w.eraID(c.Stamp.Era)
	zero := &w.eras[id]
	if !zero.set {
		zero.centre(claims)
	}
	n, latest, mantissa := &row.numbers, c.Stamp.Latest, c.Value.Mant
	s := shape{c.Value.Text, form{uint32(id), c.Value.Exp, mark(c.HomeOnly, isHomeOnly) | mark(c.Extra != nil, hasExtra) |
		mark(c.Confidence != 0, hasConfidence) | mark(!HasText(c.Value.Kind), hasMantissa), c.Value.Kind, c.Lineage}}
	if mantissa >= shortMantissa || mantissa < -shortMantissa {
		s.marks, mantissa = s.marks&^hasMantissa|hasLongMantissa, 0
	} else if mantissa < 0 {
		s.marks, mantissa = s.marks|isNegative, ^mantissa
	}
	n[tellerField], n[seqField], n[mantissaField], n[confidenceField] = uint64(w.tellerID(c.Teller)), c.Seq, uint64(mantissa), uint64(c.Confidence)
	n[latestField], n[widthField], n[readingField] = 0, 0, 0
	if latest != record.NoLatest {
		s.marks, n[latestField] = s.marks|hasLatest, zigzag(int64(latest-zero.tick))
	}
	if c.Stamp.Earliest != record.NoEarliest {
		s.marks, n[widthField] = s.marks|hasEarliest, uint64(uint32(latest-c.Stamp.Earliest))
	}
	// Devices' clocks mostly agree with each other and run with their stamps, so only the difference is kept.
	if ms, stampMS := c.Reading/1000, zero.ms+int64(latest)*tickMS; ms*1000 == c.Reading {
		s.marks, n[readingField] = s.marks|hasReading, zigzag(ms-stampMS)
	} else if c.Reading != record.NoReading {
		s.marks, n[readingField] = s.marks|hasReading|readsMicroseconds, zigzag(c.Reading-1000*stampMS)
	}
	shapeID, present := w.shapeID(&s)
	n[shapeField], row.present, row.marks = uint64(shapeID), present, s.marks
}

func mark(set bool, value uint16) uint16 {
	if set {
		return value
	}
	return 0
}

// centre chooses an era's zeros: the medians of the first group that has claims in it.
func (e *era) centre(claims []Claim) {
	var ticks, clocks []int64
	for i := range claims {
		if c := &claims[i]; c.Stamp.Era == e.Era && c.Stamp.Latest != record.NoLatest {
			if ticks = append(ticks, int64(c.Stamp.Latest)); c.Reading != record.NoReading {
				clocks = append(clocks, c.Reading/1000-int64(c.Stamp.Latest)*tickMS)
			}
		}
	}
	median := func(all []int64, otherwise int64) int64 {
		if slices.Sort(all); len(all) > 0 {
			return (all[len(all)/2] + all[(len(all)-1)/2]) / 2
		}
		return otherwise
	}
	e.tick, e.ms, e.set = int32(median(ticks, 0)), median(clocks, e.Label(0).UnixMilli()), true
}
