package main

import (
	"fmt"
	"os"
	"strings"

	"example.org/entente/client"
	"example.org/entente/internal/tool/terminal"
)

// scopeFlags choose things by kind and area.
type scopeFlags struct {
	Kind []string `help:"Only things of these kinds, such as road,bridge." sep:"none"`
	Area []string `help:"Only things that touch these areas, or have no place and may. 'entente area list' names them." sep:"none"`
}

func (f *scopeFlags) scope() []client.ReadOption {
	return params(map[string][]string{"kind": f.Kind, "area": f.Area})
}

// filterFlags choose facts.
type filterFlags struct {
	Thing []string `help:"Only these things." sep:"none"`
	scopeFlags
	Search    string   `help:"Only things whose id or name has each of these words." placeholder:"WORDS"`
	Attribute []string `help:"Only these attributes." sep:"none"`
	Value     []string `help:"Only these values, such as closed,flooded." sep:"none"`
	Status    []string `help:"Only these: settled, contested, hearsay, unknown." sep:"none"`
	Overdue   bool     `help:"Only facts that are past their due time."`
	Authority []string `help:"Only facts with an input from these authorities." sep:"none"`
	Hazard    bool     `help:"Only facts that show a hazard."`
	BBox      string   `help:"Only things that touch this box, in degrees, and the hazards and limits of those with no place." name:"bbox" placeholder:"WEST,SOUTH,EAST,NORTH"`
}

func (f *filterFlags) filter() []client.ReadOption {
	return append(f.scope(), params(map[string][]string{
		"thing": f.Thing, "text": {f.Search}, "attribute": f.Attribute, "value": f.Value, "status": f.Status, "authority": f.Authority,
		"hazard": {marked(f.Hazard, "true")}, "bbox": {f.BBox}, "overdue": {marked(f.Overdue, "true")},
	})...)
}

// params returns those of some lists that are not empty.
func params(lists map[string][]string) (options []client.ReadOption) {
	for name, list := range lists {
		if value := strings.Join(list, ","); value != "" {
			options = append(options, client.Param(name, value))
		}
	}
	return options
}

func printWarnings(warnings []string) {
	for _, warning := range warnings {
		fmt.Fprintln(os.Stderr, "warning:", terminal.Text(warning))
	}
}
