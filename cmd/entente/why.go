package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/tool/terminal"
)

func init() {
	register("why", groupUse, "Show what is known of a thing, and who said so.", &whyCmd{})
}

type whyCmd struct {
	Thing     string `arg:"" help:"Such as bridge/1207."`
	Attribute string `arg:"" optional:"" help:"Only this attribute."`
	Inputs    int    `help:"The most inputs to show for a fact. Those that count come first." default:"20"`
	Treaty    string `help:"Judge today's reports, with today's revocations, under the earlier or draft treaty with this digest, which 'entente treaty status' lists." placeholder:"DIGEST"`
	knownAtFlag
	readFlags
}

func (*whyCmd) Help() string {
	return `Examples:

  entente why --dir demo bridge/1207
  entente why --dir demo bridge/1207 --at 03:10
  entente why --dir demo --network tessaly bridge/1207 status --json`
}

func (c *whyCmd) Run(ctx context.Context) error {
	reader, err := c.connect()
	if err != nil {
		return err
	}
	thing, err := c.read(ctx, reader)
	if missing, ok := errors.AsType[*client.Error](err); ok && missing.Freshness != nil {
		return errors.Join(err, c.printUnreported(*missing.Freshness))
	} else if err != nil {
		return err
	}
	noted, unread := readNotes(ctx, reader, thing.Facts, c.options()...)
	if unread != nil {
		printWarnings([]string{unread.Error()})
	}
	if c.JSON {
		return terminal.JSON(os.Stdout, struct {
			*client.Thing
			Notes notes `json:"notes"`
		}{thing, noted})
	}
	t := terminal.NewTable(os.Stdout)
	if c.Treaty != "" && c.At == "" {
		t.Row("What this treaty makes of today's reports, revocations and crossings. It is not what was shown at the time: --at gives that.")
		t.Row()
	}
	for i := range thing.Facts {
		printVerdict(t, &thing.Facts[i])
		noted.print(t, &thing.Facts[i])
		// A ruling overrules only what its author saw, so the mark comes only with every input.
		if v := &thing.Facts[i]; c.Treaty+c.At == "" && v.NextOffset == 0 {
			t.Row(fmt.Sprintf("  To rule on these inputs, give 'entente rule' --seen %s", v.InputsDigest))
		}
		t.Row()
	}
	printFreshness(t, thing.Freshness)
	if err := t.Flush(); err != nil {
		return err
	}
	alarms, err := reader.Alarms(ctx)
	if err != nil {
		return fmt.Errorf("read the network's alarms: %w", err)
	}
	printAlarms(os.Stdout, alarms)
	return nil
}

// printUnreported says how far "nothing has been reported" can be trusted.
func (c *whyCmd) printUnreported(f answer.Freshness) error {
	if c.JSON {
		return terminal.JSON(os.Stdout, client.Thing{Thing: c.Thing, Facts: []answer.Verdict{}, Freshness: f})
	}
	t := terminal.NewTable(os.Stdout)
	printFreshness(t, f)
	return t.Flush()
}

// read returns the one fact asked for, or every page of the thing's facts.
func (c *whyCmd) read(ctx context.Context, reader *client.Client) (*client.Thing, error) {
	options, err := c.knownAt(ctx, reader, c.options(client.Limit(c.Inputs), client.Under(c.Treaty))...)
	if err != nil {
		return nil, err
	}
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
