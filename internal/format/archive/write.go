package archive

import (
	"bytes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"hash"
	"hash/crc32"
	"io"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/platform/trust"
)

// A Writer writes an archive. After an error it writes nothing more.
type Writer struct {
	w       io.Writer
	by      *trust.Identity
	cipher  cipher.AEAD
	signed  hash.Hash
	entries int
	err     error
}

// NewWriter starts an archive that only the holders of the keys can read.
func NewWriter(w io.Writer, label Label, by *trust.Identity, to []trust.PublicKey) (*Writer, error) {
	key := make([]byte, keySize)
	_, _ = rand.Read(key) // never fails
	a := &Writer{w: w, by: by, signed: label.startHash()}
	var err error
	if a.cipher, err = newCipher(key); err != nil {
		return nil, err
	}
	if label.Key, err = trust.Encrypt(key, to); err != nil {
		return nil, err
	}
	return a, writeHead(w, label)
}

// Write adds an entry.
func (a *Writer) Write(e Entry) error {
	if a.entries++; a.err == nil {
		payload := wire.MustMarshal(frame{Encrypted: &encrypted{IsBlock: e.Block != nil, Entry: a.cipher.Seal(nil, nil, wire.MustMarshal(e), nil)}})
		a.signed.Write(payload)
		a.err = writeFrame(a.w, payload)
	}
	return a.err
}

// Close marks the archive as whole, and signs it.
func (a *Writer) Close() error {
	if a.err == nil {
		signed := &signature{Proof: a.by.Proof.Documents, Bytes: a.by.Sign(purpose, a.signed.Sum(nil))}
		a.err = writeFrame(a.w, wire.MustMarshal(frame{End: &a.entries, Signature: signed}))
	}
	return a.err
}

// Part returns an unsigned archive with some of the entries of a larger one.
func Part(label Label, frames []Frame) []byte {
	var part bytes.Buffer // writes to which cannot fail
	label.Extent = nil
	_ = writeHead(&part, label)
	for _, f := range frames {
		_ = writeFrame(&part, f.payload)
	}
	_ = writeFrame(&part, wire.MustMarshal(frame{End: new(len(frames))}))
	return part.Bytes()
}

func writeHead(w io.Writer, label Label) error {
	if _, err := io.WriteString(w, FirstLine); err != nil {
		return err
	}
	return writeFrame(w, wire.MustMarshal(frame{Label: &label}))
}

func writeFrame(w io.Writer, payload []byte) error {
	header := binary.BigEndian.AppendUint32(nil, uint32(len(payload)))
	header = binary.BigEndian.AppendUint32(header, crc32.Checksum(payload, castagnoli))
	if _, err := w.Write(header); err != nil {
		return err
	}
	_, err := w.Write(payload)
	return err
}
