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

// In an inventory of a network's own logs, these partitions of revocationLife tell the notes apart. Release 0.4.0 passes over
// an inventory that has any but the first, where it would wait for ever for the records of a life that it does not know.
const (
	revokedNames record.Partition = iota
	stolenKeys
	allStolenKeys // its one note says that none is left out
)

// Revocations returns the notes that bind an inventory to its network's revocations: one for each name that it has revoked in the open
// and, in the Shared scope, its Thefts. A note's position is 47 bits of the SHA-256 of the name or key.
func Revocations(state Documents, of Subject) (notes []frontier.Span) {
	log := frontier.Log{Origin: of.Network, Life: revocationLife, Partition: revokedNames}
	if of.Scope == Shared {
		log, notes = frontier.Log{Origin: notesOrigin, Life: sharedRevocationLife}, Thefts(state, of)
	}
	for _, name := range state.OpenlyRevoked(of.Network) {
		notes = append(notes, noteOf(log, []byte(name)))
	}
	return inOrder(notes)
}

// Thefts returns a note for each key that a network has retired as stolen. Outside the Shared scope, release 0.4.0 cannot read them.
func Thefts(state Documents, of Subject) (notes []frontier.Span) {
	log := frontier.Log{Origin: notesOrigin, Life: theftLife}
	if of.Scope != Shared {
		log, notes = frontier.Log{Origin: of.Network, Life: revocationLife, Partition: stolenKeys}, []frontier.Span{noMoreThefts(of.Network)}
	}
	for _, key := range state.StolenKeys(of.Network) {
		notes = append(notes, noteOf(log, key[:]))
	}
	return inOrder(notes)
}

func noMoreThefts(network string) frontier.Span {
	return frontier.Span{Log: frontier.Log{Origin: network, Life: revocationLife, Partition: allStolenKeys}, Range: frontier.Range{To: 1}}
}

func noteOf(log frontier.Log, what []byte) frontier.Span {
	sum := sha256.Sum256(what)
	at := binary.BigEndian.Uint64(sum[:]) >> 17
	return frontier.Span{Log: log, Range: frontier.Range{From: at, To: at + 1}}
}

func inOrder(notes []frontier.Span) []frontier.Span {
	slices.SortFunc(notes, compareSpans)
	return slices.Compact(notes)
}

func has(sorted []frontier.Span, note frontier.Span) bool {
	_, found := slices.BinarySearchFunc(sorted, note, compareSpans)
	return found
}

// NamesThefts reports whether the inventory has its network's Thefts. If it has not, it says nothing of stolen keys.
func (v *Inventory) NamesThefts() bool {
	return v.Subject.Scope == Shared || has(v.Spans, noMoreThefts(v.Subject.Network))
}

// LacksRevocations reports whether the inventory notes one, or a theft, that state does not hold. Those of a network that is over its budget do not count.
func (v *Inventory) LacksRevocations(state Documents) bool {
	held := inOrder(append(Revocations(state, v.Subject), Thefts(state, v.Subject)...))
	ownLogs := v.Subject.Scope == Own || v.Subject.Scope == Entrusted
	return !state.OverBudget(v.Subject.Network) && slices.ContainsFunc(v.Spans, func(s frontier.Span) bool {
		return (s.Log.Origin == notesOrigin || ownLogs && s.Log.Life == revocationLife) && !has(held, s)
	})
}

// ErrWithheld is why the time of a genuine inventory that LacksRevocations is no import point.
var ErrWithheld = errors.New("it came without a revocation that it names")

// Records returns the spans that are no notes, and whether it speaks of every partition.
func (v *Inventory) Records() (spans []frontier.Span, whole bool) {
	whole = !slices.ContainsFunc(v.Spans, func(s frontier.Span) bool { return s.Log.Life == silenceLife })
	return slices.DeleteFunc(slices.Clone(v.Spans), func(s frontier.Span) bool { return s.Log.Life <= partialLife }), whole
}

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
