package main

import (
	"context"
	"fmt"
	"os"
	"slices"

	"example.org/entente/client"
	"example.org/entente/internal/tool/terminal"
)

func init() {
	register("held-back", groupOperate, "Let reports cross that were kept at home on suspicion.", &heldBackCmd{})
}

type heldBackCmd struct {
	List    heldBackListCmd    `cmd:"" help:"List the reports that a store kept at home, and that speak of no home-only report."`
	Release heldBackReleaseCmd `cmd:"" help:"Send some of those to the other networks. That cannot be undone."`
}

type heldBackListCmd struct {
	JSON bool `help:"Print the API's answer as JSON." name:"json"`
	remote
}

func (c *heldBackListCmd) Run(ctx context.Context) error {
	operator, err := c.connect()
	if err != nil {
		return err
	}
	all, err := operator.HeldBack(ctx)
	if err != nil {
		return err
	}
	if c.JSON {
		return terminal.JSON(os.Stdout, all)
	}
	t := terminal.NewTable(os.Stdout)
	t.Row("ID", "THING", "ATTRIBUTE", "VALUE", "SOURCE", "NOTE")
	for _, o := range all.Observations {
		value := "(withdrawn)"
		if o.Value != nil {
			value = o.Value.String()
		}
		t.Row(o.ID, o.Thing, o.Attribute, value, o.Source, o.Note)
	}
	return t.Flush()
}

type heldBackReleaseCmd struct {
	IDs []client.ID `arg:"" name:"id" help:"From 'entente held-back list'."`
	remote
}

func (*heldBackReleaseCmd) Help() string {
	return `A report that was saved before release 0.3.0 is listed even if its sender marked it home-only, since nothing tells the two apart. Read each before you release it.
Then list again: a report that mentions the id of a released one is listed only now.
An officer sees and releases only what is held after a loss of data. The rest needs an operator.

Example:

  entente held-back release --dir demo 3f0c9a1e5b7d42668e1f0a9c7b3d5e21`
}

func (c *heldBackReleaseCmd) Run(ctx context.Context) error {
	operator, err := c.connect()
	if err != nil {
		return err
	}
	released, err := operator.Release(ctx, c.IDs...)
	if err != nil {
		return err
	}
	for _, id := range c.IDs {
		if slices.Contains(released.IDs, id) {
			fmt.Println("released", id)
		} else {
			err = fmt.Errorf("%v is not held back: it has been released already, or speaks of a home-only report, or needs an operator, or is no such id", id)
		}
	}
	return err
}
