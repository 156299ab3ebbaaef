package rulings

import (
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

// A partner on an earlier release cannot read a ruling that states a treaty's version.
func TestAClosureStatesAVersionOnlyToOverruleARulingOfWarning(t *testing.T) {
	open, closed, flooded := client.Text("open"), client.Text("closed"), client.Text("flooded")
	terms, err := treaty.Parse(treaty.Example([]treaty.Member{{Name: "norvale", RootKey: "a"}}))
	if err != nil {
		t.Fatal(err)
	}
	rule := terms.Rule("road", "status")
	for _, c := range []struct {
		value, ruled record.Value
		want         int
	}{{closed, open, 0}, {closed, flooded, 2}, {open, open, 2}, {record.Value{Kind: record.Withdrawn}, flooded, 0}} {
		f := dossier{rule: rule, treaty: 2, others: []answer.Input{{Provenance: answer.Provenance{Ruling: new(answer.Ruling)}, Value: &c.ruled}}}
		if got := f.versionFor(part{value: c.value}); got != c.want {
			t.Errorf("%v beside a ruling of %v states %d, want %d", c.value, c.ruled, got, c.want)
		}
	}
}
