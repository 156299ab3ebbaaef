package divide

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/cluster/gossip"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/timekeeper"
	"example.org/entente/internal/federation/catalog"
	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/trust"
)

var alarmStalled = alarm.Declare("sharing_stalled", alarm.Ticket)

// A Worker does for one store what the sharing rules leave to the stores. With no rule it only waits.
type Worker struct {
	Context  context.Context // ends when the store stops
	Identity *trust.Identity
	Board    *gossip.Board
	Keeper   *timekeeper.Keeper
	Catalog  *catalog.Catalog
	Copier   *Copier
	Alarms   *alarm.Set

	// Publish publishes a document that this store has signed, if its budget has room.
	Publish func(context.Context, metadata.Document) error
	// Led returns the partitions of which this store is the first working replica.
	Led func() []record.Partition
	// Imported reports whether every partition's import point of an origin has passed a time.
	Imported func(ctx context.Context, origin string, at watermark.Point) bool

	lookedAtFormer time.Time
}

// Run works until the store stops.
func (c *Worker) Run() {
	var wg sync.WaitGroup
	wg.Go(func() { c.repeat("sign what the sharing rules ask of it", c.signOwed) })
	wg.Go(func() { c.repeat("give every partner its import point", c.checkAware) })
	readers := map[string]*reader{}
	c.repeat("copy the history that a partner is owed", func(ctx context.Context) (err error) {
		state := c.Board.State()
		for _, name := range state.Partners() {
			if readers[name] = cmp.Or(readers[name], &reader{name: name}); !state.Paused(name) {
				err = cmp.Or(c.copyFor(ctx, readers[name]), err)
			}
		}
		return err
	})
	wg.Wait()
}

// repeat takes a step each second, and whenever the documents change, for as long as there is a rule.
func (c *Worker) repeat(what string, step func(context.Context) error) {
	for worked := time.Now(); ; {
		changed, wait := c.Board.Changed(), time.Hour
		var err error
		if c.Board.State().Sharing() != nil {
			wait, err = time.Second, step(c.Context)
		}
		if err != nil && time.Since(worked) > time.Minute {
			c.Alarms.Note(alarmStalled, what, "%s cannot %s: %v.", c.Identity.Node, what, err)
		}
		if !host.Pause(c.Context, wait, changed) {
			return
		}
		if err == nil {
			c.Alarms.Clear(alarmStalled, what)
			worked = time.Now()
		}
	}
}

// signOwed states this store's division. One store also speaks for the network.
func (c *Worker) signOwed(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*peers.CallTimeout)
	defer cancel()
	say := func(word metadata.SharingWord) error { return c.Publish(ctx, word.Sign(c.Identity)) }
	life, apart := c.Copier.Writer.Division()
	state, home := c.Board.State(), c.Identity.Network
	rules := state.Sharing()
	if !slices.Equal(rules.Stated(sharing.Writer{Network: home, Life: life}), apart) {
		return say(metadata.SharingWord{Life: life, Apart: apart})
	}
	if c.Catalog.Envoy(home) != c.Identity.Node {
		return nil
	}
	former, untaken := c.formerGrants(ctx, state)
	word := metadata.SharingWord{CaughtUp: former}
	for _, other := range state.Others() {
		for _, g := range rules.Pending(home, other) {
			if _, said := rules.Since(g); !said {
				word.Granted = append(word.Granted, g)
			}
		}
		for _, g := range rules.Pending(other, home) {
			if since, said := rules.Since(g); said && c.Imported(ctx, other, since) {
				word.CaughtUp = append(word.CaughtUp, g)
			}
		}
	}
	if len(word.Granted) > 0 {
		// The order is the proof: every store obeys these rules before the clock is read.
		if err := c.Board.Publish(ctx, state.ShareRules()...); err != nil {
			return err
		}
		now, err := c.Keeper.Now(ctx)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		word.Since = watermark.Point{Era: now.Era, MS: now.Latest + 1}
	}
	if len(word.Granted)+len(word.CaughtUp) == 0 && rules.Aware(home) {
		return untaken
	}
	word.After = state.StatedLosses()
	return say(word)
}

// checkAware fails while a partner that has a link, and from which something is withheld, has not said that it obeys the rules.
func (c *Worker) checkAware(context.Context) error {
	state := c.Board.State()
	for _, partner := range state.Partners() {
		if rules := state.Sharing(); !rules.Aware(partner) && len(rules.Withheld(state.Home(), partner)) > 0 && len(c.Catalog.Routes.Gateways(partner)) > 0 {
			return fmt.Errorf("the release that %s runs cannot mark facts as partial; tell its operator to upgrade", partner)
		}
	}
	return nil
}

// A reader is a partner, and what it was last known to hold.
type reader struct {
	name   string
	known  *inventory.Inventory
	holds  inventory.Held
	asked  time.Time // for its inventory
	failed bool      // some partition could not be copied, and must not hold up the others
	needed time.Time // since when some mixed logs have had no copies
}

// copyFor copies only what a partner lacks, urgent kinds first. So a rule costs next to nothing if its partners were up to date.
func (c *Worker) copyFor(ctx context.Context, r *reader) (err error) {
	const askEvery, patience, turn = 30 * time.Second, 30 * time.Second, 2 * time.Second
	led := slices.DeleteFunc(c.Led(), func(p record.Partition) bool { return len(c.Copier.Wanted(p, r.name, nil)) == 0 })
	if len(led) == 0 {
		*r = reader{name: r.name}
		return nil
	}
	of := catalog.SharedOf(r.name)
	// It may have lost data. All stores ask the same one of its own, so in a large network each asks less often.
	if r.needed = cmp.Or(r.needed, time.Now()); time.Since(r.asked) > askEvery*time.Duration(1+len(c.Catalog.Peers.Layout().Now.Stores)/16) {
		c.Catalog.Fresh(ctx, of, nil)
		r.asked = time.Now()
	}
	if v := c.Catalog.Known(of); v.Head.Signature == nil && time.Since(r.needed) < patience {
		c.Catalog.Refresh(of)
		return nil
	} else if v != r.known {
		r.known, r.holds = v, inventory.Held{}
		r.holds.Add(v.Spans...)
	}
	isUrgent := func(span frontier.Span) bool { return span.Log.Lane.Plain() == frontier.Urgent }
	urgent := slices.ContainsFunc(led, func(p record.Partition) bool {
		return slices.ContainsFunc(c.Copier.Wanted(p, r.name, r.holds), isUrgent)
	})
	for _, p := range led {
		_, why := c.Copier.Copy(ctx, p, func() []frontier.Span {
			return slices.DeleteFunc(c.Copier.Wanted(p, r.name, r.holds), func(span frontier.Span) bool { return urgent && !r.failed && !isUrgent(span) })
		}, time.Now().Add(turn))
		if err = cmp.Or(err, why); ctx.Err() != nil {
			break
		}
	}
	r.failed = err != nil
	return err
}
