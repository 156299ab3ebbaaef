package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"example.org/entente/client"
	"example.org/entente/internal/service/incident"
	"example.org/entente/internal/tool/terminal"
)

func init() {
	register("record", groupUse, "Write the signed record of an incident, with each report in Parquet.", &recordCmd{})
}

type recordCmd struct {
	File     string `arg:"" type:"path" help:"The ZIP file to write, whole or not at all."`
	From     string `required:"" help:"The period's start: 03:10 in this machine's zone, or RFC 3339." placeholder:"TIME"`
	To       string `help:"Its end. The default is now." placeholder:"TIME"`
	Area     string `help:"Only things in these areas, with commas between, and those with no place." placeholder:"NAMES"`
	HomeOnly bool   `help:"Include home-only reports and restricted kinds. The file must then stay in your network."`
	Stale    bool   `help:"Take a labelled stale record if the network has no majority."`
	remote
}

func (*recordCmd) Help() string {
	return `Examples:

  entente record storm.zip --from 2027-01-02T00:00:00-05:00 --to 2027-01-05T00:00:00-05:00 --area Kent
  entente verify storm.zip --root "$NORVALE_ROOT"`
}

func (c *recordCmd) Run(ctx context.Context) error {
	stores, err := c.stores()
	if err != nil {
		return err
	}
	from, to, err := c.period(ctx, stores[0])
	if err != nil {
		return err
	}
	began := time.Now()
	gathering := incident.Gathering{
		Workers: min(2*len(stores), 8), Scratch: filepath.Dir(c.File),
		Fetch: func(ctx context.Context, w io.Writer, part, turn int) error {
			return stores[turn%len(stores)].IncidentRecord(ctx, w, from, to, client.Param("part", strconv.Itoa(part)), client.Param("area", c.Area),
				client.Param("home_only", strconv.FormatBool(c.HomeOnly)), client.Param("stale", strconv.FormatBool(c.Stale)))
		},
		Final: func(err error) bool {
			refusal, is := errors.AsType[*client.Error](err)
			return is && refusal.Status < http.StatusInternalServerError && refusal.Status != http.StatusTooManyRequests
		},
		Progress: recordProgress(began),
	}
	if err := writeWhole(c.File, func(w io.Writer) error { return gathering.Write(ctx, w) }); err != nil {
		return err
	}
	t := terminal.NewTable(os.Stdout)
	if err := withRecord(c.File, func(r *incident.Record) error { printRecord(t, r); return nil }); err != nil {
		return fmt.Errorf("%s does not verify, so write it again: %w", c.File, err)
	}
	return errors.Join(t.Flush(), announceFile(c.File))
}

// stores returns a client for each store that was named, which tries that one first.
func (c *recordCmd) stores() (all []*client.Client, _ error) {
	config, err := c.config()
	if err != nil {
		return nil, err
	} else if _, err := c.connect(); err != nil {
		return nil, err
	}
	config.Timeout = 2 * time.Minute // a store says nothing while it passes over reports
	for range config.URLs {
		api, err := client.New(config)
		if err != nil {
			return nil, err
		}
		all, config.URLs = append(all, api), slices.Concat(config.URLs[1:], config.URLs[:1])
	}
	return all, nil
}

func (c *recordCmd) period(ctx context.Context, api *client.Client) (from, to time.Time, err error) {
	if from, err = pastTime(ctx, api, "--from", c.From); err != nil {
		return from, to, err
	} else if c.To != "" {
		to, err = pastTime(ctx, api, "--to", c.To)
		return from, to, err
	}
	now, err := networkTime(ctx, api, c.Stale)
	if err != nil {
		return from, to, err
	} else if now.IsZero() {
		return from, to, errors.New("the network does not know its time just now; give --to")
	}
	// A stamp ends on a whole tick, a little after its report came.
	return from, now.Add(2 * time.Second).Truncate(time.Second), nil
}

// recordProgress prints a line at most once a second, and one at the end.
func recordProgress(began time.Time) func(parts int, reports int64) {
	last := began
	return func(parts int, reports int64) {
		if time.Since(last) >= time.Second || parts == incident.Parts {
			last = time.Now()
			took := last.Sub(began)
			fmt.Fprintf(os.Stderr, "%d of %d parts, %s reports in %s, %s a second\n", parts, incident.Parts,
				humanize.Comma(reports), took.Round(time.Second), humanize.Comma(int64(float64(reports)/took.Seconds())))
		}
	}
}

// withRecord checks a record's signatures, and then uses it.
func withRecord(path string, use func(*incident.Record) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	r, err := incident.Open(file, info.Size())
	if err != nil {
		return err
	}
	return use(r)
}

func isRecord(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	start := make([]byte, len(incident.Mark))
	n, _ := file.ReadAt(start, 0)
	return string(start[:n]) == incident.Mark
}

func (c *verifyCmd) verifyRecord(r *incident.Record) error {
	if !slices.Contains(c.pinned, r.Anchor) {
		return fmt.Errorf("it rests on a root key of %s that was not given with --root; anyone can make a record that agrees with itself, so take the key from 'entente treaty check'", r.Anchor.Network)
	} else if err := r.CheckReports(); err != nil {
		return err
	} else if c.JSON {
		return terminal.JSON(os.Stdout, r)
	}
	t := terminal.NewTable(os.Stdout)
	printRecord(t, r)
	t.Row()
	t.Row("VERIFIED against the root key given.")
	return t.Flush()
}

func printRecord(t terminal.Table, r *incident.Record) {
	at := func(t time.Time) string { return t.UTC().Format(timeLayout) }
	t.Row("period", at(r.Scope.From)+" to "+at(r.Scope.To))
	t.Row("reports", fmt.Sprintf("%s, of which %s may be from outside the period", humanize.Comma(r.Reports), humanize.Comma(r.MayBeInPeriod)))
	if r.Scope.Areas != nil {
		t.Row("areas", fmt.Sprintf("%s; %s reports are of things with no place", strings.Join(r.Scope.Areas, ", "), humanize.Comma(r.MayBeInArea)))
	}
	if r.Scope.HomeOnly {
		t.Row("home-only reports", "included, so the file must stay in its network")
	} else {
		t.Row("home-only reports", "left out, if there are any, as are restricted kinds")
	}
	for _, cut := range r.Cuts {
		end := "had not caught up"
		if cut.Ended != nil {
			end = "caught up " + at(*cut.Ended)
		}
		t.Row("cut from "+cut.Network, at(cut.Began)+", "+end)
	}
	printFreshness(t, r.Freshness)
	t.Row("signed by", strings.Join(r.Stores, ", ")+" of "+r.Anchor.Network)
	t.Row("root key", r.Anchor.String())
}
