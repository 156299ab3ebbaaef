package run

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"

	"example.org/entente/internal/model/record"
)

// A group is read in three short loops that call nothing, so that their variables stay in registers. The first
// leaves each number in its claim's own field, and the places of the shape and teller in its era.

// Claims appends a body of claims to some.
func (r *Reader) Claims(claims []Claim) []Claim {
	for r.More() {
		claims = r.group(claims, allClaims, nil)
	}
	return claims
}

const allClaims = 1<<GroupClaims - 1

// Groups returns where each group begins in the body of claims that the cursor is at. All but the last are full.
func (c *Cursor) Groups() (offsets []int) {
	var room [GroupClaims]Claim
	for r := c.Body(); r.More(); r.group(room[:0], 0, nil) {
		offsets = append(offsets, r.at-c.body)
	}
	return offsets
}

// ClaimsOf appends those claims of the body that the cursor is at whose tellers are wanted. It spells out no other.
func (c *Cursor) ClaimsOf(claims []Claim, wanted func(*record.Teller) bool) []Claim {
	for r := c.Body(); r.More(); {
		claims = r.group(claims, allClaims, wanted)
	}
	return claims
}

// Pick appends some claims of the group at an offset, which have a bit each.
func (c *Cursor) Pick(claims []Claim, offset int, wanted uint16) []Claim {
	r := Reader{c, min(c.body+offset, c.next), c.next}
	return r.group(claims, wanted, nil)
}

// group appends the wanted claims of the next group to some. If it has a test, their tellers must pass that too.
func (r *Reader) group(before []Claim, wanted uint16, of func(*record.Teller) bool) []Claim {
	c, l := r.cursor, layoutOf(uint32(r.fixed(4)))
	n := int(c.buffer[r.at]%GroupClaims) + 1
	all := slices.Grow(before, n)[:len(before)+n]
	claims, in := all[len(before):], bitsOf(c.buffer[r.at:r.end+slack])
	var end uint
	if l.isNarrow() {
		end = unpackNarrow(in, l, c.head.moulds, claims)
	} else {
		end = unpackWide(in, l, c.head.moulds, claims)
	}
	size := (end + 7) / 8
	if size == 0 || size > in.last {
		r.fail()
		return before
	}
	r.at += int(size)
	for i := 0; i < n && of != nil; i++ {
		if t := c.teller(uint64(claims[i].Stamp.Era >> 32)); t == nil || !of(t) {
			wanted &^= 1 << i
		}
	}
	var marks [GroupClaims]uint16
	if wanted != allClaims {
		claims = choose(c.head.moulds, claims, wanted, &marks)
	}
	if !c.tellers(claims) {
		r.fail()
		return before
	}
	if wanted != allClaims {
		fill(c.head.moulds, claims, new([GroupClaims]uint16))
		r.tails(claims, marks[:n], wanted)
	} else if fill(c.head.moulds, claims, &marks)&hasTail != 0 {
		r.tails(claims, marks[:n], wanted)
	}
	return all[:len(before)+len(claims)]
}

// choose leaves the wanted ones of some unpacked claims. It notes the marks of all.
func choose(moulds []mould, claims []Claim, wanted uint16, marks *[GroupClaims]uint16) []Claim {
	kept := 0
	for i := range claims {
		c := &claims[i]
		if marks[i] = moulds[uint32(c.Stamp.Era)].marks; wanted>>i&1 != 0 {
			to := &claims[kept]
			to.Seq, to.Stamp, to.Reading, to.Value.Mant, to.Confidence = c.Seq, c.Stamp, c.Reading, c.Value.Mant, c.Confidence
			kept++
		}
	}
	return claims[:kept]
}

// tails reads what follows a group's bits, by the marks of all its claims, and gives the wanted ones theirs.
func (r *Reader) tails(claims []Claim, marks []uint16, wanted uint16) {
	for i, m := range marks {
		if m&hasTail == 0 {
			continue
		} else if wanted>>i&1 == 0 {
			r.skipTail(m)
			continue
		}
		c := &claims[bits.OnesCount16(wanted&(1<<i-1))]
		if m&hasLongMantissa != 0 {
			c.Value.Mant = r.Signed()
		}
		if m&hasOwnText != 0 {
			c.Value.Text = r.Text()
		}
		if m&hasExtra != 0 {
			r.extra(c)
		}
	}
}

func (r *Reader) skipTail(marks uint16) {
	if marks&hasLongMantissa != 0 {
		r.Number()
	}
	if marks&hasOwnText != 0 {
		r.Bytes()
	}
	if marks&hasExtra != 0 {
		r.skipExtra()
	}
}

// packedBits are some bytes, of which any up to the last can begin a word.
type packedBits struct {
	first unsafe.Pointer
	last  uint
}

func bitsOf(b []byte) packedBits { return packedBits{unsafe.Pointer(&b[0]), uint(len(b) - slack)} }

// from returns at least narrow bits. Past the end they mean nothing.
func (b packedBits) from(bit uint) uint64 {
	return binary.LittleEndian.Uint64((*[8]byte)(unsafe.Add(b.first, min(bit/8, b.last)))[:]) >> (bit % 8)
}

// masks has a mask of each width.
var masks = func() (all [256]uint64) {
	for width := range all {
		all[width] = 1<<width - 1
	}
	return all
}()

func (l layout) width(field int) uint { return uint(uint8(l >> (8 * field))) }

// isNarrow reports whether unpackNarrow can read a claim in its four loads.
func (l layout) isNarrow() bool {
	return max(l.width(shapeField)+l.width(tellerField)+l.width(seqField), l.width(latestField)+l.width(widthField), l.width(readingField)) <= narrow
}

// unpackNarrow returns the bits of the group, or zero if it names a shape that the run lacks.
func unpackNarrow(in packedBits, l layout, moulds []mould, claims []Claim) (bit uint) {
	bit = groupBits
	for i := range claims {
		c, word := &claims[i], in.from(bit)
		shape := word & masks[l.width(shapeField)]
		if shape >= uint64(len(moulds)) {
			return 0
		}
		own := l & moulds[shape].present
		word >>= own.width(shapeField) % 64
		c.Stamp.Era = record.Era(word&masks[own.width(tellerField)]<<32 | shape)
		c.Seq = word >> (own.width(tellerField) % 64) & masks[own.width(seqField)]
		ends := own * 0x0101010101010101 // of each field, which a byte holds

		word = in.from(bit + ends.width(seqField))
		c.Stamp.Latest = int32(word & masks[own.width(latestField)])
		c.Stamp.Earliest = int32(word >> (own.width(latestField) % 64) & masks[own.width(widthField)])
		c.Reading = int64(in.from(bit+ends.width(widthField)) & masks[own.width(readingField)])

		word = in.from(bit + ends.width(readingField))
		c.Value.Mant = int64(word & masks[own.width(mantissaField)])
		c.Confidence = uint8(word >> (own.width(mantissaField) % 64) & masks[own.width(confidenceField)])
		bit += ends.width(confidenceField)
	}
	return bit
}

// unpackWide is unpackNarrow for any layout.
func unpackWide(in packedBits, l layout, moulds []mould, claims []Claim) (bit uint) {
	bit = groupBits
	next := func(l layout, field int) uint64 {
		width := l.width(field)
		n := (in.from(bit)&masks[32] | in.from(bit+32)<<32) & masks[width]
		bit += width
		return n
	}
	for i := range claims {
		shape := next(l, shapeField)
		if shape >= uint64(len(moulds)) {
			return 0
		}
		c, own := &claims[i], l&moulds[shape].present
		c.Stamp.Era, c.Seq = record.Era(next(own, tellerField)<<32|shape), next(own, seqField)
		c.Stamp.Latest, c.Stamp.Earliest, c.Reading = int32(next(own, latestField)), int32(next(own, widthField)), int64(next(own, readingField))
		c.Value.Mant, c.Confidence = int64(next(own, mantissaField)), uint8(next(own, confidenceField))
	}
	return bit
}

// tellers gives unpacked claims their tellers.
func (c *Cursor) tellers(claims []Claim) (ok bool) {
	for claims = c.roll.give(claims); len(claims) > 0; claims = c.roll.give(claims) {
		if c.teller(uint64(claims[0].Stamp.Era>>32)) == nil {
			return false
		}
	}
	return true
}

// give returns the claims from the first whose teller has not been looked up, or not since the last sweep.
func (all *roll) give(claims []Claim) (rest []Claim) {
	inUse := record.InUse()
	for i := range claims {
		c := &claims[i]
		if c.Teller = inUse.At(all.index(uint64(c.Stamp.Era >> 32))); c.Teller == nil {
			return claims[i:]
		}
	}
	return nil
}

// fill turns unpacked numbers into what they stand for. It notes each claim's marks, and returns them together.
func fill(moulds []mould, claims []Claim, marks *[GroupClaims]uint16) (all uint16) {
	for i := range claims {
		c := &claims[i]
		m := &moulds[uint32(c.Stamp.Era)]
		marks[i&(GroupClaims-1)] = m.marks
		all |= m.marks
		latest := m.latest + int32(unzigzag(uint64(uint32(c.Stamp.Latest))))
		c.Stamp.Era = m.era
		c.Stamp.Latest = latest
		c.Stamp.Earliest = (latest-c.Stamp.Earliest)&m.bounded | m.earliest
		c.Reading = m.reading + int64(latest)*m.perTick + unzigzag(uint64(c.Reading))*m.unit
		c.Value.Text = m.text
		c.Value.Mant ^= m.sign
		c.Value.Exp = m.exp
		c.Value.Kind = m.kind
		c.Lineage = m.lineage
		c.Marks = 0
		c.HomeOnly = m.marks&isHomeOnly != 0
		if c.Extra != nil || c.Ref != "" || c.Until != 0 { // a pointer is dear to write during a collection
			c.Extra, c.Ref, c.Until = nil, "", 0
		}
	}
	return all
}
