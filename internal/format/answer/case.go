package answer

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

// A CaseID names an escalated fact. It rests on nothing but the fact's name, so
// it is the same in every network, and again when a case is reopened.
type CaseID uint64

// CaseID returns the first eight bytes of the SHA-256 of "entente case 1\n", the
// length of the thing as a uvarint, the thing and the attribute.
func (k Key) CaseID() CaseID {
	var buf [128]byte
	b := binary.AppendUvarint(append(buf[:0], "entente case 1\n"...), uint64(len(k.Thing)))
	sum := sha256.Sum256(append(append(b, k.Thing...), k.Attribute...))
	return CaseID(binary.BigEndian.Uint64(sum[:]))
}

// String returns the id as 16 hexadecimal digits.
func (id CaseID) String() string { return fmt.Sprintf("%016x", uint64(id)) }
