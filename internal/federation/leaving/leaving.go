// Package leaving finds which reports a network had saved when it left a treaty.
//
// Nothing in a report says whether it was saved before its network left. So each store lists what it holds
// at the moment when it first hears of the leaving, however late that is, and publishes that list as documents.
// The lists are then put together. They have a time only if most replicas of every partition gave one.
package leaving

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/cluster/gossip"
	"example.org/entente/internal/cluster/lease"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/timekeeper"
	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/trust"
)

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

// A Lister is one store's part in listing its network's last reports.
type Lister struct {
	Identity *trust.Identity
	Board    *gossip.Board
	Keeper   *timekeeper.Keeper
	Peers    *peers.Table
	Lease    *lease.Holder
	Disk     host.Disk
	// Frontier returns what this store holds of a partition.
	Frontier func(record.Partition, frontier.Scope) frontier.Frontier
	// Ready reports whether this store answers for all of its partitions, and no other replica may know of more than it remembers.
	Ready func() bool
	// KnowsRevocations fails if this store may have lost documents.
	KnowsRevocations func() error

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

// Watch follows the opening of the ledger, and precedes any call.
func (l *Lister) Watch(ctx context.Context) {
	if l.Board.Damage() == "" {
		l.atStart = l.ownShared()
	}
	l.Board.BeforeChange(func(was, next *metadata.State) {
		if was.TreatyDigest() == next.TreatyDigest() {
			return
		}
		left := was.Partings()
		for _, p := range next.Partings() {
			if p.Leaving && !slices.Contains(left, p) && l.KnowsRevocations() == nil { // or else it may be hearing for the second time
				l.lists.LoadOrStore(p.Treaty, l.listAsMember())
			}
		}
	})
	// A leaving that the folder has brought is not yet on disk. It must not get there without the list.
	for treaty := range l.lists.Range {
		list, _ := l.timed(ctx, treaty.(string)) // which reads no file
		l.Board.Hold(l.listMemos(treaty.(string), list)...)
	}
}

// ownShared returns what is held of home's shared logs.
func (l *Lister) ownShared() (spans []frontier.Span) {
	for _, p := range record.AllPartitions() {
		spans = append(spans, l.Frontier(p, func(log frontier.Log) bool { return inventory.Own.Has(l.Identity.Network, log) }).Minus(nil)...)
	}
	return spans
}

// NoteAppend is called before new reports are stored. Every other way of getting home's records takes the documents first.
func (l *Lister) NoteAppend() {
	now := time.Now()
	l.appended.Store(&now)
	if len(l.Board.State().Partners()) > 0 {
		l.Lease.Refresh(now.Add(-heardWithin / 2))
	}
}

// listAsMember lists the reports that this store can tell were saved before a leaving that it is about to hear of.
func (l *Lister) listAsMember() lastList {
	list, ready := lastList{taken: time.Now(), under: l.Peers.Layout().ID()}, l.Ready()
	list.spans = l.ownShared()
	// One that was paused or cut off may have been given later reports first.
	if last := l.appended.Load(); last != nil && !l.Lease.CurrentSince(last.Add(-heardWithin)) || l.Board.Damage() != "" && !ready {
		return lastList{spans: l.atStart, under: list.under}
	}
	if floor, ok := l.Keeper.Floor(); ok && ready {
		list.era = &floor.Era
	}
	return list
}

// timeOfList returns a time before the list was taken, or the zero point.
func (l *Lister) timeOfList(ctx context.Context, list lastList) watermark.Point {
	const patience = 2 * time.Second
	ctx, cancel := context.WithDeadline(ctx, list.taken.Add(patience))
	defer cancel()
	if list.era == nil || ctx.Err() != nil {
		return watermark.Point{}
	}
	now, err := l.Keeper.Now(ctx)
	if err != nil || now.Era != *list.era {
		return watermark.Point{}
	}
	// Twice what has passed allows for any drift.
	return watermark.Point{Era: now.Era, MS: now.Earliest - 2*(time.Since(list.taken).Milliseconds()+1)}
}

// Publish publishes this store's list, unless it has. One that it has lost is empty.
func (l *Lister) Publish(ctx context.Context, treaty string) error {
	if l.lastLists(treaty)[l.Identity.Node] != nil {
		return nil
	}
	list, err := l.timed(ctx, treaty)
	if err != nil {
		return err
	}
	memos := l.listMemos(treaty, list)
	ctx, cancel := context.WithTimeout(ctx, 2*peers.CallTimeout)
	defer cancel()
	return l.Board.Publish(ctx, memos...) // if that fails they are held here, and gossip spreads them
}

// listMemos returns this store's list as documents.
func (l *Lister) listMemos(treaty string, list timedList) (memos []metadata.Document) {
	const spansInAPart = 4096
	v := l.signOwn(list.At, list.Spans)
	for from := 0; from <= len(v.Spans); from += spansInAPart {
		part := inventoryPart{Treaty: treaty, Head: v.Head, Number: len(memos), Spans: v.Spans[from:min(from+spansInAPart, len(v.Spans))]}
		memos = append(memos, metadata.NewStatement(l.Identity, lastInventoryMemo, wire.MustMarshal(part), false))
	}
	if len(v.Spans) > 0 || list.At != (watermark.Point{}) {
		memos = slices.Insert(memos, 0, metadata.NewStatement(l.Identity, lastMapMemo, wire.MustMarshal(listedUnder{treaty, list.Under}), false))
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
func (l *Lister) signOwn(at watermark.Point, spans []frontier.Span) *inventory.Inventory {
	return inventory.Sign(l.Identity, inventory.Subject{Network: l.Identity.Network, Scope: inventory.Own}, at.Era, at.MS, frontier.Union(slices.Clone(spans)))
}

// lastLists returns, by store, the lists that are known whole. A store that has lost its disk may have made two.
func (l *Lister) lastLists(treaty string) map[string][]*inventory.Inventory {
	type signed struct{ store, signature string }
	state, parts := l.Board.State(), map[signed][]inventoryPart{}
	for _, memo := range state.Statements(lastInventoryMemo) {
		if part := (inventoryPart{}); !memo.Shared && wire.Unmarshal(memo.Body, &part) == nil && part.Treaty == treaty {
			of := signed{memo.Node, string(part.Head.Signature)}
			parts[of] = append(parts[of], part)
		}
	}
	lists := map[string][]*inventory.Inventory{}
	for of, some := range parts {
		slices.SortFunc(some, func(a, b inventoryPart) int { return cmp.Compare(a.Number, b.Number) })
		v := &inventory.Inventory{Subject: inventory.Subject{Network: l.Identity.Network, Scope: inventory.Own}, Head: some[0].Head}
		for _, part := range some {
			v.Spans = append(v.Spans, part.Spans...)
		}
		if v.Verify(state) == nil {
			lists[of.store] = append(lists[of.store], v)
		}
	}
	return lists
}

// Inventory returns what home had saved when it left by a treaty, or nil while a store in reach has yet to say.
// It has a time only if most of the replicas of every partition gave one.
func (l *Lister) Inventory(treaty string) *inventory.Inventory {
	state, layout, lists := l.Board.State(), l.Peers.Layout(), l.lastLists(treaty)
	for _, node := range layout.Now.Stores {
		if p := l.Peers.Get(node.Name); lists[node.Name] == nil && !p.Down() && !p.Dead() {
			return nil
		}
	}
	var spans []frontier.Span
	var at watermark.Point
	timed := map[string]bool{}
	for _, name := range slices.Sorted(maps.Keys(lists)) {
		for _, v := range lists[name] {
			if spans = append(spans, v.Spans...); v.Head.Point() == (watermark.Point{}) {
				continue
			}
			if len(timed) == 0 {
				at = v.Head.Point()
			}
			at, timed[name] = watermark.Line{Order: l.Keeper.Order(), Origin: l.Identity.Network}.Shared(at, v.Head.Point()), true
		}
	}
	last := lastMap(state, treaty)
	for _, p := range record.AllPartitions() {
		holders, replicas := state.HeldUntil(p, last)
		silent := slices.DeleteFunc(holders, func(name string) bool {
			return timed[name] || lists[name] == nil && state.HasHandedOver(name)
		})
		if len(silent) >= placement.Majority(len(replicas)) {
			at = watermark.Point{}
		}
	}
	return l.signOwn(at, spans)
}
