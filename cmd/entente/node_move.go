package main

import (
	"context"
	"errors"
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
The old machines then hear nothing of it, so say what the new ones are: --take-over if they are the network, or --rehearsal if they are a copy in a test room.

Examples:

  entente node move norvale new-site.toml --offline --take-over`
}

var errUnsaidSite = errors.New("nothing was changed: after a move with --offline, the old machines could come back and confirm reports. " +
	"If the new ones are the network, add --take-over. If they are a copy, add --rehearsal, and use a copy of the folder")

func (c *nodeMoveCmd) Run(ctx context.Context) error {
	specs, err := readSpecs(c.Nodes)
	if err != nil {
		return err
	}
	// With neither flag, a majority of the old machines must hear of the move, or they could go on serving.
	c.site, c.final = c.takeOverFlag, c.takeOverFlag == takeOverFlag{}
	if c.final && c.Offline {
		return errUnsaidSite
	}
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
		if c.Offline && !n.State.HasRun() {
			lines = append(lines, "Only if the network has never started: give each store a plain 'entente provision' first, as --if-new passes over a moved store.")
		}
		return strings.Join(lines, "\n"), n.Move(specs...)
	})
}
