// Package check judges a drill from outside. It sees only what clients sent,
// what they were told, and what the networks answer. It borrows plain types from
// the product but none of its logic, so that one mistake cannot hide another.
package check

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/model/record"
)

// An Observation is everything about a report that must reach every network unchanged.
type Observation struct {
	Network, Authority, Level, Source, Boot string
	Seq                                     uint64
	Thing, Attribute                        string
	Value                                   record.Value
	ObservedAt                              int64 // the device's clock, in Unix microseconds
	Confidence                              uint8
	Extra                                   record.Extra
}

// A Sum is the size and checksum of a bag of observations, in any order. A
// second copy changes it, as does any change to a field.
type Sum struct {
	_         struct{} `cbor:",toarray"`
	Count     int64
	High, Low uint64
}

func (s *Sum) add(t Sum) { s.Count, s.High, s.Low = s.Count+t.Count, s.High+t.High, s.Low+t.Low }

func (o *Observation) sum() Sum {
	var buf [512]byte
	b := buf[:0]
	for _, n := range [...]uint64{
		o.Seq, uint64(o.ObservedAt), uint64(o.Value.Mant),
		uint64(uint16(o.Value.Exp))<<16 | uint64(o.Value.Kind)<<8 | uint64(o.Confidence),
	} {
		b = binary.LittleEndian.AppendUint64(b, n)
	}
	e := &o.Extra
	for _, s := range [...]*string{
		&o.Network, &o.Authority, &o.Level, &o.Source, &o.Boot, &o.Thing, &o.Attribute, &o.Value.Text,
		&e.Note, &e.Location, &e.Cites, &e.Bulletin, &e.Repeats, &e.Ruling, &e.Unknown,
	} {
		b = append(binary.AppendUvarint(b, uint64(len(*s))), *s...)
	}
	h := xxh3.Hash128(b)
	return Sum{Count: 1, High: h.Hi, Low: h.Lo}
}

// A Tally sums observations by origin network and, to say where two differ, by partition.
type Tally map[string]*[record.Partitions]Sum

func (t Tally) of(origin string) *[record.Partitions]Sum {
	if t[origin] == nil {
		t[origin] = new([record.Partitions]Sum)
	}
	return t[origin]
}

func partitionOf(thing string) byte { return sha256.Sum256([]byte(thing))[0] }

// Add counts one observation.
func (t Tally) Add(o *Observation) { t.of(o.Network)[partitionOf(o.Thing)].add(o.sum()) }

// Merge counts everything that u has counted.
func (t Tally) Merge(u Tally) {
	for origin, sums := range u {
		into := t.of(origin)
		for p := range sums {
			into[p].add(sums[p])
		}
	}
}

// Count returns the number of observations from one origin.
func (t Tally) Count(origin string) (n int64) {
	for _, s := range t.of(origin) {
		n += s.Count
	}
	return n
}

// Compare says how what a network holds differs from what clients were told was saved.
func Compare(told, held Tally) (problems []string) {
	for origin := range held {
		told.of(origin)
	}
	for _, origin := range slices.Sorted(maps.Keys(told)) {
		var lost, extra int64
		var altered, wrong []int
		for p, want := range told[origin] {
			got := held.of(origin)[p]
			if got != want {
				wrong = append(wrong, p)
			}
			lost, extra = lost+max(0, want.Count-got.Count), extra+max(0, got.Count-want.Count)
			if got != want && got.Count == want.Count {
				altered = append(altered, p)
			}
		}
		for _, kind := range []struct {
			n    int64
			what string
		}{{lost, "lost"}, {extra, "doubled or invented"}, {int64(len(altered)), "altered"}} {
			if kind.n > 0 {
				problems = append(problems, fmt.Sprintf("at least %d of %s's observations %s (%d partitions differ, first %v)",
					kind.n, origin, kind.what, len(wrong), wrong[:min(len(wrong), 8)]))
			}
		}
	}
	return problems
}
