// Package attest proves that a stream is one store's whole answer to one request,
// whatever the gateways between may do. It hides nothing from them.
//
// The asker sends a fresh X25519 key. The answer begins with the store's own fresh
// key, and its signature over both keys and the request. Frames follow: a uvarint
// length, the bytes, and the start of HMAC-SHA-256 over the frame's number and bytes,
// under the secret that the keys share. A signature on each frame would prove as
// much, but adds 52 bytes to every heartbeat of an idle link.
package attest

import (
	"bufio"
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"

	"example.org/entente/internal/platform/trust"
)

const (
	purpose  = "attested stream 1"
	tagSize  = 12
	maxFrame = 256 << 10
)

// ErrAltered means that the stream is not what its store sent, or answers another request.
var ErrAltered = errors.New("the stream was altered on its way")

// A Signer is the store that answers.
type Signer interface {
	KeyID() trust.KeyID
	Sign(purpose string, msg []byte) []byte
}

// A Verifier checks a signature by a key that is allowed to answer.
type Verifier func(key trust.KeyID, purpose string, msg, sig []byte) error

// A greeting begins an answer.
type greeting struct {
	Fresh     [32]byte
	Signer    trust.KeyID
	Signature [64]byte
}

func (g *greeting) signed(challenge, request []byte) []byte {
	sum := sha256.Sum256(request)
	return slices.Concat(challenge, g.Fresh[:], sum[:])
}

// A Challenge is the asker's part. Use each once.
type Challenge struct{ key *ecdh.PrivateKey }

// NewChallenge returns a fresh Challenge.
func NewChallenge() Challenge {
	key, err := ecdh.X25519().GenerateKey(rand.Reader)
	if err != nil {
		panic(err) // crypto/rand does not fail
	}
	return Challenge{key}
}

// Bytes returns what goes with the request.
func (c Challenge) Bytes() []byte { return c.key.PublicKey().Bytes() }

// frames numbers and tags the frames of one stream.
type frames struct {
	mac  hash.Hash
	next uint64
}

func (c Challenge) meet(theirs []byte) (frames, error) {
	public, err := ecdh.X25519().NewPublicKey(theirs)
	if err != nil {
		return frames{}, err
	}
	secret, err := c.key.ECDH(public)
	key := sha256.Sum256(append(secret, purpose...))
	return frames{mac: hmac.New(sha256.New, key[:])}, err
}

func (f *frames) tag(body []byte) []byte {
	f.mac.Reset()
	f.mac.Write(binary.BigEndian.AppendUint64(nil, f.next))
	f.mac.Write(body)
	f.next++
	return f.mac.Sum(nil)[:tagSize]
}

// Answer returns a writer that attests all that it passes to w. It sends nothing before the first Write.
func Answer(w io.Writer, by Signer, challenge, request []byte) (io.Writer, error) {
	own := NewChallenge()
	frames, err := own.meet(challenge)
	if err != nil {
		return nil, fmt.Errorf("challenge: %w", err)
	}
	g := greeting{Fresh: [32]byte(own.Bytes()), Signer: by.KeyID()}
	g.Signature = [64]byte(by.Sign(purpose, g.signed(challenge, request)))
	unsent, err := binary.Append(nil, binary.BigEndian, g)
	return &writer{w, frames, unsent}, err
}

type writer struct {
	to io.Writer
	frames
	unsent []byte
}

func (w *writer) Write(p []byte) (int, error) {
	out := w.unsent
	for body := range slices.Chunk(p, maxFrame) {
		out = append(append(binary.AppendUvarint(out, uint64(len(body))), body...), w.tag(body)...)
	}
	w.unsent = nil
	if _, err := w.to.Write(out); err != nil {
		return 0, err
	}
	return len(p), nil
}

// Open checks the start of an answer. The reader that it returns gives only attested bytes.
func (c Challenge) Open(r io.Reader, request []byte, verify Verifier) (io.Reader, error) {
	in := bufio.NewReader(r)
	var g greeting
	if err := binary.Read(in, binary.BigEndian, &g); err != nil {
		return nil, err
	}
	if err := verify(g.Signer, purpose, g.signed(c.Bytes(), request), g.Signature[:]); err != nil {
		return nil, err
	}
	frames, err := c.meet(g.Fresh[:])
	return &reader{from: in, frames: frames}, err
}

type reader struct {
	from *bufio.Reader
	frames
	unread []byte
}

func (r *reader) Read(p []byte) (int, error) {
	for len(r.unread) == 0 {
		size, err := binary.ReadUvarint(r.from)
		if err != nil {
			return 0, err
		} else if size > maxFrame {
			return 0, ErrAltered
		}
		frame := make([]byte, size+tagSize)
		if _, err := io.ReadFull(r.from, frame); err != nil {
			return 0, err
		}
		if !hmac.Equal(frame[size:], r.tag(frame[:size])) {
			return 0, ErrAltered
		}
		r.unread = frame[:size]
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}
