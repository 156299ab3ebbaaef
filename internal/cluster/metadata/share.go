package metadata

import (
	"slices"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/platform/trust"
)

type shareRule struct{ sharing.Rule }

func (r *shareRule) check() error { return r.Check() }

// NewShareRule returns the document of an edit from sharing.Rules.Next.
func NewShareRule(root *trust.Root, rule *sharing.Rule) Document {
	return root.Document(kindShare, rule)
}

// sharingStatement is the kind of statement whose body is a SharingWord.
const sharingStatement = "sharing"

// A SharingWord is what a store states about sharing. Any shows that its network's release obeys the rules.
type SharingWord struct {
	Life  frontier.Life    `cbor:",omitempty"`
	Apart sharing.Division `cbor:",omitempty"` // in the logs of that life

	Granted []sharing.Grant `cbor:",omitempty"` // by its network
	Since   watermark.Point `cbor:",omitzero"`  // from when all its stores have obeyed those

	CaughtUp []sharing.Grant `cbor:",omitempty"` // to its network
}

// Sign returns the word as a shared statement.
func (w SharingWord) Sign(id *trust.Identity) Document {
	return NewStatement(id, sharingStatement, wire.MustMarshal(w), true)
}

// Sharing returns the sharing rules of home, and of every member past or present.
func (s *State) Sharing() *sharing.Rules { return s.sharing }

// ShareRules returns their documents.
func (s *State) ShareRules() []Document {
	return s.documents(func(h Held) bool { return h.Kind == kindShare })
}

func (s *builder) deriveSharing() {
	if s.sharing = nil; len(s.byKind[kindShare]) == 0 {
		return
	}
	signed := sharing.Signed{
		Rules: map[string][]*sharing.Rule{}, Divisions: map[sharing.Writer]sharing.Division{}, Aware: map[string]bool{},
		Since: map[sharing.Grant]watermark.Point{}, CaughtUp: map[sharing.Grant]bool{},
	}
	for _, e := range s.byKind[kindShare] {
		if e.Anchor == s.home || s.counts(e) {
			signed.Rules[e.Anchor.Network] = append(signed.Rules[e.Anchor.Network], &e.body.(*shareRule).Rule)
		}
	}
	for _, st := range s.Statements(sharingStatement) {
		if word := (SharingWord{}); wire.Unmarshal(st.Body, &word) == nil {
			word.addTo(&signed, st.Network)
		}
	}
	s.sharing = sharing.New(signed)
}

// addTo takes only what a network may say of itself.
func (w SharingWord) addTo(signed *sharing.Signed, network string) {
	writer := sharing.Writer{Network: network, Life: w.Life}
	if rival, stated := signed.Divisions[writer]; stated && !slices.Equal(rival, w.Apart) {
		w.Apart = nil // so its logs may hold anything
	}
	signed.Aware[network], signed.Divisions[writer] = true, w.Apart
	for _, g := range w.Granted {
		if g.Origin == network && w.Since != (watermark.Point{}) {
			signed.Since[g] = w.Since
		}
	}
	for _, g := range w.CaughtUp {
		if g.Reader == network {
			signed.CaughtUp[g] = true
		}
	}
}
