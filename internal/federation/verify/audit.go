package verify

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"example.org/entente/internal/cluster/gossip"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/timekeeper"
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
)

var (
	alarmSummaryFalse    = alarm.Declare("summary_false", alarm.Page)
	alarmSummaryUnproven = alarm.Declare("summary_unproven", alarm.Ticket)
)

// An Auditor compares one store's retired summaries with the records that they stood in for.
type Auditor struct {
	Identity  *trust.Identity
	Board     *gossip.Board
	Keeper    *timekeeper.Keeper
	Peers     *peers.Table
	Summaries *summarysync.Holder
	Alarms    *alarm.Set
	Log       *slog.Logger

	Core        func(frontier.Lane) (done func()) // see Config
	Merging     func() bool
	ImportPoint func(summarysync.Key) summarysync.Standing
	// Losses counts how often each partition's holdings have been put in doubt.
	Losses func() [record.Partitions]int
	// Incomplete returns the partitions that the store is still catching up on.
	Incomplete func(peers.Layout) []record.Partition
	// Keeps reports whether a replica is live, has caught up with a partition, and can write.
	Keeps func(l peers.Layout, store string, p record.Partition) bool
	// Save returns once some records of one partition are saved, and are in this store's picture if it is a replica.
	Save func(context.Context, record.Partition, []record.Record) error
	// DiskRefused is told of a write that failed.
	DiskRefused func(error)

	Compared atomic.Int64 // how many it has
}

// summaryFailed is the kind of statement by which a store says that some summary has ended
// false or unproven, and so may have had facts that no record has. It has no body.
const summaryFailed = "summary failed"

// SomeSummaryFailed reports whether any store of this network has ever said so.
func (a *Auditor) SomeSummaryFailed() bool {
	return slices.ContainsFunc(a.Board.State().Statements(summaryFailed), func(said metadata.Statement) bool { return said.Network == a.Identity.Network })
}

// noteFailedSummary says so, once for the network.
func (a *Auditor) noteFailedSummary() {
	if a.SomeSummaryFailed() {
		return
	}
	ctx, cancel := context.WithTimeout(a.Peers.Context, peers.CallTimeout)
	defer cancel()
	if err := a.Board.Publish(ctx, metadata.NewStatement(a.Identity, summaryFailed, nil, false)); err != nil {
		a.Log.Warn("tell the other stores that a summary has failed", "error", err) // it spreads when they are back
	}
}

// callCompared asks the store that fetched some summaries how far it is with comparing them.
const callCompared rpc.Method[[]summarysync.Tip, []summarysync.Progress] = "store/compared"

// Register adds the call that home stores may make.
func (a *Auditor) Register(home *http.ServeMux) {
	callCompared.Handle(home, peers.FromStore(a.serveCompared))
}

func (a *Auditor) serveCompared(_ context.Context, tips []summarysync.Tip) (all []summarysync.Progress, _ error) {
	for _, tip := range tips {
		all = append(all, a.Summaries.Progress(tip, a.Identity.Node))
	}
	return all, nil
}

// A Comparison is a summary that is due, and the standing's count of its partition's losses from before it was found so.
type Comparison struct {
	summarysync.Due
	losses int
}

// Due returns those of which this store's records can say something. Of a partition
// that it has given up it gets no more, so it cannot say that any will never come.
func (a *Auditor) Due() (due []Comparison) {
	l, losses := a.Peers.Layout(), a.Losses()
	incomplete := record.SetOf(a.Incomplete(l))
	for _, d := range a.Summaries.Due(func(key summarysync.Key) watermark.Point { return a.ImportPoint(key).Imported }) {
		if p := d.Opening.Key.Partition; !incomplete[p] && (!d.Lost || l.Holds(a.Identity.Node, p)) {
			due = append(due, Comparison{d, losses[p]})
		}
	}
	return due
}

// Run compares summaries as they fall due. The store
// that fetched one does so. Another replica keeps its own copy until then, in case that store never does.
func (a *Auditor) Run() {
	for host.Pause(a.Peers.Context, time.Second, nil) {
		l, others := a.Peers.Layout(), map[string][]Comparison{}
		for _, c := range a.Due() {
			if c.By != a.Identity.Node && a.Keeps(l, c.By, c.Opening.Key.Partition) {
				others[c.By] = append(others[c.By], c)
			} else {
				a.Compare(c)
			}
		}
		for by, due := range others {
			a.awaitComparisons(by, due)
		}
		if err := a.Summaries.Tidy(); err != nil {
			a.DiskRefused(err)
		}
	}
}

func (a *Auditor) awaitComparisons(by string, due []Comparison) {
	var tips []summarysync.Tip
	for _, d := range due {
		tips = append(tips, d.Tip())
	}
	ctx, cancel := context.WithTimeout(a.Peers.Context, peers.CallTimeout)
	defer cancel()
	progress, _ := peers.Ask(ctx, a.Peers.Get(by), (*peers.Peer).Dead, callCompared, nil, tips) // it is asked again
	for i, p := range progress[:min(len(progress), len(due))] {
		switch p {
		case summarysync.Compared:
			a.Summaries.Release(due[i].Due)
		case summarysync.Unknown:
			a.Compare(due[i])
		case summarysync.Pending:
		}
	}
}

// Compare leaves a summary for later while a merge goes on, or if the records have been dropped or damaged meanwhile.
func (a *Auditor) Compare(c Comparison) {
	if a.Peers.Context.Err() != nil || a.Merging() {
		return
	}
	defer a.Core(frontier.Bulk)()
	d, key := c.Due, c.Opening.Key
	lie, err := a.Summaries.Compare(a.Peers.Context, d)
	if a.Peers.Context.Err() != nil || a.Losses()[key.Partition] != c.losses {
		return
	}
	defer a.Summaries.Release(d)
	if errors.Is(err, summarysync.ErrUnreadable) {
		a.Log.Warn("leave a summary to the other replicas to compare", "origin", key.Origin, "partition", key.Partition, "error", err)
		return
	} else if err != nil {
		if !errors.Is(err, summarysync.ErrSilent) { // which invents no fact
			a.noteFailedSummary()
		}
		a.Log.Warn("a summary ends unproven", "origin", key.Origin, "partition", key.Partition, "error", err, "hazards", a.Summaries.Hazards(d))
		a.Alarms.Note(alarmSummaryUnproven, "partner "+key.Origin, "The summary of partition %d that %s signed could not be compared with its records: %v. "+
			"It no longer counts. Its hazards whose reports never came are kept as doubts: have them checked, and rule on them. "+
			"Unless %s has lost data or left, review what was decided on its word.", key.Partition, key.Origin, err, key.Origin)
		return
	}
	defer a.Summaries.NoteCompared(d)
	if a.Compared.Add(1); lie == nil {
		return
	}
	a.noteFailedSummary()
	var shown string
	for _, diff := range lie.Differences {
		shown += fmt.Sprintf("Of %.80q %.40q it said %.200q, and the records say %.200q. ", diff.Thing, diff.Attribute, diff.Said, diff.Recorded)
	}
	a.Log.Error("a summary was false", "origin", key.Origin, "partition", key.Partition, "file", lie.File, "differences", shown)
	a.Alarms.Note(alarmSummaryFalse, "partner "+key.Origin, "%s signed a summary that its own records contradict. %s"+
		"It no longer counts. Review what was decided on its word, and tell the operator of %s. %s keeps it in %s, and logs any others.",
		key.Origin, shown, key.Origin, a.Identity.Node, lie.File)
}
