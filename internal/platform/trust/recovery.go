package trust

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/x509"
	"encoding/pem"
	"errors"
)

// An Escrow is part of a Rotation. It holds the new root's private key and the certificate authority's, encrypted to a recovery key.
//
// The recovery key signs nothing. Whoever has it gets the root key back, and rotates as that root. So there is one chain of
// roots, with one rule for rivals, and a release that knows no escrow follows it.
type Escrow struct {
	To   PublicKey `json:"to"`
	Keys []byte    `json:"keys"` // an age file of keys in PEM
}

// Escrowing returns the root as it is, but for putting its successor in escrow, with some more keys in PEM.
func (r *Root) Escrowing(to PublicKey, more []byte) (*Root, error) {
	if _, err := Encrypt(nil, []PublicKey{to}); err != nil {
		return nil, err
	}
	with := *r
	with.escrow = func(next []byte) *Escrow {
		keys, _ := Encrypt(append(next, more...), []PublicKey{to}) // it has just worked
		return &Escrow{to, keys}
	}
	return &with, nil
}

// A RecoveryKey opens a network's escrows and backups.
type RecoveryKey struct {
	Anchor Anchor
	Keyring
}

// NewRecoveryKey makes one for a network.
func NewRecoveryKey(anchor Anchor) *RecoveryKey { return &RecoveryKey{anchor, Keyring{NewKey()}} }

// PublicKey returns the public half of the key.
func (k *RecoveryKey) PublicKey() PublicKey { return publicOf(k.Keyring[0]) }

// File returns the anchor on a line, and then the key in PEM. The anchor tells the network's own documents from any others.
func (k *RecoveryKey) File() []byte {
	return append([]byte(k.Anchor.String()+"\n"), encodeKey(k.Keyring[0])...)
}

// ParseRecoveryKey reads what File returned.
func ParseRecoveryKey(file []byte) (*RecoveryKey, error) {
	first, rest, _ := bytes.Cut(bytes.TrimLeft(file, "\uFEFF \r\n"), []byte("\n"))
	anchor, err := ParseKey(string(bytes.TrimSpace(first)))
	if err != nil {
		return nil, errors.New("it is not a recovery key: its first line must be the network's public key")
	}
	key, err := decodeKey(rest)
	return &RecoveryKey{anchor, Keyring{key}}, err
}

// Recovered is what was in some escrows.
type Recovered struct {
	Roots map[PublicKey][]byte // in PEM
	CA    []byte               // likewise
}

// Open returns the keys in those of the documents that are rotations of its network, with an escrow that it opens. The authority's is from the last.
func (k *RecoveryKey) Open(docs []Document) Recovered {
	found := Recovered{Roots: map[PublicKey][]byte{}}
	for _, doc := range docs {
		var r Rotation
		if c, err := openAs(doc, KindRotation, &r); err != nil || c.Anchor != k.Anchor || r.Escrow == nil {
			continue
		}
		keys, _ := k.Decrypt(r.Escrow.Keys) // it may be another recovery key's
		for block, rest := pem.Decode(keys); block != nil; block, rest = pem.Decode(rest) {
			text := pem.EncodeToMemory(block)
			if root, err := decodeKey(text); err == nil {
				found.Roots[publicOf(root)] = text
			} else {
				found.CA = text
			}
		}
	}
	return found
}

// RestoreCA returns the authority that NewCA made with this private key.
func RestoreCA(network string, privatePEM []byte) (Certificate, error) {
	if block, _ := pem.Decode(privatePEM); block != nil {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes) // nil is not of the type either
		if key, ok := parsed.(*ecdsa.PrivateKey); ok {
			return sign(firstAuthority(network), key, nil)
		}
	}
	return Certificate{}, errors.New("the escrow has no key of a certificate authority")
}
