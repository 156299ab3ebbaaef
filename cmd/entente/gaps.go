package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/tool/terminal"
)

func init() {
	register("gaps", groupOperate, "List the times when all stores were down, or say how long one lasted.", &gapsCmd{})
}

type gapsCmd struct {
	Gap    string        `arg:"" optional:"" help:"The one to vouch for, as the list names it."`
	AtMost time.Duration `help:"The longest that it can have lasted, such as 30m. It cannot be taken back." placeholder:"TIME"`
	JSON   bool          `help:"Print JSON."`
	remote
}

func (*gapsCmd) Help() string {
	return `No clock runs through a power cut or an upgrade, so every all-clear from before one is overdue. Vouch for its length, by a watch or a log book, and they are fresh again, as if that long had passed. Round up.

Examples:

  entente gaps --dir demo
  entente gaps --dir demo 7728394051234567890 --at-most 30m`
}

func (c *gapsCmd) Run(ctx context.Context) error {
	if (c.Gap == "") != (c.AtMost == 0) || c.AtMost < 0 {
		return errors.New("give a gap and its length, as in 'entente gaps GAP --at-most 30m', or neither to list them")
	}
	api, err := c.connect()
	if err != nil {
		return err
	}
	var left *client.Gaps
	if c.Gap == "" {
		left, err = api.Gaps(ctx)
	} else {
		left, err = api.BoundGap(ctx, c.Gap, c.AtMost)
	}
	switch {
	case err != nil:
		return err
	case c.JSON:
		return terminal.JSON(os.Stdout, left)
	case len(left.Gaps) == 0:
		fmt.Println("No gap is of unknown length.")
		return nil
	}
	t := terminal.NewTable(os.Stdout)
	t.Row("GAP", "FROM", "TO", "BY THE WALL CLOCKS")
	for _, g := range left.Gaps {
		t.Row(g.Era, g.From.Format(timeLayout), g.To.Format(timeLayout), g.To.Sub(g.From).Round(time.Second).String())
	}
	err = t.Flush()
	fmt.Printf("All-clears from before a gap are overdue. If you know its length: entente gaps %s --at-most TIME\n", left.Gaps[0].Era)
	return err
}
