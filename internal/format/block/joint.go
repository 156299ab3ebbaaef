package block

import (
	"fmt"
	"math/bits"
	"reflect"
	"sync/atomic"

	"golang.org/x/mod/sumdb/tlog"

	"example.org/entente/internal/format/column"
	"example.org/entente/internal/platform/trust"
)

// A Joint places a block among several that one signature covers, which is over the root of a
// Merkle tree of their checkpoints. New reports cross a few to a block, and a signature for
// each would be three quarters of their bytes. The receiver works out every block's Joint, so
// none crosses that link, and each block can still be relayed or shown as evidence alone.
type Joint struct {
	_             struct{} `cbor:",toarray"`
	Place, Blocks int64
	Root          tlog.Hash
	Proof         []tlog.Hash

	good *atomic.Pointer[signature] // shared by the blocks of one bundle, so that its signature is checked once
}

// A signature is all that the outcome of checking one depends on.
type signature struct {
	keys                       Verifier
	key                        trust.KeyID
	network, purpose, msg, sig string
}

func (s *signature) verify() error {
	return s.keys.Verify(s.network, s.key, s.purpose, []byte(s.msg), []byte(s.sig))
}

// verify checks a signature, unless another block of the bundle has passed with the very same keys.
func (j *Joint) verify(s *signature) error {
	if j == nil || j.good == nil || reflect.TypeOf(s.keys).Kind() != reflect.Pointer {
		return s.verify()
	}
	if good := j.good.Load(); good != nil && *good == *s {
		return nil
	}
	err := s.verify()
	if err == nil {
		j.good.Store(s)
	}
	return err
}

// shareChecks has each signature checked once among some blocks that a relay has passed on.
func shareChecks(blocks []Block) {
	good := map[tlog.Hash]*atomic.Pointer[signature]{}
	for _, b := range blocks {
		if b.Seal == nil || b.Seal.Joint == nil {
			continue
		}
		j := b.Seal.Joint
		if good[j.Root] == nil {
			good[j.Root] = new(atomic.Pointer[signature])
		}
		j.good = good[j.Root]
	}
}

// text returns what is signed: the origin, the number of blocks and the root in base64, each on its own line.
func (j *Joint) text(origin string) []byte {
	return fmt.Appendf(nil, "%s\n%d\n%s\n", origin, j.Blocks, j.Root)
}

func (j *Joint) check(checkpoint []byte) error {
	return checkLeaf(j.Proof, j.Blocks, j.Root, j.Place, checkpoint)
}

// checkLeaf checks an audit path. It bounds the count of leaves, since tlog never returns from one over 2^62.
func checkLeaf(proof []tlog.Hash, leaves int64, root tlog.Hash, place int64, leaf []byte) error {
	if leaves > column.MaxRecords {
		return fmt.Errorf("no tree has %d leaves", leaves)
	}
	return tlog.CheckRecord(proof, leaves, root, place, tlog.RecordHash(leaf))
}

// A JointSeal is what the seals of a bundle's blocks have in common.
type JointSeal struct {
	_         struct{} `cbor:",toarray"`
	Key       trust.KeyID
	Signature []byte
}

// checkpoints returns the digests of some sets, and the leaves of their joint tree.
func checkpoints(sets []Set) (digests []Digest, leaves []tlog.Hash) {
	for _, s := range sets {
		d := s.Digest()
		digests, leaves = append(digests, d), append(leaves, tlog.RecordHash(d.Checkpoint(s.Span)))
	}
	return digests, leaves
}

func signJointly(sets []Set, by Signer) *JointSeal {
	_, leaves := checkpoints(sets)
	all := Joint{Blocks: int64(len(sets)), Root: rootOf(leaves)}
	return &JointSeal{Key: by.KeyID(), Signature: by.Sign(jointPurpose, all.text(sets[0].Span.Log.Origin))}
}

// divide returns a seal for each of the sets that were signed.
func (j *JointSeal) divide(sets []Set) []*Seal {
	digests, leaves := checkpoints(sets)
	joints, seals := make([]Joint, len(sets)), make([]*Seal, len(sets))
	root, good := proveAll(leaves, joints), new(atomic.Pointer[signature])
	for i := range joints {
		joints[i].Place, joints[i].Blocks, joints[i].Root, joints[i].good = int64(i), int64(len(sets)), root, good
		seals[i] = &Seal{Digest: digests[i], Key: j.Key, Signature: j.Signature, Joint: &joints[i]}
	}
	return seals
}

// proveAll is rootOf, and gives each leaf its audit path on the way.
func proveAll(leaves []tlog.Hash, joints []Joint) tlog.Hash {
	if len(leaves) == 1 {
		return leaves[0]
	}
	n := 1 << (bits.Len(uint(len(leaves)-1)) - 1)
	left, right := proveAll(leaves[:n], joints[:n]), proveAll(leaves[n:], joints[n:])
	for i := range joints {
		sibling := right
		if i >= n {
			sibling = left
		}
		joints[i].Proof = append(joints[i].Proof, sibling)
	}
	return tlog.NodeHash(left, right)
}
