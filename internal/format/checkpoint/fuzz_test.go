package checkpoint

import (
	"testing"

	"example.org/entente/internal/model/frontier"
)

func FuzzAStepThatIsTakenCanBeGoneOnFrom(f *testing.F) {
	held := frontier.Of([]frontier.Span{{Log: frontier.Log{Origin: "norvale"}, Range: frontier.Range{From: 2, To: 9}}})
	f.Add(new(Chain).Step(Checkpoint{Held: held}))
	f.Fuzz(func(_ *testing.T, step []byte) {
		var c Chain
		if _, err := c.Apply(step); err == nil {
			c.Checkpoint()
			c.Step(Checkpoint{Held: held})
		}
	})
}
