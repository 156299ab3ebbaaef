package sharing

import (
	"testing"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/mvregister"
)

func TestWhoGetsAKind(t *testing.T) {
	t.Parallel()
	only := func(with ...string) *Rule { return &Rule{Edit: mvregister.Edit{Nonce: "first"}, Kind: "k", With: with} }
	all := func(replaces ...string) *Rule {
		return &Rule{Edit: mvregister.Edit{Nonce: "second", Replaces: replaces}, Kind: "k", All: true}
	}
	for name, c := range map[string]struct {
		origin, reader []*Rule
		gets           bool
	}{
		"no rule":                      {nil, []*Rule{only()}, true},
		"nobody":                       {[]*Rule{only()}, []*Rule{only()}, false},
		"another":                      {[]*Rule{only("o")}, []*Rule{only()}, false},
		"named, with no rule":          {[]*Rule{only("n")}, nil, false},
		"named, with a looser rule":    {[]*Rule{only("n")}, []*Rule{only("t", "o")}, false},
		"named, with as strict a rule": {[]*Rule{only("n", "o")}, []*Rule{only("t", "o")}, true},
		"widened":                      {[]*Rule{only(), all("first")}, nil, true},
		"widened from a stale folder":  {[]*Rule{all(), only()}, nil, false},
		"named by one of two rivals":   {[]*Rule{only("n", "o"), only("o")}, []*Rule{only()}, false},
	} {
		if New(Signed{Rules: map[string][]*Rule{"t": c.origin, "n": c.reader}}).Withholds("t", "k", "n") == c.gets {
			t.Errorf("%s: want gets to be %t", name, c.gets)
		}
	}
}

func TestEverySpellingOfAKindIsKeptApart(t *testing.T) {
	t.Parallel()
	d := Division{"hospital", "substation"}
	for _, thing := range []string{"substation/1", "Substation/1", " SUBSTATION / 1", "ｓubstation／1", "sub\u200bstation/a/b"} {
		for _, plain := range []frontier.Lane{frontier.Urgent, frontier.Bulk} {
			if lane := d.Lane(thing, plain); lane.Kind() != 1 || lane.Plain() != plain || !lane.Shared() {
				t.Errorf("%q goes to lane %d", thing, lane)
			}
		}
	}
	if d.Lane("substation/1", frontier.Home) != frontier.Home || d.Lane("bridge/substation", frontier.Bulk) != frontier.Bulk {
		t.Error("a record is kept apart that should not be")
	}
	if last := frontier.Bulk.Apart(frontier.MostApart - 1); last.Kind() != frontier.MostApart-1 || frontier.Private.Kind() >= 0 {
		t.Errorf("the last lane is %d", last)
	}
}
