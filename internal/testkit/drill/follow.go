package drill

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"example.org/entente/internal/cluster/timekeeper"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/store"
	"example.org/entente/internal/testkit/lab"
)

// storeState is what a store says of itself.
type storeState struct {
	Store store.Stats
	Time  timekeeper.Stats
}

// follow asks each store for its own figures, over and over, until done accepts them.
func (d *drill) follow(ctx context.Context, stores []lab.Node, done func(i int, s *storeState) bool) error {
	return each(stores, func(i int, n lab.Node) error {
		return d.followOne(ctx, n, func(s *storeState) bool { return s != nil && done(i, s) })
	})
}

// followOne passes done nil when the store does not answer. The fewer stores are still
// being followed, the more often each is asked, so the last to finish is timed closely.
func (d *drill) followOne(ctx context.Context, n lab.Node, done func(*storeState) bool) error {
	c, err := d.lab.Client(n)
	if err != nil {
		return err
	}
	defer c.Close()
	d.followed.Add(1)
	defer d.followed.Add(-1)
	for {
		var said json.RawMessage
		state, asked := new(storeState), time.Now()
		if err = c.Node(ctx, &said); err == nil {
			err = json.Unmarshal(said, state)
		}
		if d.trace.note(n.Name, asked, said); err != nil {
			state = nil
		}
		if done(state) {
			return nil
		}
		if !host.Sleep(ctx, 50*time.Millisecond+time.Duration(d.followed.Load())*time.Millisecond) {
			return fmt.Errorf("%s last said %+v (%v): %w", n.Name, state, err, ctx.Err()) //nolint:errorlint // err may be nil
		}
	}
}

func sum(byPartner map[string]int64) (n int64) {
	for _, count := range byPartner {
		n += count
	}
	return n
}

// A course is one store's way through a merge.
type course struct {
	importedBefore, imported, backlog int64
	summaryBytes                      int64
	urgentOwed                        bool
	claimed                           [stages]bool
	claimedAt                         [stages]float64 // seconds from link-up, or 0 until it has
	judgedAt                          float64         // likewise, until its status had the history
	imports                           map[string]answer.Import
	policy                            string
	partitions                        int
	seconds                           float64 // from link-up until it last answered
}

// followStore returns once a store's own import points have passed link-up, or it has been taken out.
func (m *merge) followStore(ctx context.Context, n lab.Node) error {
	// New urgent reports keep coming, so a few seconds' worth are always on their way.
	inPassing := int64(m.Writes / 5)
	c := m.courses[n.Name]
	asking, stop := context.WithCancel(ctx)
	defer stop()
	m.mu.Lock()
	m.onStrike = append(m.onStrike, func() {
		if m.isDown(n) {
			stop()
		}
	})
	m.mu.Unlock()
	err := m.followOne(asking, n, func(s *storeState) bool {
		if s == nil {
			return m.isDown(n)
		}
		var claimed [stages]bool
		for at := range stages {
			claimed[at] = m.reached(at, n.Network, s.Store.Imports)
		}
		// Others wait for each stage, and would wait for ever for one that its last answer lacked.
		done, urgent := !slices.Contains(claimed[:], false), sum(s.Store.UrgentBacklog)
		m.mu.Lock()
		c.claimed, c.policy, c.imports = claimed, s.Store.PolicyVersion, s.Store.Imports
		c.partitions, c.seconds = s.Store.Partitions, time.Since(m.linkUp).Seconds()
		for at := range stages {
			if claimed[at] && c.claimedAt[at] == 0 {
				c.claimedAt[at] = c.seconds
			}
		}
		if c.importedBefore < 0 {
			c.importedBefore, c.summaryBytes = s.Store.Imported, s.Store.SummaryBytes
		}
		m.SummaryBytes, c.summaryBytes = m.SummaryBytes+max(0, s.Store.SummaryBytes-c.summaryBytes), s.Store.SummaryBytes
		c.imported, c.backlog = max(0, s.Store.Imported-c.importedBefore), sum(s.Store.Backlog)
		if c.urgentOwed {
			m.UrgentSeconds = time.Since(m.linkUp).Seconds()
		}
		// Until it has heard what there is to fetch, a store owes nothing only in its own eyes.
		c.urgentOwed = urgent > inPassing || c.imported+c.backlog == 0
		m.mu.Unlock()
		if imported, _ := m.tally(); done || 2*imported >= m.owed() {
			m.halfway.Do(func() { m.strike(ctx) })
		}
		return done
	})
	if m.isDown(n) {
		return nil
	}
	return err
}

// owed is how many observations the networks have to import, between them.
func (m *merge) owed() int64 { return m.report.Storm.DuringCut * int64(len(m.lab.Order)-1) }

func (m *merge) tally() (imported, backlog int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, c := range m.courses {
		imported, backlog = imported+c.imported, backlog+c.backlog
	}
	return imported, backlog
}

func (m *merge) isDown(n lab.Node) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Contains(m.down, n)
}

func (m *merge) show(during context.Context) {
	for m.chaos == nil && host.Sleep(during, 5*time.Second) {
		imported, backlog := m.tally()
		bytes, _ := m.linkBytes(during) // a machine that is away is left out
		m.mu.Lock()
		summaries := m.SummaryBytes
		m.mu.Unlock()
		m.say("merge: %s of %s observations imported; stores know of %s more copies to fetch; %s link bytes, %s of summaries",
			count(imported), count(m.owed()), count(backlog), count(bytes), count(summaries))
		m.say("merge: %s", m.awaited())
	}
}
