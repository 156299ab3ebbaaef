// Package record defines an observation as stores hold it: what its source
// said, who that source is, and the stamp that says when it can have happened.
package record

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"strings"
)

// Partitions is the number of partitions, the same in every network.
const Partitions = 256

// A Partition is the share of all things whose names hash alike.
type Partition uint8

// PartitionsWhere returns, in order, the partitions that pass a test.
func PartitionsWhere(keep func(Partition) bool) (parts []Partition) {
	for p := range Partitions {
		if keep(Partition(p)) {
			parts = append(parts, Partition(p))
		}
	}
	return parts
}

// AllPartitions returns a new slice of every partition, in order.
func AllPartitions() []Partition { return PartitionsWhere(func(Partition) bool { return true }) }

// PartitionOf returns the first byte of the SHA-256 of a thing's name.
func PartitionOf(thing string) Partition {
	return Partition(sha256.Sum256([]byte(thing))[0])
}

// KindOf returns the part of a thing's name before its first slash, or "".
func KindOf(thing string) string {
	if kind, _, ok := strings.Cut(thing, "/"); ok {
		return kind
	}
	return ""
}

// NoReading is the ObservedAt of a report that came without a clock reading.
const NoReading = math.MinInt64

// A Record is one stamped observation. It never changes once written.
type Record struct {
	Thing      string
	Attribute  string
	Teller     *Teller
	Seq        uint64
	Value      Value
	ObservedAt int64 // the device's own clock, in Unix microseconds, or NoReading
	Stamp      Stamp
	Extra      *Extra // nil when every field of it would be empty
	Confidence uint8  // 1 to 100, or 0 when not given, plus Backdated: see Percent. Or Doubt
	HomeOnly   bool
}

// Extra holds the parts of a report that most reports lack.
type Extra struct {
	Note     string
	Location string // a GeoJSON geometry, as compact JSON
	Cites    string // what the report refers to or corrects, as compact JSON
	Bulletin string // the outside message that the report retells
	Repeats  string // the observation that the report retells, as compact JSON
	Ruling   string // marks a ruling; see NewRuling
	Unknown  string // fields of a later format; such a record carries no weight
	Salt     Salt   // only of a home-only report
}

// ExtraFields is the number of texts in an Extra.
const ExtraFields = 7

// HasSalt is the bit for the salt, above those of the texts, in a byte that says which parts of an Extra are present.
const HasSalt = 1 << ExtraFields

// Fields returns the texts in the order in which formats store them.
func (e *Extra) Fields() [ExtraFields]*string {
	return [...]*string{&e.Note, &e.Location, &e.Cites, &e.Bulletin, &e.Repeats, &e.Ruling, &e.Unknown}
}

// appendTo writes a byte with one bit for each field present, then those fields.
func (e *Extra) appendTo(dst []byte) []byte {
	at := len(dst)
	dst = append(dst, 0)
	if e == nil {
		return dst
	}
	for i, field := range e.Fields() {
		if *field != "" {
			dst[at] |= 1 << i
			dst = appendText(dst, *field)
		}
	}
	if e.Salt != (Salt{}) {
		dst[at] |= HasSalt
		dst = append(dst, e.Salt[:]...)
	}
	return dst
}

// Compare gives the canonical order of records from one network: by thing,
// attribute, source, boot and sequence number, then by their rows.
func Compare(a, b *Record) int {
	if c := strings.Compare(a.Thing, b.Thing); c != 0 {
		return c
	}
	if c := strings.Compare(a.Attribute, b.Attribute); c != 0 {
		return c
	}
	if a.Teller.Session != b.Teller.Session {
		return CompareTellers(a.Teller, b.Teller)
	}
	if c := cmp.Compare(a.Seq, b.Seq); c != 0 {
		return c
	}
	return compareRows(a, b)
}

// compareRows is apart so that its buffers cost nothing where numbers differ.
func compareRows(a, b *Record) int {
	var x, y [320]byte
	return bytes.Compare(AppendRow(x[:0], nil, a), AppendRow(y[:0], nil, b))
}

func appendText(dst []byte, s string) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(s))), s...)
}
