package trust

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"

	"filippo.io/age"
	"filippo.io/age/agessh"
	"golang.org/x/crypto/ssh"
)

// MaxRecipients bounds the keys that one message is encrypted to. age reads no more than 1,024.
const MaxRecipients = 1000

// ErrNotRecipient means that a message was encrypted to other keys. Try another.
var ErrNotRecipient = errors.New("it is encrypted to other keys")

// Encrypt returns an age file, with ssh-ed25519 recipients, that the holder of any of the keys can decrypt.
func Encrypt(message []byte, to []PublicKey) ([]byte, error) {
	var recipients []age.Recipient
	for _, key := range to[:min(len(to), MaxRecipients)] {
		public, _ := ssh.NewPublicKey(ed25519.PublicKey(key[:])) // fails only on a key of another size
		recipient, err := agessh.NewEd25519Recipient(public)
		if err != nil {
			return nil, fmt.Errorf("encrypt to key %s: %w", key.ID(), err)
		}
		recipients = append(recipients, recipient)
	}
	var out bytes.Buffer
	w, err := age.Encrypt(&out, recipients...)
	if err != nil {
		return nil, err
	}
	_, err = w.Write(message)
	err = errors.Join(err, w.Close())
	return out.Bytes(), err
}

// A Keyring is private keys, any of which may decrypt a message.
type Keyring []ed25519.PrivateKey

// Keyring returns a ring with this one key.
func (k *keyholder) Keyring() Keyring { return Keyring{k.key} }

// With returns the ring with the key of a PrivatePEM added.
func (r Keyring) With(privatePEM []byte) (Keyring, error) {
	key, err := decodeKey(privatePEM)
	if err != nil {
		return r, err
	}
	return append(r, key), nil
}

// Decrypt returns the message that Encrypt was given.
func (r Keyring) Decrypt(encrypted []byte) ([]byte, error) {
	var identities []age.Identity
	for _, key := range r {
		identity, err := agessh.NewEd25519Identity(key)
		if err != nil {
			return nil, err
		}
		identities = append(identities, identity)
	}
	message, err := age.Decrypt(bytes.NewReader(encrypted), identities...)
	if _, none := errors.AsType[*age.NoIdentityMatchError](err); none {
		return nil, ErrNotRecipient
	} else if err != nil {
		return nil, err
	}
	return io.ReadAll(message)
}
