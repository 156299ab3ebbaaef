package fleet

import (
	"context"
	"fmt"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/testkit/drill/check"
	"example.org/entente/internal/testkit/storm"
)

// An Assignment is one process's part of the check: every Count-th partition of
// one network, from the Index-th.
type Assignment struct {
	Share
	World  *World
	Treaty []byte
	Sample int // how many things to draw for the model
	Polls  []Poll
}

// A Poll is what a network said of some things, at a moment in the merge.
type Poll struct {
	Glimpses []check.Glimpse
	Orders   []timeline.Evidence // just before and after
}

// glimpses returns those of each partition, by thing.
func (a Assignment) glimpses() (of [record.Partitions]map[string][]check.Glimpse) {
	for p := range of {
		of[p] = map[string][]check.Glimpse{}
	}
	for _, poll := range a.Polls {
		var orders []check.Order
		for _, evidence := range poll.Orders {
			orders = append(orders, Order{timeline.NewOrder(evidence)})
		}
		for _, g := range poll.Glimpses {
			things := of[record.PartitionOf(g.Thing)]
			g.Orders = orders
			things[g.Thing] = append(things[g.Thing], g)
		}
	}
	return of
}

// Order is a network's order of eras, as the checker asks about it.
type Order struct{ Of *timeline.Order }

func eraKey(e check.Era) timeline.EraKey { return timeline.EraKey{Network: e.Network, Era: e.ID} }

// Floor implements check.Order.
func (o Order) Floor(from check.Era, ms int64, to check.Era) (int64, bool) {
	return o.Of.Floor(eraKey(from), ms, eraKey(to))
}

// LostSince implements check.Order.
func (o Order) LostSince(e check.Era, ms int64) int64 { return o.Of.LostSince(eraKey(e), ms) }

// Cap implements check.Order.
func (o Order) Cap(e check.Era) (int64, bool) { return o.Of.Cap(eraKey(e)) }

// Audit exports its share of a network, and passes it through the checker.
func (a Assignment) Audit(ctx context.Context) (*check.Findings, error) {
	rules, err := treaty.Parse(a.Treaty)
	if err != nil {
		return nil, err
	}
	network := a.World.Networks[a.Network]
	operator, err := client.New(network.Access)
	if err != nil {
		return nil, err
	}
	// A clock that steps between two deliveries gives their copies different lower bounds too.
	known := &models{base: check.Model{Treaty: rules, ManyEras: network.Storm.Variant == storm.Field}}
	truth := newTruth(a.World, a.Sample)
	var mu sync.Mutex
	found, glimpses, others := check.NewFindings(), a.glimpses(), truth.otherIDs()
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(max(3, runtime.GOMAXPROCS(0)/2))
	for p := a.Index; p < record.Partitions; p += a.Count {
		workers.Go(func() error {
			reader := operator.As(network.Access.Token) // each favours another store
			defer reader.Close()
			var part *check.Findings
			if err := Persist(ctx, func() (err error) {
				part, err = export(ctx, reader, network.Name, p, others[p], check.Audit{
					Truth: truth, NoFigures: a.Network > 0, Glimpses: glimpses[p], Under: known.under,
					Ask: func(ctx context.Context, thing, attribute string) (*answer.Fact, error) {
						return known.ask(ctx, reader, thing, attribute)
					},
				})
				return err
			}); err != nil {
				return fmt.Errorf("export partition %d of %s: %w", p, network.Name, err)
			}
			mu.Lock()
			defer mu.Unlock()
			found.Merge(part)
			return nil
		})
	}
	return found, workers.Wait()
}

func export(ctx context.Context, reader *client.Client, home string, partition int, others map[string][]string, audit check.Audit) (*check.Findings, error) {
	var held check.Held
	if err := reader.Records(ctx, partition, func(records []record.Record) error {
		for i := range records {
			// A home-only report is in no tally, so one that has strayed shows as invented.
			if !records[i].HomeOnly || records[i].Teller.Network != home {
				held = heldOf(&records[i])
				audit.Take(&held, records[i].ID)
			}
		}
		return nil
	}); err != nil {
		return nil, err
	}
	if err := borrow(ctx, reader, others, &audit); err != nil {
		return nil, err
	}
	return audit.Finish(ctx)
}

func heldOf(r *record.Record) check.Held {
	t := r.Teller
	h := check.Held{Stamp: r.Stamp, Backdated: record.IsBackdated(r.Confidence), Observation: check.Observation{
		Network: t.Network, Authority: t.Authority, Level: t.Level, Source: t.Source, Boot: t.Boot, Seq: r.Seq,
		Thing: r.Thing, Attribute: r.Attribute, Value: r.Value, ObservedAt: r.ObservedAt, Confidence: record.Percent(r.Confidence),
	}}
	if r.Extra != nil {
		h.Extra = *r.Extra
	}
	return h
}
