package metadata

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"maps"
	"slices"
	"strings"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/platform/trust"
)

// A revocation names sources or tokens of the network that signs it. It is for ever.
type revocation struct {
	Names []string `json:"names"`
}

func (r *revocation) check() error {
	if len(r.Names) == 0 {
		return errors.New("it names nobody")
	}
	return nil
}

// NewRevocation returns the document that shuts out sources of the signer's
// network, and takes the weight from all that they have reported.
func NewRevocation(by trust.Signer, sources ...string) Document {
	return by.Document(kindRevocation, revocation{sources})
}

// NewTokenRevocation returns the document that voids every reader's and
// operator's token with one of these names.
func NewTokenRevocation(by trust.Signer, names ...string) Document {
	return by.Document(kindTokenRevocation, revocation{names})
}

// NewSourceRetirement returns the document that ends the tokens of a name, in
// every role that can be enrolled. What it has reported keeps its weight.
func NewSourceRetirement(by trust.Signer, name string) Document {
	return by.Document(kindSourceRetirement, revocation{[]string{name}})
}

// A homeRevocation ends the tokens of a name as a retirement does, and never leaves
// home. The weight goes once a revocation names either the source or this Alias.
// The alias tells partners nothing, and keeps their policy version the same as home's.
type homeRevocation struct {
	Name  string `json:"name"`
	Alias string `json:"alias,omitempty"` // none for a reader
}

func (r *homeRevocation) check() error {
	if r.Name == "" {
		return errors.New("it names nobody")
	}
	return nil
}

// HomeRevocation returns the first step of revoking a name, which s may hold
// already. Disclosure gives the second.
func (s *revocations) HomeRevocation(by trust.Signer, name string, source bool) Document {
	for _, e := range s.atHome[name] {
		if !source || e.body.(*homeRevocation).Alias != "" {
			return e.Document
		}
	}
	r := homeRevocation{Name: name}
	if source {
		r.Alias = "withheld-" + rand.Text()
	}
	return by.Document(kindHomeRevocation, r)
}

// RevokedAtHome reports whether that first step has been taken.
func (s *revocations) RevokedAtHome(name string) bool { return len(s.atHome[name]) > 0 }

// Undisclosed returns the names that are revoked at home and that partners have not been told.
func (s *revocations) Undisclosed() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.atHome)), func(name string) bool { return s.named[homeName{kindRevocation, name}] != nil })
}

// Disclosure returns the revocation that a name which is revoked at home still
// needs, if any. Unless byName, that holds only its alias.
func (s *State) Disclosure(by trust.Signer, name string, byName bool) []Document {
	if byName && s.named[homeName{kindRevocation, name}] == nil {
		return []Document{NewRevocation(by, name)}
	}
	for _, e := range s.atHome[name] {
		if alias := e.body.(*homeRevocation).Alias; alias != "" && !s.SourceRevoked(s.Home(), name) {
			return []Document{NewRevocation(by, alias)}
		}
	}
	return nil
}

// RevocationsOf returns the disclosures of a name that are held.
func (s *revocations) RevocationsOf(name string) (docs []Document) {
	names := []string{name}
	for _, e := range s.atHome[name] {
		names = append(names, e.body.(*homeRevocation).Alias)
	}
	for _, name := range names {
		if e := s.named[homeName{kindRevocation, name}]; e != nil {
			docs = append(docs, e.Document)
		}
	}
	return docs
}

var revocationKinds = []string{kindRevocation, kindHomeRevocation, kindTokenRevocation, kindSourceRetirement, kindSignOut}

// A homeName is a name in one of home's documents of some kind.
type homeName struct{ kind, name string }

type revocations struct {
	sources  map[verdict.Source]bool
	sorted   []verdict.Source
	withheld []verdict.Source  // those that only home knows by name
	digest   [sha256.Size]byte // of those that every member knows
	named    map[homeName]*entry
	atHome   map[string][]*entry // the home revocations of each name
}

func (s *builder) deriveRevocations() {
	r := revocations{sources: map[verdict.Source]bool{}, named: map[homeName]*entry{}, atHome: map[string][]*entry{}}
	for _, e := range slices.Concat(s.byKind[kindRevocation], s.byKind[kindTokenRevocation], s.byKind[kindSourceRetirement], s.byKind[kindSignOut]) {
		for _, name := range e.body.(*revocation).Names {
			if e.Anchor == s.home {
				r.named[homeName{e.Kind, name}] = e
			}
			if e.Kind == kindRevocation && s.counts(e) && !s.overdrafts[e.Anchor.Network] {
				r.sources[verdict.Source{Network: e.Anchor.Network, Name: name}] = true
			}
		}
	}
	r.sorted = slices.SortedFunc(maps.Keys(r.sources), compareSources)
	names := []string{}
	for _, source := range r.sorted {
		names = append(names, source.Network, source.Name)
	}
	r.digest = sha256.Sum256(wire.MustMarshal(names))
	for _, e := range s.byKind[kindHomeRevocation] {
		b := e.body.(*homeRevocation)
		r.atHome[b.Name] = append(r.atHome[b.Name], e)
		if source := (verdict.Source{Network: s.Home(), Name: b.Name}); b.Alias != "" && r.named[homeName{kindRevocation, b.Alias}] != nil && !r.sources[source] {
			r.sources[source], r.sorted, r.withheld = true, append(r.sorted, source), append(r.withheld, source)
		}
	}
	slices.SortFunc(r.sorted, compareSources)
	s.revocations = r
}

func compareSources(a, b verdict.Source) int {
	return cmp.Or(strings.Compare(a.Network, b.Network), strings.Compare(a.Name, b.Name))
}

// Revoked returns every network's revoked sources, sorted.
func (s *revocations) Revoked() []verdict.Source { return s.sorted }

// RevocationsMade counts the names in each kind of home's revocations, retirements and sign-outs, however often each was signed.
func (s *revocations) RevocationsMade() int { return len(s.named) + len(s.atHome) }

// MayHaveEndedAnOperator reports whether home has rotated its root, or revoked a name that may be an operator's.
func (s *State) MayHaveEndedAnOperator() bool {
	return len(s.Rotations()) > 0 || slices.ContainsFunc(s.byKind[kindTokenRevocation], func(e *entry) bool { return e.Anchor == s.home })
}

// SourceRevoked reports whether a network has revoked its source of this name.
func (s *revocations) SourceRevoked(network, name string) bool {
	return s.sources[verdict.Source{Network: network, Name: name}]
}

// TokenRevoked reports whether home has revoked the token with these claims.
func (s *revocations) TokenRevoked(c trust.Claims) bool {
	if c.Role != trust.RoleOperator && s.RevokedAtHome(c.Name) {
		return true
	}
	if c.Reports() {
		return s.named[homeName{kindRevocation, c.Name}] != nil
	}
	return s.named[homeName{kindTokenRevocation, c.Name}] != nil
}

// TokenRetired reports whether home has retired the name of the token with these claims.
func (s *revocations) TokenRetired(c trust.Claims) bool {
	return c.Role != trust.RoleOperator && s.named[homeName{kindSourceRetirement, c.Name}] != nil
}

// TokenEnded says why the token with these claims is no longer good: ErrRevoked or ErrRetired.
func (s *revocations) TokenEnded(c trust.Claims) error {
	switch {
	case s.TokenRevoked(c):
		return ErrRevoked
	case s.TokenRetired(c):
		return ErrRetired
	}
	return nil
}
