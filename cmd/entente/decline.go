package main

import (
	"context"
	"fmt"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/tool/admin"
)

type optionalKind struct {
	governed
	Kind string `help:"One of the treaty's optional kinds." required:""`
}

func (c *optionalKind) sign(ctx context.Context, declined bool, outcome string) error {
	return c.change(ctx, func(n *admin.Network) (string, error) {
		doc, err := metadata.NewDecline(n.State, n.Root, c.Kind, declined)
		if err != nil {
			return "", err
		}
		return fmt.Sprintf(outcome, n.Name(), c.Kind), n.Add(doc)
	})
}

type shareDeclineCmd struct{ optionalKind }

func (*shareDeclineCmd) Help() string {
	return "Your own reports of the kind are still saved and shared, and what has come already is kept.\n\nExamples:\n\n  entente share decline kent --kind meter"
}

func (c *shareDeclineCmd) Run(ctx context.Context) error {
	return c.sign(ctx, true, "%s declines the kind %s. Its answers say that it is not held, and show none of it as clear.")
}

type shareAcceptCmd struct{ optionalKind }

func (*shareAcceptCmd) Help() string { return "Examples:\n\n  entente share accept kent --kind meter" }

func (c *shareAcceptCmd) Run(ctx context.Context) error {
	return c.sign(ctx, false, "%s accepts the kind %s. If it had declined it, it is partial until it has caught up with every member.")
}
