package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/tool/admin"
)

func init() {
	register("found", groupGovern, "Found a network: make its root key and its nodes' folders.", &foundCmd{})
	register("sync", groupGovern, "Exchange documents between a network's folder and its running nodes.", &syncCmd{})
	register("publish", groupGovern, "Hand files of signed documents to a running network.", &publishCmd{})
	register("rotate", groupGovern, "Replace a network's root key.", &rotateCmd{})
}

type foundCmd struct {
	Folder   string `arg:"" help:"A new folder, which will hold the root key. Its name is the network's."`
	Nodes    string `arg:"" help:"A TOML file of [[store]] and [[gateway]] tables."`
	Name     string `help:"The network's name, if it is not the folder's."`
	Replicas int    `help:"Copies of each partition: 3 or 5." default:"3"`
	recoveryFlag
}

func (*foundCmd) Help() string {
	return `The file has one table for each node:

  [[store]]
  name = "store-1"
  zone = "north"
  address = "10.1.0.1:7401"
  url = "https://store-1.norvale.example:7400"

  [[gateway]]
  name = "gateway-1"
  address = "10.1.0.11:7401"
  link = ":7402"

Examples:

  entente found norvale nodes.toml --recovery-key /media/safe/norvale.recovery
  entente found /media/key/network nodes.toml --name norvale --replicas 5`
}

func (c *foundCmd) Run() error {
	if entries, err := os.ReadDir(c.Folder); len(entries) > 0 {
		return fmt.Errorf("%s is not empty, and may hold a root key; name a new folder", c.Folder)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	specs, err := readSpecs(c.Nodes)
	if err != nil {
		return err
	}
	if c.Name == "" {
		c.Name = filepath.Base(c.Folder)
	}
	n, err := admin.New(c.Name, c.Replicas, specs...)
	if err != nil {
		return err
	}
	if c.RecoveryKey != "" {
		if err := c.pin(n, c.Folder); err != nil {
			return err
		}
	}
	if err := n.Save(c.Folder); err != nil {
		return err
	}
	fmt.Printf("Founded %s. Its public key, in %s, is\n\n  %s\n\n%s\n\n%s\n",
		n.Name(), filepath.Join(c.Folder, admin.PublicKeyFile), n.Root.Anchor(), c.advice(n, c.Folder), startHint(c.Folder, specs))
	if risk := zoneRisk(n.State.LatestMap()); risk != "" {
		fmt.Println("\n" + risk)
	}
	return nil
}

func readSpecs(path string) ([]admin.Spec, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	specs, err := admin.ParseSpecs(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for _, s := range specs {
		if s.Role == trust.RoleStore && s.URL == "" {
			return nil, fmt.Errorf("%s: store %q needs a url for its public API", path, s.Name)
		}
	}
	return specs, nil
}

func startHint(folder string, specs []admin.Spec) string {
	hint := "Copy each node's folder to its machine, and there run:\n"
	for _, s := range specs {
		node := admin.NodeFolder(folder, s.Name)
		if hint += "\n  "; s.Role == trust.RoleStore {
			hint += "entente provision " + node + " && "
		}
		hint += "entente serve " + node
	}
	return hint
}

type syncCmd struct {
	Folder string   `arg:"" help:"The network's folder."`
	URL    []string `help:"Call this store, in place of those in the map." placeholder:"URL" xor:"from"`
	From   string   `help:"Call no store, and take in the file that 'entente publish --reply' wrote." placeholder:"FILE" xor:"from"`
	caFlag
	takeOverFlag
}

func (*syncCmd) Help() string {
	return `It publishes what was signed with --offline, and copies the running network's documents into the folder and its nodes' folders.
Stores that have lost their disks then take reports again, so use the network's latest folder.

Examples:

  entente sync norvale`
}

func (c *syncCmd) Run(ctx context.Context) error {
	s, err := c.begin(ctx, c.Folder)
	if err != nil {
		return err
	}
	defer s.Close()
	if s.Root == nil {
		return admin.ErrNoRoot
	}
	if c.From != "" && c.takeOverFlag != (takeOverFlag{}) {
		return errors.New("--take-over and --rehearsal need a running store, so they cannot go with --from")
	} else if c.From != "" {
		return c.takeInFile(ctx, s)
	}
	var said string
	if err = s.Fetch(ctx, c.URL, false); err == nil {
		warnOfOneStore(s)
		said, err = c.declare(s.Network, "")
	}
	if err == nil {
		err = s.Claim()
	}
	if err == nil {
		err = s.Commit(ctx)
	}
	if err == nil && s.FromOneStore {
		fmt.Printf("The running network has the folder's %d documents.%s\n", len(s.State.Held()), said)
	} else if err == nil {
		fmt.Printf("The folder and the running network hold the same %d documents.%s\n", len(s.State.Held()), said)
	}
	return err
}

func (c *syncCmd) takeInFile(ctx context.Context, s *admin.Session) error {
	docs, err := readDocuments(c.From)
	if err != nil {
		return err
	}
	if owner, _ := metadata.OwnerOf(docs); owner != s.State.Anchor() {
		return fmt.Errorf("%s was not written from a store of this network", c.From)
	}
	if err = s.TakeIn(docs); err == nil {
		err = errors.Join(s.Claim(), s.Commit(ctx))
	}
	if err == nil {
		fmt.Printf("The folder holds %d documents.\n", len(s.State.Held()))
	}
	return err
}

type publishCmd struct {
	Files []string `arg:"" help:"A network folder's 'documents', or a partner's .public file."`
	Reply string   `help:"Then write the running network's documents to this file, for 'entente sync --from'." placeholder:"FILE"`
	remote
}

func (*publishCmd) Help() string {
	return `It needs only an operator's token, so the root key can stay on a machine with no network.

Examples:

  entente publish /media/stick/documents --url https://store-1:7400 --ca ca.pem`
}

func (c *publishCmd) Run(ctx context.Context) error {
	docs, err := readDocuments(c.Files...)
	if err != nil {
		return err
	}
	api, err := c.connect()
	if err == nil {
		err = admin.Publish(ctx, api, docs)
	}
	if err != nil {
		return err
	}
	if fmt.Printf("Published %d documents.\n", len(docs)); c.Reply == "" {
		return nil
	}
	held, err := api.Documents(ctx)
	if err != nil {
		return fmt.Errorf("%s was not written: %w", c.Reply, err)
	}
	return writeWhole(c.Reply, func(w io.Writer) error {
		_, err := w.Write(slices.Concat(held...))
		return err
	})
}

type rotateCmd struct {
	governed
	recoveryFlag
}

func (*rotateCmd) Help() string {
	return `Partners need not be told, or reachable: the old key signs the new one. Nodes and sources' tokens go on working. Tokens made by 'entente token mint', and the old operator.token, stop.

Examples:

  entente rotate norvale
  entente rotate norvale --recovery-key /media/safe/norvale.recovery`
}

func (c *rotateCmd) Run(ctx context.Context) error {
	c.voids = true
	return c.change(ctx, func(n *admin.Network) (string, error) {
		rotate := n.RotateRoot
		if c.RecoveryKey != "" {
			rotate = func() error { return c.pin(n, c.Folder) }
		}
		err := rotate()
		return fmt.Sprintf("Rotated the root of %s. Back up %s again; its %s is new.\n%s", n.Name(), c.Folder, admin.TokenFile, c.advice(n, c.Folder)), err
	})
}
