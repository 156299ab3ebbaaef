package treaty

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/tomlfile"
)

// An Error is a mistake in a treaty's text.
type Error = tomlfile.Error

// Parse reads and checks a treaty. Every error is an *Error.
func Parse(text []byte) (*Treaty, error) {
	return tomlfile.Read("treaty", text, MaxBytes, func(top tomlfile.Setting) *Treaty {
		return readTreaty(top, speller{strict: top.Get("format").Value != int64(1)})
	})
}

// Check returns the first mistake in a treaty. It holds one of format 1 to today's
// checks of spelling, which Parse cannot, since such a treaty may be in force.
func Check(text []byte) error {
	t, err := tomlfile.Read("treaty", text, MaxBytes, func(top tomlfile.Setting) *Treaty {
		return readTreaty(top, speller{strict: true})
	})
	if err != nil {
		return err
	}
	return t.CheckWindows()
}

// Successor returns the text from which to draft the next version: the same
// treaty, comments and all, with the next number and this one as its parent. Its format is 2
// at least, and no higher than it was, since a member may not yet read a higher one.
func Successor(text []byte) ([]byte, error) {
	t, err := Parse(text)
	if err != nil {
		return nil, err
	}
	next := tomlfile.Replace(normal(text), "version", strconv.Itoa(t.Version+1))
	next = tomlfile.Replace(next, "format", strconv.Itoa(max(t.Format, 2)))
	return tomlfile.Replace(next, "parent", quote(Digest(text))), nil
}

func readTreaty(top tomlfile.Setting, words speller) *Treaty {
	if format := top.Get("format"); format.Whole(tomlfile.Unlimited) > Format {
		format.Fail("is %d, but this program reads only up to format %d: upgrade it", format.Value, Format)
	}
	top.Table("format", "version", "parent", "urgent", "optional", "classes", "credible_class", "credible_confidence", "budget_scale", "grain",
		"default", "attribute", "issuer", "ruling", "member", "admission")
	t := &Treaty{Version: top.Get("version").Whole(tomlfile.Unlimited), Rules: map[string][]Rule{}, kinds: lexicon{}, attributes: lexicon{}}
	t.Format = top.Get("format").Whole(Format)
	t.readParent(top.Get("parent"))
	t.readKindLists(top, words)
	t.readClasses(top.Get("classes"))
	t.CredibleClass = t.readClass(top.Get("credible_class"))
	t.CredibleConfidence = top.Get("credible_confidence").Whole(100)
	t.readGrain(top.Get("grain"))
	if scale := top.Get("budget_scale"); scale.Present() {
		t.BudgetScale = scale.Whole(MaxBudgetScale)
	}
	t.readRules(top, words)
	t.readIssuers(top.Get("issuer"), words)
	t.readMembers(top.Get("member"))
	t.readMandates(top.Get("ruling"), words)
	t.readAdmission(top.Get("admission"))
	return t
}

var digestPattern = regexp.MustCompile(`^[0-9a-f]{64}$`)

func (t *Treaty) readParent(s tomlfile.Setting) {
	parent, isText := s.Value.(string)
	if t.Version == 1 && (!isText || parent != "") {
		s.Want(`"" in version 1`)
	}
	if t.Version > 1 && !digestPattern.MatchString(parent) {
		s.Want("the digest of the version before: 64 hexadecimal digits in quotes")
	}
	t.Parent = parent
}

func (t *Treaty) readGrain(s tomlfile.Setting) {
	if t.Grain = DefaultGrain; !s.Present() {
		return
	}
	if t.Grain = s.Duration(record.Tick); t.Grain%record.Tick != 0 || t.Grain > time.Hour {
		s.Want("a whole number of quarter seconds, up to an hour")
	}
}

func (t *Treaty) readKinds(s tomlfile.Setting, least int, seen map[string]bool, words speller) []string {
	var kinds []string
	for _, entry := range s.List(least, tomlfile.Unlimited) {
		t.kinds.learn(entry, words.kind(entry), words)
		kinds = append(kinds, entry.Unique(seen))
	}
	return kinds
}

// readKindLists lets no kind be both urgent and optional.
func (t *Treaty) readKindLists(top tomlfile.Setting, words speller) {
	seen, optional := map[string]bool{}, top.Get("optional")
	if t.UrgentKinds = t.readKinds(top.Get("urgent"), 0, seen, words); optional.Present() && t.Format < 3 {
		optional.Fail(needsFormat3)
	}
	optional.List(0, MaxOptional)
	t.OptionalKinds = t.readKinds(optional, 0, seen, words)
}

// readScope reads the kinds that a table covers, none of which may be covered twice.
func (t *Treaty) readScope(table tomlfile.Setting, seen map[string]bool, words speller) []string {
	if kinds := table.Get("kinds"); kinds.Present() {
		return t.readKinds(kinds, 1, seen, words)
	}
	if seen[""] {
		table.Fail("covers the same things as an earlier one: give one of them kinds")
	}
	seen[""] = true
	return nil
}

func (t *Treaty) readClasses(s tomlfile.Setting) {
	seen, below := map[string]bool{}, int64(0)
	for _, entry := range s.List(1, MaxClasses) {
		entry.Table("name", "weight")
		class := Class{entry.Get("name").Unique(seen), int64(entry.Get("weight").Whole(MaxWeight))}
		if class.Weight < below {
			entry.Get("weight").Fail("is less than that of the class before: list classes lowest first")
		}
		t.Classes, below = append(t.Classes, class), class.Weight
	}
}

func (t *Treaty) readClass(s tomlfile.Setting) int {
	names := make([]string, len(t.Classes))
	for i, class := range t.Classes {
		names[i] = class.Name
	}
	return s.Choice(names...)
}

func (t *Treaty) readMembers(s tomlfile.Setting) {
	names, keys := map[string]bool{}, map[string]bool{}
	for _, entry := range s.List(1, MaxMembers) {
		entry.Table("name", "root_key", "levels")
		m := Member{Name: entry.Get("name").Unique(names), RootKey: entry.Get("root_key").Unique(keys)}
		seen, below := map[string]bool{}, 0
		for _, level := range entry.Get("levels").List(1, tomlfile.Unlimited) {
			level.Table("name", "class")
			l := Level{level.Get("name").Unique(seen), t.readClass(level.Get("class"))}
			if l.Class < below {
				level.Get("class").Fail("is lower than that of the level before: list levels lowest first")
			}
			m.Levels, below = append(m.Levels, l), l.Class
		}
		t.Members = append(t.Members, m)
	}
}

func (t *Treaty) readIssuers(s tomlfile.Setting, words speller) {
	seen := map[string]bool{}
	for _, entry := range s.List(0, tomlfile.Unlimited) {
		words.name(entry.Table("prefix", "class").Get("prefix"))
		t.Issuers = append(t.Issuers, Issuer{entry.Get("prefix").Unique(seen), t.readClass(entry.Get("class"))})
	}
}

func (t *Treaty) readMandates(s tomlfile.Setting, words speller) {
	members, covered := t.MemberNames(), map[string]bool{}
	for _, entry := range s.List(0, tomlfile.Unlimited) {
		entry.Table("kinds", "by", "together", "class")
		m := Mandate{t.readScope(entry, covered, words), members, entry.Get("together").Flag(), t.readClass(entry.Get("class"))}
		if by := entry.Get("by"); by.Present() {
			m.By = nil
			seen := map[string]bool{}
			for _, network := range by.List(1, MaxMembers) {
				network.Choice(members...)
				m.By = append(m.By, network.Unique(seen))
			}
		}
		t.Mandates = append(t.Mandates, m)
	}
}

var ruleKeys = []string{"window", "half_life", "margin", "cap", "dissent", "credible_class", "any_class_answers",
	"hazards", "clear", "tolerance", "tolerance_percent", "cautious", "hazard_at", "fresh_for"}

func (t *Treaty) readRules(top tomlfile.Setting, words speller) {
	t.Default = t.readRule(top.Get("default").Table(ruleKeys...), nil, words)
	covered := map[string]map[string]bool{}
	for _, entry := range top.Get("attribute").List(0, tomlfile.Unlimited) {
		entry.Table(slices.Concat([]string{"name", "kinds", "descriptive"}, vocabularyKeys, ruleKeys)...)
		name, rule := words.attribute(entry.Get("name")), t.readRule(entry, &t.Default, words)
		t.attributes.learn(entry.Get("name"), name, words)
		if covered[name] == nil {
			covered[name] = map[string]bool{}
		}
		rule.Kinds = t.readScope(entry, covered[name], words)
		t.Rules[name] = append(t.Rules[name], rule)
	}
}

// readRule reads a rule that inherits from base. The default rule has no base,
// and must state its numbers: nothing that is signed hangs on a built-in value.
func (t *Treaty) readRule(table tomlfile.Setting, base *Rule, words speller) Rule {
	r := Rule{CredibleClass: t.CredibleClass}
	if base != nil {
		r = *base
	}
	read := func(key string, use func(tomlfile.Setting)) {
		if s := table.Get(key); s.Present() || base == nil {
			use(s)
		}
	}
	read("window", func(s tomlfile.Setting) { r.Window = s.Duration(0) })
	read("half_life", func(s tomlfile.Setting) { r.HalfLife = s.Duration(time.Second) })
	read("margin", func(s tomlfile.Setting) { r.Margin = readHundredths(s, 101) })
	read("cap", func(s tomlfile.Setting) { r.Cap = readHundredths(s, 100) })
	read("dissent", func(s tomlfile.Setting) { r.Dissent = readHundredths(s, 1) })
	read("hazards", func(s tomlfile.Setting) { r.Hazards = readValues(s, words) })
	read("clear", func(s tomlfile.Setting) { r.Clear = readValues(s, words) })
	read("tolerance", func(s tomlfile.Setting) {
		if r.Tolerance = s.Number(); r.Tolerance.Mant < 0 {
			s.Want("0 or more")
		}
	})
	read("tolerance_percent", func(s tomlfile.Setting) { r.TolerancePercent = readHundredths(s, 0) })
	read("cautious", func(s tomlfile.Setting) { r.LowIsCautious = s.Choice("high", "low") == 1 })
	if s := table.Get("hazard_at"); s.Present() {
		r.HazardAt = new(s.Number())
	}
	if s := table.Get("credible_class"); s.Present() {
		r.CredibleClass = t.readClass(s)
	}
	if s := table.Get("any_class_answers"); s.Present() {
		r.AnyClassAnswers = s.Flag()
	}
	states := func(key string) bool { return base != nil && table.Get(key).Present() }
	r.Numeric = r.HazardAt != nil || states("tolerance") || states("tolerance_percent") || states("cautious")
	r.Worded = !r.Numeric && states("clear") && len(r.Clear) > 0
	r.readVocabulary(table, words)
	r.readDescriptive(table)
	r.readFreshness(table)
	t.checkFormat(table)
	r.prepare()
	for _, v := range r.Clear {
		if slices.Contains(r.Hazards, v) {
			table.Fail("has %.40q in both hazards and clear (a list that it leaves out comes from [default])", v)
		}
	}
	words.distinct(table, &r)
	return r
}

const needsFormat3 = "needs format = 3 at the top, which every member must run release 0.5.0 or later to read"

// checkFormat refuses a rule's settings that are newer than the treaty's format, which is how a member on an earlier release learns what it needs.
func (t *Treaty) checkFormat(table tomlfile.Setting) {
	if s := table.Get("descriptive"); t.Format < 3 && s.Present() {
		s.Fail(needsFormat3)
	}
	if s := table.Get("fresh_for"); t.Format < 3 && s.Value == neverWord {
		s.Fail(`is "never", so it ` + needsFormat3)
	}
}

func readValues(s tomlfile.Setting, words speller) []record.Value {
	var values []record.Value
	for _, entry := range s.List(0, MaxValues) {
		var v record.Value
		switch given := entry.Value.(type) {
		case bool:
			v = record.BoolValue(given)
		case string:
			if v = record.TextValue(given); words.strict {
				words.name(entry)
			}
		default:
			entry.Fail("may hold only text in quotes, true or false: for numbers, use hazard_at")
		}
		if slices.Contains(values, v) {
			entry.Fail("%.40q is listed twice", v)
		}
		values = append(values, v)
	}
	return values
}

func readHundredths(s tomlfile.Setting, least Hundredths) Hundredths {
	const most Hundredths = 100_00
	v := s.Number()
	n := Hundredths(v.Mant)
	for exp := v.Exp; exp > -2 && 0 < n && n <= most; exp-- {
		n *= 10
	}
	if v.Exp < -2 || n < least || n > most {
		s.Want(fmt.Sprintf("a number from %s to %s, with at most two decimal places", least, most))
	}
	return n
}

// String returns the number as a treaty spells it.
func (h Hundredths) String() string { return record.NumberValue(int64(h), -2).String() }
