// Package nodefolder reads and writes the folder that a store or gateway starts from: its node.toml, its keys and its first documents.
package nodefolder

import (
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/trust"
)

// The files of a node's folder.
const (
	ConfigFile    = "node.toml"
	nodeKeyFile   = "node.key" // the private key and then its proof, so that both change at once
	DocumentsFile = "documents"
	ReplacesFile  = "replaces" // Node.Replaces, one to a line
	apiCertFile   = "api.pem"
	apiKeyFile    = "api.key"
)

// A Node is all that one store or gateway needs in order to start.
type Node struct {
	Config
	Identity    *trust.Identity
	Documents   []metadata.Document // the first ones; the rest come from peers
	Certificate *trust.Certificate  // of the public API; nil for plain HTTP on loopback

	Replaces []string // the IDs of the keys that the node had when Rekey made this one
}

// Validate says what is wrong with the configuration, or with the keys for it.
func (n *Node) Validate() error {
	if err := n.Check(); err != nil {
		return err
	}
	if id := n.Identity; id.Network != n.Network || id.Node != n.Node || id.Role != n.Role {
		return fmt.Errorf("the key is that of the %s %s of %s, which %s does not describe", id.Role, id.Node, id.Network, ConfigFile)
	}
	if n.API != "" && n.Certificate == nil && !isLoopback(n.API) {
		return fmt.Errorf("the API at %s would send tokens in the clear: only a loopback address may go without https", n.API)
	}
	return nil
}

// DataDir returns the data directory of the store whose folder this is.
func (n *Node) DataDir(folder string) string { return from(folder, n.Data) }

// StateDir returns where the node whose folder this is may write. That is the folder itself, unless State is set.
func (n *Node) StateDir(folder string) string { return from(folder, n.State) }

func from(folder, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(folder, path)
}

// LoadNode reads a node's folder.
func LoadNode(folder string) (*Node, error) { return load(folder, DocumentsFile) }

// LoadKeys reads what SaveKeys wrote, which is all but the documents.
func LoadKeys(folder string) (*Node, error) { return load(folder) }

// Made reports false of a folder that is not there, or whose first SaveKeys was cut short.
func Made(folder string) bool {
	return slices.ContainsFunc([]string{ConfigFile, DocumentsFile}, func(name string) bool {
		_, err := os.Stat(filepath.Join(folder, name))
		return !errors.Is(err, fs.ErrNotExist)
	})
}

func load(folder string, more ...string) (*Node, error) {
	n, err := readNode(folder, more)
	if err != nil {
		return nil, fmt.Errorf("node folder %s: %w", folder, err)
	}
	return n, nil
}

func readNode(folder string, more []string) (*Node, error) {
	files, err := ReadFiles(folder, append([]string{ConfigFile, nodeKeyFile}, more...)...)
	if err != nil {
		return nil, err
	}
	n := &Node{Documents: trust.Split(files[DocumentsFile])}
	if n.Config, err = ParseConfig(files[ConfigFile]); err != nil {
		return nil, fmt.Errorf("%s: %w", ConfigFile, err)
	}
	_, proof := pem.Decode(files[nodeKeyFile])
	if n.Identity, err = trust.LoadIdentity(files[nodeKeyFile], trust.Split(proof)); err != nil {
		return nil, fmt.Errorf("%s: %w", nodeKeyFile, err)
	}
	replaces, _ := os.ReadFile(filepath.Join(folder, ReplacesFile)) // without it, Retire refuses
	n.Replaces = append(n.Replaces, strings.Fields(string(replaces))...)
	if _, err := os.Stat(filepath.Join(folder, apiCertFile)); !errors.Is(err, fs.ErrNotExist) {
		if files, err = ReadFiles(folder, apiCertFile, apiKeyFile); err != nil {
			return nil, err
		}
		n.Certificate = &trust.Certificate{Public: files[apiCertFile], Private: files[apiKeyFile]}
	}
	return n, n.Validate()
}

// Save writes the node's folder.
func (n *Node) Save(folder string) error {
	if err := n.SaveKeys(folder); err != nil {
		return err
	}
	return n.SaveDocuments(folder)
}

// SaveDocuments writes only the documents.
func (n *Node) SaveDocuments(folder string) error {
	return WriteFiles(folder, File{Name: DocumentsFile, Bytes: trust.Join(n.Documents)})
}

// SaveKeys writes all but the documents. It leaves alone a node.toml that already says
// the same, which keeps an operator's comments.
func (n *Node) SaveKeys(folder string) error {
	if err := n.Validate(); err != nil {
		return fmt.Errorf("node %s: %w", n.Node, err)
	}
	files := []File{{nodeKeyFile, append(n.Identity.PrivatePEM(), trust.Join(n.Identity.Proof.Documents)...)}}
	// It follows the key, or it would have the old key spared and a newer one retired.
	if len(n.Replaces) > 0 {
		files = append(files, File{Name: ReplacesFile, Bytes: []byte(strings.Join(n.Replaces, "\n") + "\n")})
	}
	if n.Certificate != nil {
		files = append(files, File{Name: apiKeyFile, Bytes: n.Certificate.Private}, File{Name: apiCertFile, Bytes: n.Certificate.Public})
	}
	text, _ := host.ReadFile(host.Dir(folder), ConfigFile) // a missing file differs like any other
	if old, err := ParseConfig(text); err != nil || !reflect.DeepEqual(old, n.Config) {
		if text, err = toml.Marshal(n.Config); err != nil {
			return err
		}
	}
	return WriteFiles(folder, append(files, File{Name: ConfigFile, Bytes: text})...)
}
