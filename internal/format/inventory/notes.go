package inventory

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sharing"
)

// An inventory that others may pass on lists notes: spans of lives that no store has. They are under its
// signature, and a reader that took one for records would wait for them, and so claim nothing.
const (
	silenceLife frontier.Life = iota
	revocationLife
	sharedRevocationLife
	theftLife
	omissionLife
	partialLife // which only release 0.4.0 and earlier ones write, and which says nothing
)

// notesOrigin is the origin of the notes in an inventory of the Shared scope. It is no network's name.
const notesOrigin = "#"

// Silence returns the note that nothing is said of a partition.
func Silence(network string, p record.Partition) frontier.Span {
	return frontier.Span{Log: frontier.Log{Origin: network, Life: silenceLife, Partition: p}, Range: frontier.Range{To: 1}}
}

// Revocations returns the notes that bind an inventory to its network's revocations: one for each name that it has revoked in the open
// and, in the Shared scope, for each key that it has retired as stolen. A note's position is 47 bits of the SHA-256 of the name or key.
func Revocations(state Documents, of Subject) (notes []frontier.Span) {
	note := func(log frontier.Log, what []byte) {
		sum := sha256.Sum256(what)
		at := binary.BigEndian.Uint64(sum[:]) >> 17
		notes = append(notes, frontier.Span{Log: log, Range: frontier.Range{From: at, To: at + 1}})
	}
	log := frontier.Log{Origin: of.Network, Life: revocationLife}
	if of.Scope == Shared {
		log = frontier.Log{Origin: notesOrigin, Life: sharedRevocationLife}
		for _, key := range state.StolenKeys(of.Network) {
			note(frontier.Log{Origin: notesOrigin, Life: theftLife}, key[:])
		}
	}
	for _, name := range state.OpenlyRevoked(of.Network) {
		note(log, []byte(name))
	}
	slices.SortFunc(notes, compareSpans)
	return slices.Compact(notes)
}

// LacksRevocations reports whether the inventory notes one that state does not hold. Those of a network that is over its budget do not count.
func (v *Inventory) LacksRevocations(state Documents) bool {
	held := Revocations(state, v.Subject)
	return !state.OverBudget(v.Subject.Network) && slices.ContainsFunc(v.Spans, func(s frontier.Span) bool {
		if s.Log.Origin != notesOrigin && (s.Log.Life != revocationLife || v.Subject.Scope != Own) {
			return false
		}
		_, found := slices.BinarySearchFunc(held, s, compareSpans)
		return !found
	})
}

// ErrWithheld is why the time of a genuine inventory that LacksRevocations is no import point.
var ErrWithheld = errors.New("it came without a revocation that it names")

// Partitions returns the records that are listed of each partition, and those of which nothing is said to a reader.
func (v *Inventory) Partitions(rules *sharing.Rules, reader string) (listed [record.Partitions][]frontier.Span, silent [record.Partitions]bool) {
	for _, s := range v.For(rules, reader) {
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
