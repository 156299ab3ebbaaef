package metadata

import (
	"math"
	"slices"

	"example.org/entente/internal/platform/trust"
)

// A retirement or a sharing rule has no date. If the stores lose their documents and the root is then replaced, one that a partner hands
// back could be the owner's from before the loss, or a thief's from after. So stores countersign those that they hold once they have met a
// majority, which a thief of the root alone cannot have them do.

// Countersigned is the kind of the statement whose body is the IDs of some such documents, end to end.
const Countersigned = "countersigned"

const (
	// countersigners is how many stores sign for one document. Some of their keys may later be retired as stolen.
	countersigners = 3
	// mostCountersigned keeps a statement well within one message.
	mostCountersigned = 500
)

// NewCountersignature returns a store's statement on some documents.
func NewCountersignature(id *trust.Identity, docs ...Document) Document {
	var body []byte
	for _, doc := range docs {
		named := doc.ID()
		body = append(body, named[:]...)
	}
	return NewStatement(id, Countersigned, body, true)
}

// countersignatures returns the names of home's stores that have signed for each document.
func countersignatures(s *State) map[trust.DocumentID][]string {
	const size = len(trust.DocumentID{})
	signers := map[trust.DocumentID][]string{}
	for _, st := range s.Statements(Countersigned) {
		for body := st.Body; len(body) >= size && st.Network == s.Home(); body = body[size:] {
			id := trust.DocumentID(body)
			signers[id] = append(signers[id], st.Node)
		}
	}
	return signers
}

// Countersign returns the statement that a store owes, if any. It must first have taken a majority's documents.
// A store that is older than all who have signed does so too, since an old folder may know no other's key.
func (s *State) Countersign(id *trust.Identity) []Document {
	if len(s.others) == 0 {
		return nil // nobody could hand anything back
	}
	signers, own := countersignatures(s), firstMapOf(s, id.Node)
	asOld := func(node string) bool { return firstMapOf(s, node) <= own }
	var owed []Document
	for _, e := range slices.Concat(s.byKind[kindRetirement], s.byKind[kindShare]) {
		if e.Anchor != s.home || s.parties[s.home].disowns(e) || len(owed) == mostCountersigned {
			continue
		}
		if signed := signers[e.ID]; !slices.Contains(signed, id.Node) && (len(signed) < countersigners || !slices.ContainsFunc(signed, asOld)) {
			owed = append(owed, e.Document)
		}
	}
	if owed == nil {
		return nil
	}
	return []Document{NewCountersignature(id, owed...)}
}

// firstMapOf returns the version of the first map that names a store.
func firstMapOf(s *State, store string) int {
	for _, m := range s.signed {
		if _, named := m.Store(store); named {
			return m.Version
		}
	}
	return math.MaxInt
}
