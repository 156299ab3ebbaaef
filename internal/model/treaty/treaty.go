// Package treaty reads the merge rules that every member network signs: who
// the members are, how their levels map onto shared classes, and how the
// reports on each attribute are weighed. docs/treaty.md describes the file.
package treaty

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/tomlfile"
)

// Format is the newest layout of the file. Format 2 added the vocabulary, and the checks of spelling.
// Format 3 added admission, optional, descriptive, and fresh_for = "never". Release 0.4.0 cannot read it.
const Format = 3

// Limits on a treaty. They also keep every sum in a verdict inside 63 bits.
const (
	MaxBytes       = 256 << 10
	MaxMembers     = 128
	MaxClasses     = 16
	MaxBudgetScale = 32
	MaxWeight      = 10_000
	MaxOptional    = 16
	MaxValues      = 64 // in one list of hazards or of clear values
)

// DefaultGrain is the grain of a treaty that states none.
const DefaultGrain = 64 * time.Second

// A Treaty is one version of the merge rules. It never changes once parsed.
type Treaty struct {
	Format  int `cbor:"-"` // as it states
	Version int
	Parent  string // the Digest of the version before, or "" for version 1

	Classes []Class  // lowest first; a class is named elsewhere by its index
	Members []Member // those that it names, and then any that it has been given With
	// Admission is nil if a network can join only by a new version.
	Admission *Admission `cbor:",omitempty"`

	// A report is credible if its class and confidence are at least these.
	CredibleClass      int
	CredibleConfidence int

	Grain time.Duration // stamps are rounded outward to it before reports are weighed

	// BudgetScale multiplies each member's budgets of documents. It is 0 if not stated.
	BudgetScale int

	UrgentKinds   []string
	OptionalKinds []string `cbor:",omitempty"` // a member may decline these
	Default       Rule
	Rules         map[string][]Rule // by attribute
	Issuers       []Issuer
	Mandates      []Mandate

	kinds, attributes lexicon
}

// A Class is a degree of trust that all members share.
type Class struct {
	Name   string
	Weight int64
}

// A Member is a network that signs the treaty, or is admitted under it.
type Member struct {
	Name    string
	RootKey string  // opaque here
	Levels  []Level // lowest first
	// Admitted members share one cap, and have no mandate.
	Admitted bool `cbor:",omitempty"`
}

// A Level is one of a member's own authority levels, and the class it maps to.
type Level struct {
	Name  string
	Class int
}

// Hundredths is a decimal with two places: 150 is 1.5.
type Hundredths int64

// A Rule says how the reports on one attribute are weighed.
type Rule struct {
	Kinds []string // the kinds of thing it covers; none means all others

	Window   time.Duration // how much later a report must be to set another aside
	HalfLife time.Duration
	FreshFor time.Duration // as stated, or zero, or never: see Freshness
	Margin   Hundredths    // how many times its opposition the leader must weigh
	Cap      Hundredths    // one network's class weighs at most this many times its heaviest report
	Dissent  Hundredths    // lower classes contest at this many times the leader's weight, both uncapped

	CredibleClass   int  // the treaty's, unless the attribute states its own
	AnyClassAnswers bool // a credible report of any class can end a hazard's hold
	Descriptive     bool `cbor:",omitempty"` // it is never contested or overdue

	Hazards []record.Value // most dangerous first
	Clear   []record.Value // most cautious first

	Tolerance        record.Value  // numbers this close agree
	TolerancePercent Hundredths    // and so do numbers this many percent apart
	LowIsCautious    bool          // as for a load limit; otherwise high is, as for a depth
	HazardAt         *record.Value // numbers at least this cautious are hazards
	Numeric          bool          // text that spells a number is read as that number
	Worded           bool          // its all-clears are words, so a number is unlisted

	Vocabulary

	words            map[string]Reading // Hazards and Clear, by their folded spelling
	texts            []Reading          // those of them that are texts
	outlines         uint64             // of the words; see outlineOf
	listsNumerals    bool               // some of those spell numbers
	hazardFrom       magnitude          // of HazardAt
	gravest, mildest magnitude          // of Min and Max
}

// An Issuer is an outside body whose bulletins' names start with Prefix.
type Issuer struct {
	Prefix string
	Class  int
}

// A Mandate says who may rule on some kinds of thing.
type Mandate struct {
	Kinds    []string // none means all others
	By       []string // member networks
	Together bool     // all of By must rule alike; otherwise any one may rule
	Class    int      // the least class that may rule
}

// Member returns the member of that name, or nil. A nil treaty has no members.
func (t *Treaty) Member(name string) *Member {
	if t == nil {
		return nil
	}
	for i := range t.Members {
		if t.Members[i].Name == name {
			return &t.Members[i]
		}
	}
	return nil
}

// Class returns the class that a level maps to. A nil member maps none.
func (m *Member) Class(level string) (class int, mapped bool) {
	if m == nil {
		return 0, false
	}
	for _, l := range m.Levels {
		if l.Name == level {
			return l.Class, true
		}
	}
	return 0, false
}

// LevelNames returns the member's levels, lowest first.
func (m *Member) LevelNames() []string {
	names := make([]string, len(m.Levels))
	for i, l := range m.Levels {
		names[i] = l.Name
	}
	return names
}

// Urgent reports whether a kind of thing crosses the link ahead of the rest.
func (t *Treaty) Urgent(kind string) bool {
	return t != nil && slices.Contains(t.UrgentKinds, kind)
}

// Rule returns the rule for an attribute of a kind of thing, however either is spelt.
func (t *Treaty) Rule(kind, attribute string) *Rule {
	rules, ok := t.Rules[attribute]
	if !ok {
		attribute, _ = t.SpellAttribute(attribute)
		rules = t.Rules[attribute]
	}
	rule := t.ruleAmong(rules, kind)
	// Unless the rule is the attribute's only one, another may be for this kind in another spelling.
	if len(rule.Kinds) == 0 && (len(rules) > 1 || rule == &t.Default) {
		kind, _ = t.SpellKind(kind)
		return t.ruleAmong(rules, kind)
	}
	return rule
}

func (t *Treaty) ruleAmong(rules []Rule, kind string) *Rule {
	found := &t.Default
	for i := range rules {
		if len(rules[i].Kinds) == 0 {
			found = &rules[i]
		} else if slices.Contains(rules[i].Kinds, kind) {
			return &rules[i]
		}
	}
	return found
}

// Mandate returns who may rule on a kind of thing, or nil if nobody may.
func (t *Treaty) Mandate(kind string) *Mandate {
	if t == nil {
		return nil
	}
	var found *Mandate
	for i := range t.Mandates {
		if len(t.Mandates[i].Kinds) == 0 {
			found = &t.Mandates[i]
		} else if slices.Contains(t.Mandates[i].Kinds, kind) {
			return &t.Mandates[i]
		}
	}
	return found
}

// MayRule reports whether a source at a network's level may rule on a kind of thing.
func (t *Treaty) MayRule(kind, network, level string) bool {
	mandate := t.Mandate(kind)
	class, mapped := t.Member(network).Class(level)
	return mandate != nil && mapped && class >= mandate.Class && slices.Contains(mandate.By, network)
}

// IssuerOf returns the outside body behind a bulletin, and whether the treaty
// lists it. The body is the longest listed prefix of the name, with the next
// part if a colon or slash ends that. An unlisted body has the lowest class, and
// is the name up to its last colon or slash, or else the whole name.
func (t *Treaty) IssuerOf(bulletin string) (body Issuer, listed bool) {
	for _, issuer := range t.Issuers {
		if len(issuer.Prefix) > len(body.Prefix) && strings.HasPrefix(bulletin, issuer.Prefix) {
			body = issuer
		}
	}
	if n := len(body.Prefix); n > 0 {
		return Issuer{bulletin[:n+1+strings.IndexAny(bulletin[n:], ":/")], body.Class}, true
	}
	return Issuer{Prefix: cmp.Or(bulletin[:1+strings.LastIndexAny(bulletin, ":/")], bulletin)}, false
}

// Digest returns what members sign and the next version names as its parent:
// the SHA-256, in hexadecimal, of "entente treaty 1\n" and the normal text.
func Digest(text []byte) string {
	sum := sha256.Sum256(append([]byte("entente treaty 1\n"), normal(text)...))
	return hex.EncodeToString(sum[:])
}

// normal undoes what editors and mail do to a file: it drops a byte order mark,
// turns CRLF into LF and ends the text with exactly one LF. Parse reads only
// the normal text, so files with one digest have one meaning.
func normal(text []byte) []byte {
	return append(bytes.TrimRight(tomlfile.Plain(text), "\n"), '\n')
}
