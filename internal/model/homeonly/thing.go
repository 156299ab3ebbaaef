package homeonly

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
)

// A presence says in which lanes something occurs.
type presence struct{ home, shared bool }

func note[K comparable](in map[K]presence, key K, r *record.Record) {
	p := in[key]
	in[key] = presence{p.home || r.HomeOnly, p.shared || !r.HomeOnly}
}

func (p presence) onlyHome() bool { return p.home && !p.shared }

// A speaker is a source, one of its witnesses, or a bulletin's issuer, on one attribute.
type speaker struct{ network, source, witness, issuer, attribute string }

// A telling is of a bulletin on one attribute.
type telling struct{ bulletin, attribute string }

// A Thing is the records of one thing.
type Thing struct {
	policy *verdict.Policy
	judge  verdict.Judge
	blind  bool // see Blindly

	tellings map[telling]presence
	ids      map[record.ID]presence
	atHome   map[record.ID]bool // the ids that its home-only records would have if they were shareable
	reports  map[record.Reference]presence
	sources  map[speaker]presence
	claims   map[speaker]presence        // by claimant, withdrawals aside
	values   map[string]*Values          // by attribute
	dossiers map[speaker]dossier         // by claimant
	notices  map[speaker][]record.Record // with their withdrawals, by witness
}

// NewThing returns a thing with the records that are held of it, of any network.
func NewThing(policy *verdict.Policy, held []record.Record) *Thing {
	t := &Thing{
		policy, verdict.Judge{}, false, map[telling]presence{}, map[record.ID]presence{}, map[record.ID]bool{}, map[record.Reference]presence{},
		map[speaker]presence{}, map[speaker]presence{}, map[string]*Values{}, map[speaker]dossier{}, map[speaker][]record.Record{},
	}
	for i := range held {
		t.add(&held[i])
	}
	return t
}

// Blindly says whether the records to be admitted come from a sender who could use their lanes to test guesses at a home-only value.
func (t *Thing) Blindly(blind bool) *Thing {
	t.blind = blind
	return t
}

func (t *Thing) add(r *record.Record) {
	t.addNames(r)
	if isTelling(r) {
		note(t.tellings, telling{r.Extra.Bulletin, r.Attribute}, r)
	}
	note(t.sources, speaker{network: r.Teller.Network, source: r.Teller.Source, attribute: r.Attribute}, r)
	note(t.sources, speaker{network: r.Teller.Network, source: r.Teller.Source}, r)
	if r.Value.Kind != record.Withdrawn {
		note(t.claims, t.claimant(r), r)
		if feed, lists := feedOf(r); lists {
			note(t.claims, feed, r)
		}
	}
	t.file(r)
	if t.values[r.Attribute] == nil {
		t.values[r.Attribute] = new(Values)
	}
	t.values[r.Attribute].Add(r.Value, r.HomeOnly)
}

func (t *Thing) addNames(r *record.Record) {
	by := r.Teller
	if note(t.ids, r.ID(), r); r.HomeOnly {
		t.atHome[r.ShareableID()] = true
	}
	note(t.reports, record.Reference{Network: by.Network, Source: by.Source, Boot: by.Boot, Seq: r.Seq}, r)
}

// claimant returns whose claim a record makes or withdraws. Any teller can withdraw an issuer's bulletin.
func (t *Thing) claimant(r *record.Record) speaker {
	if isTelling(r) {
		issuer, _ := cmp.Or(t.policy.Treaty, new(treaty.Treaty)).IssuerOf(r.Extra.Bulletin)
		return speaker{issuer: issuer.Prefix, attribute: r.Attribute}
	}
	return speaker{network: r.Teller.Network, source: r.Teller.Source, witness: r.Teller.WitnessName, attribute: r.Attribute}
}

// feedOf returns the speaker for a record of an authority's own list, whose claims any of its loaders withdraws.
func feedOf(r *record.Record) (_ speaker, lists bool) {
	_, lists, _ = record.FeedOf(r.Teller)
	return speaker{network: r.Teller.Network, witness: r.Teller.Boot, issuer: r.Teller.Authority, attribute: r.Attribute}, lists && !isTelling(r)
}

// isPlan reports whether a withdrawal only says when a list's row begins, or that it no longer does. It takes back no claim.
func isPlan(r *record.Record) bool {
	feed, lists, _ := record.FeedOf(r.Teller)
	return lists && strings.Contains(feed, record.PlansMark)
}

// An Admission is what a thing makes of a record that is about to be saved.
type Admission struct {
	Kept bool // it is now marked home-only
	// Elsewhere is what it names that the thing does not have as shareable. It stays at home if one of those is home-only.
	Elsewhere []Citation
}

// Admit adds a batch's records as if each came by itself, but a marked one may be named before
// its turn. It marks as home-only those that would give a home-only one away. Those that are
// vouched for have a sender who knows that what they repeat, tell or weigh is shareable.
func (t *Thing) Admit(batch []record.Record, vouched []bool) []Admission {
	for i := range batch {
		if batch[i].HomeOnly {
			t.addNames(&batch[i])
		}
	}
	admissions := make([]Admission, len(batch))
	for i := range batch {
		// One that is already held stays as it was saved, since being home-only is part of its id.
		if r, a := &batch[i], &admissions[i]; !r.HomeOnly && !t.ids[r.ID()].shared {
			if a.Kept = t.keeps(r, vouched[i]); a.Kept {
				r.HomeOnly = true
			} else {
				a.Elsewhere = t.elsewhere(r, vouched[i])
			}
		}
		t.add(&batch[i])
	}
	return admissions
}

// keeps reports whether a record that is not held as shareable must be saved as home-only.
func (t *Thing) keeps(r *record.Record, vouched bool) bool {
	rule := t.policy.Rule(r.Thing, r.Attribute)
	if t.overtaken(r) {
		return true
	}
	references := referencesOf(r)
	switch {
	case !NeedsCheck(r):
		return false
	case t.atHome[r.ID()], slices.ContainsFunc(references, t.isHome), !vouched && t.mayRepeatASecret(r):
		return true
	case isTelling(r) && !vouched && t.tellings[telling{r.Extra.Bulletin, r.Attribute}].onlyHome():
		return true
	case r.Value.Kind == record.Withdrawn && (!vouched || !isPlan(r)) && t.withdrawsAtHome(r):
		return true
	case slices.ContainsFunc(references, isUnnamed):
		// A system that writes the picture back may be echoing any report.
		return t.values[r.Attribute].private(r.Value, rule, t.suspicion(false))
	case r.Extra == nil || r.Extra.Ruling == "":
		return false
	}
	weighed, _ := record.Weighed(r.Extra.Ruling)
	return slices.ContainsFunc(weighed, func(id record.ID) bool { return t.ids[id].home }) ||
		r.Value.Kind != record.Withdrawn && t.values[r.Attribute].private(r.Value, rule, t.suspicion(vouched))
}

// suspicion goes by no home-only value for a blind sender.
func (t *Thing) suspicion(vouched bool) suspicion {
	switch {
	case !t.blind:
		return ifSaidAtHome
	case vouched:
		return never
	}
	return always
}

// withdrawsAtHome reports whether a withdrawal takes back only home-only claims. One
// that takes back nothing is like all that its source has said on the fact. If that is nothing,
// and the treaty has no rule for the attribute, it is taken for misspelt, and is like all that the source has said of the thing.
func (t *Thing) withdrawsAtHome(r *record.Record) bool {
	if feed, lists := feedOf(r); lists && t.claims[feed] != (presence{}) {
		return t.claims[feed].onlyHome()
	} else if p, held := t.claims[t.claimant(r)]; held {
		return p.onlyHome()
	}
	by := speaker{network: r.Teller.Network, source: r.Teller.Source, attribute: r.Attribute}
	if _, held := t.sources[by]; !held && !t.listed(r.Attribute) {
		by.attribute = ""
	}
	return t.sources[by].onlyHome()
}

func (t *Thing) listed(attribute string) bool {
	if t.policy.Treaty == nil {
		return false
	}
	_, named := t.policy.Treaty.SpellAttribute(attribute)
	return named
}

// isHome reports whether a reference names a home-only report of the thing.
func (t *Thing) isHome(ref record.Reference) bool {
	if ref.ID != (record.ID{}) {
		return t.ids[ref.ID].home
	}
	return t.reports[ref].home
}

// mayRepeatASecret takes an original that has yet to arrive to be like all that its source has said on the fact.
// Nothing of the kind follows for a citation, which may be of any thing.
func (t *Thing) mayRepeatASecret(r *record.Record) bool {
	return r.Extra != nil && slices.ContainsFunc(record.References(json.RawMessage(r.Extra.Repeats)), func(ref record.Reference) bool {
		_, held := t.reports[ref]
		return ref.ID == record.ID{} && !held && t.sources[speaker{network: ref.Network, source: ref.Source, attribute: r.Attribute}].onlyHome()
	})
}

func (t *Thing) elsewhere(r *record.Record, vouched bool) []Citation {
	return slices.DeleteFunc(Citations(r, vouched), func(c Citation) bool {
		return t.ids[c.ID].shared || t.reports[record.Reference{Network: r.Teller.Network, Source: c.Source, Boot: c.Boot, Seq: c.Seq}].shared
	})
}
