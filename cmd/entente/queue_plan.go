package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"example.org/entente/client"
	"example.org/entente/internal/tool/terminal"
)

// A plan is the entries of bulk rulings, as JSON, one to a line. So a person can delete some before they are made.

// officerFlags say who rules.
type officerFlags struct {
	Level string `help:"With an operator's token: the level at which you rule. With --dir, the default is the highest."`
	JSON  bool   `help:"Print each result as JSON." name:"json"`
	remote
}

// officer connects as one who may rule. An operator does so under a name made from its own, as in the console.
func (f *officerFlags) officer(ctx context.Context) (*client.Client, error) {
	caller, err := f.connect()
	if err != nil {
		return nil, err
	}
	me, err := caller.Me(ctx)
	if err != nil || me.Role != "operator" {
		return caller, err
	}
	if _, n, _ := f.lookUp(); f.Level == "" && len(n.Levels) > 0 { // connect has checked it
		f.Level = n.Levels[len(n.Levels)-1]
	} else if f.Level == "" {
		return nil, errors.New("--level: an operator must say at which level it rules")
	}
	token, err := caller.Enrol(ctx, client.Enrolment{Name: fmt.Sprintf("%s (operator, as %s)", me.Name, f.Level), Authority: me.Network, Level: f.Level, Role: "officer"})
	return caller.As(token), err
}

// send prints what becomes of each entry, and returns those that met no error.
func (f *officerFlags) send(ctx context.Context, officer *client.Client, bulk client.Bulk) (passed []client.BulkEntry, _ error) {
	for bulk.Rulings = range slices.Chunk(bulk.Rulings, client.MaxBulk) {
		results, err := officer.RuleBulk(ctx, bulk)
		t := terminal.NewTable(os.Stdout)
		for i, r := range results {
			if r.Error == "" {
				passed = append(passed, r.BulkEntry)
			}
			if f.JSON {
				err = cmp.Or(err, terminal.JSON(os.Stdout, r))
			} else {
				printResult(t, &results[i])
			}
		}
		if err := cmp.Or(err, t.Flush()); err != nil {
			return nil, err
		}
	}
	return passed, nil
}

func printResult(t terminal.Table, r *client.BulkResult) {
	line := r.Thing + " " + r.Attribute + ": "
	switch b, a := r.Before, r.After; {
	case r.Retry:
		line += "NOT CONFIRMED, so try again: " + r.Error
	case a == nil:
		line += "LEFT OUT: " + r.Error
	case b != nil:
		line += shownText(b.Value, b.Status, b.Hazard, b.Rank > 0) + " would become "
		fallthrough
	default:
		line += shownText(a.Value, a.Status, a.Hazard, a.Queued) + marked(a.Clear, ", AN ALL-CLEAR") + marked(a.Warning != "", ". WARNING: "+a.Warning) +
			marked(a.Shares == client.SharesNothing, ". OTHER NETWORKS ARE NOT TOLD")
	}
	if t.Row(line); r.Before == nil || r.After == nil {
		return
	}
	for _, in := range r.Before.Inputs {
		t.Row("", saidText(&in), in.Role, in.Network, in.Authority, in.Source, intervalText(made(&in)), r.Notes[in.ID.String()])
	}
	if more := r.Before.InputCount - len(r.Before.Inputs); more > 0 && len(r.Before.Inputs) > 0 {
		t.Row(fmt.Sprintf("  and %d more, which do not count or are no more cautious", more))
	}
}

type queuePlanCmd struct {
	Out string  `short:"o" required:"" help:"The plan's file." placeholder:"FILE"`
	As  *string `help:"Rule this value. The default is each fact's most cautious, which is never an all-clear." placeholder:"VALUE"`
	entryFlags
	officerFlags
}

func (c *queuePlanCmd) Run(ctx context.Context) error {
	if _, err := os.Stat(c.Out); err == nil {
		return fmt.Errorf("%s exists, and may be needed to undo its rulings: give another name, or delete it", c.Out)
	}
	officer, err := c.officer(ctx)
	if err != nil {
		return err
	}
	c.Mine = true
	q, err := c.pick(ctx, officer)
	if err != nil {
		return err
	}
	bulk := client.Bulk{DryRun: true}
	for _, e := range q.Facts {
		entry := client.BulkEntry{Thing: e.Thing, Attribute: e.Attribute}
		if c.As != nil {
			entry.Value = new(typedValue(*c.As, false))
		}
		bulk.Rulings = append(bulk.Rulings, entry)
	}
	planned, err := c.send(ctx, officer, bulk)
	if err != nil || len(planned) == 0 {
		return cmp.Or(err, errors.New("none of those can be ruled on in this way"))
	}
	if err := writeWhole(c.Out, func(w io.Writer) (err error) {
		for _, entry := range planned {
			err = cmp.Or(err, terminal.JSON(w, entry))
		}
		return err
	}); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "Planned %d of %d entries, and saved nothing. Delete any line that you do not mean. Then: entente queue rule %s --reason WHY\n", len(planned), q.Total, c.Out)
	return nil
}

type planFlags struct {
	Plan   string `arg:"" help:"The file that 'entente queue plan' wrote."`
	Reason string `required:"" help:"Why. It crosses to other networks, unless the fact has a home-only report."`
	DryRun bool   `help:"Save nothing, and show what each fact would become."`
	officerFlags
}

type queueRuleCmd struct {
	For time.Duration `help:"The rulings end after this long, such as 6h, once a later report comes. The default is no end."`
	planFlags
}

func (c *queueRuleCmd) Run(ctx context.Context) error {
	if c.For != 0 && c.For < time.Second {
		return errors.New("--for: must be a second or more")
	}
	return c.carryOut(ctx, client.Bulk{Lasts: int64(c.For / time.Second)})
}

type queueUndoCmd struct{ planFlags }

func (c *queueUndoCmd) Run(ctx context.Context) error {
	return c.carryOut(ctx, client.Bulk{Undo: true})
}

func (f *planFlags) carryOut(ctx context.Context, bulk client.Bulk) (err error) {
	if bulk.Rulings, err = readPlan(f.Plan); err != nil {
		return err
	}
	officer, err := f.officer(ctx)
	if err != nil {
		return err
	}
	bulk.Reason, bulk.DryRun = f.Reason, f.DryRun
	done, err := f.send(ctx, officer, bulk)
	if err != nil {
		return fmt.Errorf("%w; it is safe to run this again", err)
	} else if len(done) < len(bulk.Rulings) {
		return fmt.Errorf("%d of %d were left out", len(bulk.Rulings)-len(done), len(bulk.Rulings))
	}
	return nil
}

func readPlan(path string) (entries []client.BulkEntry, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	lines := json.NewDecoder(transform.NewReader(file, unicode.BOMOverride(transform.Nop)))
	for lines.DisallowUnknownFields(); ; {
		var entry client.BulkEntry
		if err := lines.Decode(&entry); errors.Is(err, io.EOF) && len(entries) > 0 {
			return entries, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s is not a plan, at entry %d: %w", path, len(entries)+1, err)
		}
		entries = append(entries, entry)
	}
}
