package metadata

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/platform/trust"
)

// catchUpStatement is the kind of statement by which an admitted member says that it holds all that its neighbours did.
// Its body is a digest of the other members' standing pauses and resumptions of it, its own losses, and its requests to join.
// So it is owed again after each.
const catchUpStatement = "caught-up"

// A catchUp is how an admitted member stands to the reports that came before it.
type catchUp struct {
	word     []byte   // that it must state
	stated   bool     // it has
	pausedBy []string // sorted
}

func (s *builder) deriveCatchUps() {
	if s.catchUps = nil; s.inForce == nil || len(s.inForce.admitted) == 0 {
		return
	}
	nonces, pausedBy := map[string][]string{}, map[string][]string{}
	for key, standing := range s.controls {
		for _, c := range standing {
			// The members know nothing of a pause by a partner that the newcomer had under another treaty.
			if _, named := s.inForce.names[key.network]; named && key.kind == kindPause {
				if nonces[key.partner] = append(nonces[key.partner], c.Nonce); c.Paused {
					pausedBy[key.partner] = append(pausedBy[key.partner], key.network)
				}
			}
		}
	}
	for network, words := range sharingWords(s.State) {
		for _, loss := range lossesAmong(words) {
			nonces[network] = append(nonces[network], "lost "+loss.Lost)
		}
	}
	lineage := s.lineage(s.inForce)
	for _, a := range s.applications {
		// A network's first request, if it had no treaty, has no earlier statement to outdate.
		if d := s.Draft(a.Treaty); slices.Contains(lineage, d) && a.isSigned(d.text) && (a.leaves != "" || len(a.replaces) > 0) {
			nonces[a.Anchor.Network] = append(nonces[a.Anchor.Network], fmt.Sprintf("asked %x", a.id))
		}
	}
	s.catchUps = map[string]catchUp{}
	for _, a := range s.inForce.admitted {
		name := a.Anchor.Network
		word := sha256.Sum256(wire.MustMarshal(slices.Sorted(slices.Values(nonces[name]))))
		states := func(st Statement) bool { return st.Shared && st.Network == name && bytes.Equal(st.Body, word[:]) }
		s.catchUps[name] = catchUp{word[:], slices.ContainsFunc(s.Statements(catchUpStatement), states), slices.Compact(slices.Sorted(slices.Values(pausedBy[name])))}
	}
}

// Behind reports whether an admitted member may lack reports that the others count, so that all its facts are partial.
// That is so until it has stated that it has caught up, and while some members have paused it.
func (s Admissions) Behind(network string) (behind bool, pausedBy []string) {
	a, admitted := s.catchUps[network]
	return admitted && (!a.stated || len(a.pausedBy) > 0), a.pausedBy
}

// OwedCatchUp returns the word that home is to state once it holds all that its neighbours do, or nil.
func (s Admissions) OwedCatchUp() []byte {
	if a := s.catchUps[s.Home()]; !a.stated && len(a.pausedBy) == 0 {
		return a.word
	}
	return nil
}

// NewCatchUp returns the statement of a word from OwedCatchUp.
func NewCatchUp(id *trust.Identity, word []byte) Document {
	return NewStatement(id, catchUpStatement, word, true)
}

// allBehind returns, sorted, the members that are Behind.
func (s Admissions) allBehind() (names []string) {
	for name := range s.catchUps {
		if behind, _ := s.Behind(name); behind {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
