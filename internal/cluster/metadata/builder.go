package metadata

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"example.org/entente/internal/platform/trust"
)

// maxWaiting bounds the bytes of documents that came before their signer's credential.
const maxWaiting = 8 << 20

// A builder makes the next State, which nobody else sees until it is finished. Only a builder changes a State.
// It first takes documents, and then derives each part whose kinds have changed.
type builder struct {
	*State
	before  *State // to which the documents were offered
	refused *refusals
}

// extend adds documents that cannot change which others count.
func (s *State) extend(entries []*entry, refused *refusals) *State {
	copied := *s
	next := builder{&copied, s, refused}
	next.held, next.byKind, next.spent = maps.Clone(s.held), maps.Clone(s.byKind), maps.Clone(s.spent)
	for name, list := range next.byKind {
		next.byKind[name] = slices.Clip(list)
	}
	next.waiting = slices.Clip(s.waiting)
	for _, e := range entries {
		next.take(e)
	}
	next.derive(func(kind string) bool { return len(next.byKind[kind]) != len(s.byKind[kind]) })
	return next.State
}

// rebuild judges every document afresh. It starts from home and takes in each
// network that home's own treaty signatures vouch for.
func (s *State) rebuild(entries []*entry, refused *refusals) *State {
	next := builder{before: s, refused: refused, State: &State{
		home: s.home, held: map[trust.DocumentID]*entry{}, byKind: map[string][]*entry{},
		spent: map[budgetKey]int{}, parties: map[trust.Anchor]*party{},
	}}
	all := slices.Concat(slices.SortedFunc(maps.Values(s.held), compareEntries), s.waiting, entries)
	byAnchor := map[trust.Anchor][]*entry{}
	for _, e := range all {
		byAnchor[e.Anchor] = append(byAnchor[e.Anchor], e)
	}
	for anchors := []trust.Anchor{s.home}; len(anchors) > 0; anchors = next.strangers() {
		for _, anchor := range anchors {
			next.takeParty(anchor, byAnchor[anchor])
		}
	}
	for _, e := range all {
		if next.parties[e.Anchor] == nil {
			next.take(e)
		}
	}
	next.deriveTreaties()
	next.derive(func(string) bool { return true })
	return next.State
}

// takeParty takes in one network: its roots, then its keys, then what they signed.
func (s *builder) takeParty(anchor trust.Anchor, entries []*entry) {
	var lost, won *entry
	if anchor == s.home {
		lost, won = s.before.outvoted(entries)
	}
	p := newParty(anchor, entries, func(e *entry) bool {
		// No store is taken at its word on a rival of home's own root. A thief of a former root
		// could pass for a store with one that had lost its documents, and so take the rest.
		return e == lost || e != won && (s.before.unvouched(e) || anchor == s.home && !s.before.Has(e.ID))
	})
	s.parties[anchor] = p
	entries = slices.Clone(entries)
	takeAll := func(which func(*entry) bool) (held []*entry) {
		entries = slices.DeleteFunc(entries, func(e *entry) bool {
			if !which(e) {
				return false
			}
			if s.take(e); s.Has(e.ID) {
				held = append(held, e)
			}
			return true
		})
		return held
	}
	// A former root's retirement of a store must not void that store's word against it.
	p.certify(takeAll(func(e *entry) bool {
		return p.roots[e.signer] && (e.Kind == trust.KindCredential || e.Kind == kindRetirement && !p.disowns(e))
	}))
	p.noteEnds(takeAll(func(e *entry) bool { return e.Kind == kindRotationEnd }))
	p.certify(takeAll(func(e *entry) bool { return p.roots[e.signer] && e.Kind == kindRetirement }))
	takeAll(func(*entry) bool { return true })
}

// take holds a document that was offered to before, keeps it waiting, or drops it.
func (s *builder) take(e *entry) {
	if s.held[e.ID] != nil {
		return
	}
	err := s.judge(e)
	if err == nil && s.before.unvouched(e) {
		err = s.door(e)
	}
	if err == nil {
		s.held[e.ID], s.byKind[e.Kind] = e, append(s.byKind[e.Kind], e)
		s.spent[budgetKey{e.Anchor, e.rank}] += len(e.Document)
		return
	}
	if !errors.Is(err, errElsewhere) {
		s.refused.add(e.ID, e.refuse(err))
	}
	if errors.Is(err, ErrUnknownKey) {
		s.waiting = append(s.waiting, e)
	}
}

func (s *builder) judge(e *entry) error {
	p := s.parties[e.Anchor]
	if p == nil {
		return fmt.Errorf("%w: no treaty that %s has signed names this network with this root key", ErrUnknownKey, s.Home())
	}
	return p.judge(e)
}

func (s *builder) derive(changed func(kind string) bool) {
	if slices.ContainsFunc([]string{kindMap, kindRoster, kindSettled, kindRepair, kindRepairStep, kindAddresses, kindSite, kindLoss}, changed) {
		s.deriveLayouts()
	}
	if changed(kindLoss) || changed(kindLossEnd) || changed(kindLossClaim) {
		s.deriveLosses()
	}
	overdrafts := s.deriveOverdrafts()
	if overdrafts || slices.ContainsFunc(revocationKinds, changed) {
		s.deriveRevocations()
	}
	if slices.ContainsFunc(slices.Collect(maps.Keys(controlKinds)), changed) {
		s.controls = standingControls(controlEntries(s.State))
	}
	if overdrafts || changed(kindStatement) || changed(kindMemo) {
		s.deriveStatements()
		s.deriveForks()
		s.deriveSpells()
		s.deriveStatedMaps()
	}
	if overdrafts || changed(kindStatement) || changed(kindShare) || changed(kindDecline) {
		s.deriveSharing()
	}
	if overdrafts || changed(kindStatement) || changed(kindPause) {
		s.deriveCatchUps()
	}
	s.trimWaiting()
	s.list = sync.OnceValue(func() []Held {
		list := make([]Held, 0, len(s.held))
		for _, e := range slices.SortedFunc(maps.Values(s.held), compareEntries) {
			list = append(list, e.Held)
		}
		return list
	})
}

// trimWaiting keeps the newest, once each. Gossip brings back any that mattered.
func (s *builder) trimWaiting() {
	var kept []*entry
	seen, size := map[trust.DocumentID]bool{}, 0
	for _, e := range slices.Backward(s.waiting) {
		if !seen[e.ID] && size+len(e.Document) <= maxWaiting {
			seen[e.ID], size, kept = true, size+len(e.Document), append(kept, e)
		}
	}
	slices.Reverse(kept)
	s.waiting = kept
}
