package inventory

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"entente/internal/charter"
	"entente/internal/frontier"
	"entente/internal/record"
)

// An inventory that goes through relays may list notes: spans of lives that no store has. They are
// under its signature, and a reader that took one for records would wait for them, and so claim nothing.
const (
	silenceLife frontier.Life = iota
	revocationLife
)

// Silence returns the note that nothing is said of a partition.
func Silence(network string, p record.Partition) frontier.Span {
	return frontier.Span{Log: frontier.Log{Origin: network, Life: silenceLife, Partition: p}, Range: frontier.Range{To: 1}}
}

// Revocations returns a note for each name that a network has revoked in the open. Its position is 47 bits of the name's SHA-256.
func Revocations(state *charter.State, network string) (notes []frontier.Span) {
	for _, name := range state.OpenlyRevoked(network) {
		sum := sha256.Sum256([]byte(name))
		at := binary.BigEndian.Uint64(sum[:]) >> 17
		notes = append(notes, frontier.Span{Log: frontier.Log{Origin: network, Life: revocationLife}, Range: frontier.Range{From: at, To: at + 1}})
	}
	slices.SortFunc(notes, compareSpans)
	return slices.Compact(notes)
}

// LacksRevocations reports whether the inventory notes one that state does not hold. Those of an overdrawn network do not count.
func (v *Inventory) LacksRevocations(state *charter.State) bool {
	held := Revocations(state, v.Subject.Network)
	return !slices.Contains(state.Overdrawn(), v.Subject.Network) && slices.ContainsFunc(v.Spans, func(s frontier.Span) bool {
		if s.Log.Life != revocationLife {
			return false
		}
		_, found := slices.BinarySearchFunc(held, s, compareSpans)
		return !found
	})
}

// Partitions returns the records that are listed of each partition, and those of which nothing is said.
func (v *Inventory) Partitions() (listed [record.Partitions][]frontier.Span, silent [record.Partitions]bool) {
	for _, s := range v.Spans {
		switch p := s.Log.Partition; s.Log.Life {
		case silenceLife:
			silent[p] = true
		case revocationLife:
		default:
			listed[p] = append(listed[p], s)
		}
	}
	return listed, silent
}
