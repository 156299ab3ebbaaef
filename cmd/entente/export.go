package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"unicode"

	"example.org/entente/client"
	"example.org/entente/internal/tool/terminal"
)

func init() {
	register("export", groupUse, "Write every fact as CSV or GeoJSON.", &exportCmd{})
	register("evidence", groupUse, "Write a thing's signed evidence, or its lineage.", &evidenceCmd{})
}

// fileFlags is the flags of every command that fetches a file.
type fileFlags struct {
	remote
	Out   string `short:"o" help:"Write this file, whole or not at all. The default is standard output." placeholder:"FILE"`
	Stale bool   `help:"Take a labelled stale answer if the network has no majority."`
}

func (f *fileFlags) fetch(options []client.ReadOption, copyTo func(*client.Client, io.Writer, []client.ReadOption) error) error {
	reader, err := f.connect()
	if err != nil {
		return err
	}
	if f.Stale {
		options = append(options, client.Stale())
	}
	if f.Out != "" && f.Out != "-" {
		return writeWhole(f.Out, func(w io.Writer) error { return copyTo(reader, w, options) })
	}
	return toStdout(func(w io.Writer) error { return copyTo(reader, w, options) })
}

// toStdout writes a file to the standard output, with escapes if that is a terminal.
func toStdout(write func(io.Writer) error) error {
	if info, err := os.Stdout.Stat(); err != nil || info.Mode()&os.ModeCharDevice == 0 {
		return write(os.Stdout)
	}
	screen := &escaper{w: os.Stdout}
	return errors.Join(write(screen), screen.Close())
}

// An escaper makes text safe for a terminal. It prints whole lines, so that no character is split between two writes.
type escaper struct {
	w    io.Writer
	rest string
}

func (e *escaper) Write(p []byte) (int, error) {
	lines := strings.Split(e.rest+string(p), "\n")
	e.rest = lines[len(lines)-1]
	for _, line := range lines[:len(lines)-1] {
		if _, err := fmt.Fprintln(e.w, terminal.Text(line)); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

// Close prints a last line that has no end.
func (e *escaper) Close() (err error) {
	if e.rest != "" {
		_, err = e.Write([]byte("\n"))
	}
	return err
}

type exportCmd struct {
	Format string `help:"csv or geojson. The default follows the name of --out, and is csv if that has no extension." enum:"csv,geojson," default:""`
	filterFlags
	HomeOnly  bool `help:"Include what rests on home-only reports. The file must then stay in your network."`
	Shareable bool `help:"The file is for another network, so it may lack home-only hazards."`
	knownAtFlag
	fileFlags
}

func (*exportCmd) Help() string {
	return `Each list takes commas, or its flag again. Without --home-only the file is fit for
another network, and whatever that leaves out is counted in a warning. If it would
lack a hazard, you must say whom it is for, by --home-only or --shareable.

Examples:

  entente export --dir demo -o picture.geojson
  entente export --dir demo --kind road,bridge --value closed,flooded --home-only -o closures.csv`
}

// format returns the one asked for, or else the one that the file's name promises.
func (c *exportCmd) format() (string, error) {
	switch extension := strings.ToLower(filepath.Ext(c.Out)); {
	case c.Format != "":
		return c.Format, nil
	case extension == ".geojson" || extension == ".json":
		return "geojson", nil
	case extension == ".csv" || extension == ".txt" || len(extension) < 2 || !unicode.IsLetter(rune(extension[1])): // as in picture.2027-01-02
		return "csv", nil
	default:
		return "", fmt.Errorf("an export is CSV or GeoJSON, not %s: end the name in .csv or .geojson, or give --format", extension)
	}
}

func (c *exportCmd) Run(ctx context.Context) error {
	format, err := c.format()
	if err != nil {
		return err
	}
	filter := c.filter()
	if c.HomeOnly {
		filter = append(filter, client.WithHomeOnly())
	}
	if c.Shareable {
		filter = append(filter, client.Shareable())
	}
	return c.fetch(filter, func(reader *client.Client, w io.Writer, options []client.ReadOption) error {
		options, err := c.knownAt(ctx, reader, options...)
		if err != nil {
			return err
		}
		lines := &lineCounter{Writer: w}
		exported, err := reader.ExportLabelled(ctx, lines, format, options...)
		if err == nil && lines.n == 1 { // a CSV file's labels are in its rows
			t := terminal.NewTable(os.Stderr)
			t.Row("The file has no rows.")
			printFreshness(t, exported.Freshness)
			err = t.Flush()
		}
		printWarnings(exported.Warnings)
		return err
	})
}

type lineCounter struct {
	io.Writer
	n int
}

func (c *lineCounter) Write(p []byte) (int, error) {
	c.n += bytes.Count(p, []byte("\n"))
	return c.Writer.Write(p)
}

type evidenceCmd struct {
	Thing    string `arg:"" help:"Such as bridge/1207."`
	Prov     bool   `help:"Write the lineage as W3C PROV-JSON, in place of a bundle."`
	HomeOnly bool   `help:"Include home-only reports. The file must then stay in your network."`
	knownAtFlag
	fileFlags
}

func (*evidenceCmd) Help() string {
	return `Examples:

  entente evidence --dir demo bridge/1207 -o bridge.json
  entente verify bridge.json --root "$NORVALE_ROOT" --root "$TESSALY_ROOT"
  entente evidence --dir demo bridge/1207 --prov -o bridge.prov.json`
}

func (c *evidenceCmd) Run(ctx context.Context) error {
	var scope []client.ReadOption
	if c.HomeOnly {
		scope = append(scope, client.WithHomeOnly())
	}
	return c.fetch(scope, func(reader *client.Client, w io.Writer, options []client.ReadOption) error {
		options, err := c.knownAt(ctx, reader, options...)
		if err != nil {
			return err
		}
		get := reader.EvidenceWithWarnings
		if c.Prov {
			get = reader.ProvWithWarnings
		}
		warnings, err := get(ctx, w, c.Thing, options...)
		printWarnings(warnings)
		return err
	})
}
