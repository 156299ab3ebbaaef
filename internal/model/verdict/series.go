package verdict

import (
	"cmp"
	"math/bits"
	"slices"
	"strings"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

// Only names show which of an issuer's bulletins is the newer, since an old one can be told at any time.
// So each series is first brought down to its last words. The time of telling then orders those, and lifts none.

// A place is where its name puts a bulletin: in which series, and how far along it.
type place struct {
	series  string
	form    uint8
	loaded  bool // an earlier importer named it as it told it, so it comes after its folder's editions
	edition record.Edition
	serial  uint64
}

// The forms of a series.
const (
	oneName = iota
	bySerial
	byEdition
)

func placeOf(name string) place {
	if record.IsLoaded(name) && !strings.Contains(name[len(record.Folder(name)):], "@") {
		return place{series: record.Folder(name), form: byEdition, loaded: true}
	} else if edition, dated := record.EditionOf(name); dated {
		return place{series: edition.Series, form: byEdition, edition: edition}
	} else if series, serial, numbered := record.SerialOf(name); numbered {
		return place{series: series, form: bySerial, serial: serial}
	}
	return place{series: name}
}

func sameSeries(a, b *bulletin) bool {
	return a.seriesKey == b.seriesKey && a.series == b.series && a.form == b.form
}
func samePlace(a, b *bulletin) bool { return a.place == b.place }

// byPlace brings each series together, from the newest name down, and then from the least cautious value up.
func (h *evaluation) byPlace(a, b *bulletin) int {
	if a.seriesKey != b.seriesKey {
		return cmp.Compare(a.seriesKey, b.seriesKey)
	} else if a.name != b.name && !samePlace(a, b) {
		return cmp.Or(strings.Compare(a.series, b.series), cmp.Compare(a.form, b.form), count(b.loaded)-count(a.loaded),
			b.edition.Compare(a.edition), cmp.Compare(b.serial, a.serial))
	} else if c := h.values[b.telling].Compare(&h.values[a.telling]); c != 0 || a.name == b.name {
		return c
	}
	return h.byMessage(a.telling, b.telling)
}

// lastWords is steps 4.3 and 4.4, for one issuer's bulletins that are no listings, and what has been retold of them.
func (h *evaluation) lastWords(issued []*bulletin) []*bulletin {
	slices.SortFunc(issued, h.byPlace)
	words := issued[:0]
	for series := range runsOf(issued, sameSeries) {
		for classes := tellerClasses(series); classes != 0 && len(series) > 1; classes &= classes - 1 {
			h.endInSeries(series, int8(bits.TrailingZeros64(classes)))
		}
		for _, b := range series {
			if b.retold && !b.ended {
				h.setOutOfTurn(b)
			}
		}
		series = slices.DeleteFunc(series, func(b *bulletin) bool { return b.retold })
		h.flagUnproven(series, isEnded)
		words = append(words, keepOrAll(series, isEnded)...)
	}
	for class := range h.rule.CredibleClass + 1 {
		h.findLifters(words, class)
	}
	h.endEarlier(words)
	h.flagNewerNames(words)
	for peers := range runsOf(words, samePlace) {
		h.flagUnproven(peers, isOut)
		left := h.horizonWhere(peers, func(y *bulletin) bool { return !y.out })
		for _, x := range peers {
			x.outrun = x.outrun || x.unproven && left.lead(&h.eras, &x.span) > 0
		}
	}
	return slices.DeleteFunc(words, isOut)
}

// flagUnproven keeps in sight what only a milder value of its own name has ended. That may be an old message, told late.
func (h *evaluation) flagUnproven(list []*bulletin, gone func(*bulletin) bool) {
	someLeft := slices.ContainsFunc(list, func(b *bulletin) bool { return !gone(b) })
	for _, b := range list {
		if gone(b) && b.unproven && someLeft && h.inputs[b.telling].Flags&ArrivedLater == 0 {
			h.setOutOfTurn(b)
			h.notes[b.telling].mayHold = false
		}
	}
}

// tellerClasses returns a bit for each class that has told one of some bulletins.
func tellerClasses(list []*bulletin) (classes uint64) {
	for _, b := range list {
		classes |= 1 << b.teller
	}
	return classes
}

func isEnded(b *bulletin) bool { return b.ended }

func isOut(b *bulletin) bool { return b.out }

// endInSeries is step 4.3, for those of a sorted series that have one teller class.
func (h *evaluation) endInSeries(series []*bulletin, class int8) {
	all, undisputed, newest := &h.later, &h.undisputed, (*bulletin)(nil)
	all.reset()
	undisputed.reset()
	for peers := range runsOf(series, samePlace) {
		for _, x := range peers {
			if x.teller == class {
				x.unproven = x.gravest && !h.leads(undisputed, x)
			}
		}
		for _, y := range peers {
			if y.teller < class || y.retold {
				continue
			}
			if all.add(y.era, y.earliest); y.disputed {
				continue
			}
			if undisputed.add(y.era, y.earliest); newest == nil && hasEdition(y) {
				newest = y
			}
		}
		for k, x := range peers {
			switch {
			case x.teller != class:
			case x.retold:
				peers[k].ended = h.leads(all, x)
			default:
				// An all-clear that is dated far ahead must not silence its issuer.
				revised := newest != nil && newest.edition != x.edition && (!h.warns(x) || h.warns(newest) || h.eras.lead(&h.entries[x.telling].span, &newest.span) == 0)
				x.ended, x.unproven = revised || h.leads(undisputed, x), x.unproven && !revised
			}
		}
	}
}

// findLifters begins step 4.4, for the last words that have one teller class, or any credible one.
func (h *evaluation) findLifters(words []*bulletin, class int) {
	guards := func(x *bulletin) bool { return int(x.teller) >= class && h.withholds(x) }
	var gravest *bulletin
	for _, x := range words {
		if guards(x) && (gravest == nil || h.values[x.telling].Compare(&h.values[gravest.telling]) < 0) {
			gravest = x
		}
	}
	if gravest == nil {
		return
	}
	later := h.horizonWhere(words, func(x *bulletin) bool { return guards(x) && !h.lifts(x, gravest) })
	for k, y := range words {
		if min(int(y.teller), h.rule.CredibleClass) == class && h.lifts(y, gravest) {
			if words[k].out = true; later.lead(&h.eras, &y.span) == 0 {
				h.setOutOfTurn(y)
			}
		}
	}
}

// endEarlier goes on with it.
func (h *evaluation) endEarlier(words []*bulletin) {
	for classes := tellerClasses(words); classes != 0; classes &= classes - 1 {
		class := int8(bits.TrailingZeros64(classes))
		later := h.horizonWhere(words, func(y *bulletin) bool { return y.teller >= class && !y.out })
		for k, x := range words {
			if x.teller == class {
				words[k].ended = later.lead(&h.eras, &x.span) > 0
			}
		}
	}
	if slices.ContainsFunc(words, func(b *bulletin) bool { return !b.ended && !b.out }) { // see keepOrAll
		for k, x := range words {
			words[k].out = x.out || x.ended
		}
	}
}

// flagNewerNames ends it, for sorted words. One that has no vote stays in sight if its name puts it after one that has.
// So does one that such an earlier name was told after, since step 5 may set it aside for that.
func (h *evaluation) flagNewerNames(words []*bulletin) {
	for series := range runsOf(words, sameSeries) {
		if len(series) == 1 {
			continue
		}
		oldest, valued := 0, 0 // the last that is left, and the last such that is not null
		for k, b := range series {
			oldest, valued = max(oldest, when(!b.out, k)), max(valued, when(!b.out && !h.withdraws(b), k))
		}
		for k, b := range series {
			if !b.loaded && (b.out && k < oldest && !samePlace(b, series[oldest]) || !b.out && h.withdraws(b) && k < valued) {
				h.setOutOfTurn(b)
			}
		}
		h.later.reset()
		for k, earlier := oldest-1, oldest; k >= 0; k-- {
			for ; !samePlace(series[earlier], series[k]); earlier-- {
				if y := series[earlier]; !y.out {
					h.later.add(y.era, y.earliest)
				}
			}
			series[k].outrun = !series[k].loaded && h.leads(&h.later, series[k])
		}
	}
}

// horizonWhere returns the horizon of some of a list. It lasts until the fact's horizon is next used.
func (h *evaluation) horizonWhere(list []*bulletin, member func(*bulletin) bool) *horizon {
	h.later.reset()
	for _, b := range list {
		if member(b) {
			h.later.add(b.era, b.earliest)
		}
	}
	return &h.later
}

// leads reports whether a set, which may have grown since it was last asked, is provably later than a bulletin.
func (h *evaluation) leads(set *horizon, x *bulletin) bool {
	return past(set.ask(&h.eras, x.era), &x.span) > 0
}

func (h *evaluation) warns(b *bulletin) bool { return h.values[b.telling].Sense.Warns() }

func (h *evaluation) withdraws(b *bulletin) bool { return h.values[b.telling].Sense == treaty.NoValue }

// withholds reports whether a bulletin is a warning, a listed value short of the all-clear, or a limit: a number of an attribute with no hazard_at.
func (h *evaluation) withholds(b *bulletin) bool {
	v := &h.values[b.telling]
	return v.Sense.Warns() || h.rule.IsListedRestriction(v) || h.rule.IsLimit(v)
}

// lifts reports whether y, which is no warning, would take away what x withholds.
func (h *evaluation) lifts(y, x *bulletin) bool {
	return !h.warns(y) && h.withholds(x) && h.values[x.telling].Compare(&h.values[y.telling]) < 0 && !h.agrees(x.telling, &h.values[y.telling])
}

// setOutOfTurn keeps in sight a telling that has no vote, and may yet be its issuer's newest word.
func (h *evaluation) setOutOfTurn(b *bulletin) {
	in, n := &h.inputs[b.telling], &h.notes[b.telling]
	in.Role, in.Flags = RoleReplaced, in.Flags|cmp.Or(when(b.insisted, ReadsLater), ArrivedLater)
	n.confidence, n.mayHold = 100, b.insisted || !b.retold && !isListed(b)
	h.speakAs(n, b.teller)
	h.doubt(b.telling, ReasonUnheard)
}

// keepFlaggedFresh ends step 5. An old bulletin that was told late must not set aside what its issuer may have said since.
func (h *evaluation) keepFlaggedFresh() {
	told := func(i int32) bool { return h.notes[i].issuer > 0 && h.claims[i].feed() == "" }
	list := h.list[:0] // a flagged one is there as its complement
	for _, i := range h.counted {
		if told(i) {
			list = append(list, i)
		}
	}
	for _, i := range h.others {
		if h.notes[i].retimes = false; len(list) > 0 && h.notes[i].reason == ReasonUnheard && told(i) {
			list = append(list, ^i)
		}
	}
	issuerOf := func(i int32) int32 { return h.notes[max(i, ^i)].issuer }
	slices.SortFunc(list, func(x, y int32) int { return cmp.Or(cmp.Compare(issuerOf(x), issuerOf(y)), count(x < 0)-count(y < 0)) })
	for k, i := range list {
		if k == 0 || issuerOf(list[k-1]) != issuerOf(i) {
			h.later.reset()
		}
		if n := &h.notes[max(i, ^i)]; i >= 0 {
			h.later.add(n.era, n.earliest)
		} else {
			n.retimes = h.later.lead(&h.eras, &n.span) > 0
		}
	}
	h.list = list
}
