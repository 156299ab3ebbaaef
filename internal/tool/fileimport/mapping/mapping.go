// Package mapping turns the rows of a file into observations, as a saved mapping
// says. docs/reference/mappings.md describes every setting.
package mapping

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/encoding/htmlindex"

	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/tomlfile"
	"example.org/entente/internal/tool/fileimport/cell"
	"example.org/entente/internal/tool/fileimport/table"
)

const (
	format   = 1 // of the mapping files that this program reads
	maxBytes = 256 << 10
	none     = -1 // in place of a column
)

// A Mapping says what the files of one feed mean.
type Mapping struct {
	Feed     string // names the feed, whatever its files are called
	Issuer   string // starts the names of its bulletins; "" if the source itself is the witness
	Snapshot bool   // each file is whole, so what it lacks is no longer said
	HomeOnly bool
	Accuracy time.Duration // of the files' times
	Calendar cell.Calendar
	File     table.Options
	Shape    table.Shape

	LastingIDs bool // no id is ever given to another thing, even if the ids look like row numbers

	prefix    string
	id        []int // columns, as are the other ints
	idPattern *regexp.Regexp
	crosswalk map[string]string

	decimal, quote string
	blanks         []string
	blankNumbers   []record.Value
	period         *period
	time, note     int
	place          place
	attributes     []attribute
}

// Load reads a mapping, and the crosswalk that it names.
func Load(path string) (*Mapping, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read mapping: %w", err)
	}
	m, err := tomlfile.Read("mapping", text, maxBytes, func(top tomlfile.Setting) *Mapping { return read(top, filepath.Dir(path)) })
	if e, is := errors.AsType[*tomlfile.Error](err); is && e.Missing != nil {
		return nil, fmt.Errorf("%s: %w; also %s. 'entente import --draft FILE' drafts a whole mapping", path, err, strings.Join(e.Missing, "; "))
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return m, nil
}

func read(top tomlfile.Setting, folder string) *Mapping {
	if s := top.Get("format"); s.Whole(tomlfile.Unlimited) != format {
		s.Fail("is %d, but this program reads only format %d: upgrade it", s.Value, format)
	}
	top.Table("format", "feed", "issuer", "missing", "home_only", "note", "file", "thing", "time", "location", "attribute", "period")
	m := &Mapping{Feed: name(top.Get("feed"), intake.MaxName/2), HomeOnly: top.Get("home_only").Flag()}
	m.readIssuer(top.Get("issuer"))
	m.Snapshot = top.Get("missing").Choice("unchanged", "gone") == 1
	if s := top.Get("file"); s.Present() {
		m.readFile(s.Table("rows", "sheet", "encoding", "decimal", "quote", "blank"))
	}
	m.readThing(top.Get("thing").Table("prefix", "id", "lasting", "pattern", "crosswalk"), folder)
	m.readTime(top.Get("time").Table("zone", "accuracy", "column", "field", "dates"))
	m.readPlace(top.Get("location"))
	m.note = m.column(top.Get("note"), true)
	seen := map[string]bool{}
	for _, s := range top.Get("attribute").List(1, 1000) {
		m.readAttribute(s, seen)
	}
	if s := top.Get("period"); s.Present() {
		m.readPeriod(s.Table("attributes", "start", "end", "intervals", "exceptions", "end_verified", "status", "in_force"))
	}
	return m
}

func name(s tomlfile.Setting, limit int) string {
	text := s.Text()
	if len(text) > limit {
		s.Fail("is longer than %d bytes", limit)
	}
	return text
}

func optional(s tomlfile.Setting) string {
	if !s.Present() {
		return ""
	}
	return s.Text()
}

// choice returns one of the allowed words, or "" if the setting is absent.
func choice(s tomlfile.Setting, allowed ...string) string {
	if !s.Present() {
		return ""
	}
	return allowed[s.Choice(allowed...)]
}

// column adds the column that a setting names, if it names one, and returns its place.
func (m *Mapping) column(s tomlfile.Setting, optional bool) int {
	if !s.Present() {
		return none
	}
	m.Shape = append(m.Shape, table.Column{Name: s.Text(), Optional: optional})
	return len(m.Shape) - 1
}

// sparseColumn is column for one that a grid must have, and that JSON rows may all leave out.
func (m *Mapping) sparseColumn(s tomlfile.Setting) int {
	column := m.column(s, false)
	if column != none {
		m.Shape[column].Sparse = true
	}
	return column
}

func (m *Mapping) readIssuer(s tomlfile.Setting) {
	text, _ := s.Value.(string)
	if text == "self" {
		return
	}
	// A verdict takes an unlisted issuer to be a bulletin's name up to its last : or /.
	if !strings.HasSuffix(text, ":") && !strings.HasSuffix(text, "/") {
		s.Want(`"self" for your own records, or an outside body's prefix that ends in : or /, such as "urn:bulletin:fema:"`)
	}
	m.Issuer = name(s, intake.MaxName)
}

func (m *Mapping) readThing(s tomlfile.Setting, folder string) {
	m.prefix, m.LastingIDs = optional(s.Get("prefix")), s.Get("lasting").Flag()
	ids := []tomlfile.Setting{s.Get("id")}
	if _, several := ids[0].Value.([]any); several {
		ids = ids[0].List(1, 10)
	}
	for _, id := range ids {
		if !id.Present() {
			id.Want("the column that names each thing, or a list of columns")
		}
		m.id = append(m.id, m.column(id, false))
	}
	var err error
	if pattern := s.Get("pattern"); pattern.Present() {
		if m.idPattern, err = regexp.Compile("^(?:" + pattern.Text() + ")$"); err != nil {
			pattern.Fail("is not a regular expression: %v", err)
		}
	}
	if file := s.Get("crosswalk"); file.Present() {
		path := file.Text()
		if !filepath.IsAbs(path) {
			path = filepath.Join(folder, path)
		}
		if m.crosswalk, err = m.readCrosswalk(path); err != nil {
			file.Fail("%s: %v", path, err)
		} else if a, b, joined := m.joinedIDs(); joined && !m.Snapshot {
			file.Fail(`%s: %.40q and %.40q are both %.40q, so with missing = "unchanged" one's row could end the other's warning: give each a name of its own`, path, a, b, m.crosswalk[a])
		}
	}
}

// joinedIDs returns two to which the crosswalk gives one name, if there are any.
func (m *Mapping) joinedIDs() (a, b string, joined bool) {
	idOf := map[string]string{}
	for _, id := range slices.Sorted(maps.Keys(m.crosswalk)) {
		if other, taken := idOf[m.crosswalk[id]]; taken {
			return other, id, true
		}
		idOf[m.crosswalk[id]] = id
	}
	return "", "", false
}

// MaxAccuracy is the vaguest that a time may be.
const MaxAccuracy = 365 * 24 * time.Hour

func (m *Mapping) readTime(s tomlfile.Setting) {
	zone := s.Get("zone")
	text, _ := zone.Value.(string)
	var err error
	// "Local" would mean something else on each machine.
	if m.Calendar.Zone, err = time.LoadLocation(text); err != nil || text == "" || text == "Local" {
		zone.Want(`a time zone such as "UTC" or "America/New_York"`)
	}
	if m.Accuracy = s.Get("accuracy").Duration(time.Second); m.Accuracy > MaxAccuracy {
		s.Get("accuracy").Fail("is more than a year")
	}
	m.Calendar.Dates = choice(s.Get("dates"), cell.DayFirst, cell.MonthFirst, cell.UnixSeconds, cell.UnixMilliseconds)
	m.time, m.File.Zone = m.column(s.Get("column"), false), m.Calendar.Zone
	paths := []tomlfile.Setting{s.Get("field")}
	if _, several := paths[0].Value.([]any); several {
		paths = paths[0].List(1, tomlfile.Unlimited)
	}
	for _, path := range paths {
		if path.Present() {
			m.File.Fields = append(m.File.Fields, path.Text())
		}
	}
}

func (m *Mapping) readFile(s tomlfile.Setting) {
	m.File.Rows, m.File.Sheet = optional(s.Get("rows")), optional(s.Get("sheet"))
	m.decimal, m.quote = choice(s.Get("decimal"), ".", ","), optional(s.Get("quote"))
	for _, blank := range s.Get("blank").List(0, tomlfile.Unlimited) {
		word := table.Clean(value(blank).String())
		if n, err := cell.Number(word, cmp.Or(m.decimal, ".")); err == nil {
			m.blankNumbers = append(m.blankNumbers, n)
		}
		m.blanks = append(m.blanks, word)
	}
	if e := s.Get("encoding"); e.Present() {
		var err error
		if m.File.Encoding, err = htmlindex.Get(e.Text()); err != nil {
			e.Want(`an encoding such as "utf-8", "windows-1252" or "shift_jis"`)
		}
	}
}

// TimesRows reports whether rows give their own times.
func (m *Mapping) TimesRows() bool { return m.time != none }

// Missed names those of the absent columns whose loss the mapping does not foresee.
func (m *Mapping) Missed(absent []int) (names []string) {
	for _, column := range absent {
		if c := m.Shape[column]; column == m.note || c.Sparse && (!c.Paired || !slices.Contains(absent, column-1)) {
			names = append(names, m.Shape[column].Name)
		}
	}
	return names
}

// ColumnOf returns the name of the column that gives an attribute.
func (m *Mapping) ColumnOf(name string) string {
	return m.Shape[m.attributes[slices.IndexFunc(m.attributes, func(a attribute) bool { return a.name == name })].column].Name
}

// Lacks reports whether the column that gives an attribute is among the absent ones.
func (m *Mapping) Lacks(absent []int, name string) bool {
	return slices.ContainsFunc(m.attributes, func(a attribute) bool { return a.name == name && slices.Contains(absent, a.column) })
}

// Gone returns what an attribute becomes when its thing leaves a snapshot.
func (m *Mapping) Gone(name string) record.Value {
	if i := slices.IndexFunc(m.attributes, func(a attribute) bool { return a.name == name }); i >= 0 {
		return m.attributes[i].gone
	}
	return withdrawn
}

var withdrawn = record.Value{Kind: record.Withdrawn}
