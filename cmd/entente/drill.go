package main

import (
	"context"
	"encoding/json"
	"os"

	"example.org/entente/internal/testkit/drill"
)

func init() {
	register("drill", groupTry, "Run two networks through a storm, time their merge and check the promises.", &drillCmd{})
}

type drillCmd struct {
	drill.Options
	memoryFlag
	JSON    bool `help:"End with the report as one line of JSON."`
	AsSwarm bool `hidden:"" help:"How the drill runs each of its swarms."`
}

func (drillCmd) Help() string {
	return `It exits non-zero if a promise broke. internal/testkit/drill/README.md defines every figure.

Examples:

  entente drill
  entente drill --scale 1 --link fibre --json
  entente drill --faults --seed 7`
}

func (c *drillCmd) Run(ctx context.Context) error {
	if err := c.passOn(); err != nil {
		return err
	} else if c.AsSwarm {
		return drill.ServeSwarm(ctx, c.Dir)
	} else if c.Index != 0 {
		return drill.ServePart(ctx, c.Options)
	}
	report, err := drill.Run(ctx, c.Options, os.Stderr)
	if report == nil {
		return err
	}
	if report.Print(os.Stdout); c.JSON {
		if err := json.NewEncoder(os.Stdout).Encode(report); err != nil {
			return err
		}
	}
	if !report.OK {
		os.Exit(1) // the report has said why, and its JSON must stay the last line
	}
	return nil
}
