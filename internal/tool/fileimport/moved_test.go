package fileimport_test

import (
	"fmt"
	"strings"
	"testing"

	"example.org/entente/internal/tool/fileimport"
)

// at returns rows for words such as "A3": the id A, at the third of some places that lie over 20 km apart, and with that place's name.
func at(layout string) (rows []string) {
	for word := range strings.FieldsSeq(layout) {
		rows = append(rows, fmt.Sprintf("%c,open,,1%c.5,6%[2]c.25", word[0], word[1]))
	}
	return rows
}

func TestAListWhoseIDsHaveMovedIsRefused(t *testing.T) {
	t.Parallel()
	stories := map[string]func(feed){}
	placed := []string{`note = "note"`, "", "[time]", "[location]\nlongitude = 'updated'\nlatitude = 'note'\n[time]"}
	named := []string{`note = "note"`, "", `type = "count"`, "type = 'count'\n[[attribute]]\nname = 'name'\ncolumn = 'note'\ntype = 'text'"}
	for name, c := range map[string]struct {
		edits, kind []string
		next        string
		refused     bool
		moved       int
	}{
		"rotated":                  {placed, nil, "A2 B3 C4 D1", true, 4},
		"two swapped":              {placed, nil, "A2 B1 C3 D4", true, 2},
		"a row deleted":            {placed, nil, "A1 B2 C4", true, 1},
		"a row inserted":           {placed, nil, "A1 B2 C3 D5 E4", true, 2},
		"a part numbered afresh":   {placed, partial, "A3 B4", true, 2},
		"known by their names":     {named, nil, "A2 B3 C4 D1", true, 4},
		"unchanged":                {placed, nil, "D4 C3 B2 A1", false, 0},
		"one is put right":         {placed, nil, "A1 B2 C3 D7", false, 1},
		"one is renamed":           {named, nil, "A1 B2 C3 D7", false, 0},
		"an event follows another": {placed, nil, "A1 B2 C3 E4", false, 1},
		"vehicles":                 {placed, nil, "A2 B6 C7 D8", false, 4},
	} {
		stories[name] = func(f feed) {
			f = f.with(c.edits...).with(c.kind...)
			f.unvouched = true
			f.load(f.day, monday, at("A1 B2 C3 D4")...)
			if f.load(f.night, tuesday, at("A1 B2 C3 D4")...); c.refused {
				held := len(f.shared(f.here, "ABCDE"))
				if f.fails(fileimport.ErrRenumbered, f.day, wednesday, at(c.next)...); len(f.shared(f.here, "ABCDE")) != held {
					f.Error("some of it was saved")
				}
				f.unvouched = false
			}
			if s := f.load(f.day, wednesday, at(c.next)...); s.Moved != c.moved {
				f.Errorf("it gave %+v, want %d moved", s, c.moved)
			}
			f.unvouched = true
			if s := f.load(f.night, thursday, at(c.next)...); s.Moved != 0 {
				f.Errorf("the list after it gave %+v", s)
			}
		}
	}
	newRoom(t).tell(t, stories)
}

func TestIDsThatOnlyCountTheRowsLiftNothing(t *testing.T) {
	t.Parallel()
	stories := map[string]func(feed){}
	lasting := []string{`id = "id"`, "id = 'id'\nlasting = true"}
	named := []string{`note = "note"`, "", `type = "count"`, "type = 'count'\n[[attribute]]\nname = 'name'\ncolumn = 'note'\ntype = 'text'"}
	const first = "1,open 2,closed,,,Gym 3,open"
	for name, c := range map[string]struct {
		edits   []string
		next    string
		refused bool
	}{
		"a row deleted":              {nil, "1,closed 2,open", true},
		"a row inserted":             {nil, "1,open 2,open 3,closed 4,open", true},
		"swapped, then sorted":       {nil, "3,open 2,open 1,closed", true},
		"a part numbered afresh":     {partial, "1,closed 2,open", true},
		"its name is left out":       {named, "1,closed 2,open 3,open", true},
		"a gap stays":                {nil, "2,open 5,closed", false},
		"they are said to last":      {lasting, "1,closed 2,open 3,open", false},
		"its name stays":             {named, "1,closed 2,open,,,Gym 3,open", false},
		"nothing else differs":       {nil, "1,open 2,open 3,open", true},
		"the closed row is left out": {partial, "1,open 2,open", true},
		"only caution is added":      {nil, "1,closed 2,closed 3,open 4,open", false},
	} {
		stories[name] = func(f feed) {
			f = f.with(c.edits...)
			f.unvouched = true
			f.load(f.day, monday, strings.Fields(first)...)
			if c.refused {
				f.fails(fileimport.ErrRowNumbers, f.night, tuesday, strings.Fields(c.next)...)
				f.shows("1,open,-", "2,closed,-")
				f.unvouched = false
			}
			if f.load(f.night, tuesday, strings.Fields(c.next)...); strings.Contains(c.next, "2,open") {
				f.shows("2,open,-")
			}
		}
	}
	for name, edits := range map[string][]string{"a snapshot only reopens": nil, "a part only reopens": partial} {
		stories[name] = func(f feed) {
			f = f.with(edits...)
			f.unvouched = true
			f.load(f.day, monday, "1,closed", "2,closed", "3,closed")
			f.fails(fileimport.ErrRowNumbers, f.night, tuesday, "1,open", "2,open", "3,closed")
			f.with(lasting...).load(f.night, tuesday, "1,open", "2,open", "3,closed")
			f.shows("1,open,-", "2,open,-", "3,closed,-")
		}
	}
	newRoom(t).tell(t, stories)
}
