package tabular

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

// A Layout gives a row for each thing, and columns for each of some attributes.
type Layout struct {
	Fields []Field
	taken  map[string]bool // folded, since many programs ignore letter case in names
}

// A Field is the column of an attribute's value. Two more follow it: who reported that, and why to doubt it.
type Field struct {
	Name      string
	Attribute string // folded, since the column is that of every spelling
	Type      record.Kind
}

const bySuffix, doubtSuffix = "_by", "_doubt"

// The columns that a thing's row shares with a fact's, and those that list some of its facts.
var (
	firstColumns = columnsNamed("thing", "hazard", "clear")
	lastColumns  = columnsNamed("home_only", "imports", "policy_version", "stale", "loss", "safety")
	listColumns  = [...]string{hazards: "hazards", doubts: "doubts", others: "other_facts", sameAs: "same_as"}
)

// mainColumn is true under just one of a thing's agreed ids, so that a map can draw and count each thing once.
const mainColumn = "is_main"

const (
	hazards = iota
	doubts
	others
	sameAs
)

func columnsNamed(names ...string) []column {
	return slices.DeleteFunc(slices.Clone(columns), func(c column) bool { return !slices.Contains(names, c.name) })
}

// NewLayout returns one with no attributes, whose columns will have none of the reserved names.
func NewLayout(reserved ...string) *Layout {
	l := &Layout{taken: map[string]bool{}}
	for _, name := range append([]string{"id", "fid", "geom", "geometry"}, reserved...) {
		l.taken[name] = true
	}
	for name := range l.Properties {
		l.taken[name] = true
	}
	return l
}

// Add gives an attribute its columns. A name that is taken gets underscores at its end.
func (l *Layout) Add(attribute string, of record.Kind) {
	name, key := attribute, record.Fold(attribute)
	for l.taken[key] || l.taken[key+bySuffix] || l.taken[key+doubtSuffix] {
		name, key = name+"_", key+"_"
	}
	l.taken[key], l.taken[key+bySuffix], l.taken[key+doubtSuffix] = true, true, true
	l.Fields = append(l.Fields, Field{name, record.FoldName(attribute), of})
}

// JSONType returns the field's type in JSON Schema.
func (f Field) JSONType() string {
	return cmp.Or(map[record.Kind]string{record.Number: "number", record.Bool: "boolean"}[f.Type], "string")
}

// Properties yields the name of each property of a feature, and its type in JSON Schema.
func (l *Layout) Properties(yield func(name, jsonType string) bool) {
	more := true
	add := func(name, jsonType string) { more = more && yield(name, cmp.Or(jsonType, "string")) }
	for _, c := range firstColumns {
		add(c.name, jsonTypes[c.kind])
	}
	for _, f := range l.Fields {
		add(f.Name, f.JSONType())
		add(f.Name+bySuffix, "")
		add(f.Name+doubtSuffix, "")
	}
	for _, name := range listColumns {
		add(name, "")
	}
	for _, c := range lastColumns {
		add(c.name, jsonTypes[c.kind])
	}
	add(mainColumn, jsonTypes[boolean])
}

// AppendRow is Append for a whole thing. A fact that has no column, or not its column's type, is listed in other_facts.
// Of several spellings of an attribute, the column has the first that is a hazard, or else the first.
func (f *Features) AppendRow(dst []byte, id string, l *Layout, row *answer.Row, links []byte) []byte {
	lead, cells := row.Summary, make([]*answer.Summary, len(l.Fields))
	lists := [len(listColumns)][]string{sameAs: row.SameAs}
	facts := row.Facts
	if len(facts) > answer.MostFactsInRow {
		lists[doubts] = []string{"it has more facts than a row can show"}
		if lead.Attribute > facts[len(facts)-1].Attribute {
			facts = append(slices.Clip(facts), lead)
		}
	}
	for i := range facts {
		if column := l.columnOf(&facts[i]); column >= 0 && (cells[column] == nil || facts[i].Hazard && !cells[column].Hazard) {
			cells[column] = &facts[i]
		}
	}
	for i := range facts {
		fact := &facts[i]
		column := slices.Index(cells, fact)
		if fact.Value.Kind < record.Withdrawn && (column < 0 || !l.Fields[column].holds(fact.Value)) {
			lists[others] = append(lists[others], fact.Attribute+": "+fact.Value.String()+", by "+reporter(fact))
		}
		if fact.Hazard {
			lists[hazards] = append(lists[hazards], fact.Attribute+": "+fact.Value.String())
		}
		if doubt := doubtOf(fact); doubt != "" {
			lists[doubts] = append(lists[doubts], fact.Attribute+": "+doubt)
		}
		lead.Hazard, lead.HomeOnly = lead.Hazard || fact.Hazard, lead.HomeOnly || fact.HomeOnly
	}
	dst = f.appendCells(f.appendHead(dst, id, &lead, links), &lead, firstColumns)
	for i, field := range l.Fields {
		dst = field.append(dst, cells[i])
	}
	for i, name := range listColumns {
		dst = appendList(dst, name, strings.Join(lists[i], " | "))
	}
	dst = append(f.appendCells(append(dst, ','), &lead, lastColumns), `,"`+mainColumn+`":`...)
	return append(strconv.AppendBool(dst, row.FirstID() == row.Thing), "}}"...)
}

func (l *Layout) columnOf(fact *answer.Summary) int {
	folded := record.FoldName(fact.Attribute)
	return slices.IndexFunc(l.Fields, func(f Field) bool { return f.Attribute == folded })
}

func (f Field) holds(v record.Value) bool {
	return v.Kind == f.Type || f.Type == record.Text && v.Kind < record.Withdrawn
}

func (f Field) append(dst []byte, fact *answer.Summary) []byte {
	dst = append(appendString(append(dst, ','), f.Name), ':')
	switch {
	case fact == nil:
		return appendList(appendText(append(dst, "null"...), f.Name+bySuffix, ""), f.Name+doubtSuffix, "")
	case !f.holds(fact.Value):
		dst = append(dst, "null"...)
	case f.Type == record.Number:
		dst = append(dst, decimalOf(fact.Value)...)
	case f.Type == record.Bool:
		dst = append(dst, fact.Value.String()...)
	default:
		dst = appendString(dst, fact.Value.String())
	}
	return appendList(appendText(dst, f.Name+bySuffix, reporter(fact)), f.Name+doubtSuffix, doubtOf(fact))
}

// appendList appends a further property that lists warnings. It is never null, since ArcGIS drops a column that its first rows lack.
func appendList(dst []byte, name, text string) []byte {
	return appendString(append(appendString(append(dst, ','), name), ':'), text)
}

// appendText appends a further property, which is null if its text is empty.
func appendText(dst []byte, name, text string) []byte {
	if dst = append(appendString(append(dst, ','), name), ':'); text == "" {
		return append(dst, "null"...)
	}
	return appendString(dst, text)
}

func reporter(fact *answer.Summary) string {
	if fact.Network == "" {
		return ""
	}
	return fact.Authority + " (" + fact.Network + ")"
}

// doubtOf returns, with spaces between, why a fact's value is not to be relied on.
func doubtOf(fact *answer.Summary) string {
	words := slices.Clip(fact.Reasons)
	if fact.Status != verdict.Settled.String() && !slices.Contains(words, fact.Status) {
		words = append([]string{fact.Status}, words...)
	}
	if fact.Overdue {
		words = append(words, "overdue")
	}
	if fact.Partial {
		words = append(words, "partial")
	}
	return strings.Join(words, " ")
}
