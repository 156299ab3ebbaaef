package main

import (
	"context"
	"fmt"
	"io"
	"os"

	"example.org/entente/client"
	"example.org/entente/internal/format/areafile"
	"example.org/entente/internal/tool/terminal"
)

func init() { register("area", groupOperate, "Name parts of the map, such as counties.", &areaCmd{}) }

type areaCmd struct {
	Load   areaLoadCmd   `cmd:"" help:"Add the polygons of a GeoJSON file, each in place of any area with its name."`
	List   areaListCmd   `cmd:"" help:"List the areas."`
	Remove areaRemoveCmd `cmd:"" help:"Remove areas."`
}

func (*areaCmd) Help() string {
	return `Areas stay in your network, and change no fact.

Examples:

  entente area load --dir demo counties.geojson
  entente area load --dir demo districts.geojson --name-property LAD23NM --replace
  entente area load --dir demo drawn.geojson --name "Flood zone"`
}

type areaLoadCmd struct {
	File         *os.File `arg:"" help:"GeoJSON, or - for standard input."`
	NameProperty string   `help:"The property that has each feature's name. The default is the one that is called a name." xor:"name"`
	Name         string   `help:"The whole file is one area, of this name." xor:"name"`
	Replace      bool     `help:"Remove every area that the file lacks."`
	DryRun       bool     `help:"Only list the file's areas."`
	remote
}

func (c *areaLoadCmd) Run(ctx context.Context) error {
	defer c.File.Close()
	file, err := io.ReadAll(io.LimitReader(c.File, areafile.MaxBytes))
	if err != nil {
		return err
	} else if len(file) == areafile.MaxBytes {
		return fmt.Errorf("the file must be under %d MiB: simplify it, as ogr2ogr -simplify 0.0001 -lco COORDINATE_PRECISION=6 does", areafile.MaxBytes>>20)
	}
	return showAreas(&c.remote, false, func(operator *client.Client) (*client.Areas, error) {
		return operator.LoadAreas(ctx, file, params(map[string][]string{
			"name_property": {c.NameProperty}, "name": {c.Name}, "replace": {marked(c.Replace, "true")}, "dry_run": {marked(c.DryRun, "true")},
		})...)
	})
}

type areaListCmd struct{ readFlags }

func (c *areaListCmd) Run(ctx context.Context) error {
	return showAreas(&c.remote, c.JSON, func(reader *client.Client) (*client.Areas, error) { return reader.Areas(ctx, c.options()...) })
}

type areaRemoveCmd struct {
	Names []string `arg:"" sep:"none"`
	remote
}

func (c *areaRemoveCmd) Run(ctx context.Context) error {
	return showAreas(&c.remote, false, func(operator *client.Client) (*client.Areas, error) { return operator.RemoveAreas(ctx, c.Names...) })
}

func showAreas(r *remote, asJSON bool, ask func(*client.Client) (*client.Areas, error)) error {
	caller, err := r.connect()
	if err != nil {
		return err
	}
	all, err := ask(caller)
	if err != nil {
		return err
	}
	if printWarnings(all.Warnings); asJSON {
		return terminal.JSON(os.Stdout, all)
	}
	t := terminal.NewTable(os.Stdout)
	t.Row("NAME", "POINTS", "WEST,SOUTH,EAST,NORTH")
	for _, a := range all.Areas {
		t.Row(a.Name, a.Vertices, fmt.Sprintf("%.4f,%.4f,%.4f,%.4f", a.BBox[0], a.BBox[1], a.BBox[2], a.BBox[3]))
	}
	return t.Flush()
}
