package catalog

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.org/entente/internal/cluster/gossip"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/timekeeper"
	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
)

// A Taker signs inventories of its own network.
type Taker struct {
	Identity *trust.Identity
	Board    *gossip.Board
	Keeper   *timekeeper.Keeper
	Layout   func() peers.Layout
	// Current returns once this store has every document that was published before the call.
	Current func(context.Context) error
	// List asks one replica of each partition, after a read barrier.
	List func(context.Context, []record.Partition, inventory.Scope) ([]Listing, error)
	// ListAt asks one store for all its logs. It takes no barrier, which a full disk could not pass.
	ListAt func(ctx context.Context, store string, parts []record.Partition) (Listing, error)
	// WithMajority returns the partitions that seem to have a majority in reach.
	WithMajority func() []record.Partition
}

// A Listing is what one store holds of the partitions that it answered for.
type Listing struct {
	Store       string
	Partitions  []record.Partition
	Spans       []frontier.Span
	Copied      []frontier.Span `cbor:",omitempty"` // those of them that have copies among the others
	Unconfirmed bool            `cbor:",omitempty"` // a replica that is away may hold more
	// Creditors has, by partner, the partitions in which it may be owed a report that has yet to be saved.
	Creditors map[string][]record.Partition `cbor:",omitempty"`
}

// ToTell is Take for other networks. One that gives points through relays has notes.
func (t *Taker) ToTell(ctx context.Context, scope inventory.Scope) (*inventory.Inventory, error) {
	state := t.Board.State()
	readers := slices.DeleteFunc(slices.Clone(state.Partners()), func(partner string) bool {
		return scope == inventory.Entrusted && !state.Sharing().Entrusts(state.Home(), partner)
	})
	v, _, err := t.Take(ctx, scope, readers...)
	if scope == inventory.Shared {
		return v, err
	}
	if err != nil {
		if v, _, err = t.takeOf(ctx, scope, t.WithMajority(), readers); err != nil {
			return nil, err
		}
	}
	state = t.Board.State()
	spans := append(v.Spans, inventory.Revocations(state, v.Subject)...) //nolint:gocritic // v is not kept
	if len(state.PartnersBefore(metadata.Protocol3)) == 0 {
		spans = append(spans, inventory.Thefts(state, v.Subject)...)
	}
	return inventory.Sign(t.Identity, v.Subject, v.Head.Era, v.Head.MS, spans), nil
}

// Take signs what this network holds now, and says which stores listed it. If it is for some readers, it has only their sharing.Rules.Listing.
func (t *Taker) Take(ctx context.Context, scope inventory.Scope, readers ...string) (*inventory.Inventory, []Listing, error) {
	return t.takeOf(ctx, scope, record.AllPartitions(), readers)
}

// takeOf is Take, and is silent on all but some partitions.
func (t *Taker) takeOf(ctx context.Context, scope inventory.Scope, parts []record.Partition, readers []string) (*inventory.Inventory, []Listing, error) {
	if len(parts) == 0 {
		return nil, nil, peers.ErrNoMajority
	}
	// The order is the proof: read the clock, then meet a majority, then look.
	now, err := t.Keeper.Now(ctx)
	if err != nil {
		return nil, nil, err
	}
	listings, err := t.List(ctx, parts, scope)
	if err == nil && scope == inventory.Whole {
		listings, err = t.listAtMajorities(ctx, listings)
	}
	if err != nil {
		return nil, nil, err
	}
	if err := t.Current(ctx); err != nil {
		return nil, nil, err
	}
	rules := t.Board.State().Sharing()
	spans := inventory.Omit(t.Identity.Network, rules.Omissions(t.Identity.Network, readers...))
	for _, p := range record.AllPartitions() {
		if !slices.Contains(parts, p) {
			spans = append(spans, inventory.Silence(t.Identity.Network, p))
		}
	}
	for i := range listings {
		if len(readers) > 0 {
			spans = append(spans, listings[i].narrow(rules, t.Identity.Network, readers)...)
		}
		spans = append(spans, listings[i].Spans...)
	}
	of := inventory.Subject{Network: t.Identity.Network, Scope: scope}
	if scope == inventory.Shared { // a relay's drive may carry it on, and it then gives an import point
		spans = append(spans, inventory.Revocations(t.Board.State(), of)...)
	}
	return inventory.Sign(t.Identity, of, now.Era, now.Earliest, spans), listings, nil
}

// narrow leaves out what some readers may not be told of. It returns a Silence for each partition that then gives them no point.
func (l *Listing) narrow(rules *sharing.Rules, home string, readers []string) (silences []frontier.Span) {
	var owed []record.Partition
	for _, reader := range readers {
		owed = append(owed, l.Creditors[reader]...)
	}
	if !l.Unconfirmed && owed == nil && !slices.ContainsFunc(l.Spans, func(span frontier.Span) bool { return rules.Access(span.Log, readers...) != sharing.Given }) {
		return nil
	}
	held, copied := inventory.ByPartition(l.Spans), inventory.ByPartition(l.Copied)
	l.Spans = nil
	for _, p := range l.Partitions {
		listed, whole := rules.Listing(home, frontier.Of(held[p]), func() frontier.Frontier { return frontier.Of(copied[p]) }, readers...)
		// Their origin would otherwise take home to lack them, and copy them for it.
		imported := frontier.Of(held[p]).Only(func(log frontier.Log) bool { return log.Origin != home && rules.MayName(log, readers...) })
		if l.Spans = append(l.Spans, listed.Plus(imported.Spans()...).Spans()...); !whole || l.Unconfirmed || slices.Contains(owed, p) {
			silences = append(silences, inventory.Silence(home, p))
		}
	}
	return silences
}

// listAtMajorities adds listings of every log until a majority of each partition's replicas have given one, since the
// barrier covers only what was saved at home. Each span is left in the first listing that has it.
func (t *Taker) listAtMajorities(ctx context.Context, listings []Listing) ([]Listing, error) {
	const patience = 20 * time.Second
	for turn, start := 0, time.Now(); ; turn++ {
		l := t.Layout()
		var silent [record.Partitions][]string
		for p := range silent {
			silent[p] = slices.Clone(l.Now.Replicas(record.Partition(p)))
		}
		for _, heard := range listings {
			for _, p := range heard.Partitions {
				silent[p] = slices.DeleteFunc(silent[p], func(name string) bool { return name == heard.Store })
			}
		}
		short := record.PartitionsWhere(func(p record.Partition) bool {
			return len(l.Now.Replicas(p))-len(silent[p]) < placement.Majority(len(l.Now.Replicas(p)))
		})
		if len(short) == 0 {
			break
		}
		if turn > 0 && (time.Since(start) > patience || !host.Sleep(ctx, 100*time.Millisecond)) {
			return nil, fmt.Errorf("%w: a majority of the replicas of partition %d did not say what they have imported", rpc.ErrUnavailable, short[0])
		}
		shares := map[string][]record.Partition{}
		for _, p := range short {
			name := silent[p][turn%len(silent[p])]
			shares[name] = append(shares[name], p)
		}
		for name, parts := range shares {
			if held, err := t.ListAt(ctx, name, parts); err == nil {
				// The first listings have all that is saved at home, and this one may have what never will be.
				held.Spans = slices.DeleteFunc(held.Spans, func(span frontier.Span) bool { return span.Log.Origin == t.Identity.Network })
				listings = append(listings, held)
			}
		}
	}
	listed := inventory.Held{}
	for i := range listings {
		listings[i].Spans = listed.Lacks(listings[i].Spans)
		listed.Add(listings[i].Spans...)
	}
	return listings, nil
}
