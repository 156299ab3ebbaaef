package metadata

import (
	"slices"

	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/platform/trust"
)

// The end of a rotation lists what the stores held of the replaced root. Stores that had lost documents could not list those.
// So when one comes back, from a backup or from a partner, the store that meets it adds it to the list.

// AddReturned is AddShared at a store. After a loss of documents, it also takes
// those of a replaced root of home's that its stores had countersigned, or that a thief of that root could gain nothing by.
func AddReturned(s *State, by *trust.Identity, docs ...Document) (*State, error) {
	if !lostDocuments(s) || len(s.parties[s.home].rotations) == 0 {
		return s.AddShared(docs...)
	}
	var offered []*entry
	for _, doc := range docs {
		if s.Has(doc.ID()) {
			continue
		}
		if e, err := open(doc); err == nil && e.Anchor == s.home {
			offered = append(offered, e)
		}
	}
	s, _ = s.AddShared(documentsOf(slices.DeleteFunc(slices.Clone(offered), func(e *entry) bool { return e.Kind != kindStatement }))...) // the countersignatures
	signers := countersignatures(s)
	s = takeBack(s, by, slices.DeleteFunc(unlistedOf(s, offered), func(e *entry) bool { return signers[e.ID] == nil }))
	// Each rule is weighed against those that it replaces, or a thief's would pass for harmless beside the owner's stricter one.
	for held := 0; held < len(s.held); {
		held = len(s.held)
		s = takeBack(s, by, harmless(s, slices.DeleteFunc(unlistedOf(s, offered), func(e *entry) bool { return s.Has(e.ID) || lacksReplaced(s, e) })))
	}
	return s.AddShared(docs...)
}

// takeBack lets in some entries that a rotation has left out. If it cannot, AddReturned's last step says why.
func takeBack(s *State, by trust.Signer, unlisted []*entry) *State {
	s, _ = s.Add(keepAfterAll(s, by, unlisted)...)
	s, _ = s.AddShared(documentsOf(unlisted)...)
	return s
}

func documentsOf(entries []*entry) []Document {
	docs := make([]Document, len(entries))
	for i, e := range entries {
		docs[i] = e.Document
	}
	return docs
}

// lacksReplaced reports whether an entry is a sharing rule that lets somebody have its kind, in place of a rule that is not held.
func lacksReplaced(s *State, e *entry) bool {
	rule, is := e.body.(*shareRule)
	return is && (rule.All || len(rule.With) > 0) && slices.ContainsFunc(rule.Replaces, func(nonce string) bool {
		return !slices.ContainsFunc(s.byKind[kindShare], func(o *entry) bool {
			held := o.body.(*shareRule)
			return o.Anchor == s.home && held.Kind == rule.Kind && held.Nonce == nonce
		})
	})
}

// keepRestored returns the words that let in what a backup has of a root that was replaced after it was taken.
func keepRestored(s *State, by trust.Signer, backup []Document, offered []*entry) []Document {
	unlisted := unlistedOf(s, offered)
	for _, rotation := range s.parties[s.home].rotations {
		if slices.ContainsFunc(backup, func(doc Document) bool { return slices.Equal(doc, rotation.Document) }) {
			unlisted = slices.DeleteFunc(unlisted, func(e *entry) bool { return e.signer == rotation.signer })
		}
	}
	if !lostDocuments(s) {
		unlisted = harmless(s, unlisted)
	}
	return keepAfterAll(s, by, unlisted)
}

func lostDocuments(s *State) bool {
	return slices.ContainsFunc(slices.Concat(s.Losses(), s.Suspicions()), func(l Loss) bool { return l.Documents })
}

// unlistedOf returns those of home's entries that would have lasted, had the stores held them when their root was replaced.
func unlistedOf(s *State, offered []*entry) []*entry {
	p := s.parties[s.home]
	return slices.DeleteFunc(slices.Clone(offered), func(e *entry) bool {
		replaced := slices.ContainsFunc(p.rotations, func(r *entry) bool { return r.signer == e.signer })
		return !replaced || !e.rules().lasting || !p.disowns(e)
	})
}

// harmless returns the credentials, whose keys will count as stolen, and the sharing rules that give nobody more.
// They stop at half of a budget, so that the present root can still sign.
func harmless(s *State, unlisted []*entry) (some []*entry) {
	edits, spent := map[string][]*sharing.Rule{}, map[int]int{}
	for _, e := range unlisted {
		_, isKey := e.body.(*credential)
		rule, isRule := e.body.(*shareRule)
		if spent[e.rank] += len(e.Document); !isKey && !isRule || s.spent[budgetKey{s.home, e.rank}]+spent[e.rank] > s.budget(e.rules())/2 {
			continue
		}
		if some = append(some, e); isRule {
			edits[rule.Kind] = append(edits[rule.Kind], &rule.Rule)
		}
	}
	widens := map[string]bool{}
	for kind := range edits {
		widens[kind] = s.sharing.Widens(s.Home(), kind, edits[kind])
	}
	return slices.DeleteFunc(some, func(e *entry) bool {
		rule, isRule := e.body.(*shareRule)
		return isRule && widens[rule.Kind]
	})
}

// keepAfterAll returns what the ends of their rotations would have said of some entries. A rotation with no end yet will list them itself.
func keepAfterAll(s *State, by trust.Signer, unlisted []*entry) (words []Document) {
	p := s.parties[s.home]
	for _, rotation := range p.rotations {
		var keeps []trust.DocumentID
		for _, e := range unlisted {
			if e.signer != rotation.signer {
				continue
			}
			if p.cameLate(e) {
				keeps = append(keeps, e.ID)
			}
			if !isKept(s, e) {
				words = append(words, by.Document(kindStatement, &statement{Kind: Kept, Body: e.ID[:]}))
			}
		}
		if keeps != nil {
			words = append(words, by.Document(kindRotationEnd, rotationEnd{rotation.ID, append(leftOutBy(s, rotation), keeps...)}))
		}
	}
	return words
}
