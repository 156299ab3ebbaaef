package metadata

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/platform/trust"
)

// A site is rebuilt if it has gone on with empty disks, and has left behind the machines of a majority. Those may still run, or come back.
// Only the operator knows which of the two is the network. So a rebuilt site waits for the root to sign a takeover, or a rehearsal.

// ranAtMemo is the kind of the memo by which a store says that it has run with a whole disk. Its body is a stay.
const ranAtMemo = "ran at"

// NewRanAt returns that memo.
func (s *State) NewRanAt(id *trust.Identity, address string) Document {
	return NewStatement(id, ranAtMemo, []byte(stay(s, id.Node, address)), false)
}

// stay names a node's present time at an address. That it ran there before it moved away says nothing of the disk that is there now.
func stay(s *State, name, address string) string {
	return fmt.Sprintf("%s %d", address, arrival(s, name))
}

// arrivalOf returns the arrival that a stay names.
func arrivalOf(stay string) int {
	number, _ := strconv.Atoi(stay[strings.LastIndex(stay, " ")+1:]) // any other body names none
	return number
}

// arrival returns the number of the addresses that brought a home node to where it is, or 0.
func arrival(s *State, name string) (number int) {
	var at string
	for _, e := range movesInOrder(s) {
		a := e.body.(*addresses)
		for _, node := range a.Nodes {
			if node.Name == name && node.Address != at {
				at, number = node.Address, a.Number
			}
		}
	}
	return number
}

// movedWithoutTakeover reports whether a store has been moved to where it is, and no takeover since has it there.
func movedWithoutTakeover(s *State, node placement.Node) bool {
	takeover := s.takeover()
	return (!takeover.has(node) || takeover.Number < arrival(s, node.Name)) && len(s.FormerAddresses(node.Name)) > 0
}

// arrivalMemos returns the memos without which stores that lose their disks in place would take their site for a rebuilt one.
func arrivalMemos(s *State) map[trust.DocumentID]bool {
	memos := map[trust.DocumentID]bool{}
	if s.Moves() == 0 {
		return memos
	}
	for _, m := range s.MapsAhead() {
		for _, memo := range s.Statements(ranAtMemo) {
			if node, ok := m.Store(memo.Node); ok && !memo.Shared && string(memo.Body) == stay(s, node.Name, node.Address) && movedWithoutTakeover(s, node) {
				memos[memo.Document.ID()] = true
			}
		}
	}
	return memos
}

// RanAt reports whether a home store has signed it since it last came to that address.
func (s *State) RanAt(name, address string) bool {
	return s.HasMemo(name, ranAtMemo, stay(s, name, address))
}

// HasRun reports whether any has.
func (s *State) HasRun() bool { return len(s.Statements(ranAtMemo)) > 0 }

// HasMemo reports whether a home store has signed a memo of some kind and body.
func (s *State) HasMemo(name, kind, body string) bool {
	return slices.ContainsFunc(s.Statements(kind), func(m Statement) bool { return !m.Shared && m.Node == name && string(m.Body) == body })
}

// takeover returns the addresses of home's latest site, which are empty if it has none, or this State is not of it.
func (s *State) takeover() *addresses {
	if latest := s.latestSite(s.Home()); latest != nil {
		for _, e := range s.byKind[kindAddresses] {
			if e.ID == latest.body.(*site).needs() {
				return e.body.(*addresses)
			}
		}
	}
	return new(addresses)
}

// yetToRun returns the stores that have yet to run whole where they have been moved to, and that no takeover has there.
func yetToRun(s *State) (names []string) {
	for _, m := range s.MapsAhead() {
		for _, node := range m.Stores {
			if movedWithoutTakeover(s, node) && !s.RanAt(node.Name, node.Address) {
				names = append(names, node.Name)
			}
		}
	}
	return names
}

// LeftByMoves returns those stores, if a loss is of the disk of one.
func (s *State) LeftByMoves(l Loss) []string {
	names := yetToRun(s)
	if !slices.ContainsFunc(l.Disks, func(disk string) bool { name, _, _ := strings.Cut(disk, "/"); return slices.Contains(names, name) }) {
		return nil
	}
	return names
}

// LeftByDrain returns those of some silent stores that may still run as the network, though it goes on under a map without them.
func (s *State) LeftByDrain(silent []string, next *placement.Map) []string {
	takeover := s.takeover()
	isOfNext := !slices.ContainsFunc(next.Stores, func(node placement.Node) bool { return !takeover.has(node) })
	return slices.DeleteFunc(silent, func(name string) bool {
		return s.HasHandedOver(name) || isOfNext && !takeover.names(name)
	})
}

func (a *addresses) has(node placement.Node) bool {
	return slices.ContainsFunc(a.Nodes, func(listed placement.Node) bool { return listed.Name == node.Name && listed.Address == node.Address })
}

// SiteAfter returns the Loss.NeedsSite of a network that goes on without the machines of some stores.
func (s *State) SiteAfter(left []string) uint64 {
	areMost := func(m *placement.Map) bool {
		stayed := slices.DeleteFunc(slices.Clone(m.Stores), func(node placement.Node) bool { return slices.Contains(left, node.Name) })
		return len(stayed) < placement.Majority(len(m.Stores))
	}
	if !slices.ContainsFunc(s.MapsAhead(), areMost) {
		return 0
	}
	return s.Site(s.Home()) + 1
}

func neededSite(s *State) (number uint64) {
	for i := range s.allLosses {
		number = max(number, s.allLosses[i].NeedsSite)
	}
	return number
}

// ErrRebuilt is why a node whose State AwaitsTakeover confirms no report, and vouches for no answer.
var ErrRebuilt = errors.New("this site was rebuilt on empty disks, and the former one may still run. If this one is now the network, " +
	"run 'entente sync FOLDER --take-over'. If it is a copy, run 'entente sync FOLDER --rehearsal'")

// AwaitsTakeover reports whether this site is rebuilt, and has not been told whether it is the network.
func (s *State) AwaitsTakeover() bool {
	needed := neededSite(s)
	return needed > 0 && needed > s.Site(s.Home()) && !s.Rehearses()
}

// HasBeenPlaced reports whether a move or a takeover has named a home node.
func (s *State) HasBeenPlaced(name string) bool {
	return slices.ContainsFunc(s.byKind[kindAddresses], func(e *entry) bool { return e.body.(*addresses).names(name) })
}

func (a *addresses) names(name string) bool {
	return slices.ContainsFunc(a.Nodes, func(node placement.Node) bool { return node.Name == name })
}
