package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

var (
	alarmSummaryFalse    = alarm.Declare("summary_false", alarm.Page)
	alarmSummaryUnproven = alarm.Declare("summary_unproven", alarm.Ticket)
)

// summaryFailed is the kind of statement by which a store says that some summary has ended
// false or unproven, and so may have had facts that no record has. It has no body.
const summaryFailed = "summary failed"

// SomeSummaryFailed reports whether any store of this network has ever said so.
func (s *Store) SomeSummaryFailed() bool {
	return slices.ContainsFunc(s.Board.State().Statements(summaryFailed), func(said metadata.Statement) bool { return said.Network == s.home })
}

// noteFailedSummary says so, once for the network.
func (s *Store) noteFailedSummary() {
	if s.SomeSummaryFailed() {
		return
	}
	ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
	defer cancel()
	if err := s.Board.Publish(ctx, metadata.NewStatement(s.Identity, summaryFailed, nil, false)); err != nil {
		s.Log.Warn("tell the other stores that a summary has failed", "error", err) // it spreads when they are back
	}
}

// callCompared asks the store that fetched some summaries how far it is with comparing them.
const callCompared rpc.Method[[]summarysync.Tip, []summarysync.Progress] = "store/compared"

func (s *Store) serveCompared(_ context.Context, tips []summarysync.Tip) (all []summarysync.Progress, _ error) {
	for _, tip := range tips {
		all = append(all, s.summaries.Progress(tip, s.name))
	}
	return all, nil
}

// A comparison is a summary that is due, and the standing's count of its partition's losses from before it was found so.
type comparison struct {
	summarysync.Due
	losses int
}

// dueComparisons returns those of which this store's records can say something. Of a partition
// that it has given up it gets no more, so it cannot say that any will never come.
func (s *Store) dueComparisons() (due []comparison) {
	l, losses := s.layout(), s.standing.lossCounts()
	unready, doubted := setOf(s.unready(l)), setOf(s.standing.uncounted(record.AllPartitions()))
	for _, d := range s.summaries.Due(func(key summarysync.Key) point { return s.importPoint(key).Imported }) {
		if p := d.Opening.Key.Partition; !unready[p] && !doubted[p] && (!d.Lost || l.Holds(s.name, p)) {
			due = append(due, comparison{d, losses[p]})
		}
	}
	return due
}

// runComparisons compares retired summaries with the records that they stood in for. The store
// that fetched one does so. Another replica keeps its own copy until then, in case that store never does.
func (s *Store) runComparisons() {
	for host.Pause(s.ctx, time.Second, nil) {
		l, others := s.layout(), map[string][]comparison{}
		for _, c := range s.dueComparisons() {
			if c.By != s.name && s.keeps(l, c.By, c.Opening.Key.Partition) {
				others[c.By] = append(others[c.By], c)
			} else {
				s.compareSummary(c)
			}
		}
		for by, due := range others {
			s.awaitComparisons(by, due)
		}
		if err := s.summaries.Tidy(); err != nil {
			s.noteRefusal(err)
		}
	}
}

func (s *Store) awaitComparisons(by string, due []comparison) {
	var tips []summarysync.Tip
	for _, d := range due {
		tips = append(tips, d.Tip())
	}
	ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
	defer cancel()
	progress, _ := peers.Ask(ctx, s.peers.Get(by), (*peers.Peer).Dead, callCompared, nil, tips) // it is asked again
	for i, p := range progress[:min(len(progress), len(due))] {
		switch p {
		case summarysync.Compared:
			s.summaries.Release(due[i].Due)
		case summarysync.Unknown:
			s.compareSummary(due[i])
		case summarysync.Pending:
		}
	}
}

// compareSummary leaves it for later while a merge goes on, or if the records have been dropped or damaged meanwhile.
func (s *Store) compareSummary(c comparison) {
	if s.ctx.Err() != nil || s.activity.merging() {
		return
	}
	defer s.busy()()
	d, key := c.Due, c.Opening.Key
	lie, err := s.summaries.Compare(s.ctx, d)
	if s.ctx.Err() != nil || s.standing.lossCounts()[key.Partition] != c.losses {
		return
	}
	defer s.summaries.Release(d)
	if errors.Is(err, summarysync.ErrUnreadable) {
		s.Log.Warn("leave a summary to the other replicas to compare", "origin", key.Origin, "partition", key.Partition, "error", err)
		return
	} else if err != nil {
		if !errors.Is(err, summarysync.ErrSilent) { // which invents no fact
			s.noteFailedSummary()
		}
		s.Log.Warn("a summary ends unproven", "origin", key.Origin, "partition", key.Partition, "error", err, "hazards", s.summaries.Hazards(d))
		s.Alarms.Note(alarmSummaryUnproven, "partner "+key.Origin, "The summary of partition %d that %s signed could not be compared with its records: %v. "+
			"It no longer counts. The stores' logs list the hazards that it told of: have them checked, and reported again. "+
			"Unless %s has lost data or left, review what was decided on its word.", key.Partition, key.Origin, err, key.Origin)
		return
	}
	defer s.summaries.NoteCompared(d)
	if s.activity.compared.Add(1); lie == nil {
		return
	}
	s.noteFailedSummary()
	var shown string
	for _, diff := range lie.Differences {
		shown += fmt.Sprintf("Of %.80q %.40q it said %.200q, and the records say %.200q. ", diff.Thing, diff.Attribute, diff.Said, diff.Recorded)
	}
	s.Log.Error("a summary was false", "origin", key.Origin, "partition", key.Partition, "file", lie.File, "differences", shown)
	s.Alarms.Note(alarmSummaryFalse, "partner "+key.Origin, "%s signed a summary that its own records contradict. %s"+
		"It no longer counts. Review what was decided on its word, and tell the operator of %s. %s keeps it in %s, and logs any others.",
		key.Origin, shown, key.Origin, s.name, lie.File)
}
