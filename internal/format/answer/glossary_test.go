package answer_test

import (
	"math"
	"testing"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/verdict"
)

func TestEveryNameHasWords(t *testing.T) {
	has := func(words map[string]string, names ...string) {
		t.Helper()
		for _, name := range names {
			if words[name] == "" {
				t.Errorf("the glossary lacks %q", name)
			}
		}
	}
	has(answer.Words.Reasons, (math.MaxUint16 &^ verdict.ReasonContested).Names()...)
	has(answer.Words.Flags, append(verdict.Flags(math.MaxUint8).Names(), answer.FlagUnreadable)...)
	for rule := verdict.NoMargin; rule <= verdict.Reopened; rule++ {
		has(answer.Words.Reasons, rule.String())
	}
	for role := verdict.RoleSupports; role <= verdict.RoleAwaiting; role++ {
		has(answer.Words.Roles, role.String())
	}
}
