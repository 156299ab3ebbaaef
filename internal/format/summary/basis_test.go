package summary_test

import (
	"encoding/hex"
	"testing"

	"example.org/entente/internal/format/summary"
	"example.org/entente/internal/testkit/storm"
)

func TestRowsOfAnotherRuleDoNotSuffice(t *testing.T) {
	policy := examplePolicy(t, storm.Workload{})
	suffices := summary.Suffices(policy)
	// Under rule 2 a basis was one hash of everything.
	earlier, _ := hex.DecodeString("5d1c0f6e9a7b42d38c55e1b0a4f7c921")
	if suffices([16]byte(earlier)) || !suffices(summary.Basis(policy, "norvale")) {
		t.Error("only rows of this rule have every entry that it weighs")
	}
	third := summary.Basis(policy, "norvale")
	if copy(third[:], "rul\x03"); suffices(third) {
		t.Error("rows of rule 3 suffice")
	}
}
