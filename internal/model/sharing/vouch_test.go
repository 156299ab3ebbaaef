package sharing

import (
	"testing"

	"example.org/entente/internal/model/frontier"
)

// The utility has left. The county takes its meters up again, and so far holds as little of them as a neighbour that was cut off.
func TestAMemberThatHoldsNothingCannotVouchForADeclinerByItself(t *testing.T) {
	t.Parallel()
	signed := Signed{
		Optional: Optional{Now: []string{"meter"}}, CaughtUp: map[Grant]bool{}, Declines: map[string][]*Decline{},
		Divisions: map[Writer]Division{{"utility", 100}: {"meter"}},
	}
	for _, declined := range []bool{true, false} {
		signed.Declines["county"] = append(signed.Declines["county"], New(signed).NextDecline("county", "meter", declined))
	}
	g, partners := New(signed).Lifted("utility", "county")[0], []string{"hub", "neighbour"}
	meters := []frontier.Span{{Log: frontier.Log{Origin: "utility", Life: 100, Lane: frontier.Bulk.Apart(0)}, Range: frontier.Range{To: 10}}}
	vouch := func(by string, held []frontier.Span) {
		word, _ := New(signed).Vouch(g, by, nil, held)
		signed.CaughtUp[word] = true
	}
	vouch("hub", meters)
	vouch("neighbour", nil)
	if _, caughtUp := New(signed).Vouch(g, "county", partners, nil); caughtUp {
		t.Error("the county has caught up with none of the hub's meters")
	}
	vouch("neighbour", meters)
	if _, caughtUp := New(signed).Vouch(g, "county", partners, meters); !caughtUp {
		t.Error("the county holds what all do, and has not caught up")
	}
}
