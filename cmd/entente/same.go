package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/text/encoding/htmlindex"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/tool/crosswalk"
	"example.org/entente/internal/tool/terminal"
)

func init() {
	register("same", groupUse, "Say which ids are one thing, or parts of one.", &sameCmd{})
}

type sameCmd struct {
	Add     sameAddCmd     `cmd:"" help:"Say that two ids are one thing. That only warns, until every network that reports on them says so."`
	Apart   sameSayCmd     `cmd:"" help:"Say that two ids are different things."`
	Undo    sameSayCmd     `cmd:"" help:"Take back what your network has said of two ids."`
	Load    sameLoadCmd    `cmd:"" help:"Say it of every pair in a CSV, XLSX or JSON file."`
	List    sameListCmd    `cmd:"" help:"List the pairs of which some network has spoken."`
	Suggest sameSuggestCmd `cmd:"" help:"Print, as CSV, pairs that are of one kind, near each other and alike in name, and things that lie along a larger one."`
}

// sayFlags is the flags of every command that makes statements.
type sayFlags struct {
	DryRun bool   `help:"Save nothing, and list the facts that would show less danger. A later run saves no pair that would by then open anything else. It needs an officer's token."`
	Level  string `help:"With an operator's token: the level at which you speak. With --dir, the default is the highest."`
	remote
}

type sameSayCmd struct {
	Thing string `arg:"" help:"One id, such as bridge/nbi-1."`
	Other string `arg:"" help:"The other, of the same kind."`
	sayFlags
}

func (c *sameSayCmd) Run(ctx context.Context, parsed *kong.Context) error {
	return c.say(ctx, parsed.Selected().Name, "", []crosswalk.Row{c.row(false)})
}

func (c *sameSayCmd) row(part bool) crosswalk.Row {
	return crosswalk.Row{Pair: []string{typedText(c.Thing), typedText(c.Other)}, Part: part}
}

type sameAddCmd struct {
	sameSayCmd
	Part bool `help:"Say instead that the first id is a part of the other, as a segment is of a road. A part's hazard shows on the whole, and the whole's warns each part."`
}

func (c *sameAddCmd) Run(ctx context.Context) error {
	return c.say(ctx, "same", "", []crosswalk.Row{c.row(c.Part)})
}

type sameLoadCmd struct {
	File     string   `arg:"" help:"It has the column thing, with same_as or part_of, or only two columns."`
	Say      string   `default:"same" enum:"same,part,apart,undo" help:"What to say of each pair: ${enum}. With part, the first id is a part of the second."`
	Several  string   `default:"" enum:",parts,same" placeholder:"parts|same" help:"What is meant where the file pairs one id with several: that they are its parts, or all the same thing."`
	Columns  []string `placeholder:"A,B" help:"The headers of the two columns that have the ids."`
	Kind     string   `help:"The kind of the things, if the ids leave it out."`
	Sheet    string   `help:"The sheet of a workbook."`
	Encoding string   `help:"That of a file which is not UTF-8, such as windows-1252."`
	sayFlags
}

func (*sameLoadCmd) Help() string {
	return `Each network loads the same file. A bad row is named and skipped. Loading a file again saves only what is missing.

Examples:

  entente same load --dir demo pairs.csv --dry-run
  entente same load --dir demo segments.csv --several parts
  entente same load --dir demo bridges.xlsx --columns "NBI number,Asset id" --kind bridge`
}

func (c *sameLoadCmd) Run(ctx context.Context) (err error) {
	layout := crosswalk.Layout{Columns: c.Columns, Kind: c.Kind, AsWritten: c.Say == "apart" || c.Say == "undo"}
	if layout.Sheet = c.Sheet; c.Encoding != "" {
		if layout.Encoding, err = htmlindex.Get(c.Encoding); err != nil {
			return fmt.Errorf("--encoding: %w", err)
		}
	}
	rows, err := crosswalk.Read(c.File, layout)
	if err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	for ; len(rows) > 0 && rows[0].Header; rows = rows[1:] {
		fmt.Fprintln(os.Stderr, terminal.Text(fmt.Sprintf("line %d is taken for a header: %.80q", rows[0].Line, rows[0].Written())))
	}
	if len(rows) == 0 {
		return fmt.Errorf("%s has no pairs", c.File)
	}
	return c.say(ctx, c.Say, c.Several, rows)
}

// say takes what is meant by several rows with one id. With the word "same", a row may say "part" instead.
func (f *sayFlags) say(ctx context.Context, word, several string, rows []crosswalk.Row) error {
	caller, err := (&officerFlags{Level: f.Level, remote: f.remote}).officer(ctx)
	if err == nil && word == "same" {
		err = crosswalk.RefuseHubs(ctx, caller, rows)
		rows = crosswalk.Resolve(rows, several)
	}
	if err != nil {
		return err
	}
	me, err := caller.Me(ctx)
	if err != nil {
		return err
	}
	t := sayTally{total: len(rows), opened: map[string]bool{}, states: map[string]int{}, shown: time.Now()}
	isPart := func(row crosswalk.Row) bool { return row.Part && word == "same" }
	parts := slices.DeleteFunc(slices.Clone(rows), func(row crosswalk.Row) bool { return !isPart(row) })
	if err := f.send(ctx, caller, me.Network, "part", parts, &t); err != nil {
		return err
	} else if err := f.send(ctx, caller, me.Network, word, slices.DeleteFunc(rows, isPart), &t); err != nil {
		return err
	}
	return t.finish(f.DryRun)
}

func (f *sayFlags) send(ctx context.Context, caller *client.Client, network, word string, rows []crosswalk.Row, t *sayTally) error {
	if len(rows) == 0 {
		return nil
	}
	path := f.dryRunsFile(network, word)
	shown, err := crosswalk.ReadShown(path)
	if err != nil {
		return fmt.Errorf("read what earlier dry runs showed: %w; delete %s, and read another", err, path)
	}
	known := len(shown)
	if err := crosswalk.Send(ctx, caller, crosswalk.Saying{Word: word, DryRun: f.DryRun, Shown: shown}, rows, func(row crosswalk.Row, r client.PairResult) {
		t.take(row, r)
		shown.Note(row.Pair, r, f.DryRun)
	}); err != nil {
		return err
	}
	if f.DryRun || len(shown) != known {
		if err := keepShown(path, shown); err != nil {
			fmt.Fprintln(os.Stderr, "warning: a later run will not be checked against this one:", err)
		}
	}
	return nil
}

// dryRunsFile names the file that has what this user's dry runs of a word have shown, or none if the user has no cache.
func (f *sayFlags) dryRunsFile(network, word string) string {
	cache, err := os.UserCacheDir()
	if err != nil {
		return ""
	}
	if dir, err := filepath.Abs(f.Dir); err == nil && f.Dir != "" { // many such folders have networks of one name
		network += fmt.Sprintf("-%.4x", sha256.Sum256([]byte(dir)))
	}
	return filepath.Join(cache, "entente", url.PathEscape(network)+"-"+word+".json")
}

func keepShown(path string, shown crosswalk.Shown) error {
	if path == "" {
		return errors.New("neither HOME nor XDG_CACHE_HOME is set")
	} else if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return writeWhole(path, shown.Write)
}

// A sayTally prints what became of each pair that needs a look, and counts the rest.
type sayTally struct {
	total, done, failed, warned int
	opened                      map[string]bool // the lines printed, since several pairs may lead to one fact
	states                      map[string]int
	shown                       time.Time
}

// mostNamed is how many errors, and how many warnings, are printed.
const mostNamed = 100

func (t *sayTally) take(row crosswalk.Row, r client.PairResult) {
	complain := func(count *int, text string) {
		if *count++; row.Line > 0 {
			text = fmt.Sprintf("line %d: %s", row.Line, text)
		}
		if *count <= mostNamed {
			fmt.Fprintln(os.Stderr, terminal.Text(text))
		}
	}
	if r.Error != "" {
		complain(&t.failed, r.Error)
	} else if t.states[r.State]++; len(r.Warnings) > 0 {
		complain(&t.warned, "warning: "+strings.Join(r.Warnings, "; "))
	}
	for _, d := range r.Opens {
		if line := fmt.Sprintf("would open: %s %s: from %s to %s", d.Thing, d.Attribute, describeOutcome(d.Now), describeOutcome(d.Draft)); !t.opened[line] {
			t.opened[line] = true
			fmt.Println(terminal.Text(line))
		}
	}
	if t.done++; time.Since(t.shown) > 2*time.Second {
		t.shown = time.Now()
		fmt.Fprintf(os.Stderr, "%d of %d pairs\n", t.done, t.total)
	}
}

func describeOutcome(o answer.Outcome) string {
	if o.Queued {
		return fmt.Sprintf("%s (%s, queued)", o.Value, o.Status)
	}
	return fmt.Sprintf("%s (%s)", o.Value, o.Status)
}

func (t *sayTally) finish(dryRun bool) error {
	line := fmt.Sprintf("pairs: %d", t.total-t.failed)
	for _, state := range slices.Sorted(maps.Keys(t.states)) {
		if state != "" { // a source that may not read is told none
			line += fmt.Sprintf("; %s: %d", state, t.states[state])
		}
	}
	if t.warned > 0 {
		line += fmt.Sprintf("; with warnings: %d", t.warned)
	}
	if dryRun {
		line += fmt.Sprintf("; facts that would open: %d. Nothing was saved.", len(t.opened))
	}
	if fmt.Println(line); t.states["ambiguous"] > 0 {
		fmt.Fprintln(os.Stderr, "An id that is paired with several joins none of them. If they are its parts, say so with 'entente same add --part'. If all are one thing, link them with each other too.")
	}
	if t.failed > 0 {
		return fmt.Errorf("%d of %d pairs failed", t.failed, t.total)
	}
	return nil
}

type sameListCmd struct {
	Thing    string `arg:"" optional:"" help:"Only the pairs of this id."`
	State    string `enum:",agreed,proposed,disputed,apart,ambiguous,part" default:"" help:"Only those whose state is agreed, proposed, disputed, apart, ambiguous or part."`
	Awaiting bool   `help:"Only the pairs that wait for an officer: the proposals that your network has not answered, the ambiguous, and those that it calls the same and another a part."`
	readFlags
}

func (c *sameListCmd) Run(ctx context.Context) error {
	reader, err := c.connect()
	if err != nil {
		return err
	}
	pairs, err := allPairs(ctx, reader, c.options(client.About(typedText(c.Thing)), client.Param("state", c.State), client.Param("awaiting", strconv.FormatBool(c.Awaiting)))...)
	if err != nil {
		return err
	} else if c.JSON {
		return terminal.JSON(os.Stdout, pairs)
	}
	t := terminal.NewTable(os.Stdout)
	t.Row("THING", "OTHER", "STATE", "SAME", "APART", "PART OF OTHER", "WHOLE OF OTHER")
	for _, p := range pairs.Pairs {
		t.Row(p.Things[0], p.Things[1], p.State, strings.Join(p.Same, ", "), strings.Join(p.Apart, ", "), strings.Join(p.Part, ", "), strings.Join(p.Whole, ", "))
	}
	return t.Flush()
}

// allPairs joins every page to the first.
func allPairs(ctx context.Context, reader *client.Client, options ...client.ReadOption) (*client.Pairs, error) {
	options = append(options, client.Limit(10_000))
	all, err := reader.Pairs(ctx, options...)
	for err == nil && all.Next != "" {
		var page *client.Pairs
		if page, err = reader.Pairs(ctx, append(slices.Clip(options), client.Cursor(all.Next))...); err == nil {
			all.Pairs, all.Next = append(all.Pairs, page.Pairs...), page.Next
		}
	}
	return all, err
}

type sameSuggestCmd struct {
	Kind   string `help:"Only things of this kind."`
	Within string `default:"50m" help:"How far apart two places may be, in m or km."`
	remote
}

func (c *sameSuggestCmd) Run(ctx context.Context) error {
	number, scale := strings.TrimSuffix(c.Within, "m"), 1.0
	if km, is := strings.CutSuffix(c.Within, "km"); is {
		number, scale = km, 1000
	}
	within, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
	if within *= scale; err != nil || !(within >= 1 && within <= 100_000) {
		return errors.New("--within: give from 1m to 100km")
	}
	reader, err := c.connect()
	if err != nil {
		return err
	}
	things, err := crosswalk.Things(ctx, reader, c.Kind)
	if err != nil {
		return err
	}
	refused := map[[2]string]bool{}
	for _, state := range []string{"apart", "disputed", "part"} {
		pairs, err := allPairs(ctx, reader, client.Param("state", state))
		if err != nil {
			return err
		}
		for _, p := range pairs.Pairs {
			refused[[2]string{min(p.Things[0], p.Things[1]), max(p.Things[0], p.Things[1])}] = true
		}
	}
	suggestions := slices.DeleteFunc(crosswalk.Suggest(things, within), func(s crosswalk.Suggestion) bool { return refused[[2]string{s.A.ID, s.B.ID}] })
	fmt.Fprintf(os.Stderr, "Pairs among %d things with a place: %d. Check them, then give the file to 'entente same load'.\n", len(things), len(suggestions))
	return toStdout(func(w io.Writer) error { return crosswalk.Write(w, suggestions) })
}
