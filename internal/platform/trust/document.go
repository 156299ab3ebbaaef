package trust

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/mod/sumdb/note"
)

// A Document is a C2SP signed note with one signature and five lines of text:
// the format, a kind, the network's Anchor, the signer's key, and a JSON body.
type Document []byte

// MaxDocument bounds a Document, in bytes.
const MaxDocument = 1 << 20

const (
	documentMark   = "entente document "
	documentFormat = documentMark + "1"
	documentLines  = 7 // the text, an empty line and the signature
)

// A DocumentID is the first half of a Document's SHA-256.
type DocumentID [16]byte

// ID returns the document's DocumentID.
func (d Document) ID() DocumentID {
	sum := sha256.Sum256(d)
	return DocumentID(sum[:])
}

// MarshalText writes the ID in base64.
func (id DocumentID) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, id[:]), nil
}

// UnmarshalText reads the ID from base64.
func (id *DocumentID) UnmarshalText(text []byte) error { return decodeExactly(id[:], text) }

// Contents is what a Document says. Whether Signer speaks for Anchor is for
// the reader to find out.
type Contents struct {
	Kind   string
	Anchor Anchor
	Signer PublicKey
	Body   []byte
}

// Open checks the document's form and its signature.
func (d Document) Open() (c Contents, err error) {
	if len(d) > MaxDocument {
		return c, fmt.Errorf("document is over %d KiB", MaxDocument>>10)
	}
	lines := strings.SplitN(string(d), "\n", documentLines+1)
	if lines[0] != documentFormat && strings.HasPrefix(lines[0], documentMark) {
		return c, fmt.Errorf("document has format %.20q, and this program reads only format 1", lines[0][len(documentMark):])
	}
	if lines[0] != documentFormat || len(lines) != documentLines+1 || lines[5] != "" || lines[documentLines] != "" {
		return c, errors.New("not a whole document")
	}
	anchor, err := ParseKey(lines[2])
	if err != nil {
		return c, fmt.Errorf("document's network: %w", err)
	}
	signer, err := ParseKey(lines[3])
	if err != nil {
		return c, fmt.Errorf("document's signer: %w", err)
	}
	verifier, err := note.NewVerifier(lines[3])
	if err != nil {
		return c, fmt.Errorf("document's signer: %w", err)
	}
	opened, err := note.Open(d, note.VerifierList(verifier))
	if err != nil {
		return c, fmt.Errorf("document of %s was changed after it was signed: %w", anchor.Network, err)
	}
	// Base64 has spare bits, with which a relay could mint copies under new IDs.
	if _, err := base64.StdEncoding.Strict().DecodeString(opened.Sigs[0].Base64); err != nil || signer.Network != anchor.Network {
		return c, errors.New("document is not in its one valid spelling")
	}
	return Contents{Kind: strings.Clone(lines[1]), Anchor: Anchor{strings.Clone(anchor.Network), anchor.Key}, Signer: signer.Key, Body: []byte(lines[4])}, nil
}

// Join returns the bytes of a file that holds these documents.
func Join(docs []Document) []byte { return slices.Concat(docs...) }

// Split finds the documents in a file. It checks none of them, and damage
// spoils only the documents that it touches.
func Split(file []byte) []Document {
	var docs []Document
	for len(file) > 0 {
		// A document ends after its last line, or where the next one starts. A
		// body cannot pass for a start, because JSON escapes the end of a line.
		part := file
		if next := bytes.Index(file[1:], []byte(documentFormat+"\n")); next >= 0 {
			part = file[:1+next]
		}
		if lines := bytes.SplitN(part, []byte("\n"), documentLines+1); len(lines) > documentLines {
			part = part[:len(part)-len(lines[documentLines])]
		}
		if len(bytes.TrimSpace(part)) > 0 {
			docs = append(docs, slices.Clip(part))
		}
		file = file[len(part):]
	}
	return docs
}

// FirstBatch returns as many of docs as fit in limit bytes, and at least one.
func FirstBatch(docs []Document, limit int) []Document {
	for i, doc := range docs {
		if limit -= len(doc); limit < 0 && i > 0 {
			return docs[:i]
		}
	}
	return docs
}

// A Signer is a private key that speaks for a network: its Root, or a node's Identity.
type Signer interface {
	// Document signs a document. The body is anything that encodes as JSON.
	Document(kind string, body any) Document
	// Token signs a bearer token.
	Token(Claims) (string, error)
}

// A keyholder is what Root and Identity share.
type keyholder struct {
	anchor Anchor
	key    ed25519.PrivateKey
	id     KeyID
}

func newKeyholder(anchor Anchor, key ed25519.PrivateKey) keyholder {
	return keyholder{anchor, key, publicOf(key).ID()}
}

// Anchor returns the network's name and first root key.
func (k *keyholder) Anchor() Anchor { return k.anchor }

// PublicKey returns the public half of the key.
func (k *keyholder) PublicKey() PublicKey { return publicOf(k.key) }

// KeyID returns the ID of the public key.
func (k *keyholder) KeyID() KeyID { return k.id }

// PrivatePEM returns the private key, for the file that keeps it.
func (k *keyholder) PrivatePEM() []byte { return encodeKey(k.key) }

// Sign signs "entente signature 1\n", purpose, "\n" and msg, so that a
// signature made for one purpose passes for no other. A purpose is one line.
func (k *keyholder) Sign(purpose string, msg []byte) []byte {
	return ed25519.Sign(k.key, separated(purpose, msg))
}

// Document implements Signer.
func (k *keyholder) Document(kind string, body any) Document {
	encoded, err := json.Marshal(body)
	if err != nil {
		panic(err) // bodies are this program's own types
	}
	me := NamedKey{k.anchor.Network, k.PublicKey()}
	text := fmt.Sprintf("%s\n%s\n%s\n%s\n%s\n", documentFormat, kind, k.anchor, me, encoded)
	doc, err := note.Sign(&note.Note{Text: text}, noteSigner{me, k.key})
	if err != nil {
		panic(err) // the name was checked when the key was made
	}
	return doc
}

type noteSigner struct {
	public NamedKey
	key    ed25519.PrivateKey
}

func (s noteSigner) Name() string { return s.public.Network }

func (s noteSigner) KeyHash() uint32 {
	const algorithmEd25519 = "\x01"
	sum := sha256.Sum256(append([]byte(s.public.Network+"\n"+algorithmEd25519), s.public.Key[:]...))
	return binary.BigEndian.Uint32(sum[:])
}

func (s noteSigner) Sign(msg []byte) ([]byte, error) { return ed25519.Sign(s.key, msg), nil }
