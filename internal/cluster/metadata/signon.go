package metadata

import (
	"bytes"
	"fmt"

	"example.org/entente/internal/model/signon"
	"example.org/entente/internal/platform/trust"
)

// A signOn is one edition of the network's table for single sign-on. The highest number counts, and one with no table turns it off.
type signOn struct {
	Number int           `json:"number"`
	Table  *signon.Table `json:"table,omitempty"`
}

func (s *signOn) check() error {
	if s.Table == nil {
		return nil
	}
	return s.Table.Check()
}

func lastSignOn(s *State) (last signOn) {
	var id trust.DocumentID
	for _, e := range s.byKind[kindSignOn] {
		if b := e.body.(*signOn); e.Anchor == s.home && (b.Number > last.Number || b.Number == last.Number && bytes.Compare(e.ID[:], id[:]) < 0) {
			last, id = *b, e.ID
		}
	}
	return last
}

// SignOn returns the table in force, or nil. It is the same pointer until the table changes.
func SignOn(s *State) *signon.Table { return lastSignOn(s).Table }

// NewSignOn returns the document that replaces the table in force, or with nil ends it.
func NewSignOn(s *State, root *trust.Root, table *signon.Table) Document {
	return root.Document(kindSignOn, signOn{lastSignOn(s).Number + 1, table})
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
