package main

import (
	"context"
	"fmt"
	"os"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/tool/terminal"
)

type treatyPreviewCmd struct {
	File   string `arg:"" help:"The draft. It need not be signed."`
	Limit  int    `help:"The most facts to list, up to 10,000." default:"50"`
	Cursor string `help:"Go on from where an earlier list ended."`
	readFlags
}

func (*treatyPreviewCmd) Help() string {
	return `It judges every fact under both the treaty in force and the draft, and changes nothing. It needs an operator's token.

Examples:

  entente treaty preview --dir demo version-2.toml
  ENTENTE_URL=https://store-1:7400 ENTENTE_TOKEN=... entente treaty preview version-2.toml --json`
}

func (c *treatyPreviewCmd) Run(ctx context.Context) error {
	text, err := os.ReadFile(c.File)
	if err != nil {
		return err
	}
	if _, err := metadata.ParseTreaty(text); err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	operator, err := c.connect()
	if err != nil {
		return err
	}
	p, err := operator.Preview(ctx, text, c.options(client.Limit(c.Limit), client.Cursor(c.Cursor))...)
	if err != nil {
		return err
	}
	if c.JSON {
		return terminal.JSON(os.Stdout, p)
	}
	t := terminal.NewTable(os.Stdout)
	t.Row(fmt.Sprintf("%d of %d facts would change: %d in value, %d newly contested, %d newly settled, %d in whether they are a hazard.",
		p.Changed, p.Examined, p.ValueChanged, p.NewlyContested, p.NewlySettled, p.HazardChanged))
	if len(p.Facts) > 0 {
		t.Row()
		t.Row("THING", "ATTRIBUTE", "NOW", "UNDER THE DRAFT")
	}
	for _, d := range p.Facts {
		t.Row(d.Thing, d.Attribute, outcomeText(d.Now), outcomeText(d.Draft))
	}
	if p.Next != "" {
		t.Row("For more, add --cursor " + p.Next)
	}
	t.Row()
	printFreshness(t, p.Freshness)
	return t.Flush()
}

func outcomeText(o answer.Outcome) string {
	if answer.ValueOf(o.Value) == nil {
		return o.Status
	}
	state := o.Status
	if o.Hazard {
		state += ", a hazard"
	} else if o.Clear {
		state += ", all clear"
	}
	if o.Queued && o.Status != verdict.Contested.String() {
		state += ", queued"
	}
	return fmt.Sprintf("%.40s (%s)", o.Value, state)
}
