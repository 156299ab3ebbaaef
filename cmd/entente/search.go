package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/tool/terminal"
)

func init() { register("search", groupUse, "Find things by their names or ids.", &searchCmd{}) }

type searchCmd struct {
	Words []string `arg:"" help:"Each must occur in the thing's name or id, whatever the capitals and accents."`
	Limit int      `help:"The most things to list." default:"50"`
	scopeFlags
	readFlags
}

func (*searchCmd) Help() string {
	return `Each thing is shown by its fact most in need of attention.

Example:

  entente search --dir demo anacostia freeway --kind bridge`
}

func (c *searchCmd) Run(ctx context.Context) error {
	reader, err := c.connect()
	if err != nil {
		return err
	}
	page, err := reader.Things(ctx, c.options(append(c.scope(), client.Param("text", strings.Join(c.Words, " ")), client.Limit(c.Limit))...)...)
	if err != nil {
		return err
	}
	if printWarnings(page.Warnings); c.JSON {
		return terminal.JSON(os.Stdout, page)
	}
	t := terminal.NewTable(os.Stdout)
	t.Row(factHeads...)
	for i := range page.Facts {
		t.Row(factCells(&page.Facts[i])...)
	}
	t.Row()
	t.Row("listed", fmt.Sprintf("%d of %d", len(page.Facts), page.Total))
	printFreshness(t, page.Freshness)
	return t.Flush()
}

var factHeads = []any{"THING", "NAME", "ATTRIBUTE", "SHOWS", "WHO SAYS SO"}

func factCells(s *answer.Summary) []any {
	return []any{
		s.Thing, cmp.Or(fmt.Sprintf("%.40s", s.Name), "-"), s.Attribute, shownText(s.Value, s.Status, s.Hazard, s.Rank > 0) + marked(s.Overdue, ", OVERDUE") + marked(s.Partial, ", PARTIAL"),
		cmp.Or(marked(s.Network != "", s.Authority+", "+s.Network), "-"),
	}
}

func shownText(value client.Value, status string, hazard, queued bool) string {
	if answer.ValueOf(value) == nil {
		return status
	}
	return fmt.Sprintf("%.40s (%s%s%s)", value, status, marked(hazard, ", hazard"), marked(queued && status != "contested", ", queued"))
}
