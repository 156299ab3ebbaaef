// Package trust is keys and what they sign: a network's root, its nodes'
// credentials, bearer tokens and TLS. Trust rests on pinned keys and signed
// rotation. Nothing here expires or reads a clock.
package trust

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"golang.org/x/mod/sumdb/note"
)

// A PublicKey is an Ed25519 public key.
type PublicKey [ed25519.PublicKeySize]byte

// A KeyID is the first eight bytes of a PublicKey's SHA-256. It finds a key
// among those that one network certified, and proves nothing by itself.
type KeyID [8]byte

// String returns the KeyID in hexadecimal.
func (id KeyID) String() string { return hex.EncodeToString(id[:]) }

// ID returns the key's KeyID.
func (k PublicKey) ID() KeyID {
	sum := sha256.Sum256(k[:])
	return KeyID(sum[:])
}

// Verify reports whether sig is what Identity.Sign gives for this key.
func (k PublicKey) Verify(purpose string, msg, sig []byte) bool {
	return ed25519.Verify(k[:], separated(purpose, msg), sig)
}

// MarshalText writes the key in base64.
func (k PublicKey) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, k[:]), nil
}

// UnmarshalText reads the key from base64.
func (k *PublicKey) UnmarshalText(text []byte) error { return decodeExactly(k[:], text) }

func decodeExactly(into, text []byte) error {
	b, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil || len(b) != len(into) {
		return fmt.Errorf("%.50q is not %d bytes in base64", text, len(into))
	}
	copy(into, b)
	return nil
}

// separated is what is really signed. No document, certificate or TLS
// handshake starts this way, so one key can serve them all.
func separated(purpose string, msg []byte) []byte {
	return append([]byte("entente signature 1\n"+purpose+"\n"), msg...)
}

// A NamedKey is a network's name and one of its keys. Its text is a verifier
// key of the C2SP signed-note format.
type NamedKey struct {
	Network string
	Key     PublicKey
}

// An Anchor is a network's name and its first root key. It is what a treaty
// pins, and it stays the same however often the root is rotated.
type Anchor = NamedKey

// String returns the verifier key.
func (n NamedKey) String() string {
	text, _ := note.NewEd25519VerifierKey(n.Network, n.Key[:]) // fails only on a key of another size
	return text
}

// ParseKey reads what NamedKey.String wrote.
func ParseKey(text string) (NamedKey, error) {
	if parts := strings.SplitN(text, "+", 3); len(parts) == 3 && CheckName(parts[0]) == nil {
		var tagged [1 + ed25519.PublicKeySize]byte
		err := decodeExactly(tagged[:], []byte(parts[2]))
		if n := (NamedKey{parts[0], PublicKey(tagged[1:])}); err == nil && n.String() == text {
			return n, nil
		}
	}
	return NamedKey{}, fmt.Errorf("%.100q is not a public key: want NETWORK+HASH+KEY, exactly as its owner gave it", text)
}

var namePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]{0,62}$`)

// CheckName says why a network or node may not have this name. Names appear in
// paths, URLs and signature lines.
func CheckName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%.70q is not a name: want 1 to 63 lower-case letters, digits, - or _, starting with a letter or digit", name)
	}
	return nil
}

// NewKey returns a fresh private key.
func NewKey() ed25519.PrivateKey {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		panic(err) // the system's generator never fails
	}
	return key
}

func publicOf(key ed25519.PrivateKey) PublicKey { return PublicKey(key.Public().(ed25519.PublicKey)) }

// encodeKey writes a key that this package made as PKCS #8 in PEM.
func encodeKey(key any) []byte {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		panic(err)
	}
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})
}

func decodeKey(text []byte) (ed25519.PrivateKey, error) {
	block, _ := pem.Decode(text)
	if block == nil {
		return nil, errors.New("private key is not in PEM")
	}
	key, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("read private key: %w", err)
	}
	if key, ok := key.(ed25519.PrivateKey); ok {
		return key, nil
	}
	return nil, errors.New("private key is not Ed25519")
}
