package admin

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"example.org/entente/internal/platform/trust"
)

// Keyring returns every private key in the folder that a file may have been encrypted
// to: the nodes', and each root's that the folder still has.
func (n *Network) Keyring(dir string) (trust.Keyring, error) {
	var ring trust.Keyring
	for _, node := range n.Nodes {
		ring = append(ring, node.Identity.Keyring()...)
	}
	roots, _ := fs.Glob(os.DirFS(dir), "root-*.key") // the pattern is well formed
	for _, name := range roots {
		key, err := os.ReadFile(filepath.Join(dir, name))
		if err == nil {
			ring, err = ring.With(key)
		}
		if err != nil {
			return nil, fmt.Errorf("network folder %s: %s: %w", dir, name, err)
		}
	}
	return ring, nil
}
