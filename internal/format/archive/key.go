package archive

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/platform/trust"
)

const keySize = 32

// newCipher returns AES-256-GCM, with a random nonce before each entry.
func newCipher(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, fmt.Errorf("the archive's key: %w", err)
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// Unlock lets Next read the entries, given a way to decrypt the label's key. A plain archive needs none.
func (a *Reader) Unlock(decrypt func([]byte) ([]byte, error)) error {
	if a.Label.Key == nil {
		return nil
	}
	key, err := decrypt(a.Label.Key)
	if err != nil {
		return fmt.Errorf("open the archive: %w", err)
	}
	a.cipher, err = newCipher(key)
	return err
}

// Readdress returns the archive as it would be if it had been encrypted to other keys.
func Readdress(r io.Reader, with trust.Keyring, to []trust.PublicKey) (io.Reader, error) {
	a, err := NewReader(r)
	if err != nil {
		return nil, err
	}
	if a.Label.Key != nil {
		key, err := with.Decrypt(a.Label.Key)
		if err != nil {
			return nil, fmt.Errorf("open the archive, which is %s: %w", a.Label, err)
		}
		if a.Label.Key, err = trust.Encrypt(key, to); err != nil {
			return nil, err
		}
	}
	var head bytes.Buffer
	err = writeHead(&head, a.Label)
	return io.MultiReader(&head, a.r), err
}

// startHash begins what the maker signs: the label without its key, which Readdress replaces, and then each entry's payload.
func (l Label) startHash() hash.Hash {
	l.Key = nil
	h := sha256.New()
	h.Write(wire.MustMarshal(l))
	return h
}

// Maker returns the store that signed the archive, which must have been read to its end.
// Whether to trust the root that certified it is for the caller to say.
func (a *Reader) Maker() (*trust.Proof, error) {
	if a.signature == nil {
		return nil, errors.New("the archive is not signed")
	}
	maker, err := trust.OpenProof(a.signature.Proof)
	switch {
	case err != nil:
		return nil, fmt.Errorf("the archive's signer: %w", err)
	case maker.Role != trust.RoleStore || maker.Anchor.Network != a.Label.Network:
		return nil, fmt.Errorf("the archive's signer is not a store of %.70q", a.Label.Network)
	case !maker.Key.Verify(purpose, a.signed.Sum(nil), a.signature.Bytes):
		return nil, fmt.Errorf("the archive is not as %s signed it", maker.Node)
	}
	return maker, nil
}
