package metadata

import (
	"encoding/hex"
	"errors"
	"slices"

	"example.org/entente/internal/platform/trust"
)

// A rehearsal is a copy of the network that has all of its keys. Only the root's word tells the two apart. That word is a document of
// addresses that names no node, and so neither crosses a link nor comes with a restore. A takeover that names it ends it.

// NewRehearsal returns the root's word that the nodes which hold it are a copy of the network.
func (s *State) NewRehearsal(root *trust.Root) Document {
	if standing := standingRehearsals(s); len(standing) > 0 {
		return standing[len(standing)-1].Document
	}
	return s.NewAddresses(root, nil)
}

// Rehearses reports whether that word stands.
func (s *State) Rehearses() bool { return len(standingRehearsals(s)) > 0 }

// LastRehearsal names the word that stands, or else the last that was ended. It is "" if there has been none.
func LastRehearsal(s *State) string {
	words := standingRehearsals(s)
	if len(words) == 0 {
		words = rehearsals(s)
	}
	if len(words) == 0 {
		return ""
	}
	return hex.EncodeToString(words[len(words)-1].ID[:])
}

func rehearsals(s *State) []*entry {
	return slices.DeleteFunc(movesInOrder(s), func(e *entry) bool { return len(e.body.(*addresses).Nodes) > 0 })
}

func standingRehearsals(s *State) []*entry {
	return slices.DeleteFunc(rehearsals(s), func(word *entry) bool {
		return slices.ContainsFunc(s.byKind[kindAddresses], func(e *entry) bool { return slices.Contains(e.body.(*addresses).Ends, word.ID) })
	})
}

// MayBeACopy reports whether a store's site has yet to show that it is the network: it is rebuilt, or most of its stores have been
// moved and have not run whole since. Only such a store can be told, while it runs, that it is of a rehearsal.
func MayBeACopy(s *State) bool {
	return s.AwaitsTakeover() || s.SiteAfter(yetToRun(s)) > 0
}

// GatewaysLeftBehind returns the addresses of the gateways that have stayed where the network last ran, while the site of a node that has been moved MayBeACopy.
// They may serve the real network, whose stores would stand down if a gateway told them of the move.
func GatewaysLeftBehind(s *State, node string) (addresses []string) {
	if arrival(s, node) == 0 || !MayBeACopy(s) {
		return nil
	}
	ran := lastRun(s)
	for _, m := range s.MapsAhead() {
		for _, gateway := range m.Gateways {
			if arrival(s, gateway.Name) <= ran {
				addresses = append(addresses, gateway.Address)
			}
		}
	}
	return addresses
}

// lastRun returns the number of the last addresses at which the network is known to have run.
func lastRun(s *State) int {
	number := s.takeover().Number
	for _, memo := range s.Statements(ranAtMemo) {
		number = max(number, arrivalOf(string(memo.Body)))
	}
	return number
}

// ErrOfRehearsal is why CheckNotDrawnIn fails.
var ErrOfRehearsal = errors.New("this would make a rehearsal of a store that may be of the real network. " +
	"Give the copy its machines with 'entente node move --offline --rehearsal', start them from its folders, and call only them")

// CheckNotDrawnIn fails if some documents would make a rehearsal of a running store that is not known to be of one.
func CheckNotDrawnIn(running *State, docs []Document) error {
	if next, _ := running.Admit(docs...); next.Rehearses() && !running.Rehearses() && !MayBeACopy(running) {
		return ErrOfRehearsal
	}
	return nil
}
