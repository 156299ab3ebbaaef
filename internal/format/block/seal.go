package block

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/mod/sumdb/tlog"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/platform/trust"
)

// A purpose keeps a seal from being taken for any other signature.
const (
	treePurpose   = "block seal 1"
	packedPurpose = "block seal 2"
	jointPurpose  = "block seal 3"
)

// A Seal is a signature, by any store of the origin, over a span and the root of
// an RFC 6962 Merkle tree. Each leaf is all the span's rows about one thing, in
// canonical order. The tree does not depend on the packing, so a block can be repacked.
type Seal struct {
	Digest
	Key       trust.KeyID
	Signature []byte
	// Packed, which makes it a seal of version 2, is the SHA-256 of the body as its origin packed
	// it. It is signed too, so that body can be checked without its tree. See journal/packed-seals.md.
	Packed []byte
	// Joint makes it a seal of version 3, which has no Packed. See journal/joint-seals.md.
	Joint *Joint
}

// fields returns the members of the seal's CBOR array. Version 2 lacks the last, and version 1 the last two.
func (s *Seal) fields() []any {
	return []any{&s.Things, &s.Root, &s.Key, &s.Signature, &s.Packed, &s.Joint}
}

const fewestFields = 4

// MarshalCBOR implements cbor.Marshaler.
func (s *Seal) MarshalCBOR() ([]byte, error) {
	fields := s.fields()
	if s.Joint == nil {
		fields = fields[:fewestFields+min(len(s.Packed), 1)]
	}
	return wire.Marshal(fields)
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (s *Seal) UnmarshalCBOR(b []byte) error {
	var members []cbor.RawMessage
	err, fields := wire.Unmarshal(b, &members), s.fields()
	if len(members) < fewestFields || len(members) > len(fields) {
		return errors.Join(errors.New("a seal is malformed, or of a later version"), err)
	}
	for i, member := range members {
		err = errors.Join(err, wire.Unmarshal(member, fields[i]))
	}
	return err
}

// Bare returns the seal without what a receiver of its block will compute anyway.
func (s *Seal) Bare() *Seal {
	if s == nil || len(s.Packed) > 0 {
		return s
	}
	return &Seal{Key: s.Key, Signature: s.Signature, Joint: s.Joint}
}

// covers reports whether the seal names exactly these packed bytes.
func (s *Seal) covers(body []byte) bool {
	return s != nil && len(s.Packed) > 0 && bytes.Equal(s.Packed, hashOf(body))
}

func hashOf(body []byte) []byte { return new(sha256.Sum256(body))[:] }

// A Digest is what a seal says of its records.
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

// Checkpoint returns the signed text of version 1: the log, the range, the number of leaves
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
	if s.Joint != nil && (len(s.Packed) > 0 || s.Joint.check(s.Checkpoint(span)) != nil) {
		return errors.New("the block is not among those that were signed together")
	}
	purpose, text := s.signed(span)
	return s.Joint.verify(&signature{keys, s.Key, span.Log.Origin, purpose, string(text), string(s.Signature)})
}

// signed returns what the signature is over. Version 2 adds a line, with Packed in base64.
func (s *Seal) signed(span frontier.Span) (purpose string, text []byte) {
	if s.Joint != nil {
		return jointPurpose, s.Joint.text(span.Log.Origin)
	}
	if len(s.Packed) == 0 {
		return treePurpose, s.Checkpoint(span)
	}
	return packedPurpose, append(base64.StdEncoding.AppendEncode(s.Checkpoint(span), s.Packed), '\n')
}

// Digest returns what a seal on the set would say.
func (s Set) Digest() Digest {
	var t tree
	for run := range s.Each {
		t.add(run)
	}
	return t.digest()
}

// Sign returns a seal on the set, however it is packed.
func (s Set) Sign(by Signer) *Seal { return s.sign(by, nil) }

// SignPacked returns a seal that also covers the body that Pack made of the set.
func (s Set) SignPacked(by Signer, body []byte) *Seal { return s.sign(by, hashOf(body)) }

func (s Set) sign(by Signer, packed []byte) *Seal {
	seal := &Seal{Digest: s.Digest(), Key: by.KeyID(), Packed: packed}
	seal.Signature = by.Sign(seal.signed(s.Span))
	return seal
}
