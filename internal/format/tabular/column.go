// Package tabular writes facts as flat rows, in CSV and GeoJSON, for spreadsheets
// and GIS programs. Every row says by itself how far it can be trusted: its
// status, who reported it, and how current the other networks' data was.
package tabular

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/paulmach/orb/encoding/wkt"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
)

// Marker is the column by which an export is recognised. It holds Format.
const Marker = "entente_export"

// TokenColumn holds the network's time token from when a row was exported, if it had one. Any edit of the row is later.
const TokenColumn = "time_token"

// Format is the version of the columns.
const Format = "1"

// A column has one type in every row, because GIS programs take a field's type
// from the first rows that they see, and silently force the rest into it.
type column struct {
	name string
	kind kind
	cell func(*row) string // empty for none
}

type kind uint8

const (
	foreign kind = iota // text that somebody else wrote
	label               // text that this program wrote
	list                // a label that is empty text, and never null, when it lists nothing
	digits              // a whole number that is text, since it may not fit a float
	integer
	decimal
	boolean
	place // only in CSV, since a feature has its geometry
	value // foreign if the fact's value is text, and otherwise label
)

// A row is a fact, and the cells that all rows of one answer share.
type row struct {
	*answer.Summary
	imports, policy, stale, loss, omits, token, known string
}

var valueTypes = map[record.Kind]string{record.Text: "text", record.Number: "number", record.Bool: "boolean"}

var columns = []column{
	{"thing", foreign, func(r *row) string { return r.Thing }},
	{"kind", foreign, func(r *row) string { return record.KindOf(r.Thing) }},
	{"attribute", foreign, func(r *row) string { return r.Attribute }},
	{"value", value, func(r *row) string {
		if !r.hasValue() {
			return ""
		}
		return r.Value.String()
	}},
	{"value_type", label, func(r *row) string { return valueTypes[r.Value.Kind] }},
	{"number", decimal, func(r *row) string {
		if r.Value.Kind != record.Number {
			return ""
		}
		return decimalOf(r.Value)
	}},
	{"status", label, func(r *row) string { return r.Status }},
	{"rule", label, func(r *row) string { return r.Rule }},
	{"rank", integer, func(r *row) string { return strconv.Itoa(r.Rank) }},
	{"case", foreign, func(r *row) string { return r.Case }}, // its digits may spell a number
	{"network", foreign, func(r *row) string { return r.Network }},
	{"authority", foreign, func(r *row) string { return r.Authority }},
	{"source", foreign, func(r *row) string { return r.Source }},
	{"boot", foreign, func(r *row) string { return r.Boot }},
	{"seq", digits, func(r *row) string {
		if r.Network == "" {
			return ""
		}
		return strconv.FormatUint(r.Seq, 10)
	}},
	{"reported_by", label, func(r *row) string { return instant(r.ReportedBy, "") }},
	{"input_count", integer, func(r *row) string { return strconv.Itoa(r.InputCount) }},
	{"home_only", boolean, func(r *row) string { return strconv.FormatBool(r.HomeOnly) }},
	{"imports", label, func(r *row) string { return r.imports }},
	{"policy_version", foreign, func(r *row) string { return r.policy }},
	{"stale", boolean, func(r *row) string { return r.stale }},
	{Marker, integer, func(*row) string { return Format }},
	{"longitude", place, func(r *row) string { return r.degrees(0) }},
	{"latitude", place, func(r *row) string { return r.degrees(1) }},
	{"hazard", boolean, func(r *row) string { return strconv.FormatBool(r.Hazard) }},
	{"clear", boolean, func(r *row) string { return strconv.FormatBool(r.Clear) }},
	{CheckColumn, label, func(r *row) string { return Check(r.Thing, r.Attribute, r.Value) }},
	{"wkt", place, (*row).wkt},
	{"loss", label, func(r *row) string { return r.loss }},
	{"omits", label, func(r *row) string { return r.omits }},
	{TokenColumn, label, func(r *row) string { return r.token }},
	{"reasons", list, func(r *row) string { return strings.Join(r.Reasons, " ") }},
	{"due", label, func(r *row) string { return instant(r.Due, "") }},
	{"overdue", boolean, func(r *row) string { return strconv.FormatBool(r.Overdue) }},
	{"known_at", label, func(r *row) string { return r.known }},
	{"partial", boolean, func(r *row) string { return strconv.FormatBool(r.Partial) }},
	{"witness", foreign, func(r *row) string { return r.Witness }},
	{"safety", label, func(r *row) string { return Safety(r.Summary) }},
}

// Safety says in one word what hazard, clear and the reasons against them do. It is text, and
// is never empty, since ArcGIS drops a column of booleans, and any that its first rows lack.
func Safety(r *answer.Summary) string {
	switch {
	case r.Hazard:
		return "hazard"
	case r.Clear:
		return "clear"
	}
	return "not clear"
}

// decimalOf spells a number with a point. Without one, a first page of whole numbers would make the field an integer.
func decimalOf(v record.Value) string {
	n := v.String()
	if !strings.ContainsAny(n, ".e") {
		n += ".0"
	}
	return n
}

// jsonTypes are the kinds that are not strings in JSON. A cell of one is spelt as JSON spells it.
var jsonTypes = [...]string{integer: "integer", decimal: "number", boolean: "boolean", value: ""}

// Columns returns the names of a CSV file's columns.
func Columns() (names []string) {
	for _, c := range columns {
		names = append(names, c.name)
	}
	return names
}

// Properties yields the name of each property of a feature, and its type in JSON Schema.
func Properties(yield func(name, jsonType string) bool) {
	for _, c := range columns {
		if c.kind != place && !yield(c.name, cmp.Or(jsonTypes[c.kind], "string")) {
			return
		}
	}
}

func (r *row) degrees(axis int) string {
	if r.Position == nil {
		return ""
	}
	return degrees(r.Place().Point[axis])
}

// maxCell is the most that a spreadsheet takes in one cell. It spills the rest into rows of their own.
const maxCell = 32767

// wkt returns the thing's shape, or its point if the shape does not fit in a cell.
func (r *row) wkt() string {
	if r.Geometry != "" {
		if text := wkt.MarshalString(r.Geometry.Geometry()); len(text) <= maxCell {
			return text
		}
	}
	if r.Position == nil {
		return ""
	}
	return "POINT(" + r.degrees(0) + " " + r.degrees(1) + ")"
}

func (r *row) hasValue() bool { return r.Value.Kind < record.Withdrawn }

func rowOf(f answer.Freshness, token string) row {
	var points []string
	for _, network := range slices.Sorted(maps.Keys(f.Imports)) {
		point := f.Imports[network]
		text := network + " as of " + instant(point.AsOf, "never") + point.Except() + " (link " + point.LinkState() + ")"
		if point.Summary {
			text += " and by its summary as of " + instant(point.PictureAsOf, "never") + " (" + strconv.FormatInt(point.HistoryToCome, 10) + " records to come)"
		}
		points = append(points, text)
	}
	loss := ""
	if f.Loss != nil {
		loss = "reports from before " + instant(&f.Loss.At, "") + " may be lost"
	}
	if f.Unconfirmed {
		loss = strings.TrimSuffix("unconfirmed: "+answer.UnconfirmedNote+" | "+loss, " | ")
	}
	omits := ""
	if f.Shareable { // whether or not there are any, which is itself a secret
		omits = "any home-only reports: a fact that is missing may be a hazard"
	}
	if len(f.NotHeld) > 0 {
		omits = strings.TrimSuffix("other members' reports of "+strings.Join(f.NotHeld, " and ")+", which this network has declined | "+omits, " | ")
	}
	known := ""
	if f.Known != nil {
		known = instant(&f.Known.At, "")
	}
	// A semicolon would split the cell in spreadsheets that take it for the separator.
	return row{imports: strings.Join(points, " | "), policy: f.PolicyVersion, stale: strconv.FormatBool(f.Stale), loss: loss, omits: omits, token: token, known: known}
}

func instant(t *time.Time, none string) string {
	if t == nil {
		return none
	}
	return t.UTC().Format(time.RFC3339)
}

func degrees(d float64) string { return strconv.FormatFloat(d, 'f', -1, 64) }

// A Writer writes one file.
type Writer interface {
	// Relabel gives the rows that follow another Freshness than the file began with.
	Relabel(answer.Freshness)
	Write(facts []answer.Summary) error
	// Close ends the file. It does not close what the file is written to.
	Close() error
}
