package compat

import (
	"fmt"
	"strings"
	"testing"
)

// Tessaly has signed nothing with this release, since the link is cut.
func TestANoteIsMarkedWhateverAPartnerHasSigned(t *testing.T) {
	eachRelease(t, "corpus", func(t *testing.T, s *site) {
		s.start()
		crew, seq := s.read("tokens/crew-7"), 0
		tokenNow := func() string {
			return decode[struct{ Token string }](t, s.call("norvale", crew, "/v1/time", "")).Token
		}
		isMarked := func(token, thing, value string, age int) bool {
			seq++
			batch := fmt.Sprintf(`{"boot":"notes","time_token":%q,"observations":[{"seq":%d,"thing":%q,"attribute":"status","value":%q,"age_seconds":%d}]}`, token, seq, thing, value, age)
			id := decode[struct{ Results []struct{ ID string } }](t, s.call("norvale", crew, "/v1/observations", batch)).Results[0].ID
			held := observationsByID(t, s.call("norvale", s.lab.Networks["norvale"].OperatorToken, "/v1/observations?thing="+thing, ""))[id]
			if held == nil {
				t.Fatalf("%q is not held", id)
			}
			return strings.Contains(fmt.Sprint(held["flags"]), "backdated")
		}
		rankOf := func(thing string) int {
			return decode[struct{ Rank int }](t, s.call("norvale", s.lab.Networks["norvale"].OperatorToken, "/v1/fact?attribute=status&thing="+thing, "")).Rank
		}
		old := tokenNow()
		check(t, s.lab.Fault(t.Context(), "advance", "1h"))
		isMarked(old, "bridge/notes", "closed", 0)
		if !isMarked(tokenNow(), "bridge/notes", "closed", 2400) {
			t.Error("a closure is not marked")
		}
		if !isMarked(tokenNow(), "bridge/notes", "open", 1200) {
			t.Error("an all-clear is not marked")
		}
		if out := must(s.shell("entente why bridge/notes"))(t); !strings.Contains(out, "closed (CONTESTED") {
			t.Errorf("it shows %s", out)
		}
		isMarked(tokenNow(), "road/notes", "closed", 0)
		check(t, s.lab.Fault(t.Context(), "advance", "15m"))
		isMarked(tokenNow(), "road/notes", "flooded", 1200)
		if out := must(s.shell("entente why road/notes"))(t); !strings.Contains(out, "closed (SETTLED") {
			t.Errorf("after a note of what was seen before it, it shows %s", out)
		}
		isMarked(old, "road/old-token", "closed", 0)
		if !isMarked(tokenNow(), "road/old-token", "flooded", 1200) {
			t.Error("a note that may be older than a graver report is not marked")
		}
		if rankOf("road/old-token") == 0 {
			t.Error("an older note has replaced the closure, and the fact is in no queue")
		}
		seq++
		isMarked(tokenNow(), "road/overtaken", "flooded", 1200)
		seq -= 2
		isMarked(old, "road/overtaken", "closed", 0)
		if rankOf("road/overtaken") == 0 {
			t.Error("a note that came first has replaced the closure")
		}
	})
}
