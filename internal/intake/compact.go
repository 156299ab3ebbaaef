package intake

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"entente/internal/record"
)

// CompactType is the media type of the compact encoding, for batches and receipts.
const CompactType = "application/vnd.entente.batch"

// compactVersion is the first byte of both. docs/api.md spells out the rest.
const compactVersion = 1

// The flags that start an observation.
const (
	hasReading = 1 << iota
	hasConfidence
	isWithdrawn
	isHomeOnly
	hasTexts
	hasRepeats
	hasRuling
	unknownFlag
)

// The byte that starts a result.
const (
	resultSaved = iota
	resultRefused
	resultRetry
)

var errCompact = errors.New("malformed compact encoding")

func flag(set bool, b byte) byte {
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
	dst = append(dst, compactVersion, flag(b.Steady, 1))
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
			flag(o.Repeats != nil, hasRepeats) | flag(o.Ruling != nil, hasRuling)
		dst = binary.AppendVarint(append(dst, flags), int64(o.Seq-seq))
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

func (o *Observation) appendRare(dst []byte, flags byte) []byte {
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
	return dst
}

// ReadCompact opens a batch in the compact encoding. The Reader does not keep
// body; the strings that it yields share one copy of it.
func ReadCompact(body []byte) (*Reader, error) {
	const shortestRow = 6
	c, err := openCursor(body)
	if err != nil {
		return nil, err
	}
	r := new(Reader)
	r.Steady, r.Boot, r.TimeToken = c.byte() == 1, c.text(), c.text()
	r.SentAt, r.TimeTokenAt = Instant(c.varint()), Instant(c.varint())
	r.Accuracy = math.Float64frombits(c.uvarint())
	if r.Count = c.count(shortestRow); r.Count > MaxRows {
		return nil, ErrTooManyRows
	}
	left := r.Count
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
	flags := c.byte()
	c.bad = c.bad || flags >= unknownFlag
	c.seq += uint64(c.varint())
	*o = Observation{Seq: c.seq, Withdrawn: flags&isWithdrawn != 0, HomeOnly: flags&isHomeOnly != 0}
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
		o.Repeats = &Reference{c.text(), c.text(), c.text(), c.uvarint()}
	}
	if flags&hasRuling != 0 {
		o.Ruling = &Ruling{make([]record.ID, c.count(len(record.ID{})))}
		for i := range o.Ruling.Weighed {
			c.id(&o.Ruling.Weighed[i])
		}
	}
}

// AppendCompact appends the receipt in the compact encoding.
func (r *Receipt) AppendCompact(dst []byte) []byte {
	dst = binary.AppendUvarint(appendText(append(dst, compactVersion), r.TimeToken), uint64(len(r.Results)))
	for i := range r.Results {
		switch result := &r.Results[i]; {
		case result.Saved():
			dst = append(append(dst, resultSaved), result.ID[:]...)
		case result.Retry:
			dst = appendText(append(dst, resultRetry), result.Error)
		default:
			dst = appendText(append(dst, resultRefused), result.Error)
		}
	}
	return dst
}

// ReadReceipt reads a receipt in the compact encoding.
func ReadReceipt(body []byte) (*Receipt, error) {
	const shortestResult = 3
	c, err := openCursor(body)
	if err != nil {
		return nil, err
	}
	// Devices keep the token, which must not keep the whole answer alive.
	r := &Receipt{TimeToken: string(c.bytes())}
	n := c.count(shortestResult)
	if n > MaxRows {
		return nil, errCompact
	}
	r.Results = make([]Result, n)
	for i := range r.Results {
		if kind := c.byte(); kind == resultSaved {
			c.id(&r.Results[i].ID)
		} else {
			r.Results[i] = Result{Error: c.text(), Retry: kind == resultRetry}
			c.bad = c.bad || kind > resultRetry || r.Results[i].Saved()
		}
	}
	return r, c.end(true)
}

func openCursor(body []byte) (*cursor, error) {
	if len(body) == 0 {
		return nil, errCompact
	}
	if body[0] != compactVersion {
		return nil, fmt.Errorf("compact encoding %d is not known here, only %d", body[0], compactVersion)
	}
	return &cursor{rest: string(body[1:])}, nil
}
