package placement

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strconv"
)

// An ID names a placement, and orders placements: by version, then by digest. Two
// copies of a network's folder can each sign a map of one version. The zero ID is no map's.
type ID uint64

const digestBits = 40

// MaxVersion is the highest version that an ID holds.
const MaxVersion = 1<<(64-digestBits) - 1

// Identify sets the map's ID. The digest covers only where the partitions are, so
// a partner's map, which has only names, has the same.
func (m *Map) Identify() {
	h := sha256.New()
	for _, stores := range m.Partitions {
		fmt.Fprintf(h, "%q\n", stores)
	}
	for _, store := range m.Stores {
		fmt.Fprintf(h, "%q\n", store.Name)
	}
	m.ID = ID(m.Version)<<digestBits | ID(binary.BigEndian.Uint64(h.Sum(nil))>>(64-digestBits))
}

// MakeID is the inverse of Version and Digest. It reports whether they could be a map's.
func MakeID(version int, digest string) (ID, bool) {
	rest, err := strconv.ParseUint(digest, 16, digestBits)
	return ID(version)<<digestBits | ID(rest), err == nil && 0 < version && version <= MaxVersion
}

// Version returns the version of the map that has this ID.
func (id ID) Version() int { return int(id >> digestBits) }

// Digest returns the rest of the ID, in hexadecimal.
func (id ID) Digest() string { return fmt.Sprintf("%010x", uint64(id)&(1<<digestBits-1)) }

func (id ID) String() string { return fmt.Sprintf("%d-%s", id.Version(), id.Digest()) }
