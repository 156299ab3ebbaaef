package metadata

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"time"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/platform/trust"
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
	Weak            bool  // their loaders are not credible, so they hold no other list back
}

// ended reports whether its Last list was loaded in the partner's hearing.
func (p *spell) ended() bool { return p.Until <= p.Last }

// A Loader is a kind of those who load lists. Each kind has spells of its own.
type Loader int

// The kinds of loader.
const (
	Credible Loader = iota
	NotCredible
	HomeOnly // credible, but its lists stay at home, and so do its statements
	loaders
)

type spellKey struct {
	network, partner, series string
	loader                   Loader
}

// A spender is a source in whose name statements are signed, by its digest.
type spender struct {
	source string
	loader Loader
}

type spells struct {
	byLoader   map[spellKey][]spell // each by From
	spellBytes [loaders]int         // of home's statements
	spentFor   map[spender]int      // the same, by source
	overlaps   []verdict.Overlap    // sorted
	kept       []verdict.Overlap    // the others, which only home knows
}

// Overlaps returns the times in which networks loaded one feed apart, with those that only home knows.
func (s *State) Overlaps() []verdict.Overlap { return slices.Concat(s.overlaps, s.kept) }

func (s *builder) deriveSpells() {
	s.spells = spells{byLoader: map[spellKey][]spell{}, spentFor: map[spender]int{}}
	all := s.byLoader
	for _, st := range s.Statements(apartStatement) {
		var p spell
		if wire.Unmarshal(st.Body, &p) != nil || p.Partner == st.Network {
			continue
		}
		key := spellKey{st.Network, p.Partner, p.Series, Credible}
		if !st.Shared {
			key.loader = HomeOnly
		} else if p.Weak {
			key.loader = NotCredible
		}
		if all[key] = append(all[key], p); st.Network == s.Home() {
			s.spellBytes[key.loader] += len(st.Document)
			s.spentFor[spender{st.For, key.loader}] += len(st.Document)
		}
	}
	for key, list := range all {
		slices.SortStableFunc(list, func(a, b spell) int {
			return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(b.Last, a.Last), cmp.Compare(a.Until, b.Until))
		})
		all[key] = slices.CompactFunc(list, func(a, b spell) bool { return a.From == b.From })
	}
	for key, mine := range all {
		for _, other := range []Loader{Credible, HomeOnly} {
			found := overlapsOf(key, mine, all[spellKey{key.partner, key.network, key.series, other}])
			if key.loader == HomeOnly || other == HomeOnly {
				s.kept = append(s.kept, found...)
			} else {
				s.overlaps = append(s.overlaps, found...)
			}
		}
	}
	s.kept = slices.DeleteFunc(s.kept, func(o verdict.Overlap) bool { return slices.Contains(s.overlaps, o) })
	slices.SortFunc(s.overlaps, compareOverlaps)
	slices.SortFunc(s.kept, compareOverlaps)
}

// overlapsOf takes one walk, since each spell takes over from the one before it.
func overlapsOf(key spellKey, mine, theirs []spell) (found []verdict.Overlap) {
	for len(mine) > 0 && len(theirs) > 0 {
		if from, until := max(mine[0].From, theirs[0].From), min(mine[0].Until, theirs[0].Until); from < until {
			found = append(found, verdict.Overlap{Series: key.series, Teller: key.network, Other: key.partner, From: from, Until: until, Whole: theirs[0].Whole})
		}
		if mine[0].Until < theirs[0].Until {
			mine = mine[1:]
		} else {
			theirs = theirs[1:]
		}
	}
	return found
}

func compareOverlaps(a, b verdict.Overlap) int {
	return cmp.Or(cmp.Compare(a.Series, b.Series), cmp.Compare(a.Teller, b.Teller), cmp.Compare(a.Other, b.Other),
		cmp.Compare(a.From, b.From), cmp.Compare(a.Until, b.Until), cmp.Compare(strconv.FormatBool(a.Whole), strconv.FormatBool(b.Whole)))
}

// A Load is one list of an outside feed, as home loads it. It is noted as JSON until the list has crossed.
type Load struct {
	Series   string
	After    time.Time // the newest list that it sees and that is no newer
	From, To time.Time // its edition, and the latest that it can be
	Whole    bool      // it is a snapshot
	Newest   bool      // no list that it sees may be newer
	By       Loader
	Source   string `json:",omitempty"` // that loads it
}

func (l Load) spender() spender {
	if l.Source == "" {
		return spender{"", l.By}
	}
	return spender{fmt.Sprintf("%.6x", sha256.Sum256([]byte(l.Source))), l.By}
}

// leastReach is how far past a list its spell is said to go. That covers two networks' clocks, and spares the next lists a statement.
const leastReach = time.Hour

// share returns how many bytes of statements a kind of loader may take.
func (s *State) share(by Loader) int {
	return s.budget(&kinds[rankOf(kindStatement)]) / [loaders]int{8, 32, 32}[by]
}

// partOf returns what a load's source has spent of its kind's share, and the most that it may: three quarters of what the others have left.
func (s *State) partOf(l Load) (spent, most int) {
	if l.Source == "" {
		return s.spellBytes[l.By], s.share(l.By)
	}
	spent = s.spentFor[l.spender()]
	return spent, (s.share(l.By) - s.spellBytes[l.By] + spent) / 4 * 3
}

// wear is 0 until half of a part is spent, and then rises to 16. Statements are never freed, so from
// there on no spell is ended early and each step doubles their reach: what is left then lasts for ever.
func (s *State) wear(l Load) int {
	spent, most := s.partOf(l)
	return min(max(0, spent*32/max(most, 1)-15), 16)
}

// spellOf returns home's spells for a load, and the one that it belongs to, which is open if it is the last of them.
func (s *State) spellOf(l Load, partner string) (held []spell, p spell, open bool) {
	held = s.byLoader[spellKey{s.Home(), partner, l.Series, l.By}]
	p = spell{Series: l.Series, Partner: partner, From: l.After.UnixMicro(), First: l.From.UnixMicro(), Weak: l.By == NotCredible}
	if len(held) == 0 {
		return nil, p, false
	}
	last := held[len(held)-1]
	if !last.ended() && p.From < last.Until {
		return held, last, true
	}
	p.From = max(p.From, last.From+1)
	return held, p, false
}

// StatementOn returns what home has to say of a load, if anything, given whether it hears a partner.
// With ErrBudget, it has said so much of the kind that crossings need the rest.
func (s *State) StatementOn(id *trust.Identity, l Load, partner string, heard bool) (Document, error) {
	_, p, open := s.spellOf(l, partner)
	edition, latest, wear := l.From.UnixMicro(), l.To.UnixMicro(), s.wear(l)
	switch reach := leastReach.Microseconds(); {
	case heard && (!open || !l.Newest || edition < p.Last || edition >= p.Until || wear > 0), !heard && open && latest+reach <= p.Until:
		return nil, nil
	case heard:
		p.Last, p.Until = edition, edition
	default: // each reaches further than the last, so a long cut takes few
		p.Last, p.Until, p.Whole = max(p.Last+1, edition), latest+reach+max(reach/2<<wear, (edition-p.First)/4), p.Whole || l.Whole
	}
	return s.tell(id, p, l)
}

// StatementOnUnreceived is StatementOn for a list that was loaded in a partner's hearing, and may not have reached it.
// All that the partner loads from then on is the later, unless it states an older time, so the spell reaches no further than the list.
func (s *State) StatementOnUnreceived(id *trust.Identity, l Load, partner string) (Document, error) {
	held, p, open := s.spellOf(l, partner)
	after, edition, latest := l.After.UnixMicro(), l.From.UnixMicro(), l.To.UnixMicro()
	switch {
	case after >= latest || slices.ContainsFunc(held, func(q spell) bool { return q.From <= after && latest <= q.Until }):
		return nil, nil
	case s.wear(l) > 0:
		return s.StatementOn(id, l, partner, false)
	case open && p.From > after: // a later list has begun one meanwhile
		p.From, p.First = after, edition
	}
	p.Last, p.Until, p.Whole = max(p.Last+1, edition), max(p.Until, latest+1), p.Whole || l.Whole
	return s.tell(id, p, l)
}

func (s *State) tell(id *trust.Identity, p spell, l Load) (Document, error) {
	if spent, most := s.partOf(l); spent >= most {
		return nil, fmt.Errorf("%w: this source's lists that were loaded in cuts have had their share of that of statements; a new treaty can raise budget_scale", ErrBudget)
	}
	doc := (&statement{Kind: apartStatement, Body: wire.MustMarshal(p), For: l.spender().source}).sign(id, l.By != HomeOnly)
	return doc, s.MaySign(doc)
}
