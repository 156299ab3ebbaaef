package verdict

import (
	"cmp"
	"slices"
	"strings"

	"example.org/entente/internal/model/record"
)

// A Lapser finds the fates of a fact's claims. The zero value is ready, and keeps its room for the next fact.
type Lapser struct {
	fates   []Fate
	markers []marker // of reports
	tie     func(i, k int) int

	unsorted, members []member
	groups            numbering[group]
	ends              []int32 // of each group, in members
	places            []place

	// Of the group in hand.
	best     []member // its followers that count
	words    numbering[record.Value]
	lastWord *record.Value // that it remembers, if there are others
	shortest []record.Value
	firsts   []member          // by word
	own      map[uint32]int32  // the last following week of each witness that has an old report
	withdrew map[uint32]member // each witness's newest withdrawal
}

// A group is the claims that can follow each other.
type group struct {
	lineage        Lineage
	under, form    uint8
	entry          bool
	level, network string
	series         string
}

// A member is a claim that takes part.
type member struct {
	*Claim
	index        int32
	end, follows int32 // weeks
	group        int32
	place        int32 // of a telling's name, in places
	mark         int32 // the last week whose reports three sources have followed, in its era or a later one
}

// A marker of reports has what bounds the time of those that it stands for.
type marker struct {
	claim int32
	third int32 // a follower in whose era the last of them lay, at the latest
	week  int32 // before which those of that era ended
	ever  int32 // and those of earlier eras
}

// A numbering gives keys numbers from 0. It needs no map while they are few.
type numbering[K comparable] struct {
	few  []K
	more map[K]int32
}

func (n *numbering[K]) reset() {
	clear(n.few)
	n.few, n.more = n.few[:0], nil
}

func (n *numbering[K]) of(key *K) (number int32, fresh bool) {
	const few = 16
	for i := range n.few {
		if n.few[i] == *key {
			return int32(i), false
		}
	}
	if len(n.few) < few {
		n.few = append(n.few, *key)
		return int32(len(n.few) - 1), true
	} else if number, known := n.more[*key]; known {
		return number, false
	} else if n.more == nil {
		n.more = map[K]int32{}
	}
	number = int32(few + len(n.more))
	n.more[*key] = number
	return number, true
}

// Fates returns those of n claims, which last until the next call. A claim that at returns as nil takes no part.
// Tie orders two claims that are equal in all their fields, and gives 0 if they are one observation.
func (l *Lapser) Fates(n int, at func(i int) *Claim, tie func(i, k int) int) []Fate {
	resize(&l.fates, n)
	clear(l.fates)
	l.unsorted, l.ends, l.places, l.markers, l.tie = l.unsorted[:0], l.ends[:0], l.places[:0], l.markers[:0], tie
	for i := range n {
		if c := at(i); c != nil && c.mayLapse() {
			l.add(c, int32(i))
		}
	}
	start := int32(0)
	for g, size := range l.ends {
		l.ends[g], start = start, start+size
	}
	resize(&l.members, len(l.unsorted))
	for _, m := range l.unsorted {
		l.members[l.ends[m.group]] = m
		l.ends[m.group]++
	}
	start = 0
	for _, end := range l.ends {
		group := l.members[start:end]
		if start, l.best = end, l.best[:0]; group[0].Lineage == FirstHand {
			l.sortReports(group)
		} else {
			l.sortRetold(group)
		}
	}
	l.letGo()
	return l.fates
}

func (l *Lapser) add(c *Claim, i int32) {
	m := member{Claim: c, index: i, end: c.endWeek(), follows: c.followingWeek()}
	key := group{lineage: c.Lineage, under: c.Place(), entry: c.Marks != 0, level: c.Teller.Level, network: c.Teller.Network}
	if c.Lineage == Bulletin {
		p, lapses := inSeries(c.Ref)
		if !lapses {
			return
		}
		key.series, key.form, m.place, l.places = p.series, p.form, int32(len(l.places)), append(l.places, p)
	}
	var fresh bool
	if m.group, fresh = l.groups.of(&key); fresh {
		l.ends = append(l.ends, 0)
	}
	l.ends[m.group]++
	l.unsorted = append(l.unsorted, m)
}

// letGo drops all that points into the claims.
func (l *Lapser) letGo() {
	clear(l.unsorted)
	clear(l.members)
	clear(l.best[:cap(l.best)])
	clear(l.firsts[:cap(l.firsts)])
	clear(l.places)
	clear(l.shortest[:cap(l.shortest)])
	l.groups.reset()
	l.words.reset()
	l.withdrew, l.tie, l.lastWord = emptied(l.withdrew), nil, nil
}

// emptied returns a map with nothing in it. One that has been large is not worth clearing again and again.
func emptied[K comparable, V any](m map[K]V) map[K]V {
	const small = 64
	if m == nil || len(m) > small {
		return map[K]V{}
	}
	clear(m)
	return m
}

// byAge puts the newest first. A claim that Spares another comes before it, and only one observation's equal copies go by their places.
func (l *Lapser) byAge(a, b *member) int {
	if a.Stamp.Era != b.Stamp.Era || a.Stamp.Latest != b.Stamp.Latest {
		return cmp.Or(cmp.Compare(b.Stamp.Era, a.Stamp.Era), cmp.Compare(b.Stamp.Latest, a.Stamp.Latest))
	} else if a.Marks != 0 {
		return cmp.Compare(a.index, b.index)
	}
	if c := cmp.Or(record.CompareTellers(a.Teller, b.Teller), cmp.Compare(b.Seq, a.Seq), cmp.Compare(b.Stamp.Earliest, a.Stamp.Earliest), cmp.Compare(b.Reading, a.Reading),
		cmp.Compare(b.Confidence, a.Confidence), compareValues(&a.Value, &b.Value), strings.Compare(a.Ref, b.Ref)); c != 0 {
		return c
	}
	return cmp.Or(l.tie(int(a.index), int(b.index)), cmp.Compare(a.index, b.index))
}

func sameEra(a, b member) bool { return a.Stamp.Era == b.Stamp.Era }

// sortReports takes a group of reports from the last era back, since only those of its own or a later era follow a claim.
func (l *Lapser) sortReports(group []member) {
	last, oneEra := int32(noWeek), true
	for k := range group {
		last, oneEra = max(last, group[k].follows), oneEra && sameEra(group[k], group[0])
	}
	if !oneEra {
		slices.SortFunc(group, func(a, b member) int { return cmp.Compare(b.Stamp.Era, a.Stamp.Era) })
	}
	l.own, l.withdrew = emptied(l.own), emptied(l.withdrew)
	for k := range group {
		x := &group[k]
		if x.end+weeksApart <= last {
			l.own[x.Teller.Witness] = noWeek
		}
		if x.Value.Kind == record.Withdrawn {
			if newest, has := l.withdrew[x.Teller.Witness]; !has || l.byAge(x, &newest) < 0 {
				l.withdrew[x.Teller.Witness] = *x
			}
		}
	}
	bound := marker{third: -1}
	for era := range runsOf(group, sameEra) {
		l.sortEra(era, &bound)
	}
	// A withdrawal may have ended a report of another level, if its source was enrolled anew after a loss.
	for _, x := range l.withdrew {
		l.fates[x.index] = Needed
	}
	l.keepFirstWords(group, bound)
}

func (l *Lapser) sortEra(era []member, bound *marker) {
	for k := range era {
		y := &era[k]
		if last, asked := l.own[y.Teller.Witness]; asked && y.follows > last {
			l.own[y.Teller.Witness] = y.follows
		}
		l.enter(y)
	}
	mark := int32(noWeek)
	if len(l.best) == quorum {
		mark = l.best[quorum-1].follows - weeksApart
		bound.ever = mark + 1
	}
	for _, y := range l.best {
		if l.fates[y.index] |= Needed; bound.third < 0 && mark != noWeek && sameEra(y, era[0]) {
			bound.third, bound.week = y.index, mark+1
		}
	}
	for k := range era {
		x := &era[k]
		if x.mark = mark; x.end <= mark {
			l.fates[x.index] |= Lapsed
		} else if own, asked := l.own[x.Teller.Witness]; asked && x.end+weeksApart <= own {
			l.fates[x.index] |= Lapsed
		}
	}
}

// enter counts a report among the best followers, which are of different sources, from the last.
func (l *Lapser) enter(y *member) {
	beats := func(b *member) bool { return y.follows > b.follows || y.follows == b.follows && l.byAge(y, b) < 0 }
	if y.follows == noWeek || !isWord(&y.Value) || len(l.best) == quorum && !beats(&l.best[quorum-1]) {
		return
	}
	at := slices.IndexFunc(l.best, func(b member) bool { return b.Teller.SourceIndex == y.Teller.SourceIndex })
	switch {
	case at >= 0 && !beats(&l.best[at]):
		return
	case at < 0 && len(l.best) < quorum:
		at, l.best = len(l.best), append(l.best, *y)
	case at < 0:
		at = quorum - 1
	}
	for l.best[at] = *y; at > 0 && beats(&l.best[at-1]); at-- {
		l.best[at], l.best[at-1] = l.best[at-1], *y
	}
}

// limitWords readies numberOf for some claims.
func (l *Lapser) limitWords(claims []member) {
	l.words.reset()
	if l.lastWord = nil; len(claims) <= mostWords {
		return
	}
	l.shortest = l.shortest[:0]
	for k := range claims {
		if word := wordOf(&claims[k].Value); isWord(&word) && (k == 0 || claims[k].Value != claims[k-1].Value) {
			if at, has := slices.BinarySearchFunc(l.shortest, word, byLength); !has && at <= mostWords {
				l.shortest = slices.Insert(l.shortest[:min(len(l.shortest), mostWords)], at, word)
			}
		}
	}
	if len(l.shortest) > mostWords {
		l.lastWord = &l.shortest[mostWords-1]
	}
}

// numberOf numbers a claim's value as its group remembers it.
func (l *Lapser) numberOf(x *member) (number int32, fresh bool) {
	word := wordOf(&x.Value)
	if l.markOf(x)&isAnyValue != 0 {
		word = record.Value{Kind: record.Number, Mant: 1} // which wordOf never gives
	}
	return l.words.of(&word)
}

// markOf returns the fate of a claim that is a marker.
func (l *Lapser) markOf(x *member) Fate {
	return Needed | isMarker | when(l.lastWord != nil && isWord(&x.Value) && byLength(wordOf(&x.Value), *l.lastWord) > 0, isAnyValue)
}

// keepFirstWords keeps, of each value, the newest report of its first week. It is a marker if three sources have followed it.
func (l *Lapser) keepFirstWords(group []member, bound marker) {
	keep := func(x *member) {
		if l.fates[x.index] |= Needed; x.end <= x.mark {
			bound.claim = x.index
			l.fates[x.index], l.markers = l.fates[x.index]|l.markOf(x), append(l.markers, bound)
		}
	}
	l.limitWords(group)
	l.firsts = l.firsts[:0]
	for k := len(group) - 1; k >= 0; k-- {
		x := &group[k]
		if !isWord(&x.Value) {
			continue
		}
		word, fresh := l.numberOf(x)
		if fresh {
			l.firsts = append(l.firsts, *x)
		} else if first := &l.firsts[word]; sameEra(*x, *first) && (x.end < first.end || x.end == first.end && l.byAge(x, first) < 0) {
			*first = *x
		} else if x.end < first.end { // a later era has earlier labels, so either may lapse first
			keep(first)
			*first = *x
		}
	}
	for k := range l.firsts {
		keep(&l.firsts[k])
	}
}

// sortRetold takes a group of repeats, or of one series' tellings.
func (l *Lapser) sortRetold(group []member) {
	byName := func(a, b member) int {
		if a.Lineage == Repeat {
			return 0
		}
		return l.places[a.place].compare(&l.places[b.place])
	}
	slices.SortFunc(group, func(a, b member) int { return l.byAge(&a, &b) })
	gone := group[:0] // it never passes the era in hand
	for era := range runsOf(group, sameEra) {
		for week := range runsOf(era, func(a, b member) bool { return a.follows == b.follows }) {
			y := slices.MaxFunc(week, byName)
			if y.follows != noWeek && !slices.ContainsFunc(l.best, func(b member) bool { return b.follows >= y.follows && byName(b, y) >= 0 }) {
				l.best, l.fates[y.index] = append(l.best, y), Needed
			}
		}
		for _, x := range era {
			if slices.ContainsFunc(l.best, func(y member) bool { return x.end+weeksApart <= y.follows && (x.Lineage == Repeat || byName(y, x) > 0) }) {
				l.fates[x.index], gone = Lapsed, append(gone, x)
			}
		}
	}
	l.limitWords(gone)
	for k := range gone {
		// A told withdrawal is kept too, since it has a linked id's bulletins taken by themselves.
		if x := &gone[k]; isWord(&x.Value) || x.Value.Kind == record.Withdrawn && x.Lineage == Bulletin {
			if _, fresh := l.numberOf(x); fresh {
				l.fates[x.index] |= l.markOf(x)
			}
		}
	}
	if len(gone) > 0 && gone[0].Lineage == Bulletin {
		l.fates[slices.MaxFunc(gone, byName).index] |= Needed | isMarker
	}
}
