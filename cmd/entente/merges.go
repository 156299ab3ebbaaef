package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/tool/terminal"
)

func init() {
	register("merges", groupUse, "List the times that this network caught up with a partner.", &mergesCmd{})
	register("changes", groupUse, "Show what a merge changed, with closures that became all-clears first.", &changesCmd{})
}

// knownAtFlag asks for the past.
type knownAtFlag struct {
	At string `help:"Answer from what the network held at this time: 03:10 in this machine's zone, or RFC 3339." placeholder:"TIME"`
}

// knownAt adds the option that the flag asks for.
func (f knownAtFlag) knownAt(ctx context.Context, reader *client.Client, options ...client.ReadOption) ([]client.ReadOption, error) {
	at, err := pastTime(ctx, reader, "--at", f.At)
	if err != nil || at.IsZero() {
		return options, err
	}
	return append(slices.Clip(options), client.KnownAt(at)), nil
}

// networkTime returns a time that is no earlier than the call. With no majority, and stale, it returns
// the last that some store knows to have passed, which may be long ago, or zero.
func networkTime(ctx context.Context, api *client.Client, stale bool) (time.Time, error) {
	agreed, err := api.Time(ctx)
	if err == nil {
		return agreed.Latest, nil
	} else if !stale {
		return time.Time{}, err
	}
	links, err := api.Links(ctx)
	if err != nil || links.Now == nil {
		return time.Time{}, err
	}
	return *links.Now, nil
}

// pastTime reads a flag, which gives the zero time if it is empty. A time of day is the last that the network's clock has passed.
func pastTime(ctx context.Context, reader *client.Client, flag, text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	at, err := time.Parse(time.RFC3339, strings.TrimSpace(text))
	if clock, notClock := time.Parse("15:04", strings.TrimSpace(text)); notClock == nil {
		now, err := networkTime(ctx, reader, true) // a read that may not be stale is refused later
		if err != nil {
			return at, err
		}
		now = cmp.Or(now, time.Now()).Local()
		if at = time.Date(now.Year(), now.Month(), now.Day(), clock.Hour(), clock.Minute(), 0, 0, time.Local); at.After(now) {
			at = at.AddDate(0, 0, -1)
		}
	} else if err != nil {
		return at, fmt.Errorf("%s: %.40q is neither like 03:10 nor like 2027-01-02T03:10:00+01:00", flag, text)
	}
	return at, nil
}

func printKnown(t terminal.Table, k *answer.Known) {
	if k == nil {
		return
	}
	last := "nothing had been noted"
	if k.Checkpoint != nil {
		last = "the last checkpoint was at " + k.Checkpoint.UTC().Format(timeLayout)
	}
	if t.Row("THE PAST", "as known at "+k.At.UTC().Format(timeLayout)+"; "+last); k.Unsure {
		t.Row("UNSURE", "more arrived at about that time, and is left out")
	}
	if k.OtherRule {
		t.Row("ANOTHER RULE", "the network then ran a release with another verdict rule; this is by today's")
	}
}

type mergesCmd struct {
	Limit int `help:"The most to list." default:"20"`
	readFlags
}

func (c *mergesCmd) Run(ctx context.Context) error {
	reader, err := c.connect()
	if err != nil {
		return err
	}
	page, err := reader.Merges(ctx, c.options(client.Limit(c.Limit))...)
	if err != nil {
		return err
	} else if c.JSON {
		return terminal.JSON(os.Stdout, page)
	}
	t := terminal.NewTable(os.Stdout)
	t.Row("ID", "PARTNER", "BEGAN", "LINKED", "ENDED", "RECORDS")
	for _, m := range page.Merges {
		t.Row(m.ID, m.Network, m.Began.Format(timeLayout), m.Linked.Format(timeLayout), endOf(m), marked(m.Ended != nil, fmt.Sprint(m.Records)))
	}
	return t.Flush()
}

func endOf(m answer.Merge) string {
	if m.Ended == nil {
		return "STILL MERGING"
	}
	return m.Ended.Format(timeLayout)
}

type changesCmd struct {
	Merge     string   `arg:"" optional:"" help:"A merge's id, or a partner for its last merge. The default is the last of all. Beside --from, the only network whose reports count."`
	From      string   `help:"In place of a merge, all that came after this time: 03:10 in this machine's zone, or RFC 3339." placeholder:"TIME"`
	To        string   `help:"Beside --from, only what had come by this time." placeholder:"TIME"`
	Change    []string `help:"Only these: cleared, hazard-ended, hazard-began, value, status, new, unsure." sep:"none"`
	Kind      []string `help:"Only things of these kinds, such as road,bridge." sep:"none"`
	Attribute []string `help:"Only these attributes." sep:"none"`
	Area      []string `help:"Only things that touch these areas, or have no place." sep:"none"`
	Limit     int      `help:"The most facts to list." default:"100"`
	readFlags
}

func (*changesCmd) Help() string {
	return `Examples:

  entente changes --dir demo
  entente changes --dir demo tessaly --change cleared --kind road,bridge --json
  entente changes --dir demo --from 22:00 --to 06:00`
}

func (c *changesCmd) Run(ctx context.Context) error {
	reader, err := c.connect()
	if err != nil {
		return err
	}
	all, err := c.read(ctx, reader)
	if err != nil {
		return err
	}
	if printWarnings(all.Warnings); c.JSON {
		return terminal.JSON(os.Stdout, all)
	}
	var counts []string
	for _, kind := range answer.ChangeKinds {
		counts = append(counts, fmt.Sprint(all.Counts[kind], " ", kind))
	}
	t := terminal.NewTable(os.Stdout)
	t.Row(headingOf(all.Merge))
	t.Row(strings.Join(counts, ", "))
	if from, partner := all.Imports[all.Merge.Network]; partner && from.Link != route.Up && !from.Relayed {
		t.Row(fmt.Sprintf("THE LINK IS DOWN NOW. This list has nothing of what %s has reported during this cut.", all.Merge.Network))
	}
	t.Row()
	if all.Total == 0 {
		t.Row("It changed no such fact.")
		return t.Flush()
	}
	t.Row("CHANGE", "THING", "ATTRIBUTE", "BEFORE", "AFTER")
	for _, f := range all.Facts {
		t.Row(f.Change, strings.Join(append([]string{f.Thing}, f.SameAs...), " = "), f.Attribute, marked(f.Unsure, "perhaps ")+stateOf(f.Before), stateOf(f.After))
	}
	if more := all.Total - int64(len(all.Facts)); more > 0 {
		t.Row(fmt.Sprintf("and %d more; raise --limit to see them", more))
	}
	return t.Flush()
}

func headingOf(m answer.Merge) string {
	if m.ID != "" {
		return fmt.Sprintf("The merge with %s. Began: %s. Ended: %s", m.Network, m.Began.Format(timeLayout), endOf(m))
	}
	until := "now"
	if m.Ended != nil {
		until = endOf(m)
	}
	return fmt.Sprintf("The reports of %s that came from %s until %s", cmp.Or(m.Network, "every network"), m.Began.Format(timeLayout), until)
}

func stateOf(s answer.State) string {
	if answer.ValueOf(s.Value) == nil {
		return "-"
	}
	return fmt.Sprintf("%.40s (%s%s, %s)", s.Value, s.Status, marked(s.Queued, ", QUEUED"), s.Network)
}

const longestChangesPage = 10_000

func tellCompared(share float64) { fmt.Fprintf(os.Stderr, "compared %.0f%%\n", 100*share) }

// pager returns what reads a page of the merge, or of the times, that the command names.
func (c *changesCmd) pager(ctx context.Context, reader *client.Client) (func(...client.ReadOption) (*client.MergeChanges, error), error) {
	if c.From != "" {
		from, errFrom := pastTime(ctx, reader, "--from", c.From)
		to, errTo := pastTime(ctx, reader, "--to", c.To)
		return func(options ...client.ReadOption) (*client.MergeChanges, error) {
			if c.Merge != "" {
				options = append(options, client.Param("network", c.Merge))
			}
			return reader.ChangesBetween(ctx, from, to, tellCompared, options...)
		}, cmp.Or(errFrom, errTo)
	} else if c.To != "" {
		return nil, errors.New("--to needs --from")
	}
	merges, err := reader.Merges(ctx, c.options(client.Limit(longestChangesPage))...)
	if err != nil {
		return nil, err
	}
	id := c.Merge
	if i := slices.IndexFunc(merges.Merges, func(m answer.Merge) bool { return id == "" || m.Network == id }); i >= 0 {
		id = merges.Merges[i].ID
	} else if id == "" {
		return nil, errors.New("this network has had no merge that brought any report; --from lists the changes since any time")
	}
	return func(options ...client.ReadOption) (*client.MergeChanges, error) {
		return reader.MergeChanges(ctx, id, tellCompared, options...)
	}, nil
}

// read returns as many pages as the limit allows, as one.
func (c *changesCmd) read(ctx context.Context, reader *client.Client) (*client.MergeChanges, error) {
	readPage, err := c.pager(ctx, reader)
	if err != nil {
		return nil, err
	}
	options := c.options()
	for name, list := range map[string][]string{"change": c.Change, "kind": c.Kind, "attribute": c.Attribute, "area": c.Area} {
		if len(list) > 0 {
			options = append(options, client.Param(name, strings.Join(list, ",")))
		}
	}
	all, err := readPage(append(options, client.Limit(min(c.Limit, longestChangesPage)))...)
	for err == nil && all.Next != "" && len(all.Facts) < c.Limit {
		var page *client.MergeChanges
		if page, err = readPage(append(options, client.Limit(min(c.Limit-len(all.Facts), longestChangesPage)), client.Cursor(all.Next))...); err == nil {
			all.Facts, all.Next = append(all.Facts, page.Facts...), page.Next
		}
	}
	return all, err
}
