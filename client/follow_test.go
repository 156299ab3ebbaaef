package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/testkit/lab/labtest"
)

func TestAFollowerEndsEqualToAFreshQuery(t *testing.T) {
	l := labtest.Start(t, 3, 1, "norvale", "tessaly")
	operator := l.Operator("norvale")
	held, cursor, caughtUp := map[answer.Key]answer.Summary{}, "", errors.New("caught up")
	follow := func(after string, wantContested int) {
		t.Helper()
		err := operator.Follow(t.Context(), cursor, func(c *client.Changes) error {
			for _, f := range c.Facts {
				held[f.Key] = f
			}
			if cursor = c.Cursor; !c.More {
				return caughtUp
			}
			return nil
		}, client.Limit(37))
		page, failure := operator.Facts(t.Context(), client.Limit(10_000))
		if !errors.Is(err, caughtUp) || failure != nil {
			t.Fatal(err, failure)
		}
		fresh, contested := map[answer.Key]answer.Summary{}, 0
		for _, f := range page.Facts {
			if fresh[f.Key] = f; f.Status == "contested" {
				contested++
			}
		}
		if !reflect.DeepEqual(held, fresh) || contested != wantContested {
			t.Fatalf("after %s the follower has %d facts and a query %d, or they differ; %d are contested, want %d",
				after, len(held), len(fresh), contested, wantContested)
		}
	}
	say := func(r *labtest.Reporter, from, to int, value int64) {
		var all []client.Observation
		for i := from; i < to; i++ {
			all = append(all, client.Observation{Thing: fmt.Sprint("line/", i), Attribute: "load_amps", Value: client.Number(value, 0)})
		}
		r.Say(all...)
	}
	ours, theirs := l.Reporter("norvale", "meter", "Grid"), l.Reporter("tessaly", "meter", "Grid")
	l.Do("cut")
	say(theirs, 100, 300, 150)
	say(ours, 0, 200, 100)
	follow("a cut", 0)

	l.Do("heal")
	l.Settle()
	follow("a late import", 100)

	documents, err := l.Amend(func(text []byte) []byte {
		return bytes.Replace(text, []byte("tolerance = 5\n"), []byte("tolerance = 60\n"), 1)
	})
	if err != nil {
		t.Fatal(err)
	}
	for network, signed := range documents {
		if err := l.Operator(network).Publish(t.Context(), signed...); err != nil {
			t.Fatal(err)
		}
	}
	l.Settle()
	follow("a new treaty", 0)

	// Whichever store counted the changes, it is now gone once.
	for i, store := range l.Select("norvale", "store") {
		l.Do("kill", store.Name)
		say(ours, 200+10*i, 210+10*i, 900)
		follow("the death of "+store.Name, 10*(i+1))
		l.Do("start", store.Name)
		l.Settle()
	}
}
