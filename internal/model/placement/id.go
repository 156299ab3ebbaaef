package placement

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"

	"example.org/entente/internal/base/wire"
)

// An ID names a placement, and orders placements as strings are ordered. The empty ID is no map's.
//
// The ID of a map that the root has signed is one big-endian word: its version, then a digest, since two copies of
// a network's folder can each sign a map of one version. That of a Repair adds a second word: its number, then a digest.
// So a repair outranks the root's map from which it descends, and every later map of the root outranks the repair.
type ID string

const (
	wordBytes  = 8
	digestBits = 40
)

// MaxVersion is the highest version, and the highest number of a repair, that an ID holds.
const MaxVersion = 1<<(64-digestBits) - 1

// IDFromWord returns the ID that is stored and sent as an integer.
func IDFromWord(w uint64) ID {
	if w == 0 {
		return ""
	}
	return ID(binary.BigEndian.AppendUint64(make([]byte, 0, wordBytes), w))
}

func wordOf(count int, hash []byte) ID {
	return IDFromWord(uint64(count)<<digestBits | binary.BigEndian.Uint64(hash)>>(64-digestBits))
}

// word returns one of the ID's two words, or 0 if it has none there.
func (id ID) word(i int) uint64 {
	if len(id) < (i+1)*wordBytes {
		return 0
	}
	return binary.BigEndian.Uint64([]byte(id[i*wordBytes:]))
}

// Identify sets the ID of a map for the root to sign. The digest covers only where the partitions are, so
// a partner's map, which has only names, has the same.
func (m *Map) Identify() {
	h := sha256.New()
	for _, stores := range m.Partitions {
		fmt.Fprintf(h, "%q\n", stores)
	}
	for _, store := range m.Stores {
		fmt.Fprintf(h, "%q\n", store.Name)
	}
	m.ID = wordOf(m.Version, h.Sum(nil))
}

// MakeID is the inverse of Version and Digest. It reports whether they could be a map's.
func MakeID(version int, digest string) (ID, bool) {
	rest, err := strconv.ParseUint(digest, 16, digestBits)
	return IDFromWord(uint64(version)<<digestBits | rest), err == nil && 0 < version && version <= MaxVersion
}

// Version returns the version of the root's map.
func (id ID) Version() int { return int(id.word(0) >> digestBits) }

// Digest returns the digest of the root's map, in hexadecimal.
func (id ID) Digest() string { return digestOf(id.word(0)) }

func digestOf(word uint64) string { return fmt.Sprintf("%010x", word&(1<<digestBits-1)) }

// Repair returns the number of the repair, or 0 for a map that the root has signed.
func (id ID) Repair() int { return int(id.word(1) >> digestBits) }

// Root returns the ID of the root's map from which this one descends, or else this one.
func (id ID) Root() ID { return id[:min(len(id), wordBytes)] }

func (id ID) String() string {
	if id.Repair() > 0 {
		return fmt.Sprintf("%s+%d-%s", id.Root(), id.Repair(), digestOf(id.word(1)))
	}
	return fmt.Sprintf("%d-%s", id.Version(), id.Digest())
}

var errBadID = errors.New("malformed ID of a map")

// MarshalCBOR encodes one word as an integer, and two as an array.
func (id ID) MarshalCBOR() ([]byte, error) {
	if id.Repair() > 0 {
		return wire.Marshal([2]uint64{id.word(0), id.word(1)})
	}
	return wire.Marshal(id.word(0))
}

// UnmarshalCBOR is the inverse of MarshalCBOR.
func (id *ID) UnmarshalCBOR(b []byte) (err error) {
	const arrayOfTwo = 0x82
	var words [2]uint64
	if len(b) > 0 && b[0] == arrayOfTwo {
		err = wire.Unmarshal(b, &words)
	} else {
		err = wire.Unmarshal(b, &words[0])
	}
	*id = IDFromWord(words[0]) + IDFromWord(words[1])
	return err
}

// MarshalText encodes the ID in hexadecimal, for a document.
func (id ID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, []byte(id)), nil }

// UnmarshalText is the inverse of MarshalText.
func (id *ID) UnmarshalText(text []byte) error {
	b, err := hex.AppendDecode(nil, text)
	if err != nil || len(b)%wordBytes != 0 || len(b) > 2*wordBytes {
		return errBadID
	}
	*id = ID(b)
	return nil
}
