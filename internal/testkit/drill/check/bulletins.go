package check

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"

	"example.org/entente/internal/model/record"
)

// retiming returns the revoked tellings that may be the first of a bulletin that stands, if some entry is warier than step 8's value.
func (j *judgement) retiming() []*claim {
	r := j.rule
	if !slices.ContainsFunc(j.inputs, func(c *claim) bool {
		live := c.lineage() == "bulletin" || c.lineage() == "first-hand" && !c.cold && (c.role != "replaced" || c.flag != "")
		return live && c.standsFor == nil && !c.Revoked && (r.warning(c.value) && j.disagrees(c) || r.restricts(c.value, j.Value))
	}) {
		return nil
	}
	tellings := where(j.inputs, func(c *claim) bool { return c.lineage() == "bulletin" })
	return where(tellings, func(x *claim) bool {
		return x.role == "revoked" && !unmapped(x) && !r.hazard(x.value) && slices.ContainsFunc(tellings, func(y *claim) bool {
			return y.Extra.Bulletin == x.Extra.Bulletin && y.value == x.value && (y.role == "withdrawal" || slices.Contains(j.counted, y)) &&
				j.coarse().leadOf([]*claim{x})(y) == 0
		})
	})
}

// eases reports whether x, which is no warning, would lift a clear y.
func (r rule) eases(x, y *claim) bool {
	if withdrawn(x) {
		return r.graded() && r.clear(y.value) && !r.allClear(y.value)
	}
	return r.clear(y.value) && r.caution(y.value, x.value) < 0
}

func (r rule) allClear(v record.Value) bool { return len(r.Clear) > 0 && v == r.Clear[len(r.Clear)-1] }

// withholds reports whether a value is a warning, a restriction or a limit.
func (r rule) withholds(v record.Value) bool {
	if r.isNumber(v) && !r.hazard(v) {
		return r.Numeric && r.HazardAt == nil
	}
	return v.Kind != record.Withdrawn && !r.allClear(v)
}

// undoes reports whether the bulletin y lifts x.
func (r rule) undoes(y, x *word) bool {
	return !r.warning(y.value) && r.withholds(x.value) && r.caution(x.value, y.value) < 0 && !r.agrees(x.value, y.value)
}

// A word is a bulletin that is no listing, or a telling that is retold.
type word struct {
	*claim
	start                      int64 // math.MinInt64 if it has none
	retold, insisted, disputed bool
	gravest                    bool // of several of its name, and it withholds
}

func those(words []*word, keep func(*word) bool) []*word {
	return slices.DeleteFunc(slices.Clone(words), func(w *word) bool { return !keep(w) })
}

// later reports whether a set of words is provably later than a claim.
func (m *Model) later(set []*word, x *claim) bool {
	starts := map[Era]int64{}
	for _, y := range set {
		if before, seen := starts[y.era()]; y.start != math.MinInt64 && (!seen || y.start > before) {
			starts[y.era()] = y.start
		}
	}
	return m.exact().lead(starts, starts, x) > 0
}

func (m *Model) wordOf(c *claim) *word {
	start, _ := m.bounds(c)
	return &word{claim: c, start: start}
}

func (w *word) flagged() {
	w.role, w.flag, w.mayHold, w.confidence = "replaced", "arrived-later", w.insisted || !w.retold, 100
	if w.insisted {
		w.flag = "reads-later"
	}
}

// wordsOf is step 4.2, for all the tellings of one name, once step 4.1 has chosen its bulletins.
func (m *Model) wordsOf(named []*claim, r rule) (words []*word) {
	several := len(left(named)) > 1 && ofNoFeed(named[0])
	for _, c := range left(named) {
		w := m.wordOf(c)
		for _, t := range where(named, func(t *claim) bool { return several && t.value == c.value && t.era() != c.era() }) {
			if end, ends := m.exact().latest(t); ends {
				floor, related := m.Order.Floor(t.era(), end, c.era())
				if w.start = min(w.start, floor); !related {
					w.start = math.MinInt64
				}
				c.start = &w.start
			}
		}
		words = append(words, w)
	}
	if !several {
		return words
	}
	last := those(words, func(w *word) bool {
		return !slices.ContainsFunc(words, func(y *word) bool { return m.later([]*word{y}, w.claim) }) &&
			!slices.ContainsFunc(named, func(t *claim) bool { return t.value != w.value && !m.later([]*word{w}, t) })
	})
	newest := m.newestTellings(named)
	for _, x := range newest {
		if x.role == "retelling" && (len(last) == 0 || x.value != last[0].value) {
			x.teller = x.class
			x.insisted = x.insisted && !m.later(those(newest, func(y *word) bool { return voice(y.claim) == voice(x.claim) }), x.claim)
			words = append(words, x)
		}
	}
	gravest := slices.MinFunc(words, func(a, b *word) int { return r.caution(a.value, b.value) })
	for _, y := range words {
		y.gravest = y.value == gravest.value && r.graded() && r.withholds(y.value)
		y.disputed = !y.retold && r.undoes(y, gravest) && slices.ContainsFunc(words, func(x *word) bool {
			own := x.Network == y.Network && x.Source == y.Source
			return r.caution(x.value, y.value) < 0 && (!x.retold && !own || x.insisted && own)
		})
	}
	return words
}

// ofNoFeed reports whether a telling's name has no @ after its last : or /.
func ofNoFeed(c *claim) bool {
	return !strings.HasSuffix(c.Extra.Bulletin[:1+strings.LastIndexAny(c.Extra.Bulletin, ":/@")], "@")
}

// voice returns the witness that made a telling.
func voice(c *claim) [3]string {
	_, witness, _ := strings.Cut(c.Boot, "\xff")
	return [3]string{c.Network, c.Source, witness}
}

// newestTellings returns the newest of each strand of one name, as insisted if the strand is one witness's.
func (m *Model) newestTellings(named []*claim) (newest []*word) {
	type strand struct {
		value record.Value
		era   Era
		level string
		voice [3]string
	}
	voices := groupBy(named, voice)
	for s, tellings := range groupBy(named, func(c *claim) strand {
		if slices.ContainsFunc(voices[voice(c)], func(y *claim) bool { return y.Value != c.Value }) {
			return strand{c.Value, c.era(), c.Level, voice(c)}
		}
		return strand{value: c.Value, era: c.era(), level: c.Level}
	}) {
		w := m.wordOf(slices.MinFunc(tellings, func(a, b *claim) int {
			aFrom, aTo := m.bounds(a)
			bFrom, bTo := m.bounds(b)
			return cmp.Or(cmp.Compare(bTo, aTo), cmp.Compare(bFrom, aFrom), byName(a, b))
		}))
		w.retold, w.insisted = true, s.voice != [3]string{}
		newest = append(newest, w)
	}
	return newest
}

// placeOf returns a word's series, and numbers that order it there.
func placeOf(w *word) (series string, place []uint64) {
	name := w.Extra.Bulletin
	folder := name[:1+strings.LastIndexAny(name, ":/")]
	if rest := name[len(folder):]; strings.HasPrefix(rest, "loaded-") && !strings.Contains(rest, "@") {
		return "editions of " + folder, loaded
	} else if edition, dated := editionOf(w.claim); dated {
		return "editions of " + edition.Series, []uint64{0, uint64(edition.Stated) + 1<<63, uint64(edition.Correction)}
	} else if text, serial, numbered := record.SerialOf(name); numbered {
		return "serials of " + text, []uint64{0, serial}
	}
	return "the name " + name, nil
}

// loaded is the place of an earlier importer's undated rows.
var loaded = []uint64{1}

// ofItsSeries returns the words whose places compare with x's in one of some ways.
func ofItsSeries(x *word, words []*word, orders ...int) []*word {
	series, place := placeOf(x)
	return those(words, func(y *word) bool {
		its, itsPlace := placeOf(y)
		return its == series && slices.Contains(orders, slices.Compare(itsPlace, place))
	})
}

// endedInSeries is step 4.3.
func (m *Model) endedInSeries(x *word, series []*word, r rule) bool {
	able := those(ofItsSeries(x, series, 0, 1), func(y *word) bool { return !y.retold && y.teller >= x.teller && (x.retold || !y.disputed) })
	if m.later(able, x.claim) {
		return true
	}
	revising := those(able, func(y *word) bool { return revises(y.claim, x.claim) })
	if x.retold || len(revising) == 0 {
		return false
	}
	y := slices.MaxFunc(revising, func(a, b *word) int {
		_, aPlace := placeOf(a)
		_, bPlace := placeOf(b)
		return cmp.Or(slices.Compare(aPlace, bPlace), r.caution(a.value, b.value))
	})
	return !r.warning(x.value) || r.warning(y.value) || !m.later([]*word{m.wordOf(x.claim)}, y.claim)
}

// lastWords is steps 4.3 and 4.4, for one issuer.
func (m *Model) lastWords(issued []*word, r rule) {
	bySeries := map[string][]*word{}
	for _, w := range issued {
		series, _ := placeOf(w)
		bySeries[series] = append(bySeries[series], w)
	}
	var last []*word
	for _, series := range bySeries {
		bulletins, before := those(series, func(w *word) bool { return !w.retold }), len(last)
		for _, x := range those(series, func(x *word) bool { return !m.endedInSeries(x, series, r) }) {
			if x.retold {
				x.flagged()
			} else {
				last = append(last, x)
			}
		}
		if len(last) == before {
			last = append(last, bulletins...)
		}
		for _, x := range those(bulletins, func(x *word) bool { return !slices.Contains(last, x) }) {
			if x.role = "replaced"; x.gravest && !m.endedInSeries(x, ofItsSeries(x, series, 1), r) {
				x.flagged()
				x.mayHold = false
			}
		}
	}
	for _, y := range last {
		guards := those(last, func(x *word) bool { return x.teller >= min(y.teller, r.CredibleClass) && r.withholds(x.value) })
		if len(guards) == 0 {
			continue
		}
		if gravest := slices.MinFunc(guards, func(a, b *word) int { return r.caution(a.value, b.value) }); r.undoes(y, gravest) {
			if y.role = "replaced"; !m.later(those(guards, func(x *word) bool { return !r.undoes(x, gravest) }), y.claim) {
				y.flagged()
			}
		}
	}
	isLeft := func(w *word) bool { return w.role == "" }
	rest := those(last, isLeft)
	if earlier := those(rest, func(x *word) bool {
		return m.later(those(rest, func(y *word) bool { return y.teller >= x.teller }), x.claim)
	}); len(earlier) < len(rest) {
		for _, x := range earlier {
			x.role = "replaced"
		}
	}
	rest = those(rest, isLeft)
	for _, x := range last {
		_, place := placeOf(x)
		switch {
		case slices.Equal(place, loaded):
		case !isLeft(x) && len(ofItsSeries(x, rest, -1)) > 0:
			x.flagged()
		case isLeft(x) && withdrawn(x.claim) && slices.ContainsFunc(ofItsSeries(x, rest, -1, 0), func(y *word) bool { return !withdrawn(y.claim) }):
			x.flagged()
		case isLeft(x):
			x.outrun = !x.unlistedIssuer && (m.later(ofItsSeries(x, rest, -1), x.claim) || x.gravest && m.later(ofItsSeries(x, rest, 0), x.claim))
		}
		if x.gravest && !isLeft(x) && x.flag == "" && len(ofItsSeries(x, rest, 0)) > 0 {
			x.flagged()
			x.mayHold = false
		}
	}
}

// behindItsIssuer is the end of step 5: a flagged telling counts as fresh if its issuer's counted bulletins are provably later.
func (j *judgement) behindItsIssuer(x *claim) bool {
	asIssuer := *x
	j.giveToIssuer(&asIssuer)
	return ofNoFeed(x) && j.coarse().leadOf(where(j.counted, func(y *claim) bool { return y.witness == asIssuer.witness && ofNoFeed(y) }))(x) > 0
}

// bulletinsOnce is step 4.
func (m *Model) bulletinsOnce(tellings, markers []*claim, r rule, lends string) {
	give("unmapped", where(tellings, unmapped))
	type key struct {
		name  string
		value record.Value
	}
	tellings = left(tellings)
	for _, same := range groupBy(tellings, func(c *claim) key { return key{c.Extra.Bulletin, c.value} }) {
		first := m.earliestTelling(same)
		give("retelling", where(same, func(c *claim) bool { return c != first }))
		first.teller = slices.MaxFunc(same, func(a, b *claim) int { return a.class - b.class }).class
		for _, c := range same {
			first.toldBy = append(first.toldBy, c.Network)
		}
		m.giveToIssuer(first)
	}
	words := map[[2]string][]*word{}
	for _, named := range groupBy(where(tellings, func(c *claim) bool { return !isListed(c) }), func(c *claim) string { return c.Extra.Bulletin }) {
		issuer := left(named)[0].witness
		words[issuer] = append(words[issuer], m.wordsOf(named, r)...)
	}
	m.weighMarkers(markers, slices.Concat(slices.Collect(maps.Values(words))...), r)
	for issuer, issued := range groupBy(left(tellings), func(c *claim) [2]string { return c.witness }) {
		warns := func(c *claim) bool { return r.warning(c.value) }
		listings := where(issued, isListed)
		issued = where(issued, func(c *claim) bool { return !isListed(c) })
		m.lastWords(words[issuer], r)
		m.latestLists(listings, left(issued), r)
		rest := left(slices.Concat(listings, issued))
		vouched := slices.ContainsFunc(rest, func(y *claim) bool { return warns(y) && y.teller >= r.CredibleClass })
		for _, x := range where(rest, func(x *claim) bool { return !withdrawn(x) }) {
			switch {
			case vouched && !warns(x) && x.teller < r.CredibleClass:
				x.role, x.flag = "replaced", "arrived-later"
			case x.teller >= x.class, x.teller >= r.CredibleClass && r.hazard(x.value):
			case lends == "to restrictions" && !r.allClear(x.value) || lends == "to warnings" && warns(x):
				x.lent = true
			default:
				x.class, x.lowered = x.teller, true
			}
		}
		for _, x := range r.leavings(listings) {
			x.role, x.lent, x.lowered = "withdrawal", false, false
		}
	}
	give("withdrawal", where(left(tellings), withdrawn))
}

func revises(y, x *claim) bool {
	edition, yNumbered := record.EditionOf(y.Extra.Bulletin)
	old, xNumbered := record.EditionOf(x.Extra.Bulletin)
	return yNumbered && xNumbered && edition.Revises(old)
}

// bounds returns the exact ones, with those that are missing at the ends of time.
func (m *Model) bounds(c *claim) (from, to int64) {
	k := m.exact()
	from, starts := k.earliest(c)
	to, ends := k.latest(c)
	if !starts {
		from = math.MinInt64
	}
	if !ends {
		to = math.MaxInt64
	}
	return from, to
}

// byName orders two claims of one network.
func byName(a, b *claim) int {
	return cmp.Or(cmp.Compare(a.Source, b.Source), cmp.Compare(a.Boot, b.Boot), cmp.Compare(a.Authority, b.Authority),
		cmp.Compare(a.Level, b.Level), cmp.Compare(a.Seq, b.Seq))
}

func (m *Model) earliestTelling(same []*claim) *claim {
	k := m.exact()
	slices.SortFunc(same, func(a, b *claim) int {
		aFrom, aTo := m.bounds(a)
		bFrom, bTo := m.bounds(b)
		return cmp.Or(cmp.Compare(a.Stamp.Era, b.Stamp.Era), cmp.Compare(a.Network, b.Network), cmp.Compare(aTo, bTo), cmp.Compare(bFrom, aFrom), byName(a, b))
	})
	first := same[0]
	for _, c := range same[1:] {
		_, held := m.bounds(first)
		_, to := m.bounds(c)
		if floor, related := k.Floor(first.era(), held, c.era()); related && floor > to {
			first = c
		}
	}
	return first
}

func (m *Model) giveToIssuer(c *claim) {
	name, prefix := c.Extra.Bulletin, ""
	c.class, c.confidence = 0, 100
	for _, listed := range m.Treaty.Issuers {
		if strings.HasPrefix(name, listed.Prefix) && len(listed.Prefix) > len(prefix) {
			prefix, c.class = listed.Prefix, listed.Class
		}
	}
	c.unlistedIssuer = prefix == ""
	end := len(prefix) + 1 + strings.IndexAny(name[len(prefix):], ":/")
	if c.unlistedIssuer {
		end = cmp.Or(1+strings.LastIndexAny(name, ":/"), len(name))
	}
	c.witness = [2]string{"", name[:end]}
}
