package metadata

import (
	"errors"
	"fmt"
	"slices"

	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/platform/trust"
)

// The door is where a document first enters a network: from a link, a file or an
// operator. Whatever rests on what came earlier is decided there, once, by one
// store, which vouches for the document by holding it. The other stores then take
// its word, so they all end with the same set.

// Admit is Add for documents that no home store has vouched for. It also leaves
// out a rival of a rotation that is held, whatever a replaced root has signed
// without its successor's word, what is past a budget, and a rotation that is ErrBehind.
func (s *State) Admit(docs ...Document) (*State, error) { return s.admit(docs, atDoor) }

func (s *State) admit(docs []Document, by way) (*State, error) {
	next, refused := s.add(docs, by)
	if len(next.RefusedRosters()) > 0 || len(next.Statements(Kept)) > len(s.Statements(Kept)) {
		next, refused = next.add(docs, by) // the word that names a roster, or keeps a document, is taken after it
	}
	why := undoneBy(s, next)
	if why == nil {
		return next, refused
	}
	next, _ = s.add(slices.DeleteFunc(slices.Clone(docs), s.isNewRotation), by) // what the new root has signed is refused for the same reason
	return next, why
}

// Rotates reports whether any of docs is a rotation of home's root that is not held.
func (s *State) Rotates(docs []Document) bool { return slices.ContainsFunc(docs, s.isNewRotation) }

// NeedsMajority reports whether any of docs, once held, would outlast word that its root had been replaced, so that a store must first take
// a majority's documents. Maps, addresses and their credentials may be what restores a majority: they need it only at a store that has lost its own.
func (s *State) NeedsMajority(docs []Document, emptied bool) bool {
	return slices.ContainsFunc(docs, func(doc Document) bool {
		if s.Has(doc.ID()) {
			return false
		}
		e, err := open(doc)
		if err != nil || e.Anchor != s.home {
			return false
		}
		if e.rules().places || e.Kind == trust.KindCredential {
			return emptied
		}
		return e.rules().byRoot // stores sign a replaced key's pauses and revocations again
	})
}

func (s *State) isNewRotation(doc Document) bool {
	if s.Has(doc.ID()) {
		return false
	}
	c, err := doc.Open()
	return err == nil && c.Kind == trust.KindRotation && c.Anchor == s.home
}

// ErrBehind means that a rotation of home's root was signed in a folder that had not heard of something on which the network depends.
var ErrBehind = errors.New("the root was rotated in a folder that was behind")

// undoneBy says what a rotation that next has gained would undo, and no store could sign again.
func undoneBy(s, next *State) error {
	before, after := s.parties[s.home], next.parties[s.home]
	if before.root == after.root {
		return nil
	}
	for _, h := range s.Held() {
		if e := s.held[h.ID]; e.Anchor == s.home && before.roots[e.signer] && !before.disowns(e) && after.disowns(e) && dependsOn(s, e) {
			return fmt.Errorf("%w, and would void a document of the kind %q that is in use; "+
				"run 'entente rotate' on that folder once more, without --offline, which keeps all that the stores hold", ErrBehind, e.Kind)
		}
	}
	return nil
}

func dependsOn(s *State, e *entry) bool {
	switch b := e.body.(type) {
	case *layout, *addresses, *site:
		return true
	case *credential:
		key, _ := s.Key(s.Home(), b.Key.ID())
		return !key.Retired && slices.ContainsFunc(s.MapsAhead(), func(m *placement.Map) bool { _, ok := m.Node(b.Node); return ok })
	case *control:
		return controlKinds[e.Kind] == kindPause && !s.Paused(b.Partner) && slices.Contains(s.standing(kindPause, b.Partner), b)
	}
	return false
}

// AddShared is Admit for documents that came from another network. It also leaves
// out those that never cross a link.
func (s *State) AddShared(docs ...Document) (*State, error) { return s.admit(docs, overLink) }

// A way is how documents came.
type way int

const (
	fromHome way = iota
	atDoor
	overLink
)

// NeedsHistory reports whether a State that is behind might admit a document from
// another network that a current one would refuse to its network's harm: a
// rotation, or a document that claims to govern home.
func (s *State) NeedsHistory(doc Document) bool {
	if s.Has(doc.ID()) {
		return false
	}
	e, err := open(doc)
	return err == nil && (e.Kind == trust.KindRotation || e.Anchor == s.home && e.Governs())
}

func (s *State) unvouched(e *entry) bool { return e.way != fromHome && !s.Has(e.ID) }

// door says why a document may not enter.
func (s *builder) door(e *entry) error {
	// A partner's signature binds it for good. If a rotation could disown it, the
	// partner could keep a treaty from a member that had yet to hear.
	binding := e.Anchor != s.home && (e.Kind == kindSignature || e.Kind == kindTreaty)
	if p := s.before.parties[e.Anchor]; p != nil && p.disowns(e) && s.parties[e.Anchor].disowns(e) && !binding && !isKept(s.before, e) {
		return errDisowned
	}
	// Home's stores may have lost their disks since they said it.
	if word, ok := e.body.(*settled); ok && e.way == overLink && e.Anchor == s.home && !s.before.bearsOut(word, s.before.signed) {
		return errNotMoved
	}
	if AdmissionsOf(s.before).takesAName(e) {
		return errNameTaken
	}
	if end, ok := e.body.(*rotationEnd); ok && !agreesWith(s.before, end) {
		return errElsewhere
	}
	// A partner that holds a sharing rule of home's takes no import point until home obeys it too. Only home's root can sign one.
	if (e.Kind == kindShare || e.Kind == kindDecline) && e.Anchor == s.home {
		return nil
	}
	limit, spent := s.before.budget(e.rules()), s.spent[budgetKey{e.Anchor, e.rank}]
	// Another network's document that crosses the line is held, as the proof of its overdraft.
	why := ErrOverdraft
	if e.Anchor == s.home {
		if spent += len(e.Document); e.way == atDoor {
			why = ErrBudget
		}
	}
	if limit == 0 || spent <= limit || e.Anchor == s.home && e.rules().vital && e.way == atDoor || s.agreed(e) || s.needsRoster(e) {
		return nil
	}
	return fmt.Errorf("%w: one network's documents of this kind may take %d MiB at most", why, limit>>20)
}

var (
	errDisowned = errors.New("its key has been replaced, and the replacement does not vouch for it")
	errNotMoved = errors.New("only this network's own stores can say how far its partitions have moved")
)

// agreed reports whether a document is the first text of a treaty that home has
// signed or that leads to one, or a network's first signature or refusal of it.
// Home's own signing bounds these, so they are outside every budget.
func (s *builder) agreed(e *entry) bool {
	digest := treatyOf(e)
	repeats := func(o *entry) bool { return treatyOf(o) == digest && (o.Anchor == e.Anchor || e.Kind == kindTreaty) }
	return digest != "" && s.signedLineage()[digest] && !slices.ContainsFunc(s.byKind[e.Kind], repeats)
}

func treatyOf(e *entry) (digest string) {
	switch b := e.body.(type) {
	case *treatyText:
		return b.digest
	case *vote:
		return b.Treaty
	case *joinRequest:
		return b.Treaty
	}
	return ""
}
