package metadata

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"

	"example.org/entente/internal/platform/trust"
)

const (
	// maxWaiting bounds the bytes of documents that came before their signer's credential.
	maxWaiting = 8 << 20
	// maxReasons bounds the refusals that one error spells out.
	maxReasons = 5
)

// A State is a set of documents, and what follows from them for one network.
// It never changes, and is safe for concurrent use.
//
// What follows is a function of the set, whatever the order in which it grew.
// Which documents join the set is decided at the door; see Admit.
type State struct {
	home    trust.Anchor
	held    map[trust.DocumentID]*entry
	byKind  map[string][]*entry
	spent   map[budgetKey]int
	waiting []*entry // oldest first
	list    func() []Held

	// Each of these is derived from some kinds, and shared until they change.
	parties map[trust.Anchor]*party
	treaties
	layouts
	losses
	revocations
	overdrafts map[string]bool
	forkers    map[string][]string
	controls   map[controlKey][]*control
	statements map[string][]Statement
	provoked   map[string]int
	statedMaps map[string][]mapInForce
	spells
}

// Build returns the State of the network with this anchor. It needs nothing but
// the documents, so evidence can be checked offline. The error is as for Add.
func Build(home trust.Anchor, docs ...Document) (*State, error) {
	empty := &State{home: home}
	return empty.rebuild(nil, &refusals{}).Add(docs...)
}

// Add returns the State that also holds docs; s itself if none is new. They
// must come from home: its root, its stores or their disks. The State is usable
// even when there is an error, which tells of the documents that were left out.
// One whose signer is not known yet is kept aside, to count as soon as it can;
// the error is ErrUnknownKey if nothing worse happened.
func (s *State) Add(docs ...Document) (*State, error) { return s.add(docs, fromHome) }

func (s *State) add(docs []Document, by way) (*State, error) {
	refused := &refusals{offered: map[trust.DocumentID]bool{}}
	var fresh []Document
	for _, doc := range docs {
		if id := doc.ID(); s.held[id] == nil && !refused.offered[id] {
			refused.offered[id], fresh = true, append(fresh, doc)
		}
	}
	var entries []*entry
	opened, errs := openAll(fresh)
	for i, e := range opened {
		err := errs[i]
		if err == nil && !e.Shared && (by == overLink || e.Anchor != s.home) {
			err = e.refuse(errors.New("this kind stays in its own network"))
		}
		if err != nil {
			refused.add(fresh[i].ID(), err)
			continue
		}
		e.way = by
		entries = append(entries, e)
	}
	if len(entries) == 0 {
		return s, refused.err()
	}
	slices.SortFunc(entries, compareEntries)
	var next *State
	if entries[0].rules().founding {
		next = s.rebuild(entries, refused)
	} else {
		next = s.extend(entries, refused)
	}
	return next, refused.err()
}

// openAll is open for each document. A start checks the signatures of thousands, so it uses every core.
func openAll(docs []Document) ([]*entry, []error) {
	const worthACore = 32
	entries, errs := make([]*entry, len(docs)), make([]error, len(docs))
	workers := min(1+len(docs)/worthACore, runtime.GOMAXPROCS(0))
	work := func(first int) {
		for i := first; i < len(docs); i += workers {
			entries[i], errs[i] = open(docs[i])
		}
	}
	var others sync.WaitGroup
	for first := 1; first < workers; first++ {
		others.Go(func() { work(first) })
	}
	work(0)
	others.Wait()
	return entries, errs
}

func compareEntries(a, b *entry) int { return cmp.Or(a.rank-b.rank, bytes.Compare(a.ID[:], b.ID[:])) }

// extend adds documents that cannot change which others count.
func (s *State) extend(entries []*entry, refused *refusals) *State {
	next := *s
	next.held, next.byKind, next.spent = maps.Clone(s.held), maps.Clone(s.byKind), maps.Clone(s.spent)
	for name, list := range next.byKind {
		next.byKind[name] = slices.Clip(list)
	}
	next.waiting = slices.Clip(s.waiting)
	for _, e := range entries {
		next.take(e, s, refused)
	}
	next.derive(func(kind string) bool { return len(next.byKind[kind]) != len(s.byKind[kind]) })
	return &next
}

// rebuild judges every document afresh. It starts from home and takes in each
// network that home's own treaty signatures vouch for.
func (s *State) rebuild(entries []*entry, refused *refusals) *State {
	next := &State{
		home: s.home, held: map[trust.DocumentID]*entry{}, byKind: map[string][]*entry{},
		spent: map[budgetKey]int{}, parties: map[trust.Anchor]*party{},
	}
	all := slices.Concat(slices.SortedFunc(maps.Values(s.held), compareEntries), s.waiting, entries)
	byAnchor := map[trust.Anchor][]*entry{}
	for _, e := range all {
		byAnchor[e.Anchor] = append(byAnchor[e.Anchor], e)
	}
	for anchors := []trust.Anchor{s.home}; len(anchors) > 0; anchors = next.strangers() {
		for _, anchor := range anchors {
			next.takeParty(anchor, byAnchor[anchor], s, refused)
		}
	}
	for _, e := range all {
		if next.parties[e.Anchor] == nil {
			next.take(e, s, refused)
		}
	}
	next.deriveTreaties()
	next.derive(func(string) bool { return true })
	return next
}

// takeParty takes in one network: its roots, then its keys, then what they signed.
func (s *State) takeParty(anchor trust.Anchor, entries []*entry, before *State, refused *refusals) {
	p := newParty(anchor, entries, func(e *entry) bool {
		// No store is taken at its word on a rival of home's own root. A thief of a former root
		// could pass for a store with one that had lost its documents, and so take the rest.
		return before.unvouched(e) || anchor == s.home && !before.Has(e.ID)
	})
	s.parties[anchor] = p
	certifies := func(e *entry) bool {
		return p.roots[e.signer] && (e.Kind == trust.KindCredential || e.Kind == kindRetirement)
	}
	var keys []*entry
	for _, e := range entries {
		if certifies(e) {
			if s.take(e, before, refused); s.Has(e.ID) {
				keys = append(keys, e)
			}
		}
	}
	p.certify(keys)
	for _, e := range entries {
		if !certifies(e) {
			s.take(e, before, refused)
		}
	}
}

// take holds a document that was offered to before, keeps it waiting, or drops it.
func (s *State) take(e *entry, before *State, refused *refusals) {
	if s.held[e.ID] != nil {
		return
	}
	err := s.judge(e)
	if err == nil && before.unvouched(e) {
		err = s.door(e, before)
	}
	if err == nil {
		s.held[e.ID], s.byKind[e.Kind] = e, append(s.byKind[e.Kind], e)
		s.spent[budgetKey{e.Anchor, e.rank}] += len(e.Document)
		return
	}
	refused.add(e.ID, e.refuse(err))
	if errors.Is(err, ErrUnknownKey) {
		s.waiting = append(s.waiting, e)
	}
}

func (s *State) judge(e *entry) error {
	p := s.parties[e.Anchor]
	if p == nil {
		return fmt.Errorf("%w: no treaty that %s has signed names this network with this root key", ErrUnknownKey, s.Home())
	}
	return p.judge(e)
}

func (s *State) derive(changed func(kind string) bool) {
	if changed(kindMap) || changed(kindRoster) || changed(kindSettled) || changed(kindRepair) || changed(kindRepairStep) || changed(kindAddresses) {
		s.deriveLayouts()
	}
	if changed(kindLoss) || changed(kindLossEnd) {
		s.deriveLosses()
	}
	overdrafts := s.deriveOverdrafts()
	if overdrafts || slices.ContainsFunc(revocationKinds, changed) {
		s.deriveRevocations()
	}
	if slices.ContainsFunc(slices.Collect(maps.Keys(controlKinds)), changed) {
		s.controls = standingControls(s.controlEntries())
	}
	if overdrafts || changed(kindStatement) || changed(kindMemo) {
		s.deriveStatements()
		s.deriveForks()
		s.deriveSpells()
		s.deriveStatedMaps()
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
func (s *State) trimWaiting() {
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

// refusals gathers why documents were left out, for those just offered.
type refusals struct {
	offered map[trust.DocumentID]bool
	reasons []error
}

func (r *refusals) add(id trust.DocumentID, err error) {
	if r.offered[id] {
		r.offered[id], r.reasons = false, append(r.reasons, err)
	}
}

func (r *refusals) err() error {
	// Each of these must mean that nothing worse is wrong.
	for _, milder := range []error{ErrUnknownKey, ErrOverdraft} {
		if worse := slices.DeleteFunc(slices.Clone(r.reasons), func(err error) bool { return errors.Is(err, milder) }); len(worse) > 0 {
			r.reasons = worse
		}
	}
	if more := len(r.reasons) - maxReasons; more > 0 {
		return errors.Join(append(r.reasons[:maxReasons], fmt.Errorf("and %d more documents", more))...)
	}
	return errors.Join(r.reasons...)
}

// Home returns the name of the network whose State this is.
func (s *State) Home() string { return s.home.Network }

// Anchor returns the home network's pinned first root key.
func (s *State) Anchor() trust.Anchor { return s.home }

// Has reports whether the document is held.
func (s *State) Has(id trust.DocumentID) bool { return s.held[id] != nil }

// Held lists the documents, those that others depend on first. The caller must
// not change the slice.
func (s *State) Held() []Held { return s.list() }

// Documents returns every document, home-only ones included.
func (s *State) Documents() []Document { return s.documents(func(Held) bool { return true }) }

// SharedDocuments returns the documents that another network may see.
func (s *State) SharedDocuments() []Document {
	return s.documents(func(h Held) bool { return h.Shared })
}

// Since returns the documents that s holds and old does not.
func (s *State) Since(old *State) []Held {
	var added []*entry
	for id, e := range s.held {
		if !old.Has(id) {
			added = append(added, e)
		}
	}
	slices.SortFunc(added, compareEntries)
	list := make([]Held, len(added))
	for i, e := range added {
		list[i] = e.Held
	}
	return list
}

// Voided returns the documents that s holds and next, which was made from it, does not.
func (s *State) Voided(next *State) []Document {
	// Only a rebuilding makes new parties, and nothing else voids.
	if s.parties[s.home] == next.parties[s.home] {
		return nil
	}
	return s.documents(func(h Held) bool { return !next.Has(h.ID) })
}

func (s *State) documents(wanted func(Held) bool) []Document {
	var docs []Document
	for _, h := range s.Held() {
		if wanted(h) {
			docs = append(docs, h.Document)
		}
	}
	return docs
}
