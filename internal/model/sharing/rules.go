// Package sharing decides which of a network's logs another may have, and which kinds of fact are partial there.
// It is pure. internal/model/sharing/README.md states the rules.
//
// A network signs a [Rule] for each kind that it restricts. Each of its stores then writes in a life whose
// [Division] gives those kinds lanes of their own. [Rules.Access] is the one test of what may leave.
//
// Invariants:
//
//   - No log that may hold a withheld kind is [Given].
//   - An import point leaves out only the kinds that its holder marks as partial.
//   - A kind stays partial until an import point has passed the moment from which it was given.
package sharing

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/mvregister"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/watermark"
)

// MostKinds is how many kinds a network may restrict. It leaves a life room for those of rival edits.
const MostKinds = frontier.MostApart / 2

// KindOf returns the kind by which the rules know a thing. It is the same however the name is spelt. A rule may be signed in another form; see Rules.Spell.
func KindOf(thing string) string { return record.KindOf(record.FoldThing(thing)) }

// A Rule is one edit of who may have a network's reports of one kind.
type Rule struct {
	mvregister.Edit
	Kind string   `json:"kind"`
	All  bool     `json:"all,omitempty"` // every member, and any that joins
	With []string `json:"with,omitempty"`
}

// Check says why a rule is malformed.
func (r *Rule) Check() error {
	const longestKind = 64
	switch {
	case r.Kind == "" || len(r.Kind) > longestKind || !utf8.ValidString(r.Kind) || strings.ContainsFunc(r.Kind, func(c rune) bool { return c == '/' || unicode.IsControl(c) }):
		return fmt.Errorf("a kind is the part of an id before its slash, such as substation, and has 1 to %d bytes", longestKind)
	case r.Nonce == "" || r.All && len(r.With) > 0:
		return errors.New("it has no nonce, or is both for all and for some")
	}
	return nil
}

// A Writer is one life of one of a network's stores.
type Writer struct {
	Network string
	Life    frontier.Life
}

// Signed is all that the members' documents say of sharing.
type Signed struct {
	Rules     map[string][]*Rule // by network, with those that have been replaced
	Divisions map[Writer]Division
	Aware     map[string]bool           // the networks that have said that their release knows of rules
	Since     map[Grant]watermark.Point // from when its origin has obeyed each
	CaughtUp  map[Grant]bool            // the reader's import point has passed that time
	Outdated  []Grant                   // it had, but the reader has lost data since

	Optional Optional
	Declines map[string][]*Decline // by network, with those that have been replaced
	Networks []string              // all that are or were members
}

// A setting is what stands of one network's rules for one kind.
type setting struct {
	standing []*Rule
	all      bool
	with     []string // sorted
	ever     bool     // some edit has restricted the kind
}

func settingOf(edits []*Rule) *setting {
	restricts := func(r *Rule) bool { return !r.All }
	s := &setting{standing: mvregister.Standing(edits), all: true, ever: slices.ContainsFunc(edits, restricts)}
	for _, r := range s.standing {
		if s.all {
			s.all, s.with = r.All, slices.Compact(slices.Sorted(slices.Values(r.With)))
		} else if restricts(r) {
			s.with = slices.DeleteFunc(s.with, func(network string) bool { return !slices.Contains(r.With, network) })
		}
	}
	return s
}

// Rules is what follows from a Signed. It never changes. Nil has no rule.
type Rules struct {
	signed     Signed
	settings   map[string]map[string]*setting // by network and kind
	restricted map[string][]string            // each network's kinds, sorted
	declined   map[string][]string            // each network's kinds, sorted
	takenUp    map[string]map[string][]string // by network and kind, what stands for the end of a decline
	partial    sync.Map                       // origin and reader -> their kinds, since every read asks
}

// New returns nil if nobody has signed a rule, and no kind has been optional. It keeps the maps.
func New(signed Signed) *Rules {
	if len(signed.Rules)+len(signed.Optional.Now)+len(signed.Optional.Until) == 0 && !signed.Optional.Elsewhere {
		return nil
	}
	r := &Rules{signed: signed, settings: map[string]map[string]*setting{}, restricted: map[string][]string{}}
	for network, edits := range signed.Rules {
		byKind := map[string][]*Rule{}
		for _, e := range edits {
			byKind[e.Kind] = append(byKind[e.Kind], e)
		}
		r.settings[network] = map[string]*setting{}
		for _, kind := range slices.Sorted(maps.Keys(byKind)) {
			s := settingOf(byKind[kind])
			if r.settings[network][kind] = s; !s.all {
				r.restricted[network] = append(r.restricted[network], kind)
			}
		}
	}
	r.deriveDeclines()
	return r
}

var noRule = setting{all: true}

func (r *Rules) setting(network, kind string) *setting {
	if r == nil || r.settings[network][kind] == nil {
		return &noRule
	}
	return r.settings[network][kind]
}

// Next returns the edit that replaces a network's rule for a kind.
func (r *Rules) Next(network, kind string, all bool, with []string) *Rule {
	return &Rule{mvregister.Replace(r.setting(network, kind).standing), kind, all, slices.Compact(slices.Sorted(slices.Values(with)))}
}

// Supposing returns the rules as they would be with one more edit.
func (r *Rules) Supposing(network string, edit *Rule) *Rules {
	signed, edits := Signed{}, map[string][]*Rule{}
	if r != nil {
		signed, edits = r.signed, maps.Clone(r.signed.Rules)
	}
	signed.Rules, edits[network] = edits, append(slices.Clip(edits[network]), edit)
	return New(signed)
}

// Widens reports whether some edits of a network's rule for a kind, taken together, would name anybody whom it does not name now.
func (r *Rules) Widens(network, kind string, edits []*Rule) bool {
	now := r.setting(network, kind)
	if now.all {
		return false
	}
	held := slices.DeleteFunc(slices.Clone(r.signed.Rules[network]), func(e *Rule) bool { return e.Kind != kind })
	next := settingOf(append(held, edits...))
	return next.all || slices.ContainsFunc(next.with, func(reader string) bool { return !slices.Contains(now.with, reader) })
}

// Audience returns whom a network's rule for a kind names. Of rival edits, each must name them.
func (r *Rules) Audience(network, kind string) (all bool, with []string) {
	s := r.setting(network, kind)
	return s.all, s.with
}

// Kinds returns, sorted, those for which a network has ever signed a rule.
func (r *Rules) Kinds(network string) []string {
	if r == nil {
		return nil
	}
	return slices.Sorted(maps.Keys(r.settings[network]))
}

// Restricted returns, sorted, the kinds that a network does not give to all. The caller must not change them.
func (r *Rules) Restricted(network string) []string {
	if r == nil {
		return nil
	}
	return r.restricted[network]
}

// Aware reports whether a network is known to run a release that obeys rules.
func (r *Rules) Aware(network string) bool {
	return r != nil && (r.signed.Aware[network] || r.settings[network] != nil || network == Newcomer ||
		len(r.signed.Optional.Now)+len(r.signed.Optional.Until) > 0) // no earlier release reads such a treaty
}

// Withholds reports whether an origin keeps a kind from a reader. It does unless its rule names the
// reader, and the reader's own is as strict: the reader's rulings and repeats would give the reports away.
func (r *Rules) Withholds(origin, kind, reader string) bool {
	rule, theirs := r.setting(origin, kind), r.setting(reader, kind)
	stranger := func(network string) bool { return network != origin && !slices.Contains(rule.with, network) }
	return !rule.all && reader != origin && (stranger(reader) || theirs.all || slices.ContainsFunc(theirs.with, stranger))
}

// Withheld returns, sorted, the kinds that an origin keeps from any of some readers.
func (r *Rules) Withheld(origin string, readers ...string) (kinds []string) {
	for _, kind := range r.Restricted(origin) {
		if slices.ContainsFunc(readers, func(reader string) bool { return r.Withholds(origin, kind, reader) }) {
			kinds = append(kinds, kind)
		}
	}
	return kinds
}

// Secret reports whether any network keeps a thing's kind from any of some readers.
func (r *Rules) Secret(thing string, readers ...string) bool {
	if r == nil {
		return false
	}
	for origin, kinds := range r.restricted {
		if i := Among(kinds, thing); i >= 0 && slices.ContainsFunc(readers, func(reader string) bool { return r.Withholds(origin, kinds[i], reader) }) {
			return true
		}
	}
	return false
}

// Entrusts reports whether an origin gives a reader any kind that it restricts.
func (r *Rules) Entrusts(origin, reader string) bool {
	return len(r.Withheld(origin, reader)) < len(r.Restricted(origin))
}
