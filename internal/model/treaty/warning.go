package treaty

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"example.org/entente/internal/model/record"
)

// Warning returns what to tell the sender of a report that will not count as it was
// likely meant to, or "": its value does not fit, or its attribute is a slip for another.
func (t *Treaty) Warning(kind, attribute string, v record.Value) string {
	rule := t.Rule(kind, attribute)
	if err := rule.Misfit(v); err != nil {
		return fmt.Sprintf("value: %v; it is kept, and never counts as an all-clear", err)
	}
	if rule != &t.Default {
		return ""
	}
	if _, named := t.SpellAttribute(attribute); named {
		return ""
	}
	if meant, named := t.SpellAttribute(v.Text); named && t.Rule(kind, meant).Misfit(record.TextValue(attribute)) == nil {
		return fmt.Sprintf("attribute: seems swapped with the value, so this report does not count for %q", meant)
	}
	var meant []string
	for name := range t.Rules {
		if oneSlipApart(name, attribute) {
			meant = append(meant, strconv.Quote(name))
		}
	}
	if slices.Sort(meant); meant != nil {
		return fmt.Sprintf("attribute: is one letter from %s, and this report does not count there", strings.Join(meant, " and "))
	}
	return ""
}

// oneSlipApart reports whether one letter more, less, changed or swapped with the next makes
// a name of a text. Among short names, such as road and load, that is no sign of a slip.
func oneSlipApart(name, text string) bool {
	const shortest = 6
	if len(name) < shortest {
		return false
	}
	for name != "" && text != "" && name[0] == text[0] {
		name, text = name[1:], text[1:]
	}
	for name != "" && text != "" && name[len(name)-1] == text[len(text)-1] {
		name, text = name[:len(name)-1], text[:len(text)-1]
	}
	return len(name) <= 1 && len(text) <= 1 || len(name) == 2 && len(text) == 2 && name[0] == text[1] && name[1] == text[0]
}
