package trust

import (
	"crypto/ed25519"
	"errors"
	"fmt"

	"example.org/entente/internal/platform/rpc"
)

// MaxRotations bounds how often one network's root may be rotated.
const MaxRotations = 200

// maxChain bounds the bytes of all those rotations. They travel in each later
// node's certificate, and crypto/tls refuses one over 256 KiB.
const maxChain = 250 << 10

// A Proof is a Credential and the unbroken chain that leads to it from an
// Anchor. Whether that anchor is trusted, and whether the key has been retired
// since, is for a charter to say.
type Proof struct {
	Anchor Anchor
	Credential
	Documents []Document // the rotations, oldest first, then the credential
	ID        DocumentID // of the credential
}

// OpenProof checks the chain.
func OpenProof(docs []Document) (*Proof, error) {
	last := len(docs) - 1
	if last < 0 || last > MaxRotations {
		return nil, fmt.Errorf("want a credential after at most %d rotations, not %d documents", MaxRotations, len(docs))
	}
	p := &Proof{Documents: docs, ID: docs[last].ID()}
	c, err := openAs(docs[last], KindCredential, &p.Credential)
	if err != nil {
		return nil, fmt.Errorf("credential: %w", err)
	}
	p.Anchor = c.Anchor
	root, err := follow(c.Anchor, docs[:last])
	if err != nil {
		return nil, err
	}
	if root != c.Signer {
		return nil, errors.New("credential is not signed by its network's root")
	}
	return p, p.Check()
}

// Peer returns the caller that the proof stands for.
func (p *Proof) Peer() rpc.Peer {
	return rpc.Peer{Network: p.Anchor.Network, Node: p.Node, Role: p.Role}
}

// An Identity is a node's private key, with the Proof of whose it is.
type Identity struct {
	Network, Node, Role string
	Proof               *Proof
	keyholder
}

// LoadIdentity restores an Identity from its PrivatePEM and its Proof's documents.
func LoadIdentity(privatePEM []byte, proof []Document) (*Identity, error) {
	key, err := decodeKey(privatePEM)
	if err != nil {
		return nil, err
	}
	return newIdentity(key, proof)
}

func newIdentity(key ed25519.PrivateKey, docs []Document) (*Identity, error) {
	p, err := OpenProof(docs)
	if err != nil {
		return nil, err
	}
	if p.Key != publicOf(key) {
		return nil, fmt.Errorf("the credential of %s is for another key", p.Node)
	}
	return &Identity{p.Anchor.Network, p.Node, p.Role, p, newKeyholder(p.Anchor, key)}, nil
}
