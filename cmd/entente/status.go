package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/tool/terminal"
)

func init() {
	register("status", groupUse, "Show what a network holds, how fresh its partners' data is, and its alarms.", &statusCmd{})
}

type statusCmd struct{ readFlags }

func (*statusCmd) Help() string {
	return `Two networks show the same picture when their picture digests are equal.

Examples:

  entente status --dir demo --network tessaly
  ENTENTE_URL=https://store-1:7400 ENTENTE_TOKEN=... entente status --json`
}

func (c *statusCmd) Run(ctx context.Context) error {
	reader, err := c.connect()
	if err != nil {
		return err
	}
	alarms, err := reader.Alarms(ctx)
	if err != nil {
		return err
	}
	status, err := reader.Status(ctx, c.options()...)
	if err != nil {
		printAlarms(os.Stderr, alarms) // they may say why
		return err
	}
	if c.JSON {
		return terminal.JSON(os.Stdout, struct {
			*client.Status
			*client.Alarms
		}{status, alarms})
	}
	defer printAlarms(os.Stdout, alarms)
	stores, err := reader.Stores(ctx)
	if err != nil {
		return err
	}
	links, err := reader.Links(ctx)
	if err != nil {
		return err
	}
	t := terminal.NewTable(os.Stdout)
	t.Row("network", stores.Network)
	for _, origin := range slices.Sorted(maps.Keys(status.Observations)) {
		t.Row("observations from "+origin, status.Observations[origin])
	}
	t.Row("facts", status.Facts)
	t.Row("contested", status.Contested)
	t.Row("holdings digest", status.HoldingsDigest)
	t.Row("picture digest", status.PictureDigest)
	if status.JointDigest != "" && status.JointDigest != status.PictureDigest {
		t.Row("joint digest", status.JointDigest)
	}
	printFreshness(t, status.Freshness)
	for _, network := range slices.Sorted(maps.Keys(links.Partners)) {
		if p := links.Partners[network]; p.AsOf != nil {
			t.Row("age of "+network+"'s data", ageOf(&p))
		}
		if p := links.Partners[network]; p.ETA != nil && *p.ToCome > 0 {
			t.Row("MERGING with "+network, fmt.Sprintf("%d records to come, in about %s", *p.ToCome, time.Duration(*p.ETA)*time.Second))
		}
	}
	return t.Flush()
}

func ageOf(p *answer.Partner) string {
	if p.LeastAge == nil {
		return "UNKNOWN"
	}
	least := "at least " + (time.Duration(*p.LeastAge) * time.Second).String()
	if p.Now == nil {
		return "UNKNOWN: " + least + ", plus however long the stores were down"
	}
	return least
}

func printAlarms(w io.Writer, alarms *client.Alarms) {
	t := terminal.NewTable(w)
	for _, a := range alarms.Alarms {
		t.Row("ALARM", a.Node, a.Kind, a.Message)
	}
	_ = t.Flush() // there is nowhere else to say it
}

func summaryOf(p *answer.Import) string {
	reach := "not yet known to be complete"
	if p.PictureAsOf != nil {
		reach = "the picture is complete up to " + p.PictureAsOf.UTC().Format(timeLayout)
	} else if p.UrgentAsOf != nil {
		reach = "the rest may lack anything"
	}
	if p.UrgentAsOf != nil && (p.PictureAsOf == nil || p.UrgentAsOf.After(*p.PictureAsOf)) {
		reach = "urgent things are complete up to " + p.UrgentAsOf.UTC().Format(timeLayout) + "; " + reach
	}
	return fmt.Sprintf("%s; %d records of history are still to come", reach, p.HistoryToCome)
}

func printFreshness(t terminal.Table, f answer.Freshness) {
	printKnown(t, f.Known)
	t.Row("policy version", f.PolicyVersion)
	for _, network := range slices.Sorted(maps.Keys(f.Imports)) {
		point := "nothing imported yet"
		if asOf := f.Imports[network].AsOf; asOf != nil {
			point = "complete up to " + asOf.UTC().Format(timeLayout)
		}
		if f.Imports[network].Carried {
			point += " (carried by hand, so order across networks rests on older crossings)"
		}
		p := f.Imports[network]
		sequel := ", link " + p.LinkState()
		if f.Known != nil { // the link's state is today's, and says nothing of then
			sequel = "; anything later may be missing"
		}
		if t.Row("import from "+network, point+p.Except()+sequel); p.Summary {
			t.Row("SUMMARY from "+network, summaryOf(&p))
		}
	}
	if f.Loss != nil {
		what := "lost its disks"
		if f.Loss.Suspected {
			what = "may have been rolled back"
		} else if f.Loss.RolledBack {
			what = "was rolled back"
		}
		t.Row("LOSS", fmt.Sprintf("the network %s, so reports from before %s may be missing (%s)",
			what, f.Loss.At.UTC().Format(timeLayout), cmp.Or(f.Loss.Ended, "neither restored nor accepted yet")))
	}
	if len(f.NotHeld) > 0 {
		t.Row("NOT HELD", strings.Join(f.NotHeld, ", ")+": "+answer.NotHeldNote)
	}
	if f.Unconfirmed {
		t.Row("UNCONFIRMED", answer.UnconfirmedNote+"; start or replace any store that is away")
	}
	if f.Stale {
		t.Row("STALE", "no majority confirmed this answer, so it may lack saved observations")
	}
}
