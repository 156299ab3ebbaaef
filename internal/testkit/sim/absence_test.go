package sim

import (
	"testing"
	"time"
)

func TestOnlyAStartBesideAnAbsentStoreExcusesAnUnconfirmedAnswer(t *testing.T) {
	const s = time.Second
	a, b, c := []*machine{{}}, []*machine{{}}, []*machine{{}}
	for story, want := range map[string]struct {
		absences []*absence
		excused  bool
	}{
		"no fault":                       {nil, false},
		"one store restarts":             {[]*absence{{a, 90 * s, 99 * s, true}}, false},
		"two are down":                   {[]*absence{{a, 0, never, false}, {b, 0, never, false}}, false},
		"a rolling restart":              {[]*absence{{a, 50 * s, 55 * s, true}, {b, 90 * s, 99 * s, true}}, false},
		"one goes long after a start":    {[]*absence{{a, 0, s, true}, {b, 50 * s, never, false}}, false},
		"the absent one is long back":    {[]*absence{{b, 0, 50 * s, false}, {a, s, 2 * s, true}}, false},
		"the absent one is still away":   {[]*absence{{b, 0, never, false}, {a, s, 2 * s, true}}, true},
		"others have been away in turns": {[]*absence{{b, 0, 50 * s, false}, {a, s, 2 * s, true}, {c, 51 * s, 95 * s, false}}, true},
	} {
		n := &network{w: &world{}, absences: want.absences}
		if excused := n.mayBeUnconfirmed(100 * s); excused != want.excused {
			t.Errorf("if %s, an unconfirmed answer is excused: %t", story, excused)
		}
	}
}
