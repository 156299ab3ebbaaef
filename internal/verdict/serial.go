package verdict

import (
	"cmp"
	"slices"
	"strings"

	"entente/internal/record"
	"entente/internal/treaty"
)

// dropOutOfTurn is step 4.2's last part, for one issuer's bulletins from the highest teller down. A bulletin that
// is numbered below one that it would lift, and was told after it, is an old one told late, or else the issuer has
// begun its numbering again. So it answers nothing, and queues the fact.
func (h *hearing) dropOutOfTurn(issued []bulletin) []bulletin {
	if len(issued) < 2 {
		return issued
	}
	type numbered struct {
		bulletin
		number uint64
	}
	serialOf := func(b bulletin) (string, numbered, bool) {
		series, number, ok := record.SerialOf(h.claims[b.telling].Ref)
		return series, numbered{b, number}, ok && !hasEdition(b)
	}
	highest, kept := map[string]numbered{}, issued[:0]
	var peers []bulletin
	for rest := issued; len(rest) > 0; {
		peers, rest = cutFunc(rest, func(a, b bulletin) bool { return a.teller == b.teller })
		for _, b := range peers {
			series, x, ok := serialOf(b)
			if top, known := highest[series]; ok && (!known || cmp.Or(cmp.Compare(top.number, x.number),
				h.values[b.telling].Compare(&h.values[top.telling]), strings.Compare(h.claims[b.telling].Ref, h.claims[top.telling].Ref)) < 0) {
				highest[series] = x
			}
		}
		for _, b := range peers {
			series, x, ok := serialOf(b)
			if top := highest[series]; ok && h.wouldLift(b, top.bulletin) && x.number < top.number &&
				h.horizonOf([]int32{b.telling}).lead(&h.eras, &h.entries[top.telling].span) > 0 {
				h.setOutOfTurn(b)
			} else {
				kept = append(kept, b)
			}
		}
	}
	return kept
}

// dropBelowCredible is dropOutOfTurn for the bulletins of a higher teller than the newest's, by serial or by edition.
// A teller's class is no sign of which is the issuer's newer word, once both tellers are credible, and a mere retelling can raise it.
func (h *hearing) dropBelowCredible(issued []bulletin) []bulletin {
	if len(issued) < 2 || issued[0].teller == issued[len(issued)-1].teller {
		return issued
	}
	type placed struct {
		bulletin
		number uint64
	}
	place := func(b bulletin) (series, placed, bool) {
		if hasEdition(b) {
			return series{b.edition.Series, byEdition}, placed{b, 0}, true
		}
		name, number, ok := record.SerialOf(h.claims[b.telling].Ref)
		return series{name, bySerial}, placed{b, number}, ok
	}
	newer := func(x, y placed) int {
		return cmp.Or(cmp.Compare(x.number, y.number), count(x.edition.Revises(y.edition))-count(y.edition.Revises(x.edition)))
	}
	newest := map[series]placed{}
	for _, b := range issued {
		s, x, ok := place(b)
		if top, known := newest[s]; ok && int(b.teller) >= h.rule.CredibleClass && (!known || cmp.Or(newer(top, x),
			h.values[b.telling].Compare(&h.values[top.telling]), strings.Compare(h.claims[b.telling].Ref, h.claims[top.telling].Ref)) < 0) {
			newest[s] = x
		}
	}
	return slices.DeleteFunc(issued, func(b bulletin) bool {
		s, x, ok := place(b)
		top, known := newest[s]
		older := ok && known && b.teller > top.teller && h.wouldLift(b, top.bulletin) && newer(top, x) > 0
		if older && h.horizonOf([]int32{b.telling}).lead(&h.eras, &h.entries[top.telling].span) > 0 {
			h.setOutOfTurn(b)
		}
		return older
	})
}

// A series is the bulletins whose names put them in order: by edition, by serial, or by being one name.
type series struct {
	text string
	form uint8
}

// The forms of a series.
const (
	byEdition = iota
	bySerial
	oneName
	disputed // a bulletin that gives no warning, where another source has told its name as one
)

func (h *hearing) seriesOf(b bulletin) series {
	name := h.claims[b.telling].Ref
	if hasEdition(b) {
		return series{b.edition.Series, byEdition}
	} else if text, _, ok := record.SerialOf(name); ok {
		return series{text, bySerial}
	}
	return series{name, oneName}
}

func (h *hearing) warns(b bulletin) bool { return h.values[b.telling].Sense.Warns() }

func (h *hearing) withdraws(b bulletin) bool { return h.values[b.telling].Sense == treaty.NoValue }

// withholds reports whether a bulletin is a warning, or a listed value short of the all-clear.
func (h *hearing) withholds(b bulletin) bool {
	v := &h.values[b.telling]
	return v.Sense.Warns() || v.Sense == treaty.Clear && !v.IsNumber() && !h.rule.AllClear(v.Value)
}

// findSeries gives each of an issuer's bulletins its series.
func (h *hearing) findSeries(issued []bulletin, warns func(bulletin) bool) {
	sourceOf := func(b bulletin) Source {
		t := h.claims[b.telling].Teller
		return Source{t.Network, t.Source}
	}
	warners := map[string]Source{} // by name; the zero Source if there are several
	for _, b := range issued {
		if first, known := warners[h.claims[b.telling].Ref]; warns(b) {
			if warners[h.claims[b.telling].Ref] = sourceOf(b); known && first != sourceOf(b) {
				warners[h.claims[b.telling].Ref] = Source{}
			}
		}
	}
	for k, b := range issued {
		name := h.claims[b.telling].Ref
		switch warner, warned := warners[name]; {
		case record.IsLoaded(name): // earlier releases named these as they told them
			issued[k].series = series{name[:len(record.Folder(name))+len("loaded-")], bySerial}
		case warned && !warns(b) && warner != sourceOf(b):
			issued[k].series = series{form: disputed}
		default:
			issued[k].series = h.seriesOf(b)
		}
	}
}

// unendedWarnings returns those that steps 4.3 and 4.4 leave, first within their own series and then among such warnings alone.
func (h *hearing) unendedWarnings(issued []bulletin, warns func(bulletin) bool) []bulletin {
	h.spare = append(h.spare[:0], issued...)
	slices.SortStableFunc(h.spare, func(a, b bulletin) int {
		return cmp.Or(cmp.Compare(a.series.form, b.series.form), strings.Compare(a.series.text, b.series.text))
	})
	last := map[int32]bool{}
	var alike []bulletin
	for rest := h.spare; len(rest) > 0; {
		alike, rest = cutFunc(rest, func(a, b bulletin) bool { return a.series == b.series })
		for _, b := range h.dropReplaced(alike) {
			last[b.telling] = true
		}
	}
	for _, b := range h.reloaded(issued) {
		last[b.telling] = false
	}
	return h.dropReplaced(slices.DeleteFunc(append(h.spare[:0], issued...), func(b bulletin) bool { return !warns(b) || !last[b.telling] }))
}

// reloaded returns the editions that step 4.3 would drop for an earlier importer's undated rows of their folder.
// Such a row was named as it was told, so the time of its telling does show that it is the newer.
func (h *hearing) reloaded(issued []bulletin) (ended []bulletin) {
	loaded := map[string]*horizon{} // by folder
	var peers []bulletin
	for rest := issued; len(rest) > 0; {
		peers, rest = cutFunc(rest, func(a, b bulletin) bool { return a.teller == b.teller })
		for _, b := range peers {
			if name, e := h.claims[b.telling].Ref, &h.entries[b.telling]; record.IsLoaded(name) {
				folder := record.Folder(name)
				if loaded[folder] == nil {
					loaded[folder] = new(horizon)
					loaded[folder].reset()
				}
				loaded[folder].add(e.era, e.earliest)
			}
		}
		for _, b := range peers {
			later := loaded[record.Folder(h.claims[b.telling].Ref)]
			if later != nil && b.series.form == byEdition && later.lead(&h.eras, &h.entries[b.telling].span) > 0 {
				ended = append(ended, b)
			}
		}
	}
	return ended
}

// dropUnordered ends step 4.2. Only its name can show that a bulletin is newer than a warning, and the time of its
// telling cannot. So one that gives no warning answers none of another series, and queues the fact.
// It is run again with restrictions for warnings.
func (h *hearing) dropUnordered(issued []bulletin, warns func(bulletin) bool) []bulletin {
	if len(issued) < 2 || !slices.ContainsFunc(issued, warns) {
		return issued
	}
	h.findSeries(issued, warns)
	standing := h.unendedWarnings(issued, warns)
	mixed := slices.ContainsFunc(standing, func(b bulletin) bool { return b.series != standing[0].series })
	kept := issued[:0]
	var peers []bulletin
	for rest := issued; len(rest) > 0; {
		peers, rest = cutFunc(rest, func(a, b bulletin) bool { return a.teller == b.teller })
		able := h.tellings[:0]
		for _, b := range standing {
			if int(b.teller) >= min(int(peers[0].teller), h.rule.CredibleClass) {
				able = append(able, b.telling)
			}
		}
		later := h.horizonOf(able)
		for _, b := range peers {
			if len(able) > 0 && !warns(b) && (mixed || b.series != standing[0].series) && later.lead(&h.eras, &h.entries[b.telling].span) == 0 {
				h.setOutOfTurn(b)
			} else {
				kept = append(kept, b)
			}
		}
	}
	return kept
}

// dropUnorderedOrWithdrawn is dropUnordered for restrictions and limits. A withdrawal that it sets aside still ends those of its own series.
func (h *hearing) dropUnorderedOrWithdrawn(issued []bulletin, warns func(bulletin) bool) []bulletin {
	if !slices.ContainsFunc(issued, h.withdraws) {
		return h.dropUnordered(issued, warns)
	}
	h.findSeries(issued, warns)
	all, kept := slices.Clone(issued), map[int32]bool{}
	issued = h.dropUnordered(issued, warns)
	for _, b := range issued {
		kept[b.telling] = true
	}
	runs, withdrawn := map[series][]bulletin{}, map[series]bool{}
	for _, b := range all {
		if aside := h.withdraws(b) && !kept[b.telling]; aside || warns(b) {
			runs[b.series], withdrawn[b.series] = append(runs[b.series], b), withdrawn[b.series] || aside
		}
	}
	last := map[int32]bool{}
	for _, run := range runs {
		for _, b := range h.dropReplaced(run) {
			last[b.telling] = true
		}
	}
	return slices.DeleteFunc(issued, func(b bulletin) bool { return warns(b) && withdrawn[b.series] && !last[b.telling] })
}

// dropUnorderedLimits is dropUnordered for an attribute that warns only by how cautious its numbers are, as a load limit does.
// Against a withdrawal it takes every value for a warning. The numbers that this uncovers are then compared anew.
func (h *hearing) dropUnorderedLimits(issued []bulletin) []bulletin {
	if len(issued) < 2 || !h.rule.Numeric || h.rule.HazardAt != nil {
		return issued
	}
	if issued = h.dropMilderLimits(issued); !slices.ContainsFunc(issued, h.withdraws) {
		return issued
	}
	before := len(issued)
	if issued = h.dropUnorderedOrWithdrawn(issued, func(b bulletin) bool { return !h.withdraws(b) }); len(issued) == before {
		return issued
	}
	return h.dropMilderLimits(issued)
}

// dropMilderLimits takes for a warning each number that the mildest of the issuer's last words would lift.
func (h *hearing) dropMilderLimits(issued []bulletin) []bulletin {
	var mildest *treaty.Reading
	for _, b := range h.dropReplaced(append(h.spare[:0], issued...)) {
		if v := &h.values[b.telling]; v.IsNumber() && (mildest == nil || mildest.Compare(v) < 0) {
			mildest = v
		}
	}
	if mildest == nil {
		return issued
	}
	return h.dropUnorderedOrWithdrawn(issued, func(b bulletin) bool {
		return h.withholds(b) || h.values[b.telling].IsNumber() && h.values[b.telling].Compare(mildest) < 0 && !h.agrees(b.telling, mildest)
	})
}

// doubtWithdrawn ends step 4.4. A withdrawal casts no vote, so it queues the fact if it may be meant for a clear bulletin that is left.
func (h *hearing) doubtWithdrawn(issued []bulletin) {
	if !h.rule.Graded() || !slices.ContainsFunc(issued, h.withdraws) {
		return
	}
	type run struct {
		horizon
		oldest string // by name
	}
	runs := map[series]*run{}
	for _, b := range issued {
		if h.values[b.telling].Sense != treaty.Clear {
			continue
		}
		s, name, e := h.seriesOf(b), h.claims[b.telling].Ref, &h.entries[b.telling]
		if runs[s] == nil {
			runs[s] = &run{oldest: name}
			runs[s].reset()
		}
		if runs[s].add(e.era, e.earliest); isLaterInSeries(runs[s].oldest, name) {
			runs[s].oldest = name
		}
	}
	for _, b := range issued {
		if r := runs[h.seriesOf(b)]; r != nil && h.withdraws(b) && !isLaterInSeries(r.oldest, h.claims[b.telling].Ref) &&
			r.lead(&h.eras, &h.entries[b.telling].span) == 0 {
			h.setOutOfTurn(b)
		}
	}
}

// wouldLift reports whether x is no warning, and y is a warning or a more cautious clear value, such as "restricted".
// A withdrawal lifts any clear value but the all-clear.
func (h *hearing) wouldLift(x, y bulletin) bool {
	a, b := &h.values[x.telling], &h.values[y.telling]
	if a.Sense == treaty.NoValue && b.Sense == treaty.Clear {
		return h.rule.Graded() && !h.rule.AllClear(b.Value)
	}
	return !a.Sense.Warns() && (b.Sense.Warns() || a.Sense == treaty.Clear && b.Sense == treaty.Clear && b.Compare(a) < 0)
}

// mayBeMuted reports whether an unheard entry is a bulletin, and no listing. The graver one that took it out may since have been set aside.
func (h *hearing) mayBeMuted(i int32) bool {
	edition, _ := record.EditionOf(h.claims[i].Ref)
	return h.entries[i].kind == telling && !edition.OfFeed()
}

// setOutOfTurn keeps in sight a replaced or null bulletin that may yet be its issuer's newest.
func (h *hearing) setOutOfTurn(b bulletin) {
	h.inputs[b.telling].Flags |= ArrivedLater
	h.notes[b.telling].confidence = 100
	h.speakAs(&h.notes[b.telling], b.teller)
	h.doubt(b.telling, ReasonUnheard)
}
