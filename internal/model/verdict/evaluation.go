package verdict

import (
	"cmp"
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

// An evaluation takes a fact's entries through the steps that read one treaty.
type evaluation struct {
	*fact
	terms    *terms
	rule     *treaty.Rule
	rules    recentRules
	readings [128]recentReading

	precedent **Precedent // see Judge.Follow; nil if it keeps none

	grain, window int64 // in milliseconds
	tiers         int   // see row
	least, sure   int   // the credible class and confidence
	mayBar        bool  // some teller is unmapped or overdrawn
	mayList       bool  // some teller makes listings
	restores      bool  // it counts the weak revoked hazards, to see what their revocation has changed

	// By claim.
	standings []standing
	witnesses []uint32
	inputs    []Input
	notes     []note           // of the live entries
	values    []treaty.Reading // likewise, but not of plain reports that are set aside

	// Lists of live entries.
	counted  []int32 // standing, and after step 5 counted
	tellings []int32
	rulings  []int32
	doubts   []int32
	others   []int32 // those that may queue the fact without being counted
	holding  []int32 // the warnings that no report has answered

	weak         []int32 // the revoked reports and tellings of hazard that have no credible class
	untold       []int32 // the revoked, mapped tellings of no hazard
	lowered      []int32 // the bulletins that have lost their issuer's class
	lent         []int32 // those that keep it, with no credible teller
	disempowered []int32 // the rulings that only a change of treaty has ended

	floors    []int64     // see row
	deadlines []int64     // see due
	bulletins []*bulletin // and after step 4.6 those that stand
	room      []bulletin
	reports   []int32 // the claims that stood before step 4.7, if there are bulletins
	doubted   int     // how many others there were then
	list      []int32 // for the step in hand
	ballots   []ballot
	alike     bool // the ballots all have one value
	split     bool // some witness has voted for two values
	shared    []*ballot
	strengths []int64
	leading   candidate
	scale     scale

	undisputed horizon // see endInSeries

	shown    treaty.Reading
	warned   bool // step 8's value is a warning
	reasons  Reasons
	danger   bool // something that queues the fact is a hazard
	lends    bool // some bulletin has a class above its tellers'
	borrowed bool // only a lent weight has settled the fact
	pending  bool // some ruling is
	anyClear bool // step 8, or some ruling, gives a clear value
	best     int8 // the highest class that supports the value shown
}

// A note is what an evaluation makes of an entry.
type note struct {
	span               // to the grain
	issuer     int32   // a bulletin's, numbered from 1 within the fact
	confirms   int32   // a doubt's listing, or itself
	member     uint16  // the bloc's network: see terms.blocs; 0 for a bulletin
	confidence uint8   // 1 to 100
	tier       uint8   // the row of the claims that can set it aside
	voice      int8    // the class with which it warns
	credible   bool    // by that class
	reason     Reasons // for which it may queue the fact
	mayHold    bool    // step 4 has flagged it, and it holds as if it read later
	holds      bool    // it is among the holding
	retimes    bool    // a bulletin may only seem to be the newer, so it counts as fresh
	wavers     bool    // its witness has told its name with another value too
	end        uint8   // which ends of its strand it is
	named      bool    // by a ruling that settles the fact
	disordered bool    // it is of a series in which a lapsed name has been told again
	unseenEnd  bool    // it is a listing, and what follows it was made where a partner's newer list may have confirmed it
}

func (h *evaluation) begin(f *fact, t *terms) {
	h.fact, h.terms, h.rule = f, t, h.rules.of(t, f.kind, f.attribute)
	h.grain, h.window = h.policy.terms.Grain.Milliseconds(), h.rule.Window.Milliseconds()
	h.least, h.sure, h.restores = h.rule.CredibleClass, t.CredibleConfidence, false
	h.tiers = max(len(t.Classes)-h.least, 1)
	claims := f.claims
	resize(&h.inputs, len(claims))
	resize(&h.notes, len(claims))
	resize(&h.values, len(claims))
	resize(&h.standings, len(claims))
	resize(&h.witnesses, len(claims))

	all, some := t.known().of(claims, h.standings, h.witnesses)
	for i := 0; all == 0 && i < len(claims); i++ {
		h.standings[i] = t.standing(claims[i].Teller)
		some |= h.standings[i]
	}
	if len(h.policy.Forged) > 0 {
		some |= barForged(h)
	}
	h.mayBar, h.mayList = some&(isUnmapped|isOverdrawn) != 0, some&isLister != 0
}

func (h *evaluation) readValue(i int32) {
	if v := (markerRule{h}).valueOf(i); v.Kind == record.Text {
		h.values[i] = *h.read(v)
	} else {
		h.rule.ReadInto(&h.values[i], v)
	}
}

// A recentReading is what a rule made of a value.
type recentReading struct {
	rule *treaty.Rule
	of   record.Value
	treaty.Reading
}

// read returns what the rule makes of a value, which lasts until the next call. Most claims have one of a few texts.
func (h *evaluation) read(v *record.Value) *treaty.Reading {
	hint := len(v.Text)
	if v.Text != "" {
		hint += 8 * int(v.Text[0])
	}
	r := &h.readings[(hint+17*h.rules.last)%len(h.readings)]
	if r.rule != h.rule || r.of != *v {
		r.rule, r.of = h.rule, *v
		h.rule.ReadInto(&r.Reading, v)
	}
	return &r.Reading
}

// idleRoles are the roles of entries to which no later step gives another.
var idleRoles = [...]Role{
	report: RoleSetAside, telling: RoleRetelling, repeat: RoleRepeat, ruling: RoleUnauthorised,
	withdrawal: RoleWithdrawal, unheard: RoleReplaced, revoked: RoleRevoked, unreadable: RoleUnreadable, weightless: RoleDoubt, lapsed: RoleLapsed,
}

// tierOf returns the row of the claims that can set aside one of a class.
func (h *evaluation) tierOf(class int8) int { return max(int(class)-h.least, 0) }

func (h *evaluation) isCredible(class int8, confidence uint8) bool {
	return (int(class)-h.least)|(int(confidence)-h.sure) >= 0
}

func (h *evaluation) speakAs(n *note, class int8) {
	n.voice = class
	n.tier = uint8(h.tierOf(class))
	n.credible = h.isCredible(class, n.confidence)
}

// barred returns the role of an entry that cannot count because its teller is
// unmapped or overdrawn, or else undecided.
func (h *evaluation) barred(i int32) Role {
	kind, value := h.entries[i].kind, h.claims[i].Value
	switch {
	case h.standings[i]&(isOverdrawn|isUnmapped) == 0, kind == repeat || kind == revoked || kind == unreadable || kind == weightless || kind == lapsed:
		return undecided
	case h.standings[i]&isUnmapped == 0:
		return when(h.rule.Sense(value) != treaty.Hazard, RoleOverdrawn)
	case kind == ruling:
		return when(h.mandates().lastMandate(i) < 0 && value.Kind != record.Withdrawn, RoleUnmapped)
	}
	return when(kind == report || kind == telling, RoleUnmapped)
}

// anyWarns reports whether any entry could be left unanswered by this evaluation.
func (h *evaluation) anyWarns() bool {
	return slices.ContainsFunc(h.live, func(i int32) bool {
		return h.entries[i].kind == revoked || h.entries[i].kind == lapsed || h.barred(i) != undecided || h.rule.Sense(h.claims[i].Value).Warns()
	})
}

// evaluate is steps 4 to 10, short of the rank.
func (h *evaluation) evaluate(v *Verdict) {
	if h.evaluateOnLoan(v); len(h.untold) > 0 {
		h.doubtRetimed()
	}
	if h.warned = h.shown.Sense.Warns(); len(h.rulings) > 0 {
		h.applyRulings(v)
	}
	if len(h.doubts) > 0 {
		h.weighDoubts(v)
	}
	v.Status, v.Value, v.Hazard = v.Rule.Status(), h.shown.Value, h.shown.Sense == treaty.Hazard
	h.label(v)
	h.queue(v)
}

// standBulletins is step 4.7, under one loan.
func standBulletins(h *evaluation, v *Verdict, lends loan) {
	v.Rule, v.Support, v.Opposition, h.lowered, h.lent, h.lends = NoEvidence, 0, 0, h.lowered[:0], h.lent[:0], false
	for _, b := range h.bulletins {
		h.lend(b, lends)
		h.stand(b)
	}
}

// hearReports is steps 4.7 to 8.
func (h *evaluation) hearReports(v *Verdict, lends loan) {
	standBulletins(h, v, lends)
	if h.setAside(); len(h.tellings) > 1 && len(h.others) > 0 {
		h.keepFlaggedFresh()
	}
	h.weigh()
	if len(h.counted) > 0 {
		h.count(v)
	} else {
		h.hearsay(v)
	}
	h.hold(v)
}

// forget readies the live entries for another evaluation.
func (h *evaluation) forget() {
	for _, i := range h.live {
		in := &h.inputs[i]
		in.Role, in.Class, in.Weight, in.Flags = RoleSetAside, h.standings[i].class(), 0, 0
	}
}

// sort notes each live entry's time and class, and lists it for the step that takes it up.
func (h *evaluation) sort() {
	h.tellings, h.rulings, h.others, h.untold = h.tellings[:0], h.rulings[:0], h.others[:0], h.untold[:0]
	h.reasons, h.danger, h.pending, h.weak, h.doubts = 0, false, false, h.weak[:0], h.doubts[:0]
	resize(&h.counted, len(h.live))
	plain := h.note(h.counted)
	odd := h.counted[plain:]
	slices.Reverse(odd)
	h.counted = h.counted[:plain]
	for _, i := range odd {
		h.sortOdd(i)
	}
}

// note makes the notes of the live entries. It fills a list with the plain reports, and from its end with the others.
func (h *evaluation) note(list []int32) (plain int) {
	entries, end := h.entries, len(list)-1
	notes, standings := h.notes[:len(entries)], h.standings[:len(entries)]
	for _, i := range h.live {
		e, n, s := &entries[i], &notes[i], standings[i]
		*n = note{}
		n.era = e.era
		n.member = h.terms.blocs[s.member()]
		n.confidence = e.confidence
		h.speakAs(n, s.class())
		n.earliest = roundDown(e.earliest, h.grain)
		n.latest = roundUp(e.latest, h.grain)
		if e.kind == report && e.doubt == 0 && s&(isOverdrawn|isUnmapped) == 0 {
			list[plain], plain = i, plain+1
		} else {
			list[end], end = i, end-1
		}
	}
	return plain
}

// sortOdd takes an entry that is not a plain report.
func (h *evaluation) sortOdd(i int32) {
	e, n, barred := &h.entries[i], &h.notes[i], h.barred(i)
	h.readValue(i)
	h.inputs[i].Role = cmp.Or(barred, idleRoles[e.kind])
	switch {
	case barred == RoleUnmapped:
		h.doubt(i, ReasonUnmapped)
	case barred == RoleOverdrawn:
		h.doubt(i, when(int(n.voice) >= h.rule.CredibleClass, ReasonOverdrawn))
	case e.kind == report:
		h.counted = append(h.counted, i)
		h.doubt(i, when(e.doubt != 0, ReasonUnheard))
	case e.kind == telling:
		h.tellings = append(h.tellings, i)
	case e.kind == ruling:
		h.rulings = append(h.rulings, i)
	case e.kind == repeat:
		h.doubt(i, when(!e.echo, ReasonRepeatedHazard))
	case e.kind == unheard:
		h.doubt(i, when(n.voice != NoClass, ReasonUnheard))
	case e.kind == revoked:
		h.sortRevoked(i)
	case e.kind == unreadable:
		h.doubt(i, ReasonUnreadable)
	case e.kind == weightless:
		h.doubts = append(h.doubts, i)
	case e.kind == lapsed:
		markerRule{h}.sortMarker(i)
	}
}

func (h *evaluation) sortRevoked(i int32) {
	c, n := &h.claims[i], &h.notes[i]
	hazard := n.voice != NoClass && h.values[i].Sense == treaty.Hazard
	if hazard && c.Lineage == Bulletin {
		issuer, _ := h.terms.IssuerOf(c.Ref)
		h.speakAs(n, max(n.voice, int8(issuer.Class))) // as it held
	} else if n.voice != NoClass && c.Lineage == Bulletin {
		h.untold = append(h.untold, i)
	}
	switch {
	case int(n.voice) >= h.rule.CredibleClass:
		h.doubt(i, ReasonRevoked)
	case !hazard || c.Lineage != FirstHand && c.Lineage != Bulletin:
	case h.restores:
		h.inputs[i].Class, h.counted = n.voice, append(h.counted, i)
	default:
		h.weak = append(h.weak, i)
	}
}

// doubt notes a reason, if there is one, for which an entry may queue the fact.
func (h *evaluation) doubt(i int32, reason Reasons) {
	if reason != 0 {
		h.notes[i].reason, h.others = reason, append(h.others, i)
	}
}

// hearsay is the first line of step 8.
func (h *evaluation) hearsay(v *Verdict) {
	h.shown = h.rule.Read(record.Value{Kind: record.Withdrawn})
	if !h.onlyRetold() {
		return
	}
	for _, i := range h.live {
		if h.entries[i].kind == repeat {
			v.Rule = OnlyRepeats
			h.showCautious(i)
		}
	}
}

// onlyRetold reports whether no live entry is a witness's own word, a telling or a ruling.
func (f *fact) onlyRetold() bool {
	return !slices.ContainsFunc(f.live, func(i int32) bool {
		kind := f.entries[i].kind
		return kind != repeat && kind != unreadable && f.claims[i].Lineage != Doubt
	})
}

// showCautious shows the most cautious of some entries' values, if it is more so than the one shown.
func (h *evaluation) showCautious(list ...int32) {
	for _, i := range list {
		if h.values[i].Compare(&h.shown) < 0 {
			h.shown = h.values[i]
		}
	}
}

func (h *evaluation) agrees(i int32, v *treaty.Reading) bool { return h.rule.Agrees(&h.values[i], v) }
