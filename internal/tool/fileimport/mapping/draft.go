package mapping

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/tool/fileimport/cell"
	"example.org/entente/internal/tool/fileimport/table"
)

// A sampled column is what a file has under one name.
type sampled struct {
	name   string
	values []string // those that are not blank
}

const (
	draftColumns = 200
	draftRows    = 10_000
	// draftWords is the most different values that are listed for a column.
	draftWords = 8
)

var (
	idName         = regexp.MustCompile(`(?i)(^|[^a-z])(id|number)([^a-z]|$)|(id|number|code|key|[^a-z]no)$`)
	rowNumber      = regexp.MustCompile(`(?i)(^|\.)(objectid|fid|oid)$`)
	longitude      = regexp.MustCompile(`(?i)(^|[^a-z])(lon|lng|long|longitude)$|^x$`)
	latitude       = regexp.MustCompile(`(?i)(^|[^a-z])(lat|latitude)$|^y$`)
	exactLongitude = regexp.MustCompile(`(?i)(^|\.)(lon|lng|long|longitude)$`)
	exactLatitude  = regexp.MustCompile(`(?i)(^|\.)(lat|latitude)$`)
	leadingDigits  = regexp.MustCompile(`\d+`)
	notInAName     = regexp.MustCompile(`[^\pL\pN]+`)
	errSampled     = errors.New("enough rows have been read")
	errNoColumn    = errors.New("it has no list of rows with two columns or more")
)

// Draft returns a mapping for a file, for a person to finish. It guesses nothing that could lift a warning.
func Draft(name string, file []byte) (string, error) {
	var rows string
	names, err := headerOf(name, file)
	if text := bytes.TrimPrefix(file, []byte("\ufeff")); err != nil {
		if rows, names = fieldsOf(text); names == nil {
			return "", err
		}
	}
	columns, count, err := sample(name, file, rows, names)
	if err != nil {
		return "", err
	}
	var b strings.Builder
	say := func(format string, args ...any) { fmt.Fprintf(&b, format+"\n", args...) }
	take := func(fits func(sampled) bool) string {
		i := slices.IndexFunc(columns, fits)
		if i < 0 {
			return ""
		}
		name := columns[i].name
		columns = slices.Delete(columns, i, i+1)
		return name
	}
	unique := func(c sampled) bool {
		return len(c.distinct()) == count && !rowNumber.MatchString(c.name) && c.name != "geometry" && !longitude.MatchString(c.name) && !latitude.MatchString(c.name)
	}
	id := take(func(c sampled) bool { return unique(c) && idName.MatchString(c.name) })
	if id == "" {
		id = take(func(c sampled) bool { return unique(c) && !c.areNumbers() }) // with none, a person must choose
	}
	feed := strings.ReplaceAll(slug(strings.TrimSuffix(filepath.Base(name), filepath.Ext(name))), "_", "-")
	say("# A draft. Check each line that has a remark, and take out the attributes that you do not need.\nformat = 1")
	say("feed = %s # the same for every edition of this list", quoted(fmt.Sprintf("%.30s", cmp.Or(feed, "list"))))
	say(`issuer = "self" # or an outside publisher's prefix, such as "urn:bulletin:fema:"`)
	say(`missing = "unchanged" # "gone" if each file is the whole list`)
	if rows != "" && rows != "features" {
		say("\n[file]\nrows = %s", quoted(rows))
	}
	say("\n[thing]\nid = %s # it must never pass from one thing to another", quoted(id))
	say(`prefix = "thing/" # the kind, and whose ids these are, such as "shelter/county-"`)
	say("\n[time]\nzone = \"UTC\" # of times with no offset\naccuracy = \"10m\"")
	degrees := func(name *regexp.Regexp, most float64) func(sampled) bool {
		return func(c sampled) bool { return name.MatchString(c.name) && c.areMostlyWithin(most) }
	}
	// A column that is only named like one, as county_long is, comes second.
	coordinate := func(exact, like *regexp.Regexp, most float64) string {
		if name := take(degrees(exact, most)); name != "" {
			return quoted(name)
		}
		return quoted(take(degrees(like, math.Inf(1)))) + " # check that it is the right column"
	}
	if shape := take(func(c sampled) bool { return c.name == "geometry" }); shape != "" {
		say("\n[location]\ngeometry = %s\nwrong = \"omit\"", quoted(shape))
	} else if slices.ContainsFunc(columns, degrees(longitude, math.Inf(1))) && slices.ContainsFunc(columns, degrees(latitude, math.Inf(1))) {
		say("\n[location]\nlongitude = %s\nlatitude = %s\nwrong = \"omit\"", coordinate(exactLongitude, longitude, 180), coordinate(exactLatitude, latitude, 90))
	}
	seen := map[string]bool{"": true}
	for _, c := range columns {
		if attribute := slug(strings.TrimPrefix(c.name, "attributes.")); len(c.values) > 0 && !seen[attribute] && !rowNumber.MatchString(c.name) {
			seen[attribute] = true
			say("\n[[attribute]]\nname = %s # as the treaty calls it\ncolumn = %s\n%s", quoted(attribute), quoted(c.name), c.reading())
		}
	}
	return b.String(), nil
}

func slug(name string) string {
	return fmt.Sprintf("%.60s", strings.Trim(notInAName.ReplaceAllString(strings.ToLower(name), "_"), "_"))
}

// quoted spells a TOML string, in which JSON's escapes are valid.
func quoted(text string) string {
	spelt, _ := json.Marshal(text) // a string always encodes
	return strings.ReplaceAll(string(spelt), "\x7f", `\u007f`)
}

func (c sampled) distinct() []string { return slices.Compact(slices.Sorted(slices.Values(c.values))) }

func (c sampled) areNumbers() bool {
	return len(c.values) > 0 && !slices.ContainsFunc(c.values, func(text string) bool {
		_, err := cell.Number(text, "")
		return err != nil || len(text) > 1 && text[0] == '0' && text[1] != '.' && text[1] != ','
	})
}

// areMostlyWithin reports whether most of the column's values have a number, and its whole part is within a bound.
func (c sampled) areMostlyWithin(bound float64) bool {
	within := 0
	for _, text := range c.values {
		if n, err := strconv.ParseFloat(leadingDigits.FindString(text), 64); err == nil && n <= bound {
			within++
		}
	}
	return 2*within > len(c.values)
}

// reading returns the setting that says how the column is read.
func (c sampled) reading() string {
	words, folded := c.distinct(), map[string]bool{}
	var pairs []string
	for _, word := range words {
		if !folded[record.Fold(word)] {
			folded[record.Fold(word)], pairs = true, append(pairs, quoted(word)+" = "+quoted(strings.ToLower(word)))
		}
	}
	switch {
	case c.areNumbers():
		return `type = "number"`
	case len(pairs) <= draftWords && 2*len(pairs) <= len(c.values) && len(strings.Join(words, "")) < 200:
		return "values = { " + strings.Join(pairs, ", ") + " } # give each the treaty's word, and add any that this file lacks"
	}
	return `type = "text"`
}

// headerOf returns the names in a grid's widest row among those that could be its header. Titles are narrower.
func headerOf(name string, file []byte) (names []string, _ error) {
	for least := 2; least <= draftColumns; {
		var shape table.Shape
		for place := range least {
			shape = append(shape, table.Column{Name: fmt.Sprint("column ", place+1), Place: place + 1})
		}
		about, err := table.ReadFrom(bytes.NewReader(file), name, table.Options{}, []table.Shape{shape}, func(*table.Row) error { return nil })
		if names == nil && (errors.Is(err, table.ErrColumns) || err == nil && about.Header == nil) {
			return nil, errNoColumn
		} else if err != nil && names == nil {
			return nil, err
		} else if err != nil {
			break
		}
		names = slices.DeleteFunc(about.Header, func(name string) bool { return name == "" })
		least = max(least, len(names)) + 1
	}
	return names, nil //nolint:nilerr // the failure only shows that no row is wider
}

// fieldsOf returns the path of a JSON file's longest list of objects, and the paths of their values.
func fieldsOf(file []byte) (path string, names []string) {
	var rows []gjson.Result
	var find func(at string, v gjson.Result)
	find = func(at string, v gjson.Result) {
		if items := v.Array(); v.IsArray() && len(items) > len(rows) && items[0].IsObject() && (path != "features" || at == "features") {
			path, rows = at, items
		} else if v.IsObject() && strings.Count(at, ".") < 3 {
			for key, member := range v.ForEach {
				if key.Str == "features" && at == "" {
					rows = nil
				}
				find(strings.TrimPrefix(at+"."+key.Str, "."), member)
			}
		}
	}
	if gjson.ValidBytes(file) {
		find("", gjson.ParseBytes(file))
	} else if bytes.HasPrefix(file, []byte("{")) {
		gjson.ForEachLine(string(file), func(row gjson.Result) bool { rows = append(rows, row); return len(rows) < draftRows })
	}
	var list func(at string, v gjson.Result)
	list = func(at string, v gjson.Result) {
		if v.IsObject() && at != "geometry" && strings.Count(at, ".") < 3 {
			for key, member := range v.ForEach {
				if at != "" || key.Str != "type" || member.Str != "Feature" {
					list(strings.TrimPrefix(at+"."+key.Str, "."), member)
				}
			}
		} else if at = strings.TrimPrefix(at, "properties."); at != "" && !v.Get("0").IsObject() && len(names) < draftColumns && !slices.Contains(names, at) {
			names = append(names, at)
		}
	}
	for _, row := range rows[:min(len(rows), draftRows)] {
		list("", row)
	}
	return path, names
}

// sample reads a file's first rows as an import would.
func sample(name string, file []byte, rows string, names []string) (columns []sampled, count int, _ error) {
	var shape table.Shape
	uses := map[string]int{}
	for _, name := range names {
		uses[record.Fold(name)]++
	}
	for _, name := range names {
		if uses[record.Fold(name)] == 1 { // no mapping can name one of two
			shape, columns = append(shape, table.Column{Name: name, Optional: len(shape) > 1}), append(columns, sampled{name: name})
		}
	}
	if shape == nil {
		return nil, 0, errNoColumn
	}
	_, err := table.ReadFrom(bytes.NewReader(file), name, table.Options{Rows: rows}, []table.Shape{shape}, func(row *table.Row) error {
		for i := 0; i < len(row.Cells) && row.Err == nil; i++ {
			if text := cmp.Or(row.Cells[i].Number, row.Cells[i].Text); text != "" {
				columns[i].values = append(columns[i].values, text)
			}
		}
		if count++; count == draftRows {
			return errSampled
		}
		return nil
	})
	if errors.Is(err, errSampled) {
		err = nil
	}
	return columns, count, err
}
