package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/archive"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/tool/admin"
)

func init() {
	register("recover", groupGovern, "Bring back a lost root key, or a lost folder, with the recovery key.", &recoverCmd{})
}

type recoveryFlag struct {
	RecoveryKey string `help:"Write a new recovery key to this file, in place of any that the network has. Keep it away from the folder." placeholder:"FILE"`
}

// pin rotates the root. The key is on disk before any document names it.
func (f recoveryFlag) pin(n *admin.Network, folder string) error {
	if _, err := os.Lstat(f.RecoveryKey); err == nil {
		return fmt.Errorf("%s exists, and may be a key that is still needed; name a new file", f.RecoveryKey)
	}
	if within, err := filepath.Rel(kong.ExpandPath(folder), kong.ExpandPath(f.RecoveryKey)); err == nil && filepath.IsLocal(within) {
		return fmt.Errorf("a recovery key in %s would be lost with it; name a file elsewhere", folder)
	}
	key, err := n.NewRecoveryKey(folder)
	if err != nil {
		return err
	}
	return writeWhole(f.RecoveryKey, func(w io.Writer) error {
		_, err := w.Write(key.File())
		return err
	})
}

func (f recoveryFlag) advice(n *admin.Network, folder string) string {
	switch {
	case f.RecoveryKey != "":
		return fmt.Sprintf("Lock %s away: it can bring back the root key, for you or for a thief.", f.RecoveryKey)
	case len(n.State.RecoveryKeys()) > 0:
		return "The recovery key stays the same."
	}
	return fmt.Sprintf("Nothing could replace the root key if it were lost. To make a recovery key: entente rotate %s --recovery-key FILE", folder)
}

type recoverCmd struct {
	Folder string   `arg:"" help:"The network's folder. If it is gone, it is made anew."`
	Key    string   `arg:"" help:"The file that --recovery-key wrote."`
	Files  []string `arg:"" optional:"" help:"Anything newer than the folder: a backup, a store's file 'documents', or a partner's .public file."`
}

func (*recoverCmd) Help() string {
	return `It calls no store, and changes nothing in the running network. If the lost key may be in other hands, run 'entente rotate' next.

Examples:

  entente recover norvale /media/safe/norvale.recovery
  entente recover norvale /media/safe/norvale.recovery monday.entente tessaly.public`
}

func (c *recoverCmd) Run() error {
	text, err := os.ReadFile(c.Key)
	if err != nil {
		return err
	}
	key, err := trust.ParseRecoveryKey(text)
	if err != nil {
		return fmt.Errorf("%s: %w", c.Key, err)
	}
	own, partners, err := c.documents(key)
	if err != nil {
		return err
	}
	n, err := admin.Recover(c.Folder, key, own, partners)
	if err != nil {
		return err
	}
	fmt.Printf("%s has root key %d of %s, the newest that these files know of.\n", c.Folder, len(n.State.Roots()), n.Name())
	fmt.Println(rebuildingAdvice(n))
	return nil
}

// rebuildingAdvice names the nodes that the map needs. A partner's file may have brought keys and retirements from after that map.
func rebuildingAdvice(n *admin.Network) string {
	var needed, others []string
	for _, key := range n.State.Keys() {
		if n.InUse(key.Node) {
			needed = append(needed, key.Node)
		} else if !key.Retired {
			others = append(others, key.Node)
		}
	}
	list := func(names []string) string {
		return strings.Join(slices.Compact(slices.Sorted(slices.Values(names))), ", ")
	}
	advice := fmt.Sprintf("If every machine is gone too, rekey, move and start these nodes of map %d: %s.", n.State.LatestMap().Version, list(needed))
	if len(others) > 0 {
		advice += fmt.Sprintf(" Then retire these, which that map lacks, with --abandon: %s.", list(others))
	}
	return advice
}

// documents reads the files. Backups come last, since one that is older than the recovery key needs a root that another file holds in escrow.
func (c *recoverCmd) documents(key *trust.RecoveryKey) (own, partners []trust.Document, _ error) {
	var backups []string
	for _, path := range c.Files {
		if _, err := readLabel(path); err == nil {
			backups = append(backups, path)
			continue
		}
		docs, err := readDocuments(path)
		if err != nil {
			return nil, nil, err
		}
		if owner, _ := metadata.OwnerOf(docs); owner == key.Anchor {
			own = append(own, docs...)
		} else {
			partners = append(partners, docs...)
		}
	}
	for _, path := range backups {
		ring := slices.Clone(key.Keyring)
		for _, root := range key.Open(slices.Concat(own, partners)).Roots {
			ring, _ = ring.With(root) // it has been read once
		}
		docs, err := documentsOfBackup(path, ring)
		if err != nil {
			return nil, nil, fmt.Errorf("%s: %w", path, err)
		}
		own = append(own, docs...)
	}
	return own, partners, nil
}

// documentsOfBackup returns those with which a backup begins.
func documentsOfBackup(path string, ring trust.Keyring) (docs []trust.Document, _ error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	a, err := archive.NewReader(f)
	if err == nil {
		err = a.Unlock(ring.Decrypt)
	}
	for err == nil {
		var e archive.Entry
		if e, err = a.Next(); err == nil && len(e.Documents) == 0 {
			return docs, nil
		}
		docs = append(docs, e.Documents...)
	}
	return nil, err
}
