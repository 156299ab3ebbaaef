package admin

import (
	"crypto/tls"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/trust"
)

// The files of a node's folder.
const (
	configFile    = "node.toml"
	nodeKeyFile   = "node.key" // the private key and then its proof, so that both change at once
	documentsFile = "documents"
	replacesFile  = "replaces" // Node.replaces, one to a line
	apiCertFile   = "api.pem"
	apiKeyFile    = "api.key"
)

// A Node is all that one store or gateway needs in order to start.
type Node struct {
	Config
	Identity    *trust.Identity
	Documents   []metadata.Document // the first ones; the rest come from peers
	Certificate *trust.Certificate  // of the public API; nil for plain HTTP on loopback

	replaces []string // the IDs of the keys that the node had when Rekey made this one
}

func (n *Node) check() error {
	if err := n.Check(); err != nil {
		return err
	}
	if id := n.Identity; id.Network != n.Network || id.Node != n.Node || id.Role != n.Role {
		return fmt.Errorf("the key is that of the %s %s of %s, which %s does not describe", id.Role, id.Node, id.Network, configFile)
	}
	if n.API != "" && n.Certificate == nil && !isLoopback(n.API) {
		return fmt.Errorf("the API at %s would send tokens in the clear: only a loopback address may go without https", n.API)
	}
	return nil
}

// DataDir returns the data directory of the store whose folder this is.
func (n *Node) DataDir(folder string) string {
	if filepath.IsAbs(n.Data) {
		return n.Data
	}
	return filepath.Join(folder, n.Data)
}

// APITLS returns the public API's TLS configuration, or nil for plain HTTP.
func (n *Node) APITLS() (*tls.Config, error) {
	if n.Certificate == nil {
		return nil, nil
	}
	certificate, err := n.Certificate.TLS()
	if err != nil {
		return nil, fmt.Errorf("API certificate: %w", err)
	}
	return &tls.Config{MinVersion: tls.VersionTLS12, Certificates: []tls.Certificate{certificate}}, nil
}

// LoadNode reads a node's folder.
func LoadNode(folder string) (*Node, error) {
	n, err := loadNode(folder)
	if err != nil {
		return nil, fmt.Errorf("node folder %s: %w", folder, err)
	}
	return n, nil
}

func loadNode(folder string) (*Node, error) {
	files, err := readFiles(folder, configFile, nodeKeyFile, documentsFile)
	if err != nil {
		return nil, err
	}
	n := &Node{Documents: trust.Split(files[documentsFile])}
	if n.Config, err = ParseConfig(files[configFile]); err != nil {
		return nil, fmt.Errorf("%s: %w", configFile, err)
	}
	_, proof := pem.Decode(files[nodeKeyFile])
	if n.Identity, err = trust.LoadIdentity(files[nodeKeyFile], trust.Split(proof)); err != nil {
		return nil, fmt.Errorf("%s: %w", nodeKeyFile, err)
	}
	replaces, _ := os.ReadFile(filepath.Join(folder, replacesFile)) // without it, Retire refuses
	n.replaces = append(n.replaces, strings.Fields(string(replaces))...)
	if _, err := os.Stat(filepath.Join(folder, apiCertFile)); !errors.Is(err, fs.ErrNotExist) {
		if files, err = readFiles(folder, apiCertFile, apiKeyFile); err != nil {
			return nil, err
		}
		n.Certificate = &trust.Certificate{Public: files[apiCertFile], Private: files[apiKeyFile]}
	}
	return n, n.check()
}

// Save writes the node's folder.
func (n *Node) Save(folder string) error {
	if err := n.saveKeys(folder); err != nil {
		return err
	}
	return n.saveDocuments(folder)
}

func (n *Node) saveDocuments(folder string) error {
	return writeFiles(folder, file{documentsFile, trust.Join(n.Documents)})
}

// saveKeys writes all but the documents. It leaves alone a node.toml that already says
// the same, which keeps an operator's comments.
func (n *Node) saveKeys(folder string) error {
	if err := n.check(); err != nil {
		return fmt.Errorf("node %s: %w", n.Node, err)
	}
	files := []file{{nodeKeyFile, append(n.Identity.PrivatePEM(), trust.Join(n.Identity.Proof.Documents)...)}}
	// It follows the key, or it would have the old key spared and a newer one retired.
	if len(n.replaces) > 0 {
		files = append(files, file{replacesFile, []byte(strings.Join(n.replaces, "\n") + "\n")})
	}
	if n.Certificate != nil {
		files = append(files, file{apiKeyFile, n.Certificate.Private}, file{apiCertFile, n.Certificate.Public})
	}
	text, _ := host.ReadFile(host.Dir(folder), configFile) // a missing file differs like any other
	if old, err := ParseConfig(text); err != nil || !reflect.DeepEqual(old, n.Config) {
		if text, err = toml.Marshal(n.Config); err != nil {
			return err
		}
	}
	return writeFiles(folder, append(files, file{configFile, text})...)
}
