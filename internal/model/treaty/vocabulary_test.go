package treaty_test

import (
	"strings"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

func TestAMisfitIsNamedAndNeverClear(t *testing.T) {
	tr := parse(t, example+"[[attribute]]\nname = 'staffed'\ntype = 'boolean'\n")
	text, number := record.TextValue, record.NumberValue
	for _, c := range []struct {
		kind, attribute string
		value           record.Value
		sense           treaty.Sense
		should          string
	}{
		{"road", "water_depth_cm", text("75 CM"), treaty.Hazard, ""},
		{"road", "Water depth cm", text("5cm"), treaty.Clear, ""},
		{"road", "water_depth_cm", text("1.2 m"), treaty.Unlisted, "a number of cm, at least 0, at most 5000"},
		{"road", "water_depth_cm", text("open"), treaty.Unlisted, "a number of cm"},
		{"road", "water_depth_cm", text("flooded"), treaty.Hazard, ""},
		{"road", "water_depth_cm", number(-9999, 0), treaty.Unlisted, "at least 0"},
		{"road", "water_depth_cm", number(9999, 0), treaty.Hazard, "at most 5000"},
		{"shelter", "free_beds", number(-40, 0), treaty.Hazard, "at least 0"},
		{"shelter", "capacity", number(25, -1), treaty.Unlisted, "a whole number"},
		{"shelter", "capacity", text("250"), treaty.Clear, ""},
		{"Shelter ", "STATUS", text("Full"), treaty.Hazard, ""},
		{"bridge", "status", text("clsoed"), treaty.Unlisted, `one of ["closed" "restricted" "open"]`},
		{"bridge", "status", number(0, 0), treaty.Unlisted, "one of"},
		{"bridge", "status", record.Value{Kind: record.Withdrawn}, treaty.NoValue, ""},
		{"line", "status", text("energized"), treaty.Hazard, ""},
		{"road-event", "severity", text("unknown"), treaty.Unlisted, ""},
		{"road-event", "starts", text("2027-01-02T03:10:07Z"), treaty.Unlisted, ""},
		{"road-event", "starts", text("Tuesday"), treaty.Unlisted, "RFC 3339"},
		{"shelter", "name", text("Closed"), treaty.Unlisted, ""},
		{"shelter", "staffed", record.BoolValue(true), treaty.Unlisted, ""},
		{"shelter", "staffed", number(1, 0), treaty.Unlisted, "true or false"},
		{"shelter", "colour", text("red"), treaty.Unlisted, ""},
	} {
		rule := tr.Rule(c.kind, c.attribute)
		err := rule.Misfit(c.value)
		if sense := rule.Sense(c.value); sense != c.sense || (err == nil) != (c.should == "") || err != nil && !strings.Contains(err.Error(), c.should) {
			t.Errorf("%s %q has sense %d and misfit %v, want %d and %q", c.attribute, c.value, sense, err, c.sense, c.should)
		}
	}
}

func TestASignedTreatyKeepsItsMisspellings(t *testing.T) {
	old := strings.NewReplacer("format = 3", "format = 1", "descriptive = true", "", `fresh_for = "never"`, "", `kinds = ["bridge"]`, `kinds = ["Ferry"]`, `["closed"]`, `["sunk "]`).Replace(example)
	if sense := parse(t, old).Rule("ferry", "status").Sense(record.TextValue("sunk")); sense != treaty.Hazard {
		t.Errorf("its hazard has sense %d", sense)
	}
	if err := treaty.Check([]byte(old)); err == nil {
		t.Error("it passes a check")
	}
	if next, err := treaty.Successor([]byte(old)); err != nil || !strings.Contains(string(next), "format = 2") {
		t.Errorf("its successor is not of format 2: %v", err)
	}
}
