package trust

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
)

// The kinds of document that lead from an Anchor to a node's key.
const (
	KindRotation   = "rotation"
	KindCredential = "credential"
)

// A Rotation hands a network from the root that signs it to a new one.
type Rotation struct {
	Key PublicKey `json:"key"`
	// Keeps names everything that the old root signed. With no clock to say what
	// came after the rotation, this is what makes the old key useless to a thief.
	// It may also name what an earlier rotation left out.
	Keeps []DocumentID `json:"keeps"`
	// SparesMaps is false in the rotations of earlier releases, which voided the maps that they left out.
	SparesMaps bool `json:"spares_maps,omitempty"`
	// Escrow is nil unless the network has a recovery key.
	Escrow *Escrow `json:"escrow,omitempty"`
}

// The roles of nodes.
const (
	RoleStore   = "store"
	RoleGateway = "gateway"
)

// A Credential is a root's word that a key belongs to one of its nodes.
type Credential struct {
	Node string    `json:"node"`
	Role string    `json:"role"`
	Key  PublicKey `json:"key"`
}

// Check says what is wrong with the credential's name or role.
func (c Credential) Check() error {
	if c.Role != RoleStore && c.Role != RoleGateway {
		return fmt.Errorf("%.40q is not a node's role: want %s or %s", c.Role, RoleStore, RoleGateway)
	}
	return CheckName(c.Node)
}

// A Root is a network's current root key. It belongs on no server.
type Root struct {
	keyholder
	rotations []Document
	escrow    func(nextPEM []byte) *Escrow // see Escrowing
}

// NewRoot founds a network.
func NewRoot(network string) (*Root, error) {
	if err := CheckName(network); err != nil {
		return nil, err
	}
	key := NewKey()
	return &Root{keyholder: newKeyholder(Anchor{network, publicOf(key)}, key)}, nil
}

// LoadRoot restores a Root from its PrivatePEM and the network's rotations, oldest first.
func LoadRoot(anchor Anchor, privatePEM []byte, rotations []Document) (*Root, error) {
	key, err := decodeKey(privatePEM)
	if err != nil {
		return nil, err
	}
	current, err := follow(anchor, rotations)
	if err != nil {
		return nil, err
	}
	if current != publicOf(key) {
		return nil, fmt.Errorf("this is not the current root key of %s", anchor.Network)
	}
	return &Root{keyholder: newKeyholder(anchor, key), rotations: rotations}, nil
}

// Rotate returns the next root and the document that announces it. Of what r
// signed, only the documents in keeps stay valid, and no token does.
func (r *Root) Rotate(keeps []DocumentID) (*Root, Document) {
	key := NewKey()
	rotation := Rotation{Key: publicOf(key), Keeps: keeps, SparesMaps: true}
	if r.escrow != nil {
		rotation.Escrow = r.escrow(encodeKey(key))
	}
	doc := r.Document(KindRotation, rotation)
	return &Root{keyholder: newKeyholder(r.anchor, key), rotations: append(slices.Clip(r.rotations), doc)}, doc
}

// Check says why nodes that this root certifies could never connect.
func (r *Root) Check() error {
	if len(r.rotations) > MaxRotations {
		return fmt.Errorf("a root can be rotated %d times at most", MaxRotations)
	}
	if len(Join(r.rotations)) > maxChain {
		return fmt.Errorf("rotations name all that earlier roots signed, and would be over %d KiB", maxChain>>10)
	}
	return nil
}

// Certify makes a key for a node. Publish the last of its Proof's documents.
func (r *Root) Certify(node, role string) (*Identity, error) {
	key := NewKey()
	credential := Credential{node, role, publicOf(key)}
	if err := credential.Check(); err != nil {
		return nil, err
	}
	return newIdentity(key, append(slices.Clip(r.rotations), r.Document(KindCredential, credential)))
}

// follow returns the root key to which the rotations lead.
func follow(anchor Anchor, rotations []Document) (PublicKey, error) {
	key := anchor.Key
	for i, doc := range rotations {
		var rotation Rotation
		c, err := openAs(doc, KindRotation, &rotation)
		if err != nil {
			return key, fmt.Errorf("rotation %d: %w", i+1, err)
		}
		if c.Anchor != anchor || c.Signer != key {
			return key, fmt.Errorf("rotation %d is not signed by the root before it", i+1)
		}
		key = rotation.Key
	}
	return key, nil
}

func openAs(doc Document, kind string, body any) (Contents, error) {
	c, err := doc.Open()
	if err != nil {
		return c, err
	}
	if c.Kind != kind {
		return c, errors.New("document is not a " + kind)
	}
	return c, json.Unmarshal(c.Body, body)
}
