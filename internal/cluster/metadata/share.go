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
	After    []string        `cbor:",omitempty"` // the StatedLosses that came before it had

	Lost   string   `cbor:",omitempty"` // the mark of a loss, which may have taken what its network had caught up with
	Former []string `cbor:",omitempty"` // the members that had left by then, with which it cannot catch up again
}

// EndLosses returns the documents that end every open loss and suspicion, or nothing if there is none.
// The first tells every member that home must catch up again, by whatever rules it has or gets back.
func (s *State) EndLosses(id *trust.Identity, how string) []Document {
	ends := s.losses.EndLosses(id, how)
	if ends == nil {
		return nil
	}
	former := slices.DeleteFunc(slices.Clone(s.Others()), func(network string) bool { return !s.HasLeft(network) })
	return append([]Document{SharingWord{Lost: s.LossMark(), Former: former}.Sign(id)}, ends...)
}

// StatedLosses returns the marks of the losses that home has stated.
func (s *State) StatedLosses() (marks []string) {
	for _, word := range lossesAmong(sharingWords(s)[s.Home()]) {
		marks = append(marks, word.Lost)
	}
	return marks
}

func sharingWords(s *State) map[string][]SharingWord {
	byNetwork := map[string][]SharingWord{}
	for _, st := range s.Statements(sharingStatement) {
		if word := (SharingWord{}); wire.Unmarshal(st.Body, &word) == nil {
			byNetwork[st.Network] = append(byNetwork[st.Network], word)
		}
	}
	return byNetwork
}

func lossesAmong(words []SharingWord) []SharingWord {
	return slices.DeleteFunc(slices.Clone(words), func(w SharingWord) bool { return w.Lost == "" })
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

// MarksOf returns home's. Every fact is partial if the members count the reports of a former one, and cannot pass them on to home, or if home is Behind.
func MarksOf(s *State) sharing.Marks {
	home := s.Home()
	outOfReach := func(former string) bool {
		if !s.HasLeft(former) || s.signedTogether(former, home) {
			return false
		}
		holders := slices.DeleteFunc(slices.Clone(s.others), func(network string) bool { return network == former })
		return s.confined[former] || !s.sharing.Relayable(former, holders...)
	}
	if behind, _ := AdmissionsOf(s).Behind(home); behind || slices.ContainsFunc(s.others, outOfReach) {
		return s.sharing.Marks(home).AllPartial()
	}
	return s.sharing.Marks(home)
}

func (s *builder) deriveSharing() {
	optional := s.optionalKinds()
	if s.sharing = nil; len(s.byKind[kindShare])+len(optional.Now)+len(optional.Until) == 0 && !optional.Elsewhere {
		return
	}
	signed := sharing.Signed{
		Rules: map[string][]*sharing.Rule{}, Divisions: map[sharing.Writer]sharing.Division{}, Aware: map[string]bool{},
		Since: map[sharing.Grant]watermark.Point{}, CaughtUp: map[sharing.Grant]bool{},
		Optional: optional, Declines: declinesOf(s.State), Networks: s.others,
	}
	for _, e := range s.byKind[kindShare] {
		if e.Anchor == s.home || s.counts(e) {
			signed.Rules[e.Anchor.Network] = append(signed.Rules[e.Anchor.Network], &e.body.(*shareRule).Rule)
		}
	}
	for network, words := range sharingWords(s.State) {
		losses := lossesAmong(words)
		for _, word := range words {
			word.addTo(&signed, network, losses)
		}
	}
	s.sharing = sharing.New(signed)
}

// addTo takes only what a network may say of itself.
func (w SharingWord) addTo(signed *sharing.Signed, network string, losses []SharingWord) {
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
		mayHaveTaken := func(loss SharingWord) bool {
			isLegacy := g.Kind == "" // which others rely on, and which a carried file can bring again
			return !slices.Contains(w.After, loss.Lost) && (isLegacy || !slices.Contains(loss.Former, g.Origin))
		}
		if g.Reader == network && slices.ContainsFunc(losses, mayHaveTaken) {
			signed.Outdated = append(signed.Outdated, g)
		} else if g.Reader == network {
			signed.CaughtUp[g] = true
		}
	}
}
