package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/tool/terminal"
)

func init() { register("queue", groupUse, "Work through the facts that need a decision.", &queueCmd{}) }

type queueCmd struct {
	List    queueListCmd    `cmd:"" default:"withargs" help:"List entries, most urgent first, and count them."`
	Take    queueTakeCmd    `cmd:"" help:"Tell colleagues that you are seeing to some entries."`
	PutOff  queuePutOffCmd  `cmd:"" help:"Hide some entries for a time, or until they change."`
	Release queueReleaseCmd `cmd:"" help:"Give back entries that are taken or put off."`
	Plan    queuePlanCmd    `cmd:"" help:"Preview rulings on some entries, and write them to a file."`
	Rule    queueRuleCmd    `cmd:"" help:"Make the rulings of a plan."`
	Undo    queueUndoCmd    `cmd:"" help:"Take back the rulings of a plan."`
}

func (*queueCmd) Help() string {
	return `Examples:

  entente queue --dir demo --mine --area Kent --kind bridge
  entente queue take --dir demo --mine --limit 10
  entente queue put-off --dir demo bridge/1207 --for 3h --note "crew on its way"
  entente queue plan --dir demo --kind road --reason no-margin --limit 500 -o roads.plan
  entente queue rule --dir demo roads.plan --reason "closed until inspected" --for 12h
  entente queue undo --dir demo roads.plan --reason "wrong county"`
}

// entryFlags choose entries of the queue.
type entryFlags struct {
	Things []string `arg:"" optional:"" help:"Only these things." sep:"none"`
	Mine   bool     `help:"Only what you may rule on, needs this network's word, and no colleague has taken."`
	Reason []string `help:"Only entries with these reasons, such as no-margin,reopened." sep:"none"`
	Show   string   `help:"taken (by you), put-off or all. The default is all that are not put off." enum:"taken,put-off,all," default:""`
	Limit  int      `help:"The most entries, from the most urgent."`
	filterFlags
}

func (f *entryFlags) read(ctx context.Context, reader *client.Client, limit int, more ...client.ReadOption) (*client.Queue, error) {
	f.Thing = append(f.Thing, f.Things...)
	own := params(map[string][]string{"mine": {marked(f.Mine, "true")}, "reason": f.Reason, "show": {f.Show}})
	q, err := reader.Queue(ctx, slices.Concat(f.filter(), own, more, []client.ReadOption{client.Limit(cmp.Or(f.Limit, limit))})...)
	if err == nil {
		printWarnings(q.Warnings)
	}
	return q, err
}

// pick is read for a command that acts on the entries, and so needs some.
func (f *entryFlags) pick(ctx context.Context, reader *client.Client) (*client.Queue, error) {
	if len(f.Things)+len(f.Thing) == 0 && f.Limit == 0 {
		return nil, errors.New("name some things, or say how many of the most urgent entries with --limit")
	}
	q, err := f.read(ctx, reader, client.MaxBulk)
	if err == nil && len(q.Facts) == 0 {
		err = fmt.Errorf("no entry of the queue passes that (hidden: %s)", hiddenText(q.Hidden))
	}
	return q, err
}

type queueListCmd struct {
	entryFlags
	readFlags
}

func (c *queueListCmd) Run(ctx context.Context) error {
	reader, err := c.connect()
	if err != nil {
		return err
	}
	q, err := c.read(ctx, reader, 20, c.options()...)
	if err != nil {
		return err
	} else if c.JSON {
		return terminal.JSON(os.Stdout, q)
	}
	t := terminal.NewTable(os.Stdout)
	t.Row(append(slices.Clip(factHeads), "WHY")...)
	for i := range q.Facts {
		t.Row(append(factCells(&q.Facts[i].Summary), whyQueued(&q.Facts[i]))...)
	}
	t.Row()
	t.Row("listed", fmt.Sprintf("%d of %d", len(q.Facts), q.Total))
	t.Row("hidden", hiddenText(q.Hidden))
	t.Row("by kind", countsText(q.Kinds))
	t.Row("by reason", countsText(q.Reasons))
	t.Row("by area", fmt.Sprintf("%s; with no place %d", countsText(q.Areas), q.Unplaced))
	printFreshness(t, q.Freshness)
	return t.Flush()
}

func whyQueued(e *client.QueueEntry) string {
	why := strings.Replace(strings.Join(e.Reasons, ", "), "contested", e.Rule, 1)
	if e.Pending != nil {
		why += "; " + e.Pending.String()
	}
	for done, a := range map[string]*answer.Assignment{"taken": e.Taken, "put off": e.PutOff} {
		if a != nil {
			why += fmt.Sprintf("; %s by %s until %s%s", done, a.By, a.Until.UTC().Format(timeLayout), marked(a.Note != "", ": "+a.Note))
		}
	}
	return why
}

func hiddenText(h answer.Hidden) string {
	return countsText(map[string]int64{"for others to rule on": h.NoMandate, "awaiting another network": h.Awaiting, "put off": h.PutOff, "taken by colleagues": h.Taken})
}

// countsText lists the counts that are not zero, the greatest first.
func countsText(counts map[string]int64) string {
	var parts []string
	for _, name := range slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(cmp.Compare(counts[b], counts[a]), strings.Compare(a, b)) }) {
		if counts[name] > 0 {
			parts = append(parts, fmt.Sprint(cmp.Or(name, "(none)"), " ", counts[name]))
		}
	}
	return cmp.Or(strings.Join(parts, ", "), "none")
}

type queueReleaseCmd struct {
	entryFlags
	Force bool `help:"Act even on entries that a colleague has taken."`
	remote
}

type holdFlags struct {
	For  time.Duration `help:"How long, up to a week." default:"1h"`
	Note string        `help:"For colleagues."`
	queueReleaseCmd
}

type (
	queueTakeCmd   struct{ holdFlags }
	queuePutOffCmd struct{ holdFlags }
)

func (c *queueTakeCmd) Run(ctx context.Context) error { return c.hold(ctx, client.ActionTake, "taken") }

func (c *queuePutOffCmd) Run(ctx context.Context) error {
	return c.hold(ctx, client.ActionPutOff, "put off")
}

func (c *holdFlags) hold(ctx context.Context, action, done string) error {
	if c.For < time.Second {
		return errors.New("--for: must be a second or more")
	}
	return c.assign(ctx, client.Assign{Action: action, Seconds: int64(c.For / time.Second), Note: c.Note}, done)
}

func (c *queueReleaseCmd) Run(ctx context.Context) error {
	if len(c.Things)+len(c.Thing) == 0 {
		c.Show, c.Limit = cmp.Or(c.Show, "taken"), cmp.Or(c.Limit, client.MaxBulk)
	}
	return c.assign(ctx, client.Assign{Action: client.ActionRelease}, "released")
}

func (c *queueReleaseCmd) assign(ctx context.Context, a client.Assign, done string) (refusal error) {
	caller, err := c.connect()
	if err != nil {
		return err
	}
	if len(c.Things)+len(c.Thing) > 0 {
		c.Show = cmp.Or(c.Show, "all")
	}
	q, err := c.pick(ctx, caller)
	if err != nil {
		return err
	}
	t := terminal.NewTable(os.Stdout)
	for entries := range slices.Chunk(q.Facts, client.MaxBulk) {
		a.Entries, a.Force = nil, c.Force
		for _, e := range entries {
			a.Entries = append(a.Entries, client.AssignEntry{Thing: e.Thing, Attribute: e.Attribute, Mark: e.Mark})
		}
		assigned, err := caller.Assign(ctx, a)
		if err != nil {
			return errors.Join(t.Flush(), err)
		}
		for i, rival := range assigned.TakenBy {
			if t.Row(entries[i].Thing, entries[i].Attribute, cmp.Or(marked(rival != "", "NOT DONE: "+rival+" has taken it"), done)); rival != "" {
				refusal = errors.New("colleagues have taken some; --force acts on those too")
			}
		}
	}
	return errors.Join(t.Flush(), refusal)
}
