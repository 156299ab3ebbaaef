package table

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"

	"example.org/entente/internal/format/crs"
)

// A document is one pass over a JSON file. Only one row is in memory at a time.
type document struct {
	Options
	in     *jsontext.Decoder
	shapes []Shape
	yield  func(*Row) error

	row    Row
	seen   []bool // whether any row has had each column
	listed int    // how many lists of rows were found
	loose  bool   // whether any row was in none
	lists  []string
	about  About

	// The last features whose id was their own for want of a property, and whose property was another id.
	ownID, otherID int
}

func readJSON(text io.Reader, o Options, shapes []Shape, yield func(*Row) error) (About, error) {
	d := &document{Options: o, in: jsontext.NewDecoder(text), shapes: shapes, yield: yield, row: Row{JSON: true}}
	err := d.read()
	if bad, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return About{}, fmt.Errorf("not valid JSON at byte %d, after %d rows: %w", bad.ByteOffset, d.row.Number, bad.Err)
	} else if err != nil {
		return About{}, err
	}
	for i, seen := range d.seen {
		if column := shapes[d.row.Shape][i]; !seen && (column.Optional || column.Sparse) {
			d.about.Absent = append(d.about.Absent, i)
		} else if !seen {
			if d.listed == 0 && len(d.lists) > 0 {
				return About{}, fmt.Errorf("%w: the file has no list %q: under [file], set rows to one of %q", ErrColumns, d.listPath(), d.lists)
			}
			return About{}, fmt.Errorf("%w: no row has the field %q", ErrColumns, column.Name)
		}
	}
	d.about.Ends = d.listed > 0 && !d.loose
	return d.about, nil
}

func (d *document) listPath() string { return cmp.Or(d.Rows, "features") }

// read takes any number of values: lists of rows, objects that hold such a list,
// and objects that are rows, as in NDJSON.
func (d *document) read() (err error) {
	for err == nil {
		switch d.in.PeekKind() {
		case '[':
			err = d.list()
		case '{':
			var rest []byte
			lists, rows := d.listed, d.row.Number
			if rest, err = d.object(""); err == nil && d.about.Fields == nil {
				for _, path := range d.Fields {
					d.about.Fields = append(d.about.Fields, Find(rest, path).Items()...)
				}
			}
			// A row may have an empty list under the name that an envelope gives to its rows.
			if err == nil && (d.listed == 0 || d.row.Number == rows && d.hasColumns(rest, 1+d.listed-lists)) {
				d.listed, d.loose = lists, true
				err = d.emit(rest)
			} else if err == nil {
				d.about.Page = cmp.Or(d.about.Page, pageMark(gjson.ParseBytes(rest), d.row.Number, 0))
				d.about.CRS = cmp.Or(d.about.CRS, crs.NameIn(rest))
			}
		default:
			if _, err = d.in.ReadToken(); err == nil {
				err = errors.New("the JSON is neither a list nor an object")
			}
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// hasColumns reports whether an object has at least so many of the columns that the last shape requires.
func (d *document) hasColumns(object []byte, least int) bool {
	for _, c := range d.shapes[len(d.shapes)-1] {
		if !c.Optional && property(gjson.ParseBytes(object), c.Name).Exists() {
			least--
		}
	}
	return least <= 0
}

// object reads the rows inside an object, and returns the object without them.
func (d *document) object(path string) (rest []byte, err error) {
	if _, err := d.in.ReadToken(); err != nil {
		return nil, err
	}
	rest = []byte{'{'}
	for d.in.PeekKind() != '}' {
		name, err := d.in.ReadToken()
		if err != nil {
			return nil, err
		}
		key := name.String()
		within, inside := cutName(d.listPath(), path+key)
		var value []byte
		switch kind := d.in.PeekKind(); {
		case kind == '[' && inside && within == "":
			value, err = []byte("null"), d.list()
		case kind == '{' && inside:
			value, err = d.object(path + key + ".")
		default:
			if value, err = d.in.ReadValue(); kind == '[' && d.row.Number == 0 {
				d.lists = append(d.lists, path+key)
			}
		}
		if err != nil {
			return nil, err
		}
		if len(rest) > 1 {
			rest = append(rest, ',')
		}
		rest = append(append(gjson.AppendJSONString(rest, key), ':'), value...)
	}
	_, err = d.in.ReadToken()
	return append(rest, '}'), err
}

func (d *document) list() error {
	d.listed++
	_, err := d.in.ReadToken()
	for err == nil && d.in.PeekKind() != ']' {
		var value []byte
		if value, err = d.in.ReadValue(); err == nil {
			err = d.emit(value)
		}
	}
	if err == nil {
		_, err = d.in.ReadToken()
	}
	return err
}

func (d *document) emit(value []byte) error {
	object, row := gjson.ParseBytes(value), &d.row
	if row.Number++; d.seen == nil {
		for row.Shape < len(d.shapes)-1 && slices.ContainsFunc(d.shapes[row.Shape], func(c Column) bool {
			return !c.Optional && !property(object, c.Name).Exists()
		}) {
			row.Shape++
		}
		row.Cells, d.seen = make([]Cell, len(d.shapes[row.Shape])), make([]bool, len(d.shapes[row.Shape]))
	}
	if row.Err = nil; !object.IsObject() {
		row.Err = errors.New("it is not a JSON object")
	}
	shape := d.shapes[row.Shape]
	for i, column := range shape {
		v, err := d.field(object, column)
		if err != nil {
			return err
		}
		row.Cells[i], d.seen[i] = column.cell(v), d.seen[i] || v.Exists()
	}
	row.checkText(shape)
	return d.yield(row)
}

// ErrTwoIDs means that rows which have been yielded were given ids of another kind than the file's.
var ErrTwoIDs = errors.New("the features have two kinds of id")

// field is property, except that a feature's own type or id does not fill in for a property that the feature omits.
func (d *document) field(row gjson.Result, c Column) (gjson.Result, error) {
	v, isID := property(row, c.Name), strings.EqualFold(c.Name, "id")
	if !isID && !strings.EqualFold(c.Name, "type") || row.Get("type").Str != "Feature" {
		return v, nil
	}
	switch own := !lookUp(row.Get("properties"), c.Name).Exists(); {
	case own && isID && d.otherID > 0, own && !isID && (c.Fits == nil || !c.Fits(c.cell(v))):
		return gjson.Result{}, nil
	case own && isID && v.Exists():
		d.ownID = d.row.Number
	case !own && isID && v.String() != row.Get("id").String():
		if d.otherID = d.row.Number; d.ownID > 0 {
			return v, fmt.Errorf("%w: row %d has no property %q, and row %d has one that is not the feature's own: fill it in, or name the column \"properties.id\"",
				ErrTwoIDs, d.ownID, c.Name, d.otherID)
		}
	}
	return v, nil
}

// property looks among a GeoJSON feature's properties, and then in the row itself.
func property(row gjson.Result, path string) gjson.Result {
	if v := lookUp(row.Get("properties"), path); v.Exists() {
		return v
	}
	return lookUp(row, path)
}

// absentItem stands for an item of a list that lacks a name. It is an empty list, spelt as no program does.
const absentItem = "[\t\r]"

// lookUp follows a path of names and list positions. A name may itself have dots
// in it. A name that meets a list is looked up in each item.
func lookUp(v gjson.Result, path string) (found gjson.Result) {
	if path == "" {
		return v
	}
	if v.IsObject() {
		v.ForEach(func(key, value gjson.Result) bool {
			if rest, ok := cutName(path, key.Str); ok {
				// Of two names that differ only in case, the exact one is meant.
				if next := lookUp(value, rest); next.Exists() && (!found.Exists() || strings.HasPrefix(path, key.Str)) {
					found = next
				}
			}
			return !found.Exists() || key.Str != path
		})
	} else if v.IsArray() {
		first, rest, _ := strings.Cut(path, ".")
		if _, err := strconv.Atoi(first); err == nil {
			return lookUp(v.Get(first), rest)
		}
		var items []string
		some := false
		for _, item := range v.Array() { // one that lacks the name keeps its place
			next := lookUp(item, path)
			items, some = append(items, cmp.Or(next.Raw, absentItem)), some || next.Exists()
		}
		if some {
			found = gjson.Parse("[" + strings.Join(items, ",") + "]")
		}
	}
	return found
}

// cutName returns what follows a name at the start of a path.
func cutName(path, name string) (rest string, ok bool) {
	name = strings.TrimSpace(name)
	if len(name) > len(path) || !strings.EqualFold(path[:len(name)], name) {
		return "", false
	}
	if rest = path[len(name):]; rest == "" {
		return "", true
	}
	return strings.CutPrefix(rest, ".")
}

// cell gives a list as its items with commas between, and an object as JSON.
func (c Column) cell(v gjson.Result) Cell {
	switch {
	case v.Type == gjson.Number:
		return Cell{Text: v.Raw, Number: v.Raw}
	case v.IsObject():
		return Cell{Text: v.Raw}
	case v.IsArray():
		var items, places []string
		for _, item := range v.Array() {
			inner := c.cell(item)
			if places = append(places, cmp.Or(inner.list, inner.Text)); item.Raw != absentItem {
				items = append(items, inner.Text)
			}
		}
		if !slices.ContainsFunc(items, func(item string) bool { return item != "" }) {
			return Cell{}
		}
		return Cell{Text: strings.Join(items, itemMark), list: strings.Join(places, itemMark)}
	default:
		return Cell{Text: c.text(v.String()), Truth: v.IsBool()}
	}
}
