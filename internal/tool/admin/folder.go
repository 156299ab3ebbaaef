package admin

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/nodefolder"
	"example.org/entente/internal/platform/trust"
)

// The files of a network's folder that others are told about.
const (
	PublicKeyFile = "root.pub"       // the anchor, for partners
	CAFile        = "ca.pem"         // for clients
	TokenFile     = "operator.token" // OperatorToken
)

const (
	caKeyFile = "ca.key"
	nodesDir  = "nodes"
)

// rootKeyFile differs for each root, so that a crash during a rotation leaves
// the key that the documents call for, whichever that is. Former roots sign nothing,
// and stay to decrypt the archives of their time.
func rootKeyFile(rotations int) string { return fmt.Sprintf("root-%d.key", rotations+1) }

// PublicFile returns the name of the file that holds the Public documents.
func (n *Network) PublicFile() string { return n.Name() + ".public" }

// NodeFolder returns where Save puts a node's folder.
func NodeFolder(dir, name string) string { return filepath.Join(dir, nodesDir, name) }

// Save writes the network's folder, and in it the folder of each node. Wherever it is cut short, every
// key is on disk before a document needs it, and no node's folder has a document that the network's lacks.
// A folder with no root key is left as it is.
func (n *Network) Save(dir string) error {
	if n.Root == nil {
		return nil
	}
	if err := n.saveRootKey(dir); err != nil {
		return err
	}
	if err := nodefolder.WriteFiles(dir, nodefolder.File{Name: caKeyFile, Bytes: n.CA.Private}, nodefolder.File{Name: CAFile, Bytes: n.CA.Public}); err != nil {
		return err
	}
	for name, node := range n.Nodes {
		if err := node.SaveKeys(NodeFolder(dir, name)); err != nil {
			return err
		}
	}
	err := nodefolder.WriteFiles(dir,
		nodefolder.File{Name: nodefolder.DocumentsFile, Bytes: trust.Join(n.State.Documents())},
		nodefolder.File{Name: n.PublicFile(), Bytes: trust.Join(n.Public())},
		nodefolder.File{Name: TokenFile, Bytes: []byte(n.OperatorToken() + "\n")},
		nodefolder.File{Name: PublicKeyFile, Bytes: []byte(n.Root.Anchor().String() + "\n")})
	if err != nil {
		return err
	}
	for name, node := range n.Nodes {
		err = errors.Join(err, node.SaveDocuments(NodeFolder(dir, name)))
	}
	return err
}

// saveRootKey keeps under another name any key that it replaces. That one's rotation never reached
// this folder's documents, or was taken out of them, but may have reached a node.
func (n *Network) saveRootKey(dir string) error {
	files := []nodefolder.File{{Name: rootKeyFile(len(n.State.Rotations())), Bytes: n.Root.PrivatePEM()}}
	old, err := os.ReadFile(filepath.Join(dir, files[0].Name))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err == nil && !bytes.Equal(old, files[0].Bytes) {
		files = []nodefolder.File{{Name: fmt.Sprintf("root-unused-%.8x.key", sha256.Sum256(old)), Bytes: old}, files[0]}
	}
	return nodefolder.WriteFiles(dir, files...)
}

// Load reads what Save wrote.
func Load(dir string) (*Network, error) {
	n, err := load(dir)
	if err != nil {
		return nil, fmt.Errorf("network folder %s: %w", dir, err)
	}
	return n, nil
}

func load(dir string) (*Network, error) {
	anchor, err := ReadAnchor(filepath.Join(dir, PublicKeyFile))
	if err != nil {
		return nil, err
	}
	files, err := nodefolder.ReadFiles(dir, nodefolder.DocumentsFile, CAFile)
	if err != nil {
		return nil, err
	}
	n := &Network{CA: trust.Certificate{Public: files[CAFile]}, Nodes: map[string]*nodefolder.Node{}}
	// A rotation voids what this file lacks, so damage must not pass unseen.
	if n.State, err = metadata.Build(anchor, trust.Split(files[nodefolder.DocumentsFile])...); err != nil {
		return nil, fmt.Errorf("%s is damaged; any store's data directory has a copy: %w", nodefolder.DocumentsFile, err)
	}
	if n.State.LatestMap() == nil {
		return nil, fmt.Errorf("%s holds no map; any store's data directory has a copy", nodefolder.DocumentsFile)
	}
	keyFile := rootKeyFile(len(n.State.Rotations()))
	if _, err := os.Stat(filepath.Join(dir, keyFile)); errors.Is(err, fs.ErrNotExist) {
		return n, nil
	}
	if files, err = nodefolder.ReadFiles(dir, keyFile, caKeyFile); err != nil {
		return nil, err
	}
	n.CA.Private = files[caKeyFile]
	if n.Root, err = trust.LoadRoot(anchor, files[keyFile], n.State.Rotations()); err != nil {
		return nil, fmt.Errorf("%s: %w", keyFile, err)
	}
	return n, n.loadNodes(dir)
}

func (n *Network) loadNodes(dir string) (err error) {
	for _, key := range n.State.Keys() {
		if folder := NodeFolder(dir, key.Node); !key.Retired && n.Nodes[key.Node] == nil && nodefolder.Made(folder) {
			if n.Nodes[key.Node], err = nodefolder.LoadKeys(folder); err != nil {
				return err
			}
		}
	}
	// A crash may have come between saving a node's new key and saving its credential here.
	var proofs []metadata.Document
	for _, node := range n.Nodes {
		proofs = append(proofs, node.Identity.Proof.Documents...)
		if node.Certificate != nil {
			if *node.Certificate, err = n.CA.Reissue(*node.Certificate); err != nil {
				return fmt.Errorf("%s: %w", CAFile, err)
			}
		}
	}
	return n.Add(proofs...)
}

// ReadAnchor reads a network's root.pub.
func ReadAnchor(path string) (trust.Anchor, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return trust.Anchor{}, err
	}
	if bytes.Contains(text, []byte("PRIVATE KEY")) {
		return trust.Anchor{}, fmt.Errorf("%s is a private key, which must stay with its owner; give %s", path, PublicKeyFile)
	}
	anchor, err := trust.ParseKey(strings.TrimSpace(string(text)))
	if err != nil {
		return anchor, fmt.Errorf("%s: %w", path, err)
	}
	return anchor, nil
}
