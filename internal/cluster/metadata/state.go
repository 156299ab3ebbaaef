package metadata

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/platform/trust"
)

// maxReasons bounds the refusals that one error spells out.
const maxReasons = 5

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

	// Each of these is derived from some kinds, and shared until they change. A part answers the questions that need nothing else.
	parties map[trust.Anchor]*party
	treaties
	layouts
	losses
	revocations
	overdrafts map[string]bool
	forkers    map[string][]string
	thefts     map[theft]bool // whether the fork is proven here
	controls   map[controlKey][]*control
	statements map[string][]Statement
	provoked   map[string]int
	sharing    *sharing.Rules
	statedMaps map[string][]mapInForce
	catchUps   map[string]catchUp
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

func (s *State) add(docs []Document, by way) (*State, error) { return addKnowing(s, s, docs, by) }

func addKnowing(s, known *State, docs []Document, by way) (*State, error) {
	refused := &refusals{offered: map[trust.DocumentID]bool{}}
	var fresh []Document
	var ids []trust.DocumentID
	for _, doc := range docs {
		if id := doc.ID(); s.held[id] == nil && !refused.offered[id] {
			refused.offered[id], fresh, ids = true, append(fresh, doc), append(ids, id)
		}
	}
	var entries []*entry
	opened, errs := reopen(known, fresh, ids)
	for i, e := range opened {
		err := errs[i]
		if err == nil && !e.Shared && (by == overLink || e.Anchor != s.home) {
			err = e.refuse(errors.New("this kind stays in its own network"))
		}
		if err != nil {
			refused.add(ids[i], err)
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
