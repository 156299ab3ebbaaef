package main

import (
	"context"
	"fmt"
	"strings"

	"example.org/entente/internal/tool/admin"
)

type nodeMoveCmd struct {
	governed
	Nodes string `arg:"" help:"A TOML file of [[store]] and [[gateway]] tables, with the nodes' present names and their new addresses."`
	takeOverFlag
}

func (*nodeMoveCmd) Help() string {
	return `The nodes keep their keys and their disks. If they have already left their old addresses, add --offline: they learn of the move from their folders.
If the old machines may come back, add --take-over, unless this is a rehearsal.

Examples:

  entente node move norvale new-site.toml --offline --take-over`
}

func (c *nodeMoveCmd) Run(ctx context.Context) error {
	specs, err := readSpecs(c.Nodes)
	if err != nil {
		return err
	}
	c.takesOver = c.TakeOver
	return c.change(ctx, func(n *admin.Network) (string, error) {
		lines := []string{fmt.Sprintf("Nodes moved: %d. Do not provision them again.", len(specs))}
		for _, s := range specs {
			if n.Nodes[s.Name] != nil {
				lines = append(lines, fmt.Sprintf("Copy the files of %s over those on its machine, and restart it.", admin.NodeFolder(c.Folder, s.Name)))
			} else {
				lines = append(lines, fmt.Sprintf("The folder of %s is not here. Copy %s/documents into it, put the new addresses in its node.toml, "+
					"and restart it. Its api.pem names the old host.", s.Name, c.Folder))
			}
		}
		if c.Offline && !c.TakeOver {
			lines = append(lines, "Old machines that come back will serve clients until they are told. Unless this is a rehearsal, run this again with --take-over.")
		}
		return strings.Join(lines, "\n"), n.Move(specs...)
	})
}
