package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"entente/client"
	"entente/internal/answer"
	"entente/internal/terminal"
)

func init() {
	register("why", groupUse, "Show what is known of a thing, and who said so.", &whyCmd{})
}

type whyCmd struct {
	Thing     string `arg:"" help:"Such as bridge/1207."`
	Attribute string `arg:"" optional:"" help:"Only this attribute."`
	Inputs    int    `help:"The most inputs to show for a fact. Those that count come first." default:"20"`
	Treaty    string `help:"Judge under the earlier or draft treaty with this digest, which 'entente treaty status' lists." placeholder:"DIGEST"`
	readFlags
}

func (*whyCmd) Help() string {
	return `Examples:

  entente why --dir demo bridge/1207
  entente why --dir demo --network tessaly bridge/1207 status --json`
}

func (c *whyCmd) Run(ctx context.Context) error {
	reader, err := c.connect()
	if err != nil {
		return err
	}
	thing, err := c.read(ctx, reader)
	if err != nil {
		return err
	}
	if c.JSON {
		return terminal.JSON(os.Stdout, thing)
	}
	t := terminal.NewTable(os.Stdout)
	for i := range thing.Facts {
		printVerdict(t, &thing.Facts[i])
	}
	printFreshness(t, thing.Freshness)
	return t.Flush()
}

// read returns the one fact asked for, or every page of the thing's facts.
func (c *whyCmd) read(ctx context.Context, reader *client.Client) (*client.Thing, error) {
	options := c.options(client.Limit(c.Inputs), client.Under(c.Treaty))
	if c.Attribute != "" {
		fact, err := reader.Fact(ctx, c.Thing, c.Attribute, options...)
		if err != nil {
			return nil, err
		}
		return &client.Thing{Thing: c.Thing, Position: fact.Position, Facts: []answer.Verdict{fact.Verdict}, Freshness: fact.Freshness}, nil
	}
	thing, err := reader.Thing(ctx, c.Thing, options...)
	for err == nil && thing.Next != "" {
		var more *client.Thing
		if more, err = reader.Thing(ctx, c.Thing, append(options, client.Param("after", thing.Next))...); err == nil {
			thing.Facts, thing.Next = append(thing.Facts, more.Facts...), more.Next
		}
	}
	return thing, err
}

func headline(value, status, rule string) string {
	return fmt.Sprintf("%s (%s; rule: %s)", cmp.Or(value, "no value"), strings.ToUpper(status), rule)
}

func printVerdict(t terminal.Table, v *answer.Verdict) {
	value := ""
	if answer.ValueOf(v.Value) != nil {
		value = v.Value.String()
	}
	t.Row(fmt.Sprintf("%s %s: %s", v.Thing, v.Attribute, headline(value, v.Status, v.Rule)))
	t.Row("", "VALUE", "ROLE", "WEIGHT", "NETWORK", "AUTHORITY", "SOURCE", "LEVEL", "CLASS", "MADE (its network's time)")
	for _, in := range v.Inputs {
		said := "-"
		if in.Value != nil {
			said = fmt.Sprintf("%.40s", in.Value)
		}
		role := strings.Join(append([]string{in.Role}, in.Flags...), ", ")
		t.Row("", said, role, in.Weight, in.Network, in.Authority, in.Source, in.Level, cmp.Or(in.Class, "unmapped"), interval(in.Earliest, in.Latest))
	}
	if more := v.InputCount - len(v.Inputs); more > 0 {
		t.Row(fmt.Sprintf("  and %d more inputs; raise --inputs to see them", more))
	}
	t.Row()
}

const timeLayout = "2006-01-02 15:04:05Z"

func interval(earliest, latest *time.Time) string {
	switch {
	case latest == nil:
		return "unknown"
	case earliest == nil:
		return "before " + latest.UTC().Format(timeLayout)
	default:
		half := latest.Sub(*earliest) / 2
		return fmt.Sprintf("%s ±%v", earliest.Add(half).UTC().Format(timeLayout), (half + time.Second).Truncate(time.Second))
	}
}
