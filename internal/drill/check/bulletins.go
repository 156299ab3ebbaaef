package check

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"

	"entente/internal/record"
)

// takenBack is step 3.9. It takes superseded tellings too.
func (j *judgement) takenBack(tellings []*claim) {
	bySeq := func(a, b *claim) int { return cmp.Compare(a.Seq, b.Seq) }
	for _, named := range groupBy(tellings, func(c *claim) [4]string { return [4]string{c.Network, c.Source, c.Boot, c.Extra.Bulletin} }) {
		warnings := where(named, func(c *claim) bool { return j.rule.warning(c.value) })
		for _, x := range where(left(named), func(c *claim) bool { return len(warnings) > 0 && !j.rule.warning(c.value) }) {
			last := slices.MaxFunc(where(named, func(c *claim) bool { return c.Value == x.Value }), bySeq).Seq
			again := slices.MaxFunc(warnings, bySeq).Seq
			if slices.MinFunc(warnings, bySeq).Seq < last && last < again &&
				slices.ContainsFunc(warnings, func(y *claim) bool { return y.Seq == again && y.Authority == x.Authority && y.Level == x.Level }) {
				x.role, x.flag, x.teller, x.asReport = "replaced", "reads-later", x.class, true
			}
		}
		word := slices.MaxFunc(named, bySeq)
		saying := func(x *claim) []*claim { return where(named, func(c *claim) bool { return c.Value == x.Value }) }
		byItsTeller := func(c *claim) bool { return c.Authority == word.Authority && c.Level == word.Level }
		if !j.rule.graded() || !j.rule.clear(word.value) ||
			slices.ContainsFunc(named, func(c *claim) bool { return c.Seq == word.Seq && (c.Value != word.Value || !byItsTeller(c)) }) {
			continue
		}
		for _, x := range where(left(named), byItsTeller) {
			if last := slices.MaxFunc(saying(x), bySeq).Seq; slices.MinFunc(saying(word), bySeq).Seq < last && j.rule.outranks(word, x) {
				x.role, x.flag, x.teller, x.asReport = "replaced", "reads-later", x.class, true
			}
		}
	}
}

// echoed is step 3.10. It takes superseded tellings too, and may make inputs of them.
func (j *judgement) echoed(tellings []*claim) {
	flags, read := map[*claim]string{}, []*claim{}
	for _, flag := range []string{"arrived-later", "reads-later"} {
		for _, named := range groupBy(where(tellings, func(c *claim) bool { return !isListed(c) }), func(c *claim) [3]string {
			if flag == "reads-later" {
				return [3]string{c.Extra.Bulletin, c.Network, c.witness[1]}
			}
			return [3]string{c.Extra.Bulletin, c.Network}
		}) {
			after := func(c *claim) []*claim {
				return where(named, func(y *claim) bool { return y.Source == c.Source && y.Boot == c.Boot && y.Seq >= c.Seq && y != c })
			}
			lasts := where(named, func(c *claim) bool {
				return !slices.ContainsFunc(after(c), func(y *claim) bool { return y.Value == c.Value && (y.Seq > c.Seq || preferred(y, c)) })
			})
			if slices.ContainsFunc(named, func(c *claim) bool { return c.Value != named[0].Value }) {
				read = append(read, lasts...)
			}
			for _, x := range where(lasts, func(c *claim) bool { return c.role == "" || c.role == "superseded" }) {
				milder := where(lasts, func(y *claim) bool { return j.rule.outranks(x, y) })
				if !slices.ContainsFunc(after(x), func(y *claim) bool { return y.Seq > x.Seq }) && j.retells(x, left(named), milder) &&
					!j.lifted(x, where(milder, func(y *claim) bool { return y.Level == x.Level })) && !j.followed(x, left(tellings)) && !j.succeeded(x, left(tellings)) {
					flags[x] = flag
				}
			}
			for _, session := range groupBy(named, func(c *claim) [2]string { return [2]string{c.Source, c.Boot} }) {
				own := where(left(named), func(c *claim) bool { return c.witness == session[0].witness })
				for _, x := range j.behindOldEchoes(own, session, where(session, func(c *claim) bool { return slices.Contains(lasts, c) })) {
					if !j.followed(x, left(tellings)) && !j.succeeded(x, left(tellings)) {
						flags[x] = "reads-later"
					}
				}
			}
		}
	}
	for _, x := range read {
		if x.role == "superseded" {
			x.role, j.inputs = "retelling", append(j.inputs, x)
		}
	}
	for x, flag := range flags {
		x.role, x.flag, x.teller, x.asReport = "replaced", flag, x.class, true
	}
}

// behindOldEchoes returns those of a session's tellings of one name that are in doubt because its highest number is not its newest.
// own are its witness's tellings of that name that are left.
func (j *judgement) behindOldEchoes(own, session, lasts []*claim) []*claim {
	slices.SortFunc(lasts, func(a, b *claim) int {
		if a.Seq > b.Seq || a.Seq == b.Seq && preferred(a, b) {
			return -1
		}
		return 1
	})
	word := lasts[0]
	for _, c := range lasts[1:] {
		if j.exact().leadOf([]*claim{c})(word) > 0 {
			word = c
		}
	}
	saidBefore := func(x *claim) bool {
		return slices.ContainsFunc(session, func(c *claim) bool { return c.Value == word.Value && c.Seq < x.Seq })
	}
	milder := where(lasts, func(c *claim) bool { return j.rule.outranks(word, c) && saidBefore(c) })
	if !j.rule.graded() || withdrawn(word) || !slices.ContainsFunc(milder, func(c *claim) bool { return c.Seq > word.Seq }) {
		return nil
	}
	doubted := where(left(session), func(x *claim) bool {
		return saidBefore(word) && x.Authority == word.Authority && x.Level == word.Level && !j.rule.warning(x.value) &&
			slices.ContainsFunc(milder, func(c *claim) bool { return c.Value == x.Value })
	})
	retells := func(tellings []*claim) bool {
		alike := where(tellings, func(c *claim) bool { return c.Value == word.Value })
		return j.retells(word, alike, alike)
	}
	if saidBefore(word) && retells(left(session)) || word.role == "" && retells(own) {
		doubted = append(doubted, word)
	}
	return doubted
}

// retiming returns the revoked tellings that may be the first of a bulletin that stands, if some entry is warier than step 8's value.
func (j *judgement) retiming() []*claim {
	r := j.rule
	if !slices.ContainsFunc(j.inputs, func(c *claim) bool {
		live := c.lineage() == "bulletin" || c.lineage() == "first-hand" && !c.cold && (c.role != "replaced" || c.flag != "")
		return live && !c.Revoked && (r.warning(c.value) && j.disagrees(c) || r.restricts(c.value, j.Value))
	}) {
		return nil
	}
	tellings := where(j.inputs, func(c *claim) bool { return c.lineage() == "bulletin" })
	return where(tellings, func(x *claim) bool {
		return x.Revoked && !unmapped(x) && !r.hazard(x.value) && slices.ContainsFunc(tellings, func(y *claim) bool {
			return y.Extra.Bulletin == x.Extra.Bulletin && y.value == x.value && (y.role == "withdrawal" || slices.Contains(j.counted, y)) &&
				j.coarse().leadOf([]*claim{x})(y) == 0
		})
	})
}

// followed reports whether the last of a telling's session and series is provably later than it, and later in that series.
func (j *judgement) followed(x *claim, tellings []*claim) bool {
	text := func(c *claim) string {
		if edition, dated := editionOf(c); dated {
			return edition.Series
		} else if series, _, numbered := serial(c); numbered {
			return series
		}
		return c.Extra.Bulletin
	}
	var last *claim
	for _, y := range where(tellings, func(y *claim) bool {
		return y.Network == x.Network && y.Source == x.Source && y.Boot == x.Boot && text(y) == text(x)
	}) {
		if last == nil || y.Seq > last.Seq || y.Seq == last.Seq && preferred(y, last) {
			last = y
		}
	}
	if last == nil || j.exact().leadOf([]*claim{last})(x) == 0 {
		return false
	}
	series, least, xNumbered := serial(x)
	theirs, number, numbered := serial(last)
	return revises(last, x) || xNumbered && numbered && theirs == series && number > least
}

// succeeded reports whether a telling's network has first told the latest bulletin of its series, of some class as high, provably later.
func (j *judgement) succeeded(x *claim, tellings []*claim) bool {
	later := func(y, x *claim) bool {
		series, least, xNumbered := serial(x)
		theirs, number, numbered := serial(y)
		return revises(y, x) || xNumbered && numbered && theirs == series && number > least
	}
	byStart := func(a, b *claim) int {
		aFrom, _ := j.bounds(a)
		bFrom, _ := j.bounds(b)
		return cmp.Or(cmp.Compare(a.Stamp.Era, b.Stamp.Era), cmp.Compare(aFrom, bFrom))
	}
	tellings = where(tellings, func(y *claim) bool { return y.Network == x.Network && later(y, x) })
	firsts := map[int][]*claim{}
	for _, same := range groupBy(tellings, func(c *claim) [2]any { return [2]any{c.Extra.Bulletin, c.Value} }) {
		if class := slices.MaxFunc(same, func(a, b *claim) int { return a.class - b.class }).class; class >= max(x.class, 0) {
			firsts[class] = append(firsts[class], slices.MinFunc(same, func(a, b *claim) int {
				_, aTo := j.bounds(a)
				_, bTo := j.bounds(b)
				return cmp.Or(cmp.Compare(a.Stamp.Era, b.Stamp.Era), cmp.Compare(aTo, bTo), byStart(b, a))
			}))
		}
	}
	for _, peers := range firsts {
		newest := where(peers, func(y *claim) bool { return !slices.ContainsFunc(peers, func(z *claim) bool { return later(z, y) }) })
		if j.exact().leadOf([]*claim{slices.MaxFunc(newest, byStart)})(x) > 0 {
			return true
		}
	}
	return false
}

// preferred chooses between two tellings of one session and number.
func preferred(x, y *claim) bool {
	if (x.role == "superseded") != (y.role == "superseded") {
		return y.role == "superseded"
	}
	teller := func(c *claim) *record.Teller { return record.Intern(c.Network, c.Source, c.Boot, c.Authority, c.Level) }
	return record.CompareCopies(x.Stamp, teller(x), y.Stamp, teller(y)) < 0
}

// retells reports whether step 4 would pass over a telling for the first of its value and level, and a milder one ends no earlier than that.
func (j *judgement) retells(x *claim, named, milder []*claim) bool {
	end := func(c *claim) int64 {
		_, to := j.bounds(c)
		return to
	}
	byEnd := func(a, b *claim) int {
		return cmp.Or(cmp.Compare(a.Stamp.Era, b.Stamp.Era), cmp.Compare(end(a), end(b)))
	}
	alike := where(named, func(c *claim) bool { return c.value == x.value && c.Level == x.Level })
	if !j.rule.graded() || len(alike) == 0 {
		return false
	}
	first := slices.MinFunc(alike, byEnd)
	floor, related := j.Order.Floor(first.era(), end(first), x.era())
	return slices.ContainsFunc(milder, func(y *claim) bool { return byEnd(first, y) <= 0 }) &&
		(x.role == "superseded" || byEnd(first, x) < 0 && (!related || floor <= end(x)))
}

// outranks is saysWorse, where null is above the all-clear alone.
func (r rule) outranks(x, y *claim) bool {
	allClear := func(c *claim) bool { return len(r.Clear) > 0 && c.value == r.Clear[len(r.Clear)-1] }
	if withdrawn(x) || withdrawn(y) {
		return !withdrawn(x) && !allClear(x) || allClear(y)
	}
	return r.saysWorse(x, y)
}

// eases reports whether x, which is no warning, would lift a clear y.
func (r rule) eases(x, y *claim) bool {
	if withdrawn(x) {
		return r.graded() && r.clear(y.value) && r.outranks(y, x)
	}
	return r.clear(y.value) && r.caution(y.value, x.value) < 0
}

// lifted reports whether the newest of some tellings is provably later than another.
func (j *judgement) lifted(x *claim, others []*claim) bool {
	starts := greatest(others, j.exact().earliest)
	for era := range starts {
		maps.DeleteFunc(starts, func(other Era, _ int64) bool { return other.ID < era.ID })
	}
	return j.exact().lead(starts, starts, x) > 0
}

// bulletinsOnce is step 4.
func (m *Model) bulletinsOnce(tellings []*claim, r rule, lends string) {
	give("unmapped", where(tellings, unmapped))
	type key struct {
		name  string
		value record.Value
	}
	for _, same := range groupBy(left(tellings), func(c *claim) key { return key{c.Extra.Bulletin, c.value} }) {
		first := m.earliestTelling(same)
		give("retelling", where(same, func(c *claim) bool { return c != first }))
		first.teller = slices.MaxFunc(same, func(a, b *claim) int { return a.class - b.class }).class
		for _, c := range same {
			first.toldBy = append(first.toldBy, c.Network)
		}
		m.giveToIssuer(first)
	}
	for _, issued := range groupBy(left(tellings), func(c *claim) [2]string { return c.witness }) {
		warns := func(c *claim) bool { return r.hazard(c.value) || r.unlisted(c.value) }
		listings := where(issued, isListed)
		issued = where(issued, func(c *claim) bool { return !isListed(c) })
		for n, newest := range []func(*claim, []*claim, rule) *claim{newestOfALowerTeller, highestNumbered} {
			for _, x := range issued {
				top := newest(x, issued, r)
				if top == nil || warns(x) || !warns(top) && !r.eases(x, top) {
					continue
				}
				if m.exact().leadOf([]*claim{x})(top) > 0 {
					x.role, x.flag = "replaced", "arrived-later"
				} else if n == 0 {
					x.role = "replaced"
				}
			}
			issued = left(issued)
		}
		m.unordered(issued, r, warns, warns)
		withholds := func(c *claim) bool {
			return warns(c) || slices.Contains(r.Clear, c.value) && c.value != r.Clear[len(r.Clear)-1]
		}
		m.unorderedOrWithdrawn(left(issued), r, warns, withholds)
		compareLimits := func() {
			if limits := r.values(where(m.lastOfIssuer(left(issued), warns), func(c *claim) bool { return r.isNumber(c.value) })); len(limits) > 0 {
				m.unorderedOrWithdrawn(left(issued), r, warns, func(c *claim) bool {
					return withholds(c) || r.isNumber(c.value) && r.restricts(c.value, limits[len(limits)-1])
				})
			}
		}
		if r.Numeric && r.HazardAt == nil {
			compareLimits()
			before := left(issued)
			if m.unorderedOrWithdrawn(before, r, warns, func(c *claim) bool { return !withdrawn(c) }); len(left(issued)) < len(before) {
				compareLimits()
			}
		}
		last := m.lastOfIssuer(left(issued), warns)
		give("replaced", where(left(issued), func(x *claim) bool { return !slices.Contains(last, x) }))
		m.doubtWithdrawn(left(issued), r)
		m.latestLists(listings, left(issued), r)
		rest := left(slices.Concat(listings, issued))
		vouched := slices.ContainsFunc(rest, func(y *claim) bool { return warns(y) && y.teller >= r.CredibleClass })
		for _, x := range where(rest, func(x *claim) bool { return !warns(x) && !withdrawn(x) && x.teller < r.CredibleClass }) {
			if vouched {
				x.role, x.flag = "replaced", "arrived-later"
			} else if lends != "to all" && x.teller < x.class {
				x.class, x.lowered = x.teller, true
			}
		}
		for _, x := range where(rest, func(x *claim) bool { return warns(x) && x.teller < min(x.class, r.CredibleClass) }) {
			if x.lent = lends != "to none"; !x.lent {
				x.class = x.teller
			}
		}
	}
	give("withdrawal", where(left(tellings), withdrawn))
}

// doubtWithdrawn is the end of step 4.4.
func (m *Model) doubtWithdrawn(issued []*claim, r rule) {
	for _, x := range where(issued, withdrawn) {
		text, number, numbered := serial(x)
		edition, dated := editionOf(x)
		alike := where(issued, func(y *claim) bool {
			itsText, _, itsNumbered := serial(y)
			itsEdition, itsDated := editionOf(y)
			return r.clear(y.value) &&
				(y.Extra.Bulletin == x.Extra.Bulletin || numbered && itsNumbered && itsText == text || dated && itsDated && itsEdition.Series == edition.Series)
		})
		if r.graded() && slices.ContainsFunc(alike, func(y *claim) bool {
			_, its, _ := serial(y)
			return !revises(y, x) && (!numbered || its <= number)
		}) && m.exact().leadOf(alike)(x) == 0 {
			x.flag = "arrived-later"
		}
	}
}

// unordered is the end of step 4.2, where the wary bulletins stand for the warnings.
func (m *Model) unordered(issued []*claim, r rule, warns, wary func(*claim) bool) {
	seriesOf := map[*claim]string{}
	for _, x := range issued {
		seriesOf[x] = series(x, !wary(x), where(issued, wary))
	}
	inSeries := groupBy(issued, func(c *claim) string { return seriesOf[c] })
	unended := m.lastOfIssuer(where(issued, func(y *claim) bool {
		loaded := where(issued, func(z *claim) bool {
			return seriesOf[z] == "serial "+record.Folder(y.Extra.Bulletin)+"loaded-" && z.teller >= y.teller
		})
		reloaded := strings.HasPrefix(seriesOf[y], "edition ") && len(loaded) > 0 && m.exact().leadOf(loaded)(y) > 0
		return wary(y) && !reloaded && slices.Contains(m.lastOfIssuer(inSeries[seriesOf[y]], warns), y)
	}), warns)
	for _, x := range where(issued, func(x *claim) bool {
		return !wary(x) && slices.ContainsFunc(unended, func(y *claim) bool { return seriesOf[y] != seriesOf[x] })
	}) {
		able := where(unended, func(y *claim) bool { return y.teller >= min(x.teller, r.CredibleClass) })
		if len(able) > 0 && m.exact().leadOf(able)(x) == 0 {
			x.role, x.flag = "replaced", "arrived-later"
		}
	}
}

// unorderedOrWithdrawn is unordered, where a withdrawal that it replaces still ends the wary bulletins of its series.
func (m *Model) unorderedOrWithdrawn(issued []*claim, r rule, warns, wary func(*claim) bool) {
	m.unordered(issued, r, warns, wary)
	warnings := where(issued, wary)
	concerned := where(issued, func(c *claim) bool { return wary(c) || withdrawn(c) && c.role == "replaced" })
	for _, run := range groupBy(concerned, func(c *claim) string { return series(c, !wary(c), warnings) }) {
		if slices.ContainsFunc(run, withdrawn) {
			last := m.lastOfIssuer(run, warns)
			give("replaced", where(left(run), func(x *claim) bool { return !slices.Contains(last, x) }))
		}
	}
}

// series names a bulletin's series, beside its issuer's warnings.
func series(x *claim, harmless bool, warnings []*claim) string {
	name := x.Extra.Bulletin
	edition, dated := editionOf(x)
	text, _, numbered := serial(x)
	switch folder := name[:1+strings.LastIndexAny(name, ":/")]; {
	case strings.HasPrefix(name, folder+"loaded-"):
		return "serial " + folder + "loaded-"
	case harmless && slices.ContainsFunc(warnings, func(y *claim) bool {
		return y.Extra.Bulletin == name && (y.Network != x.Network || y.Source != x.Source)
	}):
		return "disputed"
	case dated:
		return "edition " + edition.Series
	case numbered:
		return "serial " + text
	}
	return "name " + name
}

// lastOfIssuer returns the bulletins that steps 4.3 and 4.4 leave.
func (m *Model) lastOfIssuer(issued []*claim, warns func(*claim) bool) []*claim {
	asHigh := func(x *claim) []*claim { return where(issued, func(y *claim) bool { return y.teller >= x.teller }) }
	leads := map[int]func(*claim) int64{}
	for teller, peers := range groupBy(issued, func(c *claim) int { return c.teller }) {
		leads[teller] = m.exact().leadOf(asHigh(peers[0]))
	}
	last := where(issued, func(x *claim) bool { return leads[x.teller](x) == 0 })
	if spared := where(issued, func(x *claim) bool {
		return slices.ContainsFunc(last, func(y *claim) bool { return y == x || revises(x, y) && (warns(x) || !warns(y)) })
	}); len(spared) > 0 {
		issued = spared
	}
	return where(issued, func(x *claim) bool {
		return !slices.ContainsFunc(asHigh(x), func(y *claim) bool { return revises(y, x) })
	})
}

// highestNumbered returns the bulletin of x's series and of as high a teller that has the highest number, if that is above x's.
func highestNumbered(x *claim, issued []*claim, r rule) *claim {
	series, least, _ := serial(x)
	above := where(issued, func(y *claim) bool {
		theirs, number, ok := serial(y)
		return ok && theirs == series && number > least && y.teller >= x.teller
	})
	if _, _, ok := serial(x); !ok || len(above) == 0 {
		return nil
	}
	return slices.MinFunc(above, func(a, b *claim) int {
		_, m, _ := serial(a)
		_, n, _ := serial(b)
		return cmp.Or(cmp.Compare(n, m), r.caution(a.value, b.value), cmp.Compare(a.Extra.Bulletin, b.Extra.Bulletin))
	})
}

// newestOfALowerTeller returns the newest bulletin of x's series that has a credible teller, if it is newer than x and its teller lower.
func newestOfALowerTeller(x *claim, issued []*claim, r rule) *claim {
	newer := func(y, x *claim) bool {
		series, least, xNumbered := serial(x)
		theirs, number, yNumbered := serial(y)
		return revises(y, x) || xNumbered && yNumbered && theirs == series && number > least
	}
	above := where(issued, func(y *claim) bool { return y.teller >= r.CredibleClass && newer(y, x) })
	newest := where(above, func(y *claim) bool { return !slices.ContainsFunc(above, func(z *claim) bool { return newer(z, y) }) })
	slices.SortFunc(newest, func(a, b *claim) int {
		return cmp.Or(r.caution(a.value, b.value), cmp.Compare(a.Extra.Bulletin, b.Extra.Bulletin))
	})
	if len(newest) == 0 || newest[0].teller >= x.teller {
		return nil
	}
	return newest[0]
}

func serial(c *claim) (series string, number uint64, ok bool) {
	_, dated := record.EditionOf(c.Extra.Bulletin)
	series, number, ok = record.SerialOf(c.Extra.Bulletin)
	return series, number, ok && !dated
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
