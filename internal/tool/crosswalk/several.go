package crosswalk

import (
	"fmt"
	"slices"

	"example.org/entente/internal/model/sameas"
)

// What a file may mean, where it pairs one id with several that it does not pair with each other.
const (
	MeansParts = "parts" // they are its parts, as segments are of a road
	MeansSame  = "same"  // they are all one thing
)

// Resolve returns the rows as they are meant. If nothing says what is meant, the rows of such an id are wrong, and ask.
func Resolve(rows []Row, means string) []Row {
	p := partnersIn(rows)
	for i := range len(rows) {
		row := &rows[i]
		if row.Err != nil || row.Part {
			continue
		}
		first, second := p.isHub(row.Pair[0]), p.isHub(row.Pair[1])
		hub := row.Pair[0]
		if second {
			hub = row.Pair[1]
		}
		switch {
		case !first && !second:
		case means == MeansSame:
			rows = p.complete(rows, i)
		case means != MeansParts:
			row.Err = fmt.Errorf("%.80q is paired with %d ids. Are they its parts, or all one thing? Load the file again with --several parts, or --several same", hub, len(p.of[hub]))
		case first && second:
			row.Err = fmt.Errorf("%.80q and %.80q are each paired with several ids; say which is the part, with entente same add --part", row.Pair[0], row.Pair[1])
		case first:
			row.Pair, row.Part = []string{row.Pair[1], hub}, true
		default:
			row.Part = true
		}
	}
	return rows
}

// partners are the ids with which a file pairs each.
type partners struct {
	of     map[string][]string
	paired map[[2]string]bool // the lesser id first
}

func ordered(a, b string) [2]string { return [2]string{min(a, b), max(a, b)} }

func partnersIn(rows []Row) partners {
	p := partners{map[string][]string{}, map[[2]string]bool{}}
	for _, row := range rows {
		if row.Err != nil || row.Part || row.Pair[0] == row.Pair[1] {
			continue
		} else if a, b := row.Pair[0], row.Pair[1]; !p.paired[ordered(a, b)] {
			p.paired[ordered(a, b)], p.of[a], p.of[b] = true, append(p.of[a], b), append(p.of[b], a)
		}
	}
	return p
}

func (p partners) isHub(id string) bool {
	others := p.of[id]
	for i, a := range others {
		if len(others) >= sameas.MaxIDs || slices.ContainsFunc(others[:i], func(b string) bool { return !p.paired[ordered(a, b)] }) {
			return true
		}
	}
	return false
}

// complete adds a row for each two of the ids that one row leads to, unless they are paired. Only then can they be agreed.
func (p partners) complete(rows []Row, at int) []Row {
	ids := slices.Clone(rows[at].Pair)
	for i := 0; i < len(ids); i++ {
		for _, other := range p.of[ids[i]] {
			if !slices.Contains(ids, other) {
				ids = append(ids, other)
			}
			if len(ids) > sameas.MaxIDs {
				rows[at].Err = fmt.Errorf("%.80q leads to over %d ids, which is too many for one thing", ids[0], sameas.MaxIDs)
				return rows
			}
		}
	}
	for i, a := range ids {
		for _, b := range ids[:i] {
			if !p.paired[ordered(a, b)] {
				p.paired[ordered(a, b)], rows = true, append(rows, Row{Line: rows[at].Line, Pair: []string{b, a}})
			}
		}
	}
	return rows
}
