package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/tool/terminal"
)

func init() {
	register("totals", groupUse, "Count things, and sum an attribute, by area or kind.", &totalsCmd{})
	register("sitrep", groupUse, "Write a situation report, as a page to print.", &sitrepCmd{})
}

type sumFlags struct {
	Sum   string   `help:"The attribute to add up." placeholder:"ATTRIBUTE"`
	Where []string `help:"Only things with such a fact. Two on one attribute mean either." placeholder:"ATTRIBUTE:VALUE" sep:"none"`
	scopeFlags
}

func (f *sumFlags) question() []client.ReadOption {
	return append(f.scope(), params(map[string][]string{"sum": {f.Sum}, "where": f.Where})...)
}

type totalsCmd struct {
	By []string `help:"Group by area, kind or both." sep:"none"`
	sumFlags
	readFlags
}

func (*totalsCmd) Help() string {
	return `Rely only on what is settled. The contested, overdue, unknown and unplaced are counted apart.

Examples:

  entente totals --dir demo --kind shelter --sum free_beds --where status:open --by area
  entente totals --dir demo --area Kent --by kind`
}

func (c *totalsCmd) Run(ctx context.Context) error {
	reader, err := c.connect()
	if err != nil {
		return err
	}
	totals, err := reader.Totals(ctx, c.options(append(c.question(), params(map[string][]string{"by": c.By})...)...)...)
	if err != nil {
		return err
	}
	if printWarnings(totals.Warnings); c.JSON {
		return terminal.JSON(os.Stdout, totals)
	}
	t := terminal.NewTable(os.Stdout)
	t.Row("", "SETTLED", "CONTESTED", "OVERDUE", "UNKNOWN", "WITH A HAZARD")
	row := func(name string, g answer.Group) {
		t.Row(name, c.tally(g.Settled), c.tally(g.Contested), c.tally(g.Overdue), c.unknown(g.Unknown), g.Hazards())
	}
	for _, g := range totals.Groups {
		if name := strings.TrimSpace(g.Where() + " " + g.Kind); name != "" || len(c.By) > 0 {
			row(cmp.Or(name, "(no kind)"), g)
		}
	}
	row("ALL"+marked(len(c.Area) > 0, " with a place there"), totals.All)
	if t.Row(); totals.HomeOnly {
		t.Row("HOME-ONLY", "some of this rests on reports that other networks do not have")
	}
	printFreshness(t, totals.Freshness)
	return t.Flush()
}

func (c *totalsCmd) tally(t answer.Tally) string {
	if c.Sum == "" || t.Things == 0 {
		return fmt.Sprint(t.Things)
	}
	return fmt.Sprintf("%s at %d", t.SpellSum(strconv.FormatFloat(t.Sum, 'f', -1, 64)), t.Things)
}

func (c *totalsCmd) unknown(t answer.Tally) string {
	return fmt.Sprint(marked(c.Sum != "" && t.Things > 0, "? at "), t.Things)
}

type sitrepCmd struct {
	Limit int `help:"The most hazards to list." default:"200"`
	sumFlags
	fileFlags
}

func (*sitrepCmd) Help() string {
	return `It has totals, the hazards and the most urgent decisions, with who reported each. Open it in a browser to print it, or to save it as PDF.

Example:

  entente sitrep --dir demo --area Kent -o kent.html`
}

func (c *sitrepCmd) Run(ctx context.Context) error {
	if extension := strings.ToLower(filepath.Ext(c.Out)); extension != "" && extension != ".html" && extension != ".htm" {
		return fmt.Errorf("a report is HTML, not %s: end the name in .html", extension)
	}
	return c.fetch(append(c.question(), client.Limit(c.Limit)), func(reader *client.Client, w io.Writer, options []client.ReadOption) error {
		return reader.Sitrep(ctx, w, options...)
	})
}
