package logstore

import (
	"testing"

	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

func TestAHistoryReadsNoSmallPieceThatLacksItsThing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "a", 1)
	for life, thing := range things[1:] {
		log := frontier.Log{Origin: "b", Life: frontier.Life(1 + life), Lane: frontier.Bulk}
		set := block.Sort(frontier.Span{Log: log, Range: frontier.Range{To: 1}}, []record.Record{{Thing: thing, Teller: record.Intern("b", "s", "1", "x", "l")}})
		f.must(f.Put(*f.sealed(set)))
	}
	check := func(when string) {
		before := f.read.Load()
		if none, err := f.History(things[0]); len(none) > 0 || err != nil || f.read.Load() != before {
			t.Errorf("%s, it read %d bytes to find %v: %v", when, f.read.Load()-before, none, err)
		}
		for _, thing := range things[1:] {
			if one, err := f.History(thing); len(one) != 1 || err != nil {
				t.Errorf("%s, the history of %s is %v: %v", when, thing, one, err)
			}
		}
	}
	check("at first")
	f.must(f.Checkpoint())
	f.reopen()
	check("after a start")
	for _, p := range f.allPieces() {
		p.things.Store(0) // as from an older manifest
	}
	_, err := f.History(things[0])
	f.must(err)
	check("once it has read them")
}
