package drill

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/testkit/drill/check"
	"example.org/entente/internal/testkit/drill/fleet"
	"example.org/entente/internal/testkit/drill/part"
	"example.org/entente/internal/testkit/lab"
)

// audit checks every promise that the networks' final state can show.
func (d *drill) audit(ctx context.Context, m *Merge, polls [][]fleet.Poll) error {
	d.say("checking")
	start := time.Now()
	broke := func(promise string, problems ...string) {
		for _, p := range problems {
			d.report.Problems = append(d.report.Problems, promise+": "+p)
		}
	}
	if d.chaos != nil {
		told, summary, problems, err := d.chaos.Finish(ctx)
		if err != nil {
			return err
		}
		d.told.Merge(told)
		d.report.Faults, d.report.Problems = summary, append(d.report.Problems, problems...)
	}
	if m.slowest() > promised.Seconds() {
		broke("P2", fmt.Sprintf("the merge took %.0f s, and the promise is %.0f", m.slowest(), promised.Seconds()))
	}
	// The last writes have a moment's journey left. If the stores never agree, the exports say why.
	patient, cancel := context.WithTimeout(ctx, time.Minute+d.Soak)
	defer cancel()
	status, err := d.lab.Agreement(patient, d.surviving(d.lab.Select("", lab.Store)))
	if ctx.Err() != nil {
		return ctx.Err()
	} else if err != nil {
		broke("P4", err.Error())
	} else {
		m.Check.Facts, m.Check.PictureDigest = status.Facts, status.PictureDigest
	}
	for _, network := range d.lab.Order {
		told := d.told.Count(network)
		if m.Check.Observations += told; status != nil && status.Observations[network] != told {
			broke("P3", fmt.Sprintf("status counts %d observations of %s, whose clients saved %d", status.Observations[network], network, told))
		}
	}
	if status != nil && !d.mayHaveRestarted() {
		if err := d.countFetched(ctx, &m.Check); err != nil {
			return err
		}
	}
	all := make([]examination, len(d.lab.Order))
	if err := each(all, func(i int, _ examination) (err error) {
		all[i], err = d.examine(ctx, i, polls[i])
		return err
	}); err != nil {
		return err
	}
	for i, found := range all {
		in := " in " + d.lab.Order[i]
		broke("P1-P3"+in, check.Compare(d.told, found.Held)...)
		for _, order := range found.orders {
			tested, wrong := found.Envelope.Misorders(fleet.Order{Of: order}, d.tolerance().Milliseconds())
			broke("P7"+in, wrong[:min(len(wrong), 5)]...)
			m.Check.OrderClaims += tested
		}
		broke("P4, P6"+in, found.Problems...)
		broke("picture time"+in, found.Premature...)
		m.Check.Glimpsed.Add(found.Glimpsed)
		m.Check.Modelled += found.Modelled
		if m.Check.Eras = len(found.Envelope); i == 0 {
			m.Check.take(&found.Figures)
		}
	}
	m.Check.Seconds = time.Since(start).Seconds()
	return nil
}

// mayHaveRestarted reports whether some store may have forgotten its count of what it has fetched.
func (d *drill) mayHaveRestarted() bool {
	fromSnapshot := d.Again || len(d.report.Merges) > 1
	return fromSnapshot || d.Faults || d.KillStore || d.KillZone || d.KillHub || d.History > 0 || d.Soak > 0 || len(d.Resize) > 0
}

// An examination is a pass over all that a network holds.
type examination struct {
	*check.Findings
	orders []*timeline.Order // of its eras before the pass, and after it if that is another
}

// tolerance is how well true time is known. Devices' times are recovered to 2 ms. Across machines their clocks part too.
func (d *drill) tolerance() time.Duration {
	slack := 2*d.slack + 5*time.Millisecond
	if len(d.sites) > 0 {
		slack += time.Since(d.clock.Zero) / 10_000
	}
	return slack
}

// countFetched sets what the stores have fetched against what their networks lacked.
func (d *drill) countFetched(ctx context.Context, c *Check) error {
	var fetched atomic.Int64
	err := within(ctx, func(ctx context.Context) error {
		return d.follow(ctx, d.lab.Select("", lab.Store), func(_ int, s *storeState) bool {
			fetched.Add(s.Store.Imported)
			return true
		})
	})
	c.Fetched = fetched.Load()
	c.Redundant = c.Fetched - c.Observations*int64(len(d.lab.Order)-1)
	return err
}

// examine has a network's swarms export all that it holds, each a share.
func (d *drill) examine(ctx context.Context, network int, polls []fleet.Poll) (examination, error) {
	operator, err := client.New(d.world.Networks[network].Access)
	if err != nil {
		return examination{}, err
	}
	defer operator.Close()
	before, err := operator.Crossings(ctx)
	if err != nil {
		return examination{}, fmt.Errorf("read crossings: %w", err)
	}
	rules, err := d.lab.Treaty()
	if err != nil {
		return examination{}, err
	}
	var mu sync.Mutex
	found, finished := check.NewFindings(), 0
	err = each(d.swarms, func(_ int, s swarm) error {
		if s.Network != network || s.Index >= record.Partitions {
			return nil
		}
		// A checker needs nothing that its swarm held, so one that has been restarted will do.
		var share *check.Findings
		if err := fleet.Persist(ctx, func() (err error) {
			share, err = part.Audit.Call(ctx, s.Endpoint, fleet.Assignment{
				Share: s.Share, World: &d.world, Treaty: rules, Sample: d.Sample, Polls: pollsOf(s.Share, polls),
			})
			if err != nil && ctx.Err() == nil {
				d.say("checker %s: %v", s.Address, err)
			}
			return err
		}); err != nil {
			return fmt.Errorf("checker %s: %w", s.Address, err)
		}
		mu.Lock()
		defer mu.Unlock()
		found.Merge(share)
		if finished++; len(d.Hosts) > 0 {
			d.say("check: %d of %d shares of %s", finished, min(s.Count, record.Partitions), d.lab.Order[network])
		}
		return nil
	})
	if err != nil {
		return examination{}, err
	}
	after, err := operator.Crossings(ctx)
	if err != nil {
		return examination{}, fmt.Errorf("read crossings: %w", err)
	}
	orders := []*timeline.Order{timeline.NewOrder(*before), timeline.NewOrder(*after)}
	return examination{found, slices.CompactFunc(orders, func(a, b *timeline.Order) bool { return a.Digest() == b.Digest() })}, nil
}

// pollsOf keeps the glimpses that one swarm checks. To send all to each would grow with the square of a drill.
func pollsOf(share fleet.Share, all []fleet.Poll) (own []fleet.Poll) {
	for _, poll := range all {
		poll.Glimpses = slices.DeleteFunc(slices.Clone(poll.Glimpses), func(g check.Glimpse) bool {
			return int(record.PartitionOf(g.Thing))%share.Count != share.Index
		})
		own = append(own, poll)
	}
	return own
}
