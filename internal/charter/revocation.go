package charter

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"maps"
	"slices"
	"strings"

	"entente/internal/trust"
	"entente/internal/verdict"
	"entente/internal/wire"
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
	Alias string `json:"alias"`
}

func (r *homeRevocation) check() error {
	if r.Name == "" || r.Alias == "" {
		return errors.New("it lacks a name or an alias")
	}
	return nil
}

// NewHomeRevocation returns the first step of revoking a name. Disclosure gives the second.
func NewHomeRevocation(by trust.Signer, name string) Document {
	return by.Document(kindHomeRevocation, homeRevocation{name, "withheld-" + rand.Text()})
}

// Undisclosed returns, sorted, the names that are revoked at home and that partners have not been told.
func (s *State) Undisclosed() []string {
	names := slices.DeleteFunc(slices.Sorted(maps.Values(s.aliases)), func(name string) bool { return s.named[homeName{kindRevocation, name}] })
	return slices.Compact(names)
}

// Disclosure returns the revocation that a name which is revoked at home still
// needs, if any. Unless byName, that holds only its alias.
func (s *State) Disclosure(by trust.Signer, name string, byName bool) []Document {
	if byName && !s.named[homeName{kindRevocation, name}] {
		return []Document{NewRevocation(by, name)}
	}
	for alias, of := range s.aliases {
		if of == name && !s.SourceRevoked(s.Home(), name) {
			return []Document{NewRevocation(by, alias)}
		}
	}
	return nil
}

var revocationKinds = []string{kindRevocation, kindHomeRevocation, kindTokenRevocation, kindSourceRetirement}

// A homeName is a name in one of home's documents of some kind.
type homeName struct{ kind, name string }

type revocations struct {
	sources map[verdict.Source]bool
	sorted  []verdict.Source
	digest  [sha256.Size]byte // of those that every member knows
	named   map[homeName]bool
	aliases map[string]string // the name for each
}

func (s *State) deriveRevocations() {
	r := revocations{sources: map[verdict.Source]bool{}, named: map[homeName]bool{}, aliases: map[string]string{}}
	for _, e := range slices.Concat(s.byKind[kindRevocation], s.byKind[kindTokenRevocation], s.byKind[kindSourceRetirement]) {
		for _, name := range e.body.(*revocation).Names {
			if e.Anchor == s.home {
				r.named[homeName{e.Kind, name}] = true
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
		r.named[homeName{e.Kind, b.Name}], r.aliases[b.Alias] = true, max(r.aliases[b.Alias], b.Name)
		if source := (verdict.Source{Network: s.Home(), Name: b.Name}); r.named[homeName{kindRevocation, b.Alias}] && !r.sources[source] {
			r.sources[source], r.sorted = true, append(r.sorted, source)
		}
	}
	slices.SortFunc(r.sorted, compareSources)
	s.revocations = r
}

func compareSources(a, b verdict.Source) int {
	return cmp.Or(strings.Compare(a.Network, b.Network), strings.Compare(a.Name, b.Name))
}

// Revoked returns every network's revoked sources, sorted.
func (s *State) Revoked() []verdict.Source { return s.sorted }

// SourceRevoked reports whether a network has revoked its source of this name.
func (s *State) SourceRevoked(network, name string) bool {
	return s.sources[verdict.Source{Network: network, Name: name}]
}

// TokenRevoked reports whether home has revoked the token with these claims.
func (s *State) TokenRevoked(c trust.Claims) bool {
	if c.Role != trust.RoleOperator && s.named[homeName{kindHomeRevocation, c.Name}] {
		return true
	}
	if c.Reports() {
		return s.named[homeName{kindRevocation, c.Name}]
	}
	return s.named[homeName{kindTokenRevocation, c.Name}]
}

// TokenRetired reports whether home has retired the name of the token with these claims.
func (s *State) TokenRetired(c trust.Claims) bool {
	return c.Role != trust.RoleOperator && s.named[homeName{kindSourceRetirement, c.Name}]
}

// TokenEnded says why the token with these claims is no longer good: ErrRevoked or ErrRetired.
func (s *State) TokenEnded(c trust.Claims) error {
	switch {
	case s.TokenRevoked(c):
		return ErrRevoked
	case s.TokenRetired(c):
		return ErrRetired
	}
	return nil
}
