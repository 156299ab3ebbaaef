package admin

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/nodefolder"
	"example.org/entente/internal/platform/trust"
)

// ErrNoRoot means that a folder can only be read.
var ErrNoRoot = errors.New("this needs the root key, which the folder lacks; if it is lost, 'entente recover' brings it back with the recovery key")

// NewRecoveryKey rotates the root, and returns the only key that can recover it and its successors. The former roots
// that the folder has go into escrow too, since they open the backups of their time.
func (n *Network) NewRecoveryKey(dir string) (*trust.RecoveryKey, error) {
	if n.Root == nil {
		return nil, ErrNoRoot
	}
	former := n.Root.PrivatePEM()
	for i := range n.State.Rotations() {
		key, err := os.ReadFile(filepath.Join(dir, rootKeyFile(i)))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		former = append(former, key...)
	}
	key := trust.NewRecoveryKey(n.State.Anchor())
	return key, n.rotate([]trust.PublicKey{key.PublicKey()}, former)
}

// Recover gives a folder back its root keys and its certificate authority, or makes the folder anew. Own are further
// documents of the network, as a store or a backup has them. Partners' are taken as they would be from a link.
func Recover(dir string, key *trust.RecoveryKey, own, partners []trust.Document) (*Network, error) {
	if anchor, err := ReadAnchor(filepath.Join(dir, PublicKeyFile)); err == nil && anchor != key.Anchor {
		return nil, fmt.Errorf("%s is not the folder of this recovery key's network, %s", dir, key.Anchor)
	}
	held, err := os.ReadFile(filepath.Join(dir, nodefolder.DocumentsFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	rotations := slices.DeleteFunc(slices.Clone(partners), func(doc trust.Document) bool {
		c, err := doc.Open()
		return err != nil || c.Anchor != key.Anchor || c.Kind != trust.KindRotation
	})
	n := &Network{Nodes: map[string]*nodefolder.Node{}}
	if n.State, err = metadata.Build(key.Anchor, trust.Split(held)...); err != nil {
		return nil, fmt.Errorf("%s in %s is damaged, so name a new folder: %w", nodefolder.DocumentsFile, dir, err)
	}
	// What a later rotation has voided is rightly left out.
	if n.State, _ = n.State.Add(slices.Concat(own, rotations)...); n.State.Rotates(slices.Concat(own, rotations)) {
		return nil, errors.New("these files hold rival rotations of one root, or lack one between two others; give only the files of the chain that your stores follow")
	}
	if n.State.LatestMap() == nil {
		return nil, errors.New("no file has the network's map: give a backup, or the file 'documents' of any store's data directory or node's folder")
	}
	found, roots := key.Open(n.State.Rotations()), n.State.Roots()
	present := found.Roots[roots[len(roots)-1]]
	if present == nil {
		return nil, errors.New("this recovery key does not open the newest root in these files: either it has been replaced, or they are older than it")
	}
	if n.Root, err = trust.LoadRoot(key.Anchor, present, n.State.Rotations()); err != nil {
		return nil, err
	}
	if n.CA, err = trust.RestoreCA(n.Name(), found.CA); err != nil {
		return nil, err
	}
	// The next rotation would void whatever the root has signed that only a partner holds.
	_ = n.Adopt(partners...) // what a link would refuse is rightly left out
	var former []nodefolder.File
	for i, root := range roots[:len(roots)-1] {
		if _, err := os.Stat(filepath.Join(dir, rootKeyFile(i))); found.Roots[root] != nil && errors.Is(err, fs.ErrNotExist) {
			former = append(former, nodefolder.File{Name: rootKeyFile(i), Bytes: found.Roots[root]})
		}
	}
	if err := n.loadNodes(dir); err != nil {
		return nil, err
	}
	return n, errors.Join(nodefolder.WriteFiles(dir, former...), n.Save(dir))
}
