package record

import (
	"crypto/sha256"
	"encoding/binary"
)

// A Likeness is a digest of what a report or telling says, and of who says it: all that a summary tells of it but its time.
// With a time it takes the place of an ID in a ruling, whose author had only the summary.
type Likeness [12]byte

// LikenessOf returns the first bytes of the SHA-256 of "entente likeness 1\n", network, source, witness, authority, level, bulletin,
// value, confidence and era, each written as for an ID.
func LikenessOf(network, source, witness, authority, level, bulletin string, value Value, confidence uint8, era Era) Likeness {
	var buf [256]byte
	b := append(buf[:0], "entente likeness 1\n"...)
	for _, s := range [...]string{network, source, witness, authority, level, bulletin} {
		b = appendText(b, s)
	}
	sum := sha256.Sum256(binary.AppendUvarint(append(value.appendTo(b), Percent(confidence)), uint64(era)))
	return Likeness(sum[:len(Likeness{})])
}

// Until returns the name of every such claim whose latest bound is at most some ticks.
func (l Likeness) Until(ticks int32) ID {
	return ID(binary.BigEndian.AppendUint32(l[:], uint32(ticks)))
}

// Likeness undoes Until. What it gives for the ID of a record is like no claim.
func (id ID) Likeness() (_ Likeness, until int32) {
	return Likeness(id[:]), int32(binary.BigEndian.Uint32(id[len(Likeness{}):]))
}
