// Package ingest saves a source's reports. Before it does, it settles what depends on the records that are already held:
//
//   - the lane: a report that would give a home-only one away is kept at home too;
//   - the stamp: a retry keeps that of its first copy;
//   - the load: a long report must leave its thing small enough to judge.
//
// All three are settled by decide, which is pure. Write reads forward through the steps round it.
//
// These hold whatever fails:
//
//   - A row is decided against every record that was saved before Write was called. If that cannot be done, it is not saved.
//   - A row that cannot be checked holds up no row that needs no check.
//   - An all-clear does not stand abroad for want of a withdrawal that a store kept at home. See owed.go.
package ingest

import (
	"context"
	"net/http"

	"example.org/entente/internal/cluster/store"
	"example.org/entente/internal/model/homeonly"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/fairshare"
)

// A Service writes through one store. It is safe for concurrent use.
type Service struct {
	store       *store.Store
	home        string
	homeIndexes [record.Partitions]*homeIndex
	grace       fairshare.Grace
}

// New returns a Service. Every store of the network must have had its own Service's Register called.
func New(st *store.Store) *Service {
	s := &Service{store: st, home: st.Identity.Network}
	for p := range s.homeIndexes {
		s.homeIndexes[p] = newHomeIndex()
	}
	return s
}

// Register lets other stores ask this one about their rows.
func (s *Service) Register(home *http.ServeMux) {
	for _, q := range []interface {
		Register(*store.Store, *http.ServeMux)
	}{
		s.reviewQuery(), s.citedQuery(), s.withdrawnQuery(), s.exposedQuery(), owedQuery, pileQuery, heldBackQuery, releasedQuery, ballotsQuery,
	} {
		q.Register(s.store, home)
	}
}

// Write saves those of one source's rows that have no Err, and notes in each what became of it.
// A row that has an Err afterwards is not known to be saved.
func (s *Service) Write(ctx context.Context, batch []Row) {
	rows := pending(batch)
	s.review(ctx, rows, rows)
	s.save(ctx, rows)
	s.releaseWithdrawals(ctx, rows)
	s.findExposed(ctx, rows)
}

// save saves rows that have been decided. A withdrawal that was kept at home first gets a note, so that none is saved without one.
func (s *Service) save(ctx context.Context, all rows) {
	saveAs := func(some rows, as func(*Row) record.Record) {
		records := make([]record.Record, len(some))
		for i, row := range some {
			records[i] = as(row)
		}
		for i, err := range s.store.Save(ctx, records) {
			some[i].Err = err
		}
	}
	saveAs(all.where((*Row).isKeptWithdrawal), func(row *Row) record.Record { return noteOfKeeping(&row.Record) })
	saveAs(all.where(func(*Row) bool { return true }), func(row *Row) record.Record { return row.Record })
}

func (r *Row) isKeptWithdrawal() bool { return r.Kept && homeonly.Withdraws(&r.Record) }
