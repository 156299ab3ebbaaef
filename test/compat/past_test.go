package compat

import (
	"testing"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/testkit/lab/labtest"
)

func TestThePastBeginsAtAnUpgrade(t *testing.T) {
	eachRelease(t, "corpus", func(t *testing.T, s *site) {
		s.start()
		token := s.lab.Networks["norvale"].OperatorToken
		imported := func() int64 {
			return decode[answer.Status](t, s.call("norvale", token, "/v1/status", "")).Observations["tessaly"]
		}
		before := imported()
		if s.release == "1d8e3fed" {
			journalled := int64(0)
			for _, e := range decode[answer.Arrivals](t, s.call("norvale", token, "/v1/arrivals?from=2027-01-08T12:00:00Z", "")).Arrivals {
				if e.Gateway != "" {
					journalled += e.Records["tessaly"]
				}
			}
			if journalled == 0 || journalled > before {
				t.Errorf("the release's journal of arrivals has %d of its %d imports", journalled, before)
			}
		}
		check(t, s.lab.Fault(t.Context(), "heal"))
		labtest.Await(t, "a merge of only what came after the upgrade", func() bool {
			merges := decode[answer.Merges](t, s.call("norvale", token, "/v1/merges", "")).Merges
			listed := 1 + map[string]int{"cfa23309": 1, "df37a1cc": 2, "ef412895": 2}[s.release] // those releases listed some themselves
			return len(merges) == listed && merges[0].Ended != nil && merges[0].Records == imported()-before
		})
		s.expect(`entente changes tessaly`, "bridge/51")
	})
}
