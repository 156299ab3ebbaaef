package intake

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"example.org/entente/internal/model/record"
)

// CompactType is the media type of the compact encoding, for batches and receipts.
const CompactType = "application/vnd.entente.batch"

// CompactVersion is the first byte of both. internal/format/intake/FORMAT.md spells out the rest. Version 2
// added isExact, the flags from hasWitness on, and stamps and warnings in receipts.
const CompactVersion = 2

// The flags of a batch.
const (
	isSteady = 1 << iota
	isExact
)

// The flags that start an observation.
const (
	hasReading = 1 << iota
	hasConfidence
	isWithdrawn
	isHomeOnly
	hasTexts
	hasRepeats
	hasRuling
	hasWitness
	isDated
	hasAge
	isShareable
	isDoubt
	hasOriginalsWitness
	hasUntil
	hasFollows
	hasUnanswered
	unknownFlag
)

var errCompact = errors.New("malformed compact encoding")

func flag(set bool, b uint64) uint64 {
	if set {
		return b
	}
	return 0
}

func appendText[T ~string | ~[]byte](dst []byte, s T) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(s))), s...)
}

// AppendCompact appends the batch in the compact encoding. Observations need not
// be valid: the receiver refuses bad ones singly.
func (b *Batch) AppendCompact(dst []byte) []byte {
	dst = append(dst, CompactVersion, byte(flag(b.Steady, isSteady)|flag(b.Exact, isExact)))
	dst = appendText(appendText(dst, b.Boot), b.TimeToken)
	dst = binary.AppendVarint(binary.AppendVarint(dst, Reading(b.SentAt)), Reading(b.TimeTokenAt))
	dst = binary.AppendUvarint(dst, math.Float64bits(b.Accuracy))
	dst = binary.AppendUvarint(dst, uint64(len(b.Observations)))
	var seq uint64
	var reading int64
	for i := range b.Observations {
		o := &b.Observations[i]
		at := Reading(o.ObservedAt)
		flags := flag(at != record.NoReading, hasReading) | flag(o.Confidence != 0, hasConfidence) |
			flag(o.Withdrawn, isWithdrawn) | flag(o.HomeOnly, isHomeOnly) |
			flag(len(o.Note)+len(o.Location)+len(o.Cites)+len(o.Bulletin) > 0, hasTexts) |
			flag(o.Repeats != nil, hasRepeats) | flag(o.Ruling != nil, hasRuling) |
			flag(o.Witness != "", hasWitness) | flag(o.Dated, isDated) | flag(o.Age != 0, hasAge) | flag(o.Shareable, isShareable) |
			flag(o.Doubt, isDoubt) | flag(o.Repeats != nil && o.Repeats.Witness != "", hasOriginalsWitness) | flag(!o.Until.IsZero(), hasUntil) |
			flag(o.Follows != nil, hasFollows) | flag(len(o.Unanswered) > 0, hasUnanswered)
		dst = binary.AppendVarint(binary.AppendUvarint(dst, flags), int64(o.Seq-seq))
		seq = o.Seq
		dst = append(appendText(appendText(dst, o.Thing), o.Attribute), byte(o.Value.Kind))
		if o.Value.Kind == record.Text {
			dst = appendText(dst, o.Value.Text)
		} else {
			dst = binary.AppendVarint(binary.AppendVarint(dst, o.Value.Mant), int64(o.Value.Exp))
		}
		if flags&hasReading != 0 {
			dst, reading = binary.AppendVarint(dst, at-reading), at
		}
		dst = o.appendRare(dst, flags)
	}
	return dst
}

func (o *Observation) appendRare(dst []byte, flags uint64) []byte {
	if flags&hasConfidence != 0 {
		dst = binary.AppendVarint(dst, int64(o.Confidence))
	}
	if flags&hasTexts != 0 {
		dst = appendText(appendText(appendText(appendText(dst, o.Note), o.Location), o.Cites), o.Bulletin)
	}
	if r := o.Repeats; r != nil {
		dst = binary.AppendUvarint(appendText(appendText(appendText(dst, r.Network), r.Source), r.Boot), r.Seq)
	}
	if o.Ruling != nil {
		dst = binary.AppendUvarint(dst, uint64(len(o.Ruling.Weighed)))
		for _, id := range o.Ruling.Weighed {
			dst = append(dst, id[:]...)
		}
	}
	if flags&hasWitness != 0 {
		dst = appendText(dst, o.Witness)
	}
	if flags&hasAge != 0 {
		dst = binary.AppendUvarint(dst, math.Float64bits(o.Age))
	}
	if flags&hasOriginalsWitness != 0 {
		dst = appendText(dst, o.Repeats.Witness)
	}
	if flags&hasUntil != 0 {
		dst = binary.AppendVarint(dst, Reading(o.Until))
	}
	if flags&hasFollows != 0 {
		dst = binary.AppendUvarint(dst, o.Seq-*o.Follows)
	}
	if flags&hasUnanswered != 0 {
		dst = binary.AppendUvarint(dst, uint64(len(o.Unanswered)))
		for _, own := range o.Unanswered {
			dst = binary.AppendVarint(binary.AppendUvarint(dst, own.Seq), Reading(own.ObservedAt))
		}
	}
	return dst
}

// ReadCompact opens a batch in the compact encoding. The Reader does not keep
// body; the strings that it yields share one copy of it.
func ReadCompact(body []byte) (*Reader, error) {
	const shortestRow = 6
	c, err := openCursor(body, CompactVersion)
	if err != nil {
		return nil, err
	}
	r := &Reader{Version: c.version}
	flags := c.byte()
	r.Steady, r.Exact, r.Boot, r.TimeToken = flags&isSteady != 0, flags&isExact != 0, c.text(), c.text()
	r.SentAt, r.TimeTokenAt = Instant(c.varint()), Instant(c.varint())
	r.Accuracy = math.Float64frombits(c.uvarint())
	if r.Count = c.count(shortestRow); r.Count > MaxRows {
		return nil, ErrTooManyRows
	}
	left, start := r.Count, *c
	r.Rewind = func() { left, *c = r.Count, start }
	r.Next = func(o *Observation) error {
		c.observation(o)
		left--
		return c.end(left == 0)
	}
	return r, c.end(left == 0)
}

// Instant is the inverse of Reading.
func Instant(reading int64) time.Time {
	if reading == record.NoReading {
		return time.Time{}
	}
	return time.UnixMicro(reading).UTC()
}

func (c *cursor) observation(o *Observation) {
	flags := c.uvarint()
	c.bad = c.bad || flags >= unknownFlag || flags&(hasRepeats|hasOriginalsWitness) == hasOriginalsWitness
	c.seq += uint64(c.varint())
	*o = Observation{Seq: c.seq, Withdrawn: flags&isWithdrawn != 0, HomeOnly: flags&isHomeOnly != 0, Dated: flags&isDated != 0}
	o.Shareable, o.Doubt = flags&isShareable != 0, flags&isDoubt != 0
	o.Thing, o.Attribute, o.Value.Kind = c.text(), c.text(), record.Kind(c.byte())
	if o.Value.Kind == record.Text {
		o.Value.Text = c.text()
	} else {
		o.Value.Mant, o.Value.Exp = c.varint(), int16(min(max(c.varint(), math.MinInt16), math.MaxInt16))
	}
	if flags&hasReading != 0 {
		c.reading += c.varint()
		o.ObservedAt = Instant(c.reading)
	}
	if flags&hasConfidence != 0 {
		o.Confidence = int(min(max(c.varint(), -1), math.MaxInt16))
	}
	if flags&hasTexts != 0 {
		o.Note, o.Location, o.Cites, o.Bulletin = c.text(), c.bytes(), c.bytes(), c.text()
	}
	if flags&hasRepeats != 0 {
		o.Repeats = &Reference{Network: c.text(), Source: c.text(), Boot: c.text(), Seq: c.uvarint()}
	}
	if flags&hasRuling != 0 {
		o.Ruling = &Ruling{make([]record.ID, c.count(len(record.ID{})))}
		for i := range o.Ruling.Weighed {
			c.id(&o.Ruling.Weighed[i])
		}
	}
	if flags&hasWitness != 0 {
		o.Witness = c.text()
	}
	if flags&hasAge != 0 {
		o.Age = math.Float64frombits(c.uvarint())
	}
	if flags&hasOriginalsWitness != 0 && o.Repeats != nil {
		o.Repeats.Witness = c.text()
	}
	if flags&hasUntil != 0 {
		o.Until = Instant(c.varint())
	}
	if flags&hasFollows != 0 {
		o.Follows = new(o.Seq - c.uvarint())
	}
	if flags&hasUnanswered != 0 {
		n := c.count(2)
		c.bad = c.bad || n == 0 || n > MaxOwn
		for range min(n, MaxOwn) {
			o.Unanswered = append(o.Unanswered, Own{c.uvarint(), Instant(c.varint())})
		}
	}
}

func openCursor(body []byte, newest byte) (*cursor, error) {
	if len(body) == 0 {
		return nil, errCompact
	}
	if body[0] == 0 || body[0] > newest {
		return nil, fmt.Errorf("compact encoding %d is not known here, only up to %d", body[0], newest)
	}
	return &cursor{version: body[0], rest: string(body[1:])}, nil
}
