package treaty_test

import (
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

func TestSpellingHidesNoHazard(t *testing.T) {
	tr, err := treaty.Parse(append(treaty.Example([]treaty.Member{{Name: "norvale", RootKey: "n"}}), `
[[attribute]]
name = "state"
hazards = ["Washed out", "fermé", "straße zu", true, "3"]
clear = ["open", false]
[[attribute]]
name = "level"
hazard_at = 30
`...))
	if err != nil {
		t.Fatal(err)
	}
	text, number := record.TextValue, func(n int64) record.Value { return record.NumberValue(n, 0) }
	for _, c := range []struct {
		attribute string
		said      []record.Value
		want      record.Value
		sense     treaty.Sense
	}{
		{"state", []record.Value{text("washed out"), text("WASHED\u00a0 OUT\n"), text("washed_out"), text("Washed-out"), text("\ufeffwashed\u200b out")}, text("Washed out"), treaty.Hazard},
		{"state", []record.Value{text("ferme\u0301"), text("ＦＥＲＭÉ")}, text("fermé"), treaty.Hazard},
		{"state", []record.Value{text("STRASSE ZU")}, text("straße zu"), treaty.Hazard},
		{"state", []record.Value{text("TRUE")}, record.BoolValue(true), treaty.Hazard},
		{"state", []record.Value{number(3)}, text("3"), treaty.Hazard},
		{"state", []record.Value{text(" Open")}, text("open"), treaty.Clear},
		{"state", []record.Value{text("Not open")}, text("Not open"), treaty.Unlisted},
		{"state", []record.Value{text("02134")}, text("02134"), treaty.Unlisted},
		{"state", []record.Value{number(0)}, number(0), treaty.Unlisted},
		{"level", []record.Value{number(80), text("80"), text(" +080.0"), text("８０"), text("8E1"), text("80.")}, number(80), treaty.Hazard},
		{"level", []record.Value{text("-.5"), text("−0.50")}, record.NumberValue(-5, -1), treaty.Clear},
		{"level", []record.Value{text("0"), text("-00")}, number(0), treaty.Clear},
		{"level", []record.Value{text("-")}, text("-"), treaty.Unlisted},
		{"level", []record.Value{text("e5")}, text("e5"), treaty.Unlisted},
		{"level", []record.Value{text("1,500")}, text("1,500"), treaty.Unlisted},
		{"level", []record.Value{{Kind: record.Withdrawn}}, record.Value{Kind: record.Withdrawn}, treaty.NoValue},
	} {
		for _, said := range c.said {
			if got := tr.Rule("", c.attribute).Read(said); got.Value != c.want || got.Sense != c.sense {
				t.Errorf("%s %q is read as %+v, want %q with sense %d", c.attribute, said, got, c.want, c.sense)
			}
		}
	}
}
