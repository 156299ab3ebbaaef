package charter

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"

	"entente/internal/timeline"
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

type revocations struct {
	sources map[verdict.Source]bool
	sorted  []verdict.Source
	digest  [sha256.Size]byte // of sorted
	tokens  map[string]bool
}

func (s *State) deriveRevocations() {
	r := revocations{sources: map[verdict.Source]bool{}, tokens: map[string]bool{}}
	for _, e := range slices.Concat(s.byKind[kindRevocation], s.byKind[kindTokenRevocation]) {
		for _, name := range e.body.(*revocation).Names {
			if e.Kind == kindTokenRevocation {
				r.tokens[name] = true
			} else if s.counts(e) {
				r.sources[verdict.Source{Network: e.Anchor.Network, Name: name}] = true
			}
		}
	}
	r.sorted = slices.SortedFunc(maps.Keys(r.sources), func(a, b verdict.Source) int {
		return cmp.Or(strings.Compare(a.Network, b.Network), strings.Compare(a.Name, b.Name))
	})
	names := []string{}
	for _, source := range r.sorted {
		names = append(names, source.Network, source.Name)
	}
	r.digest = sha256.Sum256(wire.MustMarshal(names))
	s.revocations = r
}

// Revoked returns every network's revoked sources, sorted.
func (s *State) Revoked() []verdict.Source { return s.sorted }

// SourceRevoked reports whether a network has revoked its source of this name.
func (s *State) SourceRevoked(network, name string) bool {
	return s.sources[verdict.Source{Network: network, Name: name}]
}

// TokenRevoked reports whether home has revoked the token with these claims.
func (s *State) TokenRevoked(c trust.Claims) bool {
	if c.Reports() {
		return s.SourceRevoked(s.Home(), c.Name)
	}
	return s.tokens[c.Name]
}

// PolicyVersion digests all that a verdict depends on besides observations: the
// rule, the treaty, the revocations and the crossings. Nothing in it says whose State it is.
func (s *State) PolicyVersion(order *timeline.Order) string {
	return s.PolicyVersionOf(verdict.RuleVersion, order)
}

// PolicyVersionOf is PolicyVersion for any version of the rule, such as the one
// that an old evidence bundle was judged under.
func (s *State) PolicyVersionOf(rule int, order *timeline.Order) string {
	crossings := order.Digest()
	sum := sha256.Sum256(wire.MustMarshal([]any{"entente policy " + strconv.Itoa(rule), s.TreatyDigest(), s.digest[:], crossings[:]}))
	return hex.EncodeToString(sum[:16])
}

// Policy returns the policy for verdicts. Compare PolicyVersion first, to keep
// the old one when nothing has changed.
func (s *State) Policy(order *timeline.Order) *verdict.Policy {
	b := verdict.Basis{Treaty: s.Treaty(), Revoked: s.Revoked(), Order: order, Version: s.PolicyVersion(order)}
	for _, d := range s.drafts {
		if d.Status == Superseded {
			b.Earlier = append(b.Earlier, d.Treaty)
		}
	}
	return verdict.NewPolicy(b)
}
