// Package inventory is a network's signed word on what it held at some time. It
// is pure. An inventory proves itself, so a relay or a drive can carry it.
package inventory

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/platform/trust"
)

// purpose names the format, and keeps its signature from being taken for another.
const purpose = "inventory 1"

// A Scope says which logs an inventory lists.
type Scope uint8

// The scopes. One that leaves the network lists nothing that is withheld from those for whom it is made.
const (
	Own       Scope = iota // the network's own shared logs
	Shared                 // the shared logs of every origin
	Whole                  // every log; it never leaves the network
	Entrusted              // Own, for the members that are given some restricted kind
)

// Has reports whether a log is in this scope of a network.
func (s Scope) Has(network string, log frontier.Log) bool {
	home := log.Origin == network
	return log.Lane.Shared() && (home || s == Shared || s == Whole) || home && s == Whole
}

// A Subject is whose inventory, and of what.
type Subject struct {
	_       struct{} `cbor:",toarray"`
	Network string
	Scope   Scope
}

// A Head is an inventory's time, on its network's timeline, and its signature.
type Head struct {
	_         struct{} `cbor:",toarray"`
	Era       record.Era
	MS        int64
	Key       trust.KeyID
	Signature []byte
}

// Point returns the time before which all that was saved is listed.
func (h Head) Point() watermark.Point { return watermark.Point{Era: h.Era, MS: h.MS} }

// An Inventory lists spans that a network held. They include every record in
// its scope that the network itself had saved before the head's time, but for
// the partitions that have a Silence. It is never changed once built.
type Inventory struct {
	_       struct{} `cbor:",toarray"`
	Subject Subject
	Head    Head
	Spans   []frontier.Span // newest life first
}

func compareSpans(a, b frontier.Span) int {
	return cmp.Or(frontier.CompareLogs(a.Log, b.Log), cmp.Compare(a.Log.Partition, b.Log.Partition), cmp.Compare(a.Range.From, b.Range.From))
}

// Sign returns the inventory of spans that were read from a majority after a time. It keeps the slice.
func Sign(by block.Signer, of Subject, era record.Era, ms int64, spans []frontier.Span) *Inventory {
	slices.SortFunc(spans, compareSpans)
	v := &Inventory{Subject: of, Head: Head{Era: era, MS: ms, Key: by.KeyID()}, Spans: spans}
	v.Head.Signature = by.Sign(purpose, v.text())
	return v
}

// text is what is signed: the network, the scope, the era and its milliseconds,
// and the SHA-256 of the spans' CBOR end to end, each on its own line.
func (v *Inventory) text() []byte {
	h := sha256.New()
	for _, span := range v.Spans {
		h.Write(wire.MustMarshal(span))
	}
	return fmt.Appendf(nil, "%s\n%d\n%016x %d\n%x\n", v.Subject.Network, v.Subject.Scope, uint64(v.Head.Era), v.Head.MS, h.Sum(nil))
}

// Documents is what a node's documents say of each network's keys and revocations.
type Documents interface {
	Home() string
	Verify(network string, key trust.KeyID, purpose string, msg, sig []byte) error
	StolenFrom(network string, key trust.KeyID) (node string, stolen bool)
	StolenKeys(network string) []trust.PublicKey
	OpenlyRevoked(network string) []string
	OverBudget(network string) bool
}

// Verify checks that a store of the network signed exactly this. Unlike a seal,
// an inventory can be made again, so one by a stolen key is refused. That of home's own backup cannot.
func (v *Inventory) Verify(keys Documents) error {
	of := v.Subject
	err := keys.Verify(of.Network, v.Head.Key, purpose, v.text(), v.Head.Signature)
	if node, stolen := keys.StolenFrom(of.Network, v.Head.Key); err == nil && stolen && (of.Scope != Whole || of.Network != keys.Home()) {
		err = fmt.Errorf("the key of %s was stolen", node)
	}
	for i := 0; err == nil && i < len(v.Spans); i++ {
		if s := v.Spans[i]; !s.Valid() || !of.Scope.Has(of.Network, s.Log) || i > 0 && compareSpans(v.Spans[i-1], s) >= 0 {
			err = fmt.Errorf("%.120q is out of place", s)
		}
	}
	if err != nil {
		return fmt.Errorf("inventory of %.70q: %w", of.Network, err)
	}
	return nil
}

// Held is a set of positions in any logs.
type Held map[frontier.Log]frontier.Ranges

// Add puts spans into the set.
func (h Held) Add(spans ...frontier.Span) {
	for _, s := range spans {
		h[s.Log] = h[s.Log].Plus(s.Range)
	}
}

// Lacks returns the parts of spans that are not in the set.
func (h Held) Lacks(spans []frontier.Span) (out []frontier.Span) {
	for _, s := range spans {
		out = append(out, h[s.Log].Lacks(s.Range).Spans(s.Log)...)
	}
	return out
}

// ByPartition groups spans, keeping their order.
func ByPartition(spans []frontier.Span) (groups [record.Partitions][]frontier.Span) {
	for _, s := range spans {
		groups[s.Log.Partition] = append(groups[s.Log.Partition], s)
	}
	return groups
}
