package block

import (
	"errors"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"entente/internal/frontier"
	"entente/internal/trust"
)

// purpose keeps a seal from being taken for any other signature.
const purpose = "block seal 1"

// A Seal is a signature, by any store of the origin, over a span and the root of
// an RFC 6962 Merkle tree. Each leaf is all the span's rows about one thing, in
// canonical order. The packing is not covered, so a block can be repacked.
type Seal struct {
	_ struct{} `cbor:",toarray"`
	Digest
	Key       trust.KeyID
	Signature []byte
}

// A Digest is what a seal says of its records. It may be left out on a link, as
// the receiver computes it anyway.
type Digest struct {
	Things int64
	Root   []byte
}

// A Head is a block without its records.
type Head struct {
	Span frontier.Span
	Seal *Seal
}

// Head returns the block's head.
func (b *Block) Head() Head { return Head{b.Span, b.Seal} }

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
func (d Digest) Checkpoint(span frontier.Span) []byte {
	var root tlog.Hash
	copy(root[:], d.Root)
	return fmt.Appendf(nil, "%s\n%d-%d\n%d\n%s\n", span.Log, span.Range.From, span.Range.To, d.Things, root)
}

// Verify checks the signature, but not that any records have this root.
func (s *Seal) Verify(span frontier.Span, keys Verifier) error {
	if s == nil || len(s.Root) != tlog.HashSize {
		return errors.New("no seal")
	}
	return keys.Verify(span.Log.Origin, s.Key, purpose, s.Checkpoint(span), s.Signature)
}

// Digest returns what a seal on the set would say.
func (s Set) Digest() Digest {
	var t tree
	for run := range s.Each {
		t.add(run)
	}
	return t.digest()
}

// Sign returns the set's seal.
func (s Set) Sign(by Signer) *Seal {
	d := s.Digest()
	return &Seal{Digest: d, Key: by.KeyID(), Signature: by.Sign(purpose, d.Checkpoint(s.Span))}
}
