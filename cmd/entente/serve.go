package main

import (
	"context"

	"entente/internal/node"
)

func init() {
	register("serve", groupOperate, "Run the store or gateway that a node folder describes.", &serveCmd{})
}

type serveCmd struct {
	Folder string `arg:"" type:"existingdir" help:"The node's folder, which holds its node.toml."`
}

func (*serveCmd) Help() string {
	return `The node logs to standard error. On SIGINT or SIGTERM it lets clients' requests finish, then stops.

Example:

  entente serve norvale/nodes/norvale-store-1`
}

func (c *serveCmd) Run(ctx context.Context) error { return node.Serve(ctx, c.Folder, node.Hooks{}) }
