package store

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
)

// Nothing in a report says whether it was saved before its network left. So each store lists what it holds
// at the moment when it first hears of the leaving, however late that is, and the lists are put together.

const (
	// lastInventoryMemo is the kind of the memo whose body is an inventoryPart.
	lastInventoryMemo = "last inventory"

	// lastMapMemo is the kind of the memo whose body is a listedUnder.
	lastMapMemo = "last map"

	// heardWithin is how soon before its last append a store must have known its network to be a member.
	heardWithin = 5 * time.Second
)

// An inventoryPart is as much of one store's list as fits in a document.
type inventoryPart struct {
	_      struct{} `cbor:",toarray"`
	Treaty string
	Head   inventory.Head // with no time, unless the store answered for all of its partitions
	Number int
	Spans  []frontier.Span
}

// A listedUnder is the map that was in force at a store when it took its list.
type listedUnder struct {
	Treaty string
	Map    placement.ID
}

// leaving is what a store keeps in order to list its network's last reports.
type leaving struct {
	atStart  []frontier.Span           // on a disk whose documents were whole
	appended atomic.Pointer[time.Time] // when it was last given new reports
	lists    sync.Map                  // treaty -> lastList
}

// A lastList is what a store held when it heard that home had left.
type lastList struct {
	spans []frontier.Span
	taken time.Time
	era   *record.Era // the one that it was in, if it answered for all of its partitions
	under placement.ID
}

// watchLeaving follows the opening of the ledger, and precedes any call.
func (s *Store) watchLeaving() {
	if s.Board.Damage() == "" {
		s.governing.leaving.atStart = s.ownShared()
	}
	s.Board.BeforeChange(func(was, next *metadata.State) {
		if was.TreatyDigest() == next.TreatyDigest() {
			return
		}
		left := was.Partings()
		for _, p := range next.Partings() {
			if p.Leaving && !slices.Contains(left, p) && s.KnowsRevocations() == nil { // or else it may be hearing for the second time
				s.governing.leaving.lists.LoadOrStore(p.Treaty, s.listAsMember())
			}
		}
	})
	// A leaving that the folder has brought is not yet on disk. It must not get there without the list.
	for treaty := range s.governing.leaving.lists.Range {
		s.Board.Hold(s.listMemos(treaty.(string))...)
	}
}

// ownShared returns what is held of home's shared logs.
func (s *Store) ownShared() (spans []frontier.Span) {
	for _, p := range record.AllPartitions() {
		spans = append(spans, s.frontier(p, func(log frontier.Log) bool { return inventory.Own.Has(s.home, log) }).Minus(nil)...)
	}
	return spans
}

// noteAppend is called before new reports are stored. Every other way of getting home's records takes the documents first.
func (s *Store) noteAppend() {
	now := time.Now()
	s.governing.leaving.appended.Store(&now)
	if len(s.Board.State().Partners()) > 0 {
		s.lease.Refresh(now.Add(-heardWithin / 2))
	}
}

// listAsMember lists the reports that this store can tell were saved before a leaving that it is about to hear of.
func (s *Store) listAsMember() lastList {
	l := &s.governing.leaving
	list, ready := lastList{taken: time.Now(), under: s.layout().ID()}, s.Ready()
	list.spans = s.ownShared()
	// One that was paused or cut off may have been given later reports first.
	if last := l.appended.Load(); last != nil && !s.lease.CurrentSince(last.Add(-heardWithin)) || s.Board.Damage() != "" && !ready {
		return lastList{spans: l.atStart, under: list.under}
	}
	if floor, ok := s.Keeper.Floor(); ok && ready {
		list.era = &floor.Era
	}
	return list
}

// timeOfList returns a time before the list was taken, or the zero point.
func (s *Store) timeOfList(list lastList) point {
	const patience = 2 * time.Second
	ctx, cancel := context.WithDeadline(s.ctx, list.taken.Add(patience))
	defer cancel()
	if list.era == nil || ctx.Err() != nil {
		return point{}
	}
	now, err := s.Keeper.Now(ctx)
	if err != nil || now.Era != *list.era {
		return point{}
	}
	// Twice what has passed allows for any drift.
	return point{Era: now.Era, MS: now.Earliest - 2*(time.Since(list.taken).Milliseconds()+1)}
}

// noteLastInventory publishes this store's list, unless it has. One that it has lost is empty.
func (s *Store) noteLastInventory(treaty string) error {
	if s.lastLists(treaty)[s.name] != nil {
		return nil
	}
	memos := s.listMemos(treaty)
	ctx, cancel := context.WithTimeout(s.ctx, 2*callTimeout)
	defer cancel()
	return s.Board.Publish(ctx, memos...) // if that fails they are held here, and gossip spreads them
}

// listMemos returns this store's list as documents.
func (s *Store) listMemos(treaty string) (memos []metadata.Document) {
	const spansInAPart = 4096
	kept, _ := s.governing.leaving.lists.Load(treaty)
	list, _ := kept.(lastList)
	at := s.timeOfList(list)
	v := s.signOwn(at, list.spans)
	for from := 0; from <= len(v.Spans); from += spansInAPart {
		part := inventoryPart{Treaty: treaty, Head: v.Head, Number: len(memos), Spans: v.Spans[from:min(from+spansInAPart, len(v.Spans))]}
		memos = append(memos, metadata.NewStatement(s.Identity, lastInventoryMemo, wire.MustMarshal(part), false))
	}
	if len(v.Spans) > 0 || at != (point{}) {
		memos = slices.Insert(memos, 0, metadata.NewStatement(s.Identity, lastMapMemo, wire.MustMarshal(listedUnder{treaty, list.under}), false))
	}
	return memos
}

// lastMap returns the highest map under which a store listed anything, or gave a time. The stores of later ones came after the leaving.
func lastMap(state *metadata.State, treaty string) (last placement.ID) {
	for _, memo := range state.Statements(lastMapMemo) {
		if under := (listedUnder{}); !memo.Shared && wire.Unmarshal(memo.Body, &under) == nil && under.Treaty == treaty {
			last = max(last, under.Map)
		}
	}
	return cmp.Or(last, state.LatestMap().ID)
}

// signOwn returns the inventory of some of home's spans, which may overlap.
func (s *Store) signOwn(at point, spans []frontier.Span) *inventory.Inventory {
	return inventory.Sign(s.Identity, inventory.Subject{Network: s.home, Scope: inventory.Own}, at.Era, at.MS, frontier.Union(slices.Clone(spans)))
}

// lastLists returns, by store, the lists that are known whole. A store that has lost its disk may have made two.
func (s *Store) lastLists(treaty string) map[string][]*inventory.Inventory {
	type signed struct{ store, signature string }
	state, parts := s.Board.State(), map[signed][]inventoryPart{}
	for _, memo := range state.Statements(lastInventoryMemo) {
		if part := (inventoryPart{}); !memo.Shared && wire.Unmarshal(memo.Body, &part) == nil && part.Treaty == treaty {
			of := signed{memo.Node, string(part.Head.Signature)}
			parts[of] = append(parts[of], part)
		}
	}
	lists := map[string][]*inventory.Inventory{}
	for of, some := range parts {
		slices.SortFunc(some, func(a, b inventoryPart) int { return cmp.Compare(a.Number, b.Number) })
		v := &inventory.Inventory{Subject: inventory.Subject{Network: s.home, Scope: inventory.Own}, Head: some[0].Head}
		for _, part := range some {
			v.Spans = append(v.Spans, part.Spans...)
		}
		if v.Verify(state) == nil {
			lists[of.store] = append(lists[of.store], v)
		}
	}
	return lists
}

// lastInventory returns what home had saved when it left by a treaty, or nil while a store in reach has yet to say.
// It has a time only if most of the replicas of every partition gave one.
func (s *Store) lastInventory(treaty string) *inventory.Inventory {
	state, l, lists := s.Board.State(), s.layout(), s.lastLists(treaty)
	for _, node := range l.Now.Stores {
		if p := s.peer(node.Name); lists[node.Name] == nil && !p.Down() && !p.Dead() {
			return nil
		}
	}
	var spans []frontier.Span
	var at point
	timed := map[string]bool{}
	for _, name := range slices.Sorted(maps.Keys(lists)) {
		for _, v := range lists[name] {
			if spans = append(spans, v.Spans...); timeOf(v.Head) == (point{}) {
				continue
			}
			if len(timed) == 0 {
				at = timeOf(v.Head)
			}
			at, timed[name] = s.line(s.home).Shared(at, timeOf(v.Head)), true
		}
	}
	last := lastMap(state, treaty)
	for _, p := range record.AllPartitions() {
		holders, replicas := state.HeldUntil(p, last)
		silent := slices.DeleteFunc(holders, func(name string) bool {
			return timed[name] || lists[name] == nil && state.HasHandedOver(name)
		})
		if len(silent) >= placement.Majority(len(replicas)) {
			at = point{}
		}
	}
	return s.signOwn(at, spans)
}
