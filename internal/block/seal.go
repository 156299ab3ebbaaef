package block

import (
	"errors"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"entente/internal/frontier"
	"entente/internal/record"
	"entente/internal/trust"
)

// purpose keeps a seal from being taken for any other signature.
const purpose = "block seal 1"

// A Seal is a signature, by any store of the origin, over a span and the root of
// an RFC 6962 Merkle tree. Each leaf is all the span's rows about one thing, in
// canonical order. The packing is not covered, so a block can be repacked.
type Seal struct {
	_         struct{} `cbor:",toarray"`
	Things    int64
	Root      []byte // may be left out on a link, as the receiver computes it anyway
	Key       trust.KeyID
	Signature []byte
}

// A Signer is a store's key.
type Signer interface {
	KeyID() trust.KeyID
	Sign(purpose string, msg []byte) []byte
}

// A Verifier knows which keys each network has given its stores.
type Verifier interface {
	Verify(network string, key trust.KeyID, purpose string, msg, sig []byte) error
}

// Checkpoint returns the signed text: the log, the range, the number of leaves
// and the root in base64, each on its own line.
func (s *Seal) Checkpoint(span frontier.Span) []byte {
	var root tlog.Hash
	copy(root[:], s.Root)
	return fmt.Appendf(nil, "%s\n%d-%d\n%d\n%s\n", span.Log, span.Range.From, span.Range.To, s.Things, root)
}

// Verify checks the signature, but not that any records have this root.
func (s *Seal) Verify(span frontier.Span, keys Verifier) error {
	if s == nil || len(s.Root) != tlog.HashSize {
		return errors.New("no seal")
	}
	return keys.Verify(span.Log.Origin, s.Key, purpose, s.Checkpoint(span), s.Signature)
}

// Unsigned returns the set's seal with no signature.
func (s Set) Unsigned() *Seal {
	var t tree
	for run := range s.Each {
		t.add(run)
	}
	return &Seal{Things: t.leaves, Root: t.root()}
}

// Sign returns the set's seal.
func (s Set) Sign(by Signer) *Seal {
	seal := s.Unsigned()
	seal.Key, seal.Signature = by.KeyID(), by.Sign(purpose, seal.Checkpoint(s.Span))
	return seal
}

// A tree is a Merkle tree in the storage order of package tlog. Its reader
// cannot fail, so neither can tlog's functions over it.
type tree struct {
	hashes []tlog.Hash
	leaves int64
	rows   []byte
}

func (t *tree) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	out := make([]tlog.Hash, len(indexes))
	for i, at := range indexes {
		out[i] = t.hashes[at]
	}
	return out, nil
}

func (t *tree) add(run []record.Record) {
	t.rows = record.AppendRows(t.rows[:0], run)
	hashes, _ := tlog.StoredHashes(t.leaves, t.rows, t)
	t.hashes, t.leaves = append(t.hashes, hashes...), t.leaves+1
}

func (t *tree) root() []byte {
	root, _ := tlog.TreeHash(t.leaves, t)
	return root[:]
}
