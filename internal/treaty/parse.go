package treaty

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"

	"entente/internal/record"
)

// Parse reads and checks a treaty. Every error is an *Error.
func Parse(text []byte) (*Treaty, error) {
	if len(text) > MaxBytes {
		return nil, &Error{lineAt(text, MaxBytes), fmt.Sprintf("the file is longer than %d KiB", MaxBytes>>10)}
	}
	text = normal(text)
	for at := 0; at < len(text); {
		r, size := utf8.DecodeRune(text[at:])
		if r == 0 || r == utf8.RuneError && size == 1 {
			return nil, &Error{lineAt(text, at), "the file is not UTF-8 text: save it as plain text with the encoding UTF-8"}
		}
		at += size
	}
	var top map[string]any
	if err := toml.Unmarshal(text, &top); err != nil {
		line := 1
		if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
			line, _ = bad.Position()
		}
		return nil, &Error{line, strings.TrimPrefix(err.Error(), "toml: ")}
	}
	r := &reading{places: locate(text)}
	t := readTreaty(setting{reading: r, name: "the treaty", value: top})
	if r.err != nil {
		return nil, r.err
	}
	return t, nil
}

// Successor returns the text from which to draft the next version: the same
// treaty, comments and all, with the next number and this one as its parent.
func Successor(text []byte) ([]byte, error) {
	t, err := Parse(text)
	if err != nil {
		return nil, err
	}
	next := locate(normal(text)).replace("version", strconv.Itoa(t.Version+1))
	return locate(next).replace("parent", quote(Digest(text))), nil
}

func readTreaty(top setting) *Treaty {
	if format := top.get("format"); format.whole(unlimited) != Format {
		format.fail("is %d, but this program reads only format %d: upgrade it", format.value, Format)
	}
	top.table("format", "version", "parent", "urgent", "classes", "credible_class", "credible_confidence",
		"default", "attribute", "issuer", "ruling", "member")
	t := &Treaty{Version: top.get("version").whole(unlimited), Rules: map[string][]Rule{}}
	t.readParent(top.get("parent"))
	t.UrgentKinds = readKinds(top.get("urgent"), 0, map[string]bool{})
	t.readClasses(top.get("classes"))
	t.CredibleClass = t.readClass(top.get("credible_class"))
	t.CredibleConfidence = top.get("credible_confidence").whole(100)
	t.readRules(top)
	t.readIssuers(top.get("issuer"))
	t.readMembers(top.get("member"))
	t.readMandates(top.get("ruling"))
	return t
}

var digestPattern = regexp.MustCompile(`^[0-9a-f]{64}$`)

func (t *Treaty) readParent(s setting) {
	parent, isText := s.value.(string)
	if t.Version == 1 && (!isText || parent != "") {
		s.want(`"" in version 1`)
	}
	if t.Version > 1 && !digestPattern.MatchString(parent) {
		s.want("the digest of the version before: 64 hexadecimal digits in quotes")
	}
	t.Parent = parent
}

func readKinds(s setting, least int, seen map[string]bool) []string {
	var kinds []string
	for _, entry := range s.list(least, unlimited) {
		kind := entry.unique(seen)
		if strings.Contains(kind, "/") {
			entry.fail("has %.40q, but a kind is only the part of a thing's name before the slash", kind)
		}
		kinds = append(kinds, kind)
	}
	return kinds
}

// readScope reads the kinds that a table covers, none of which may be covered twice.
func readScope(table setting, seen map[string]bool) []string {
	if kinds := table.get("kinds"); kinds.present() {
		return readKinds(kinds, 1, seen)
	}
	if seen[""] {
		table.fail("covers the same things as an earlier one: give one of them kinds")
	}
	seen[""] = true
	return nil
}

func (t *Treaty) readClasses(s setting) {
	seen, below := map[string]bool{}, int64(0)
	for _, entry := range s.list(1, MaxClasses) {
		entry.table("name", "weight")
		class := Class{entry.get("name").unique(seen), int64(entry.get("weight").whole(MaxWeight))}
		if class.Weight < below {
			entry.get("weight").fail("is less than that of the class before: list classes lowest first")
		}
		t.Classes, below = append(t.Classes, class), class.Weight
	}
}

func (t *Treaty) readClass(s setting) int {
	names := make([]string, len(t.Classes))
	for i, class := range t.Classes {
		names[i] = class.Name
	}
	return s.choice(names...)
}

func (t *Treaty) readMembers(s setting) {
	names, keys := map[string]bool{}, map[string]bool{}
	for _, entry := range s.list(1, MaxMembers) {
		entry.table("name", "root_key", "levels")
		m := Member{Name: entry.get("name").unique(names), RootKey: entry.get("root_key").unique(keys)}
		seen, below := map[string]bool{}, 0
		for _, level := range entry.get("levels").list(1, unlimited) {
			level.table("name", "class")
			l := Level{level.get("name").unique(seen), t.readClass(level.get("class"))}
			if l.Class < below {
				level.get("class").fail("is lower than that of the level before: list levels lowest first")
			}
			m.Levels, below = append(m.Levels, l), l.Class
		}
		t.Members = append(t.Members, m)
	}
}

func (t *Treaty) readIssuers(s setting) {
	seen := map[string]bool{}
	for _, entry := range s.list(0, unlimited) {
		entry.table("prefix", "class")
		t.Issuers = append(t.Issuers, Issuer{entry.get("prefix").unique(seen), t.readClass(entry.get("class"))})
	}
}

func (t *Treaty) readMandates(s setting) {
	var members []string
	for _, m := range t.Members {
		members = append(members, m.Name)
	}
	covered := map[string]bool{}
	for _, entry := range s.list(0, unlimited) {
		entry.table("kinds", "by", "together", "class")
		m := Mandate{readScope(entry, covered), members, entry.get("together").flag(), t.readClass(entry.get("class"))}
		if by := entry.get("by"); by.present() {
			m.By = nil
			seen := map[string]bool{}
			for _, network := range by.list(1, MaxMembers) {
				network.choice(members...)
				m.By = append(m.By, network.unique(seen))
			}
		}
		t.Mandates = append(t.Mandates, m)
	}
}

var ruleKeys = []string{"window", "half_life", "margin", "cap", "dissent",
	"hazards", "clear", "tolerance", "tolerance_percent", "cautious", "hazard_at"}

func (t *Treaty) readRules(top setting) {
	t.Default = readRule(top.get("default").table(ruleKeys...), nil)
	covered := map[string]map[string]bool{}
	for _, entry := range top.get("attribute").list(0, unlimited) {
		entry.table(append([]string{"name", "kinds"}, ruleKeys...)...)
		name, rule := entry.get("name").text(), readRule(entry, &t.Default)
		if covered[name] == nil {
			covered[name] = map[string]bool{}
		}
		rule.Kinds = readScope(entry, covered[name])
		t.Rules[name] = append(t.Rules[name], rule)
	}
}

// readRule reads a rule that inherits from base. The default rule has no base,
// and must state its numbers: nothing that is signed hangs on a built-in value.
func readRule(table setting, base *Rule) Rule {
	var r Rule
	if base != nil {
		r = *base
	}
	read := func(key string, use func(setting)) {
		if s := table.get(key); s.present() || base == nil {
			use(s)
		}
	}
	read("window", func(s setting) { r.Window = s.duration(0) })
	read("half_life", func(s setting) { r.HalfLife = s.duration(time.Second) })
	read("margin", func(s setting) { r.Margin = s.hundredths(101) })
	read("cap", func(s setting) { r.Cap = s.hundredths(100) })
	read("dissent", func(s setting) { r.Dissent = s.hundredths(1) })
	read("hazards", func(s setting) { r.Hazards = readValues(s) })
	read("clear", func(s setting) { r.Clear = readValues(s) })
	read("tolerance", func(s setting) {
		if r.Tolerance = s.number(); r.Tolerance.Mant < 0 {
			s.want("0 or more")
		}
	})
	read("tolerance_percent", func(s setting) { r.TolerancePercent = s.hundredths(0) })
	read("cautious", func(s setting) { r.LowIsCautious = s.choice("high", "low") == 1 })
	if s := table.get("hazard_at"); s.present() {
		r.HazardAt = new(s.number())
	}
	for _, v := range r.Clear {
		if slices.Contains(r.Hazards, v) {
			table.fail("has %.40q in both hazards and clear (a list that it leaves out comes from [default])", v)
		}
	}
	return r
}

func readValues(s setting) []record.Value {
	var values []record.Value
	for _, entry := range s.list(0, MaxValues) {
		var v record.Value
		switch given := entry.value.(type) {
		case bool:
			v = record.BoolValue(given)
		case string:
			v = record.TextValue(given)
		default:
			entry.fail("may hold only text in quotes, true or false: for numbers, use hazard_at")
		}
		if slices.Contains(values, v) {
			entry.fail("%.40q is listed twice", v)
		}
		values = append(values, v)
	}
	return values
}
