package drill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/service/query"
	"example.org/entente/internal/testkit/drill/check"
	"example.org/entente/internal/testkit/drill/fleet"
)

// glimpsed chooses the things that are read at each stage before the last. They are few enough to be read in a moment.
func (d *drill) glimpsed() (things [wholeHistory][]string, err error) {
	const mostUrgent, most = 500, 1500
	text, err := d.lab.Treaty()
	if err != nil || d.Faults { // whose own readers check every watermark
		return things, err
	}
	rules, err := treaty.Parse(text)
	if err != nil {
		return things, err
	}
	busy, drawn := d.world.Sample(d.Sample)
	urgent := slices.DeleteFunc(slices.Concat(busy, drawn), func(thing string) bool { return !rules.Urgent(record.KindOf(thing)) })
	things[urgentPicture], things[wholePicture] = evenly(urgent, mostUrgent), slices.Concat(evenly(drawn, most), busy)
	return things, nil
}

// evenly returns at most n things, from all through a list.
func evenly(things []string, n int) (some []string) {
	for i := range min(n, len(things)) {
		some = append(some, things[i*len(things)/min(n, len(things))])
	}
	return some
}

// glimpse reads things from a network whose stores have just claimed a stage. The check compares the answers with the finished merge.
func (m *merge) glimpse(ctx context.Context, network int, at stage, things []string) error {
	n := &m.world.Networks[network]
	operator, err := client.New(n.Access)
	if err != nil {
		return err
	}
	defer operator.Close()
	poll := fleet.Poll{Glimpses: make([]check.Glimpse, len(things))}
	noteOrder := func() error {
		evidence, err := operator.Crossings(ctx)
		if err == nil {
			poll.Orders = append(poll.Orders, *evidence)
		}
		return err
	}
	if err := fleet.Persist(ctx, noteOrder); err != nil {
		return err
	}
	const readers = 16
	var reads errgroup.Group
	for first := range readers {
		reads.Go(func() (err error) {
			reader := operator.As(n.Access.Token) // each favours another store
			defer reader.Close()
			for i := first; i < len(things) && err == nil; i += readers {
				err = fleet.Persist(ctx, func() (err error) {
					poll.Glimpses[i], err = m.readThing(ctx, reader, n.Name, things[i], at)
					return err
				})
			}
			return err
		})
	}
	if err := errors.Join(reads.Wait(), fleet.Persist(ctx, noteOrder)); err != nil {
		return fmt.Errorf("read the %v of %s: %w", at, n.Name, err)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.polls[network] = append(m.polls[network], poll)
	return nil
}

// readThing asks until the answer itself claims the stage, which is not reached before then.
func (m *merge) readThing(ctx context.Context, reader *client.Client, network, thing string, at stage) (check.Glimpse, error) {
	for {
		g := check.Glimpse{Stage: at.String(), Thing: thing, Facts: map[string]check.Outline{}, OwedMS: map[string]int64{network: m.clock.NowMS()}}
		said, err := reader.Thing(ctx, thing)
		if err == nil && slices.ContainsFunc(said.Facts, func(f answer.Verdict) bool { return f.NextOffset > 0 && isIncomplete(&f) }) {
			said, err = reader.Thing(ctx, thing, client.Limit(query.MaxLimit)) // to see whether news is the cause
		}
		if g.EndedMS = m.clock.NowMS(); client.NotFound(err) {
			return g, nil
		} else if err != nil {
			return g, err
		}
		claimed := m.reached(at, network, said.Imports)
		if !claimed && !awaitsPatch(network, said) {
			if !host.Sleep(ctx, 100*time.Millisecond) {
				return g, ctx.Err()
			}
			m.delay(at, thing)
			continue
		}
		g.PolicyVersion = said.PolicyVersion
		for partner, point := range said.Imports {
			if g.Summarised = g.Summarised || point.Summary; claimed {
				g.OwedMS[partner] = m.trueMS(partner, *at.watermark(point))
			}
		}
		for i := range said.Facts {
			g.Facts[said.Facts[i].Attribute] = check.OutlineOf(&said.Facts[i])
		}
		return g, nil
	}
}

func isIncomplete(f *answer.Verdict) bool { return slices.Contains(f.Reasons, "incomplete-summary") }

// awaitsPatch reports whether a thing makes no claim only because of reports that came after the
// summary. The storm is owed all the same, and the check leaves out just the facts with such reports.
func awaitsPatch(network string, said *client.Thing) (awaits bool) {
	isNews := func(in client.Input) bool { return in.Network != network && !in.FromSummary && fleet.IsLive(in.Source) }
	for _, f := range said.Facts {
		if isIncomplete(&f) {
			if awaits = f.NextOffset > 0 || slices.ContainsFunc(f.Inputs, isNews); !awaits {
				return false
			}
		}
	}
	return awaits
}

// delay notes that a stage has not been reached until now, since one thing's answer does not claim it.
func (m *merge) delay(at stage, thing string) {
	m.arrive(at)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.LastThing = thing
}

// allowForSaving turns the times by which reports had to be saved into times by which they had to be made.
func (m *merge) allowForSaving() {
	slack := m.tolerance().Milliseconds()
	for _, poll := range slices.Concat(m.polls...) {
		for i := range poll.Glimpses {
			g := &poll.Glimpses[i]
			g.EndedMS += slack
			for network := range g.OwedMS {
				g.OwedMS[network] -= int64(m.Write.SlowestMS) + 2*slack
			}
		}
	}
}
