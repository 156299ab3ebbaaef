package metadata

import (
	"bytes"
	"cmp"
	"fmt"
	"reflect"
	"slices"

	"example.org/entente/internal/model/signon"
	"example.org/entente/internal/platform/trust"
)

// A signOn is one edition of the network's table for single sign-on. One with no table turns it off.
type signOn struct {
	// Number is given by earlier releases in place of Replaces. Of their editions, only that with the highest counts.
	Number int           `json:"number,omitempty"`
	Table  *signon.Table `json:"table,omitempty"`
	// Replaces names the editions that its author held. Two that do not know of each other are rivals.
	Replaces []trust.DocumentID `json:"replaces,omitempty"`
	// Rotated says that a rotation turned sign-on off, and no operator has.
	Rotated bool `json:"rotated,omitempty"`
}

func (s *signOn) check() error {
	if s.Table == nil {
		return nil
	}
	return s.Table.Check()
}

// standingSignOns returns the editions that none replaces.
func standingSignOns(s *State) (standing []*signOn) {
	var editions, numbered []*entry
	replaced := map[trust.DocumentID]bool{}
	for _, e := range s.byKind[kindSignOn] {
		b := e.body.(*signOn)
		if b.Number > 0 {
			numbered = append(numbered, e)
		} else {
			editions = append(editions, e)
		}
		for _, id := range b.Replaces {
			replaced[id] = true
		}
	}
	if numbered != nil {
		editions = append(editions, slices.MaxFunc(numbered, func(a, b *entry) int {
			return cmp.Or(a.body.(*signOn).Number-b.body.(*signOn).Number, bytes.Compare(b.ID[:], a.ID[:]))
		}))
	}
	for _, e := range editions {
		if !replaced[e.ID] {
			standing = append(standing, e.body.(*signOn))
		}
	}
	return standing
}

// SignOnDoubt says why sign-on is off, unless it is on or an operator has turned it off.
func SignOnDoubt(s *State) string {
	standing := standingSignOns(s)
	switch {
	case slices.ContainsFunc(standing, func(e *signOn) bool { return e.Rotated }):
		return "the root has been rotated, and the table may be a thief's, or older than one that the rotation voided"
	case slices.ContainsFunc(standing, func(e *signOn) bool { return !reflect.DeepEqual(e.Table, standing[0].Table) }):
		return "the table has been changed in two copies of the network's folder, and neither knew of the other's change"
	}
	return ""
}

// SignOn returns the table in force, or nil. It is the same pointer until the table changes.
func SignOn(s *State) *signon.Table {
	if standing := standingSignOns(s); len(standing) > 0 && SignOnDoubt(s) == "" {
		return standing[0].Table
	}
	return nil
}

func newSignOn(s *State, root *trust.Root, edition signOn) Document {
	for _, e := range s.byKind[kindSignOn] {
		edition.Replaces = append(edition.Replaces, e.ID)
	}
	return root.Document(kindSignOn, edition)
}

// NewSignOn returns the document that replaces the table in force, or with nil ends it.
func NewSignOn(s *State, root *trust.Root, table *signon.Table) Document {
	return newSignOn(s, root, signOn{Table: table})
}

// SuspendSignOn returns the document, if one is needed, by which a new root turns sign-on off until an operator signs a table again.
func SuspendSignOn(s *State, root *trust.Root) []Document {
	if SignOn(s) == nil && SignOnDoubt(s) == "" {
		return nil
	}
	return []Document{newSignOn(s, root, signOn{Rotated: true})}
}

// HasHadSignOn reports whether anybody can have signed on.
func HasHadSignOn(s *State) bool { return len(s.byKind[kindSignOn]) > 0 }

// shiftOf names the token of one sign-in.
func shiftOf(c trust.Claims) string { return fmt.Sprintf("%s\n%d %d", c.Name, c.Ends.Era, c.Ends.MS) }

// NewSignOut returns the document that ends the tokens with the name and the deadline of some claims.
func NewSignOut(by trust.Signer, c trust.Claims) Document {
	return by.Document(kindSignOut, revocation{[]string{shiftOf(c)}})
}

// SignedOut reports whether a sign-out has ended the token with these claims.
func SignedOut(s *State, c trust.Claims) bool {
	return s.named[homeName{kindSignOut, shiftOf(c)}] != nil
}
