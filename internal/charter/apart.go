package charter

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"entente/internal/trust"
	"entente/internal/verdict"
	"entente/internal/wire"
)

// apartStatement is the kind of statement that tells of a spell.
const apartStatement = "loaded-apart"

// A spell is a run of an outside feed's lists that a network loaded while it did not hear a partner.
// Its times are those of editions, in Unix microseconds. Of the statements with one From, that of the latest list stands.
type spell struct {
	_               struct{} `cbor:",toarray"`
	Series, Partner string
	From            int64 // the newest list that the first of them saw
	First, Last     int64 // the first of them, and the one that prompted this statement
	Until           int64 // none of them is as new
	Whole           bool  // they are snapshots
}

// ended reports whether its Last list was loaded in the partner's hearing.
func (p *spell) ended() bool { return p.Until <= p.Last }

type spellKey struct{ network, partner, series string }

type spells struct {
	byLoader   map[spellKey][]spell // each by From
	spellBytes int                  // of home's statements
	overlaps   []verdict.Overlap    // sorted
}

func (s *State) deriveSpells() {
	s.spells = spells{byLoader: map[spellKey][]spell{}}
	all := s.byLoader
	for _, st := range s.Statements(apartStatement) {
		if st.Network == s.Home() {
			s.spellBytes += len(st.Document)
		}
		if p := (spell{}); st.Shared && wire.Unmarshal(st.Body, &p) == nil && p.Partner != st.Network {
			key := spellKey{st.Network, p.Partner, p.Series}
			all[key] = append(all[key], p)
		}
	}
	for key, list := range all {
		slices.SortStableFunc(list, func(a, b spell) int {
			return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(b.Last, a.Last), cmp.Compare(a.Until, b.Until))
		})
		all[key] = slices.CompactFunc(list, func(a, b spell) bool { return a.From == b.From })
	}
	for key, mine := range all {
		// Each spell takes over from the one before it, so one walk finds all that meet.
		theirs := all[spellKey{key.partner, key.network, key.series}]
		for len(mine) > 0 && len(theirs) > 0 {
			if from, until := max(mine[0].From, theirs[0].From), min(mine[0].Until, theirs[0].Until); from < until {
				s.overlaps = append(s.overlaps, verdict.Overlap{Series: key.series, Teller: key.network, Other: key.partner, From: from, Until: until, Whole: theirs[0].Whole})
			}
			if mine[0].Until < theirs[0].Until {
				mine = mine[1:]
			} else {
				theirs = theirs[1:]
			}
		}
	}
	slices.SortStableFunc(s.overlaps, func(a, b verdict.Overlap) int {
		return cmp.Or(cmp.Compare(a.Series, b.Series), cmp.Compare(a.Teller, b.Teller), cmp.Compare(a.Other, b.Other))
	})
}

// A Load is one list of an outside feed, as home loads it.
type Load struct {
	Series   string
	After    time.Time // the newest list that it sees and that is no newer
	From, To time.Time // its edition, and the latest that it can be
	Whole    bool      // it is a snapshot
	Newest   bool      // no list that it sees may be newer
}

// leastReach is how far past a list its spell is said to go. That covers two networks' clocks, and spares the next lists a statement.
const leastReach = time.Hour

// StatementOn returns what home has to say of a load, if anything, given whether it hears a partner.
// With ErrBudget, it has said so much of the kind that crossings need the rest.
func (s *State) StatementOn(id *trust.Identity, l Load, partner string, heard bool) (Document, error) {
	p, edition, latest := spell{Series: l.Series, Partner: partner}, l.From.UnixMicro(), l.To.UnixMicro()
	held := s.byLoader[spellKey{s.Home(), partner, l.Series}]
	open := len(held) > 0 && !held[len(held)-1].ended() && l.After.UnixMicro() < held[len(held)-1].Until
	if open {
		p = held[len(held)-1]
	} else if p.From, p.First = l.After.UnixMicro(), edition; len(held) > 0 {
		p.From = max(p.From, held[len(held)-1].From+1)
	}
	switch reach := leastReach.Microseconds(); {
	case heard && (!open || !l.Newest || edition < p.Last), !heard && open && latest+reach <= p.Until:
		return nil, nil
	case heard:
		p.Last, p.Until = edition, edition
	case s.spellBytes >= s.budget(&kinds[rankOf(kindStatement)])/8:
		return nil, fmt.Errorf("%w: lists that were loaded in cuts have had an eighth of that of statements; a new treaty can raise budget_scale", ErrBudget)
	default: // each reaches further than the last, so a long cut takes few
		p.Last, p.Until, p.Whole = max(p.Last+1, edition), latest+reach+max(reach/2, (edition-p.First)/4), p.Whole || l.Whole
	}
	doc := NewStatement(id, apartStatement, wire.MustMarshal(p), true)
	return doc, s.MaySign(doc)
}
