// Package ingest saves a source's reports. Before it does, it settles what depends on the records that are already held:
//
//   - the lane: a report that would give a home-only one away is kept at home too;
//   - the stamp: a retry keeps that of its first copy;
//   - the load: a long report must leave its thing small enough to judge.
//
// All three are settled by decide, which is pure. [Service.Write] takes these steps round it:
//
//  1. submit sends the rows to their partitions' writers. Each decides them by what it holds (writer.go), and appends them.
//     For nearly all rows, that is the end.
//  2. review takes those that a writer referred back, because it might lack a record or found something. It has them decided
//     behind a read barrier, and looks in every partition for what they cite. Then save sends them to their writers again.
//     Those take a last look, and refer back any that a home-only record has overtaken, such as its own retry.
//  3. releaseWithdrawals looks again at kept withdrawals and warnings, and at the all-clears for which the writer's receipts did not suffice.
//  4. findExposed recalls what came before a home-only report and speaks of it. It tells the sender if that has crossed already.
//
// Before all these, saveRetold keeps at home what retells a home-only report of a linked id, which no one writer can see.
//
// These hold whatever fails:
//
//   - A row is decided against every record that was saved before Write was called. If that cannot be done, it is not saved.
//   - A row that cannot be checked holds up no row that needs no check.
//   - An all-clear does not stand abroad for want of a withdrawal or warning that a store kept at home. See owed.go.
package ingest

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"example.org/entente/internal/cluster/writer"
	"example.org/entente/internal/cluster/writes"
	"example.org/entente/internal/model/homeonly"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/fairshare"
	"example.org/entente/internal/store"
)

// A Service writes through one store. It is safe for concurrent use.
type Service struct {
	store       *store.Store
	links       Links
	home        string
	homeIndexes [record.Partitions]homeIndex
	highestSeqs [record.Partitions]cursor // see writer.Holding.RaiseRecent
	grace       fairshare.Grace
	headrooms   headrooms
	unsureSince time.Time // only watchUnsure uses it
	longUnsure  atomic.Bool
}

// New returns a Service. Every store of the network must have had its own Service's Register called.
func New(st *store.Store, links Links) *Service {
	s := &Service{store: st, links: links, home: st.Identity.Network}
	for p := range s.homeIndexes {
		s.homeIndexes[p].turn, s.highestSeqs[p].turn = semaphore.NewWeighted(1), semaphore.NewWeighted(1)
	}
	return s
}

// Register has this Service decide the rows that its store writes, or is asked about.
func (s *Service) Register(home *http.ServeMux) {
	store.CheckWith(s.store, func(shard func(record.Partition) store.Shard) writer.Checker { return checker{s, shard} })
	for _, q := range []interface {
		Register(*store.Store, *http.ServeMux)
	}{
		s.reviewQuery(), s.citedQuery(), s.withdrawnQuery(), s.orphanQuery(), s.exposedQuery(), s.recallQuery(), earlyQuery, owedQuery, s.filesQuery(), s.historiesQuery(), s.pileQuery(), uncheckedQuery, heldBackQuery, releasedQuery, ballotsQuery,
	} {
		q.Register(s.store, home)
	}
}

// Write saves those of one source's rows that have no Err, and notes in each what became of it.
// A row that has an Err afterwards is not known to be saved.
func (s *Service) Write(ctx context.Context, batch []Row) {
	rows := pending(batch)
	s.salt(rows)
	orphans, others := s.findOrphans(ctx, s.saveRetold(ctx, rows))
	for referred, reviews := s.submit(ctx, others), 1; referred != nil; reviews++ {
		s.review(ctx, rows, referred)
		referred = s.save(ctx, referred, reviews < mostReviews)
	}
	s.holdOrphans(ctx, rows, orphans)
	s.releaseWithdrawals(ctx, rows)
	s.findExposed(ctx, rows)
}

func (s *Service) saltKey() record.SaltKey { return s.store.Board.State().SaltKey() }

// salt gives those of some rows that their senders marked their salts.
func (s *Service) salt(all rows) {
	for _, row := range all {
		if row.HomeOnly {
			row.Record = s.saltKey().Salted(row.Record)
		}
	}
}

// keep makes a row home-only, which changes its id.
func (s *Service) keep(row *Row) { row.Record, row.Kept = s.saltKey().Kept(row.Record), true }

// submit has rows decided and saved by their writers, and returns those that were referred back.
func (s *Service) submit(ctx context.Context, all rows) (referred rows) {
	policy := s.store.Policy()
	for _, row := range all {
		row.Flags |= writes.Undecided | checksOf(&row.Row, policy)
	}
	s.send(ctx, all)
	return all.where(isReferred)
}

func isReferred(row *Row) bool { return row.Flags.Has(writes.Referred) }

// mostReviews bounds how often a row is reviewed. A writer that cannot check it, as when its disk is full, refers it every time.
const mostReviews = 3

// save saves rows that have been reviewed. One that is kept at home first gets a note, so that none is saved without one.
// With lastLook, their writers refer back the shareable ones whose reviews are out of date, and it returns those.
func (s *Service) save(ctx context.Context, reviewed rows, lastLook bool) (referred rows) {
	kept := reviewed.where(func(row *Row) bool { return row.Kept })
	notes := make([]record.Record, len(kept))
	for i, row := range kept {
		if notes[i] = noteOfKeeping(&row.Record); row.Awaits {
			notes[i].Attribute = awaitsOriginal
			if !row.unchecked {
				s.tellOfHeldRepeats(true)
			}
		}
	}
	for _, row := range kept.where(func(row *Row) bool { return row.unchecked }) {
		note := noteOfKeeping(&row.Record)
		note.Attribute = awaitsCheck
		kept, notes = append(kept, row), append(notes, note)
	}
	for i, err := range s.store.Save(ctx, notes) {
		if err != nil {
			kept[i].Err = err
		}
	}
	for _, row := range reviewed {
		row.Flags, row.Review = row.Flags&^(writes.CheckAll|writes.Referred), max(row.Review, 1)
		if row.HomeOnly || !lastLook {
			row.Flags &^= writes.Undecided | writes.CheckHomeOnly
		}
	}
	s.send(ctx, reviewed)
	return reviewed.where(isReferred)
}

// send submits rows, each with its early notes. A note that fails does not fail its row, which may be a warning.
func (s *Service) send(ctx context.Context, all rows) {
	if slices.ContainsFunc(all, func(row *Row) bool { return row.Err != nil }) {
		all = all.where(func(*Row) bool { return true })
	}
	sent := make([]*writes.Row, len(all))
	for i, row := range all {
		sent[i] = &row.Row
	}
	for _, row := range all {
		if row.unseen != nil {
			sent, row.unseen = append(sent, writes.RowsOf(earlyNotesOf(row))...), nil
		}
	}
	for i, err := range s.store.Submit(ctx, sent) {
		if i < len(all) {
			all[i].Err = err
		}
	}
}

// mayLeaveAllClear reports whether a row has been kept at home, and might have ended an all-clear abroad.
func (r *Row) mayLeaveAllClear() bool {
	return r.Kept && (homeonly.Withdraws(&r.Record) || homeonly.MayNeedNotice(&r.Record))
}
