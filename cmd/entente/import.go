package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/capalert"
	"example.org/entente/internal/format/tabular"
	"example.org/entente/internal/tool/capimport"
	"example.org/entente/internal/tool/fileimport"
	"example.org/entente/internal/tool/fileimport/mapping"
	"example.org/entente/internal/tool/terminal"
)

func init() {
	register("import", groupUse, "Report what a CSV, XLSX, JSON, GeoJSON or CAP file changes, or watch a feed.", &importCmd{})
}

type importCmd struct {
	File        string `arg:"" optional:"" help:"The file. Its kind is told from its content."`
	Mapping     string `help:"What its columns mean. CAP and Entente's own exports need none." short:"m" placeholder:"FILE"`
	AsOf        string `help:"When the file was true: a time in the mapping's zone, or now. It overrides the file's own." placeholder:"TIME"`
	DryRun      bool   `help:"Show what would be reported, and send nothing. With no network, the feed is taken to be new." short:"n"`
	SkipBadRows bool   `help:"Report the good rows of a file that has wrong ones. No thing is then taken to have gone."`
	Whole       bool   `help:"The snapshot is known to be complete, so what it lacks has gone. Needed for CSV and NDJSON, which mark no end, and for a list that is empty or has lost most of its things."`
	Replace     bool   `help:"The snapshot is complete, and is the feed's list although they have next to nothing in common."`
	Draft       bool   `help:"Print a mapping for the file, for you to finish, and do nothing else."`
	Issuer      string `help:"For CAP: the prefix under which the treaty lists the senders." default:"urn:bulletin:"`
	watchFlags
	remote
	Level string `help:"With --dir and no token: report as a source of this level. The default is the highest."`
	JSON  bool   `help:"Print lines of JSON. The last is the summary." name:"json"`
}

func (*importCmd) Help() string {
	return `Only what differs from the feed's last word is sent, so loading a file again adds nothing. If any row is wrong, nothing is sent. docs/reference/mappings.md describes mappings, and examples/mappings has some to start from.

Examples:

  entente import --mapping shelters.toml --as-of now --dry-run shelters.xlsx
  entente import --dir demo --mapping examples/mappings/wzdx.toml work-zones.geojson
  entente import --dir demo --mapping closures.toml --watch https://roads.example/closures.json --every 5m`
}

// Validate is called by the parser.
func (c *importCmd) Validate() error {
	switch {
	case (c.File == "") == (c.Watch == ""):
		return errors.New("give either a file or --watch URL")
	case c.Watch != "" && (c.Replace || c.AsOf != "" && c.AsOf != fileimport.Now):
		return errors.New("--replace, and --as-of with a time, are for one file that you have looked at, and not for --watch")
	case c.Every < time.Second:
		return errors.New("--every: is less than a second")
	}
	return nil
}

func (c *importCmd) Run(ctx context.Context) (err error) {
	if c.Draft {
		return c.draft(ctx)
	}
	l := &loading{importCmd: c, out: bufio.NewWriter(os.Stdout), options: fileimport.Options{AsOf: c.AsOf, Whole: c.Whole, Replace: c.Replace}}
	if c.Mapping != "" {
		if l.options.Mapping, err = mapping.Load(c.Mapping); err != nil {
			return err
		}
	}
	if c.Watch != "" {
		return l.watch(ctx)
	}
	return cmp.Or(l.loadFile(ctx), l.out.Flush())
}

// A loading is one run of the command.
type loading struct {
	*importCmd
	out     *bufio.Writer
	options fileimport.Options
	as      *client.Client // nil in a dry run with no network
	alerts  capimport.Loader
}

// begin reads the network's time, which must come before the file is read.
func (l *loading) begin(ctx context.Context) (err error) {
	if l.DryRun && l.Dir == "" && len(l.URL) == 0 {
		return nil
	}
	if l.as == nil {
		caller, err := l.connect()
		if err == nil {
			caller, err = l.source(ctx, caller, l.Level)
		}
		if err != nil {
			return err
		}
		l.as = caller
	}
	l.options.Clock, err = fileimport.ReadClock(ctx, l.as)
	return err
}

func (l *loading) loadFile(ctx context.Context) error {
	if err := l.begin(ctx); err != nil {
		return err
	}
	if alerts, is, err := readAlerts(l.File); is && err == nil && l.Mapping == "" {
		for _, link := range alerts.Links {
			alerts.Missing = append(alerts.Missing, link.Missed(errors.New("it only links to some alerts, so give its address to --watch")))
		}
		if alerts.Next != "" {
			alerts.Missing = append(alerts.Missing, capalert.Missing{Why: errors.New("it is one page of a longer feed, so give its address to --watch")})
		}
		return l.loadAlerts(ctx, l.File, alerts, 0)
	} else if is && l.Mapping == "" {
		return fmt.Errorf("%s: %w", l.File, err)
	}
	file, err := fileimport.Open(ctx, l.File, l.options)
	if err != nil {
		return err
	}
	return l.load(ctx, file)
}

// load reports a file, and closes it.
func (l *loading) load(ctx context.Context, file *fileimport.File) (err error) {
	c, out, source, options := l.importCmd, l.out, l.as, l.options
	defer file.Close()
	var summary fileimport.Summary
	if err = c.printProblems(out, file); err != nil {
		return l.refuse(ctx, file, err)
	} else if c.DryRun {
		summary, err = file.Preview(ctx, source, func(r *fileimport.Report) error { return c.printReport(out, r) })
	} else {
		summary, err = file.Send(ctx, source)
	}
	if refusal := l.refusal(file, err); refusal != nil {
		return l.refuse(ctx, file, refusal)
	}
	var trouble error
	switch {
	case errors.Is(err, fileimport.ErrIncomplete):
		trouble = fmt.Errorf("%s: %w", file.Name, err)
	case errors.Is(err, fileimport.ErrPlansStand):
		trouble = fmt.Errorf("%s: %w; the rest was reported, and if they have been called off, import the file once with --whole, or else with --replace", file.Name, err)
	case errors.Is(err, fileimport.ErrUnordered) && file.Own:
		return fmt.Errorf("%s: %w; an edit of yours that it may not have shown still stands, so edit a fresh export, or use entente report", file.Name, err)
	case errors.Is(err, fileimport.ErrUnordered):
		return fmt.Errorf("%s: %w; if it is the newest list, give a later --as-of, or --as-of now", file.Name, err)
	case errors.Is(err, fileimport.ErrOvertaken):
		return fmt.Errorf("%s: %w; load the newest list again", file.Name, err)
	case err != nil && !c.DryRun:
		return fmt.Errorf("%s: %w; importing it again adds only what was not saved", file.Name, err)
	case err != nil:
		return err
	}
	return cmp.Or(c.printRows(out, file, &file.Warned, "; it was saved"), c.printSummary(out, file, summary, options.Clock.Apart()), trouble)
}

// refusal words an error after which nothing of a file has been sent. It returns nil for any other.
func (l *loading) refusal(file *fileimport.File, err error) error {
	switch {
	case errors.Is(err, fileimport.ErrCutShort) && l.Watch != "" && l.Whole:
		return fmt.Errorf("%s: %w, so nothing was reported; if it is complete, download it, and import it once with --whole", file.Name, err)
	case errors.Is(err, fileimport.ErrCutShort):
		return fmt.Errorf("%s: %w, so nothing was reported; if the file is complete, --whole takes what it lacks to have gone", file.Name, err)
	case errors.Is(err, fileimport.ErrCutCell):
		return fmt.Errorf("%s: %w, so nothing was reported; if the file is complete, give --whole", file.Name, err)
	case errors.Is(err, fileimport.ErrOtherList):
		return fmt.Errorf("%s: %w, so nothing was reported; give another list a feed of its own, or if this is the same one, give --replace", file.Name, err)
	case errors.Is(err, fileimport.ErrNoColumn):
		return fmt.Errorf("%s: %w, and nothing was reported; if it has been renamed, mend the mapping, or if they have ended, give --replace", file.Name, err)
	case errors.Is(err, fileimport.ErrLostZeros):
		return fmt.Errorf("%s: %w, so nothing was reported; save the ids as text, or if they are other things, give --replace", file.Name, err)
	case errors.Is(err, fileimport.ErrRowNumbers):
		return fmt.Errorf("%s: %w, so nothing was reported; if an id is never given to another thing, set lasting = true under [thing], or give --replace this once", file.Name, err)
	case errors.Is(err, fileimport.ErrRenumbered):
		return fmt.Errorf("%s: %w, so nothing was reported; take the id from a column that lasts, or if the things have truly moved, give --replace", file.Name, err)
	}
	return nil
}

// refuse returns why a file was not sent. Nobody is there to mend a poll, so its warnings are first saved as doubts.
func (l *loading) refuse(ctx context.Context, file *fileimport.File, why error) error {
	if l.Watch == "" || l.DryRun {
		return why
	}
	switch doubted, err := file.SendDoubts(ctx, l.as); {
	case err != nil:
		return fmt.Errorf("%w; nor could its warnings be saved as doubts: %w", why, err)
	case doubted > 0:
		return fmt.Errorf("%w; %d warnings were saved as doubts", why, doubted)
	}
	return why
}

// printRows lists what is amiss with some rows.
func (c *importCmd) printRows(out io.Writer, f *fileimport.File, rows *fileimport.Problems, outcome string) error {
	for _, p := range rows.First {
		if p.Error += outcome; !c.JSON {
			fmt.Fprintln(os.Stderr, terminal.Text(fmt.Sprintf("%s row %d: %s", f.Name, p.Row, p.Error)))
		} else if err := terminal.JSON(out, p); err != nil {
			return err
		}
	}
	return nil
}

// printProblems lists the wrong rows, and fails if they are to stop the import.
func (c *importCmd) printProblems(out io.Writer, f *fileimport.File) error {
	if err := cmp.Or(c.printRows(out, f, &f.Unplaced, "; its location is left out"), c.printRows(out, f, &f.Strays, ""), c.printRows(out, f, &f.Problems, "")); err != nil {
		return err
	}
	wrong := f.Problems.Count()
	if wrong == 0 || wrong < f.Rows && c.SkipBadRows {
		return nil
	}
	advice := ""
	if wrong < f.Rows {
		advice = "; --skip-bad-rows would report the rest"
	}
	first := f.Problems.First[0]
	return fmt.Errorf("%s row %d: %s (wrong rows: %d of %d, so nothing was reported%s)", f.Name, first.Row, first.Error, wrong, f.Rows, advice)
}

func (c *importCmd) printReport(out io.Writer, r *fileimport.Report) error {
	if c.JSON {
		return terminal.JSON(out, r)
	}
	value := r.Value.String()
	if r.Withdrawn {
		value = "(withdrawn)"
	} else if r.Value == client.Text(value) {
		value = fmt.Sprintf("%q", value)
	}
	line := fmt.Sprintf("%-7s  %s  %s = %s", r.Outcome, r.Thing, r.Attribute, value)
	if !r.ObservedAt.IsZero() {
		line += "  as of " + r.ObservedAt.UTC().Format(time.RFC3339)
	}
	if len(r.Location) > 0 {
		line += fmt.Sprintf("  at %.80s", r.Location)
	}
	if r.Row > 0 {
		line += fmt.Sprintf("  (row %d)", r.Row)
	}
	_, err := fmt.Fprintln(out, terminal.Text(line))
	return err
}

func (c *importCmd) printSummary(out io.Writer, f *fileimport.File, s fileimport.Summary, clocksApart time.Duration) error {
	notes := importNotes(f, s, clocksApart)
	if c.JSON {
		return terminal.JSON(out, struct {
			File     string   `json:"file"`
			Digest   string   `json:"digest"`
			DryRun   bool     `json:"dry_run"`
			Repeats  bool     `json:"repeats"`
			Rows     int      `json:"rows"`
			Skipped  int      `json:"skipped_rows"`
			Unlisted int      `json:"unlisted_rows"`
			Unplaced int      `json:"unplaced_rows"`
			Reports  int      `json:"reports"`
			Notes    []string `json:"notes,omitempty"`
			fileimport.Summary
		}{f.Name, f.Digest, c.DryRun, f.Own, f.Rows, f.Problems.Count(), f.Unlisted, f.Unplaced.Count(), s.Reports(), notes, s})
	}
	verb, restated, confirmed := "reported", "", ""
	if c.DryRun {
		verb = "would report"
	}
	if s.Restated > 0 {
		restated = fmt.Sprintf(", restated %d", s.Restated)
	}
	if s.Confirmed > 0 {
		confirmed = fmt.Sprintf(", confirmed %d", s.Confirmed)
	}
	fmt.Fprintf(out, "%s: rows %d, %s %d (new %d, changed %d, gone %d%s), unchanged %d%s\n",
		terminal.Text(f.Name), f.Rows, verb, s.Reports(), s.New, s.Changed, s.Gone, restated, s.Unchanged, confirmed)
	for _, note := range notes {
		fmt.Fprintln(out, terminal.Text(note))
	}
	return nil
}

// importNotes says what the counts of reports do not.
func importNotes(f *fileimport.File, s fileimport.Summary, clocksApart time.Duration) (notes []string) {
	if f.Own {
		notes = append(notes, "This is Entente's own export, so its unedited rows are repeats: they add no weight, and stay in this network.")
	}
	if f.HasAgelessEdits() {
		notes = append(notes, "Its "+tabular.TokenColumn+" column does not say when it was exported, so its edits have no known age and end no hazard or limit.")
	}
	if s.Late {
		notes = append(notes, "A newer snapshot of this feed has been loaded, so this one changes nothing.")
	}
	if f.IsPart() {
		notes = append(notes, "The file says that it is not the whole list, so the feed may have other warnings.")
	}
	if f.Unended != "" {
		notes = append(notes, "No line end follows the file's last cell, so check that it is whole: "+f.Unended)
	}
	if len(f.Absent) > 0 {
		notes = append(notes, fmt.Sprintf("The mapping names columns that the file lacks, so their ends, periods, notes or places are left out: %q", f.Absent))
	}
	if clocksApart > time.Minute {
		notes = append(notes, fmt.Sprintf("This machine's clock and the network's differ by %s, so stated times count as that much less exact.", clocksApart.Round(time.Second)))
	}
	for _, note := range []struct {
		count int
		text  string
	}{
		{f.Edited, "Edited rows, taken as your own word"},
		{f.AtHome, "Of those, saved as home-only, which no partner will see (to share one, make its home_only false)"},
		{f.Unproven, "Rows with no " + tabular.CheckColumn + ", in which an edit would not count (report it with entente report)"},
		{f.Problems.Count(), "Wrong rows skipped"},
		{f.Asides, "Totals and remarks passed over"},
		{f.Lapsed, "Rows that are not in force, by their own dates or status"},
		{s.Planned, "Planned starts that are new, moved or called off"},
		{f.Unplaced.Count(), "Wrong locations left out"},
		{f.Strays.Count(), "Points far from the others"},
		{f.Warned.Count(), "Rows saved with a warning"},
		{s.Older, "Values left out because the feed has a newer list"},
		{s.Doubted, "Doubts, which queue their facts: values that may be the newest, but cannot be ordered or named"},
		{s.Unread, "Cells with no reading, where the feed's hazard or limit is left standing"},
		{s.Moved, "Rows that lie over 1 km from where the feed had their ids, or where it had another (check that the list was not renumbered)"},
		{s.Rivalled, "Values left out for a row that is more cautious or wrong, and may be the one that holds"},
		{s.Stranded, "Values that have gone, but that a source of a higher class reported, and yours is too low to end"},
		{s.Beyond, "Values left standing because this mapping could not have reported them (--replace ends them)"},
		{f.Unnamed, "Rows passed over because they came from a summary, and name no observation"},
		{f.Unlisted, "Rows that keep their own ids, because the crosswalk lacks them"},
	} {
		if note.count > 0 {
			notes = append(notes, fmt.Sprintf("%s: %d", note.text, note.count))
		}
	}
	return notes
}
