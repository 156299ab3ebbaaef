package verdict

import (
	"maps"
	"slices"

	"example.org/entente/internal/model/record"
)

// Pool readies for Decide the claims of several ids of one thing, each of which has its Under.
//
// Steps 1 to 3 take each id by itself, since a crew mends a typo by withdrawing under the wrong id.
// Step 4 takes an issuer's bulletins together, since each network tells them under its own id. But it takes by themselves
// those of an id under which one is a withdrawal, or under which a network has told a name with another value than
// elsewhere. An echo still joins its original. A list goes by id once it has a withdrawal, or a network has told it under several.
func (p *Policy) Pool(n int, claim func(i int) *Claim) {
	if !maySplit(n, claim) {
		return
	}
	const everyID = splitByID
	type scope struct {
		issuer string
		under  uint8
	}
	type told struct{ network, issuer, name string }
	fates := fatesOfTellings(n, claim)
	tellings := func(yield func(*Claim, scope) bool) {
		for i := range n {
			if c := claim(i); (c.Lineage == Bulletin || c.Lineage == Doubt) && c.Ref != "" && (fates == nil || fates[i] != Lapsed) {
				if issuer, _ := p.terms.IssuerOf(c.Ref); !yield(c, scope{issuer.Prefix, c.Under}) {
					return
				}
			}
		}
	}
	earlier, split := map[told]map[uint8]map[record.Value]bool{}, map[scope]bool{}
	for c, own := range tellings {
		key, value := told{c.Teller.Network, own.issuer, c.Ref}, c.Value
		if c.edition().Series != "" {
			key.name, value, own.under = "", record.Value{}, everyID
		}
		if c.Value.Kind == record.Withdrawn {
			split[own] = true
		}
		if earlier[key] == nil {
			earlier[key] = map[uint8]map[record.Value]bool{}
		}
		if earlier[key][c.Under] == nil {
			earlier[key][c.Under] = map[record.Value]bool{}
		}
		earlier[key][c.Under][value] = true
	}
	for key, byID := range earlier {
		for under, values := range byID {
			for other, theirs := range byID {
				if key.name == "" && under != other {
					split[scope{key.issuer, everyID}] = true
				} else if !maps.Equal(values, theirs) {
					split[scope{key.issuer, under}] = true
				}
			}
		}
	}
	if len(split) == 0 {
		return
	}
	together := map[message]bool{}
	for c, own := range tellings {
		if !split[own] {
			together[message{c.Ref, c.Value}] = true
		}
	}
	fates = nil // so that each of two such claims has the scope of the one that is a marker
	for c, own := range tellings {
		if split[scope{own.issuer, everyID}] || split[own] && !together[message{c.Ref, c.Value}] {
			c.Under |= splitByID
		}
	}
}

// maySplit reports whether some telling is a withdrawal, or some network has tellings under several ids.
func maySplit(n int, claim func(i int) *Claim) bool {
	firsts := make([]*Claim, 0, 4) // of each network
	for i := range n {
		c := claim(i)
		if c.Lineage != Bulletin && c.Lineage != Doubt || c.Ref == "" {
			continue
		}
		at := slices.IndexFunc(firsts, func(first *Claim) bool { return first.Teller.Network == c.Teller.Network })
		if c.Value.Kind == record.Withdrawn || at >= 0 && firsts[at].Under != c.Under {
			return true
		} else if at < 0 {
			firsts = append(firsts, c)
		}
	}
	return false
}

// fatesOfTellings returns nil if none can have lapsed. A store may have dropped one that has, so it must split nothing.
func fatesOfTellings(n int, claim func(i int) *Claim) []Fate {
	var spread Spread
	telling := func(i int) *Claim {
		if c := claim(i); c.Lineage == Bulletin {
			return c
		}
		return nil
	}
	for i := range n {
		if c := telling(i); c != nil {
			spread.Add(c)
		}
	}
	if !spread.Long() {
		return nil
	}
	return new(Lapser).Fates(n, telling, func(int, int) int { return 0 }) // either of two such claims splits the same
}

// splitByID marks the Under of a claim that step 4 takes by its id. A field would make every claim eight bytes longer.
const splitByID = 1 << 7

// Place returns the Under that the claim was given.
func (c *Claim) Place() uint8 { return c.Under &^ splitByID }

// scope is equal for those of an issuer's bulletins that step 4 takes together.
func (c *Claim) scope() uint8 { return when(c.Under&splitByID != 0, c.Under) }
