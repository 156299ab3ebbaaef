// Package envelope keeps the gateways out of the calls between two networks' stores. A store signs
// each request, and only that store can read the answer. So a gateway that is taken over can neither
// call in a partner's name, nor learn anything by listening to a partner's call or sending it again.
//
// A request is the byte 0xFF, which begins no CBOR item, then the store's key id, a fresh X25519 key, a signature, and the body.
// The signature covers both networks' names, the call's name, the fresh key and the body. An answer that is no error is the answering
// store's own fresh key, and then the body under AES-256-CTR. Its key is the SHA-256 of the shared secret and both fresh keys.
//
// The cipher adds no frames, so a broken fetch still resumes at the byte. It hides an answer and does not prove it:
// seals, inventories and package attest do that.
package envelope

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"net/http"
	"slices"
	"strings"
	"sync"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
)

const (
	purpose = "call between networks 1"
	mark    = 0xff
	keySize = 32
)

// A Guard is one store's end of the calls between networks, both those that it makes and those that it answers.
type Guard struct {
	Identity *trust.Identity
	State    func() *metadata.State
	// AskIfOld returns nil if a partner has just proved that it runs release 0.4.0, and rpc.ErrRefused if it runs a later one. Each turn tries another way.
	AskIfOld func(ctx context.Context, partner string, turn int) error

	inquiries sync.Map // partner -> *inquiry
}

// A head goes before the body of a request.
type head struct {
	Mark      byte
	Signer    trust.KeyID
	Fresh     [keySize]byte
	Signature [64]byte
}

func (h *head) signed(from, to, call string, body []byte) []byte {
	sum := sha256.Sum256(body)
	return wire.MustMarshal([]any{from, to, call, h.Fresh[:], sum[:]})
}

// split returns the head of a request and the body that follows, if it has one.
func split(request []byte) (h head, body []byte, ok bool) {
	n, err := binary.Decode(request, binary.BigEndian, &h)
	if err != nil || h.Mark != mark {
		return head{}, request, false
	}
	return h, request[n:], true
}

func callOf(r *http.Request) string {
	steps := strings.Split(r.URL.Path, rpc.Version)
	return steps[len(steps)-1]
}

// isOpen reports whether a call needs no envelope. Gateways hold every document, and documents
// are how a store's key comes to be known. A reading of the time is signed, and is no secret.
func isOpen(call string) bool { return call == "docs" || strings.HasPrefix(call, "time/") }

func freshKey() *ecdh.PrivateKey {
	key, err := ecdh.X25519().GenerateKey(rand.Reader)
	if err != nil {
		panic(err) // crypto/rand does not fail
	}
	return key
}

// streamOf returns the cipher of one answer. Own is the private half of either fresh key.
func streamOf(own *ecdh.PrivateKey, asker, answerer []byte) (cipher.Stream, error) {
	other := asker
	if slices.Equal(other, own.PublicKey().Bytes()) {
		other = answerer
	}
	public, err := ecdh.X25519().NewPublicKey(other)
	if err != nil {
		return nil, err
	}
	secret, err := own.ECDH(public)
	if err != nil {
		return nil, err
	}
	key := sha256.Sum256(slices.Concat(secret, asker, answerer))
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return nil, err
	}
	return cipher.NewCTR(block, make([]byte, aes.BlockSize)), nil // the key is used once
}
