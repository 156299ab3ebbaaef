package record

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"

	"github.com/zeebo/xxh3"
)

// An ID names an observation by what its source said, not by when it arrived,
// so every retry of a report has the same ID.
type ID [16]byte

// String returns the ID in hexadecimal.
func (id ID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText writes the ID in hexadecimal.
func (id ID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// MarshalJSON writes null for the zero ID, which stands for none.
func (id ID) MarshalJSON() ([]byte, error) {
	if id == (ID{}) {
		return []byte("null"), nil
	}
	return append(hex.AppendEncode(append(make([]byte, 0, 2*len(id)+2), '"'), id[:]), '"'), nil
}

// UnmarshalText reads the ID from hexadecimal.
func (id *ID) UnmarshalText(text []byte) error {
	if len(text) == 2*len(id) {
		if _, err := hex.Decode(id[:], text); err == nil {
			return nil
		}
	}
	return fmt.Errorf("%.40q is not an observation id: want 32 hexadecimal digits", text)
}

// An ExtraDigest stands for an Extra inside an ID. It is zero for none.
type ExtraDigest [sha256.Size]byte

// Digest returns the SHA-256 of the fields as a row spells them, or zero for nil. That of one with a salt ends in the mark.
func (e *Extra) Digest() ExtraDigest {
	if e == nil {
		return ExtraDigest{}
	}
	var buf [256]byte
	sum := sha256.Sum256(e.appendTo(buf[:0]))
	if e.Salt != (Salt{}) {
		mark(sum[:])
	}
	return sum
}

// ID returns the observation's ID.
func (r *Record) ID() ID { return r.IDWith(r.Extra.Digest()) }

// ShareableID returns the ID that the observation has, or would have, if it were not home-only.
func (r *Record) ShareableID() ID { return new(r.Shareable()).ID() }

// IDWith returns the ID for a caller that kept only the digest of the Extra. It
// is the first half of the SHA-256 of "entente id 1\n", network, source, joined boot,
// thing, attribute, seq, value, reading, confidence, home-only and that digest. That of a salted record ends in the mark.
func (r *Record) IDWith(extra ExtraDigest) ID {
	var buf [256]byte
	b := append(buf[:0], "entente id 1\n"...)
	for _, s := range [...]string{r.Teller.Network, r.Teller.Source, r.Teller.JoinedBoot, r.Thing, r.Attribute} {
		b = appendText(b, s)
	}
	b = r.Value.appendTo(binary.AppendUvarint(b, r.Seq))
	b = append(binary.AppendVarint(b, r.ObservedAt), Percent(r.Confidence), bit(r.HomeOnly, 1))
	sum := sha256.Sum256(append(b, extra[:]...))
	if r.HomeOnly && isMarked(extra[:]) {
		mark(sum[:len(ID{})])
	}
	return ID(sum[:len(ID{})])
}

// A Sum is an order-free digest of a set: the sum of its members' 128-bit hashes.
// It shows honest nodes where they differ. Signatures never rest on it.
type Sum struct{ Hi, Lo uint64 }

// SumOf returns the Sum of the set whose one member is b.
func SumOf(b []byte) Sum { return Sum(xxh3.Hash128(b)) }

// Plus returns the Sum of the union of two disjoint sets.
func (s Sum) Plus(t Sum) Sum { return Sum{s.Hi + t.Hi, s.Lo + t.Lo} }

// Minus returns the Sum of a set without one of its subsets.
func (s Sum) Minus(t Sum) Sum { return Sum{s.Hi - t.Hi, s.Lo - t.Lo} }

// String returns the Sum in hexadecimal.
func (s Sum) String() string { return fmt.Sprintf("%016x%016x", s.Hi, s.Lo) }

// sumWords is the bytes of a record's numbers, in what its Sum hashes. Its texts follow.
const sumWords = 56

// Sum returns the Sum of the set that holds just this stamped observation.
func (r *Record) Sum() Sum {
	var buf [192]byte
	r.putNumbers((*[sumWords]byte)(buf[:]))
	b := appendText(appendText(appendText(buf[:sumWords], r.Thing), r.Attribute), r.Value.Text)
	if r.Extra != nil {
		b = r.Extra.appendTo(b)
	}
	return SumOf(b)
}

func (r *Record) putNumbers(b *[sumWords]byte) {
	le := binary.LittleEndian
	le.PutUint64(b[0:], r.Teller.Hash)
	le.PutUint64(b[8:], r.Seq)
	le.PutUint64(b[16:], uint64(r.Value.Mant))
	le.PutUint64(b[24:], uint64(r.ObservedAt))
	le.PutUint64(b[32:], uint64(r.Stamp.Era))
	le.PutUint64(b[40:], uint64(uint32(r.Stamp.Earliest))<<32|uint64(uint32(r.Stamp.Latest)))
	le.PutUint64(b[48:], uint64(uint16(r.Value.Exp))<<24|uint64(r.Value.Kind)<<16|uint64(r.Confidence)<<8|uint64(bit(r.HomeOnly, 1)))
}

// Most records' keys and texts are within these.
const shortKey, shortText = 72, 63

// A Summer finds the Sums of many records of one fact, in buffers that it reuses.
type Summer struct {
	// Hashing bytes that were only just written would wait for them to reach the cache,
	// so each record is spelt while the one before it is still to be hashed.
	spelt [2]spelling
	sums  []Sum
}

// A spelling is what a Sum hashes. Any byte indexes it with no check.
type spelling [256]byte

// Sums returns each record's Sum, until the next call, and their total.
func (s *Summer) Sums(fact []Record) (each []Sum, total Sum) {
	if len(fact) > len(s.sums) {
		s.sums = make([]Sum, 2*len(fact))
	}
	each = s.sums[:len(fact)]
	this, next := &s.spelt[0], &s.spelt[1]
	var textAt uint8 // or zero, if the key is long
	if key := appendText(appendText(this[:sumWords], fact[0].Thing), fact[0].Attribute); len(key) <= sumWords+shortKey {
		textAt = uint8(len(key))
		*(*[shortKey]byte)(next[sumWords:]) = [shortKey]byte(this[sumWords:])
	}
	size := this.take(&fact[0], textAt)
	for i := range fact {
		var nextSize uint8
		if i+1 < len(fact) {
			nextSize = next.take(&fact[i+1], textAt)
		}
		var sum Sum
		if size > 0 {
			sum = SumOf(this[:size])
		} else {
			sum = fact[i].Sum()
		}
		each[i], total, this, next, size = sum, total.Plus(sum), next, this, nextSize
	}
	return each, total
}

// take spells a record round its key, which is there already. It returns the size, or zero if the record is not one of most.
func (b *spelling) take(r *Record, textAt uint8) (size uint8) {
	if r.Extra != nil || textAt == 0 || len(r.Value.Text) > shortText {
		return 0
	}
	r.putNumbers((*[sumWords]byte)(b[:]))
	text := r.Value.Text
	if b[textAt], size = uint8(len(text)), textAt+1+uint8(len(text)); text != "" {
		copy(b[textAt+1:], text)
	}
	return size
}
