package store

import (
	"context"
	"errors"
	"net/http"
	"sync"

	"example.org/entente/internal/federation/crosscheck"
	"example.org/entente/internal/federation/divide"
	"example.org/entente/internal/federation/export"
	"example.org/entente/internal/federation/fetch"
	"example.org/entente/internal/federation/freshness"
	"example.org/entente/internal/federation/pull"
	"example.org/entente/internal/federation/recall"
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/federation/tables"
	"example.org/entente/internal/federation/verify"
	"example.org/entente/internal/model/record"
)

// federation is the parts of a store that deal with other networks.
type federation struct {
	Puller   *pull.Puller
	exporter *export.Server
	verifier *verify.Verifier
	auditor  *verify.Auditor
	checker  *crosscheck.Checker
	fetcher  *fetch.Client
	tables   *tables.Holder
	copier   *divide.Copier
	divider  *divide.Worker
	recaller *recall.Recaller

	reckoning reckoning
}

// federate makes those parts, once the store's files are open.
func federate(s *Store) {
	s.catalog, s.leaving = openCatalog(s), newLister(s)
	s.copier = &divide.Copier{Ledger: s.ledger, Writer: s.writer, State: s.Board.State}
	s.divider = newDivider(s)
	s.Freshness = newMeter(s)
	s.survey = freshness.Survey{Meter: s.Freshness, Later: s.standing.Later, Held: func() []record.Partition { return s.standing.AllReady(s.layout()) }}
	s.fetcher, s.tables = fetch.NewClient(s.Board, s.Routes, s.Budget), tables.NewHolder(s.peers, s.Budget, s.Log)
	s.recaller = &recall.Recaller{Context: s.ctx, Board: s.Board, Ledger: s.ledger, Writer: s.writer, Fetcher: s.fetcher, Led: s.divider.Led, Beside: Beside}
	s.verifier = verify.New(s.ctx, verify.Config{
		Identity: s.Identity, Board: s.Board, Keeper: s.Keeper, Ledger: s.ledger, Fetcher: s.fetcher, Alarms: s.Alarms, Log: s.Log,
		Core: s.cores.take, CoreFor: s.busyWith, LinkOpen: s.linkOpen, AccountOpen: s.accountOpen, CheckReturned: s.Losses.CheckReturned,
		CheckUnvouched: s.Losses.CheckUnvouched,
		Put:            s.put, PutPieces: s.putPieces, Arriving: s.judging.Arriving, Fault: s.notePartnerFault, Publish: s.publishOwn,
		IndexNames: func(ctx context.Context, odd []string) error { return pointAll(ctx, s.Spellings, odd) },
	})
	s.checker = &crosscheck.Checker{Board: s.Board, Ledger: s.ledger, Fetcher: s.fetcher, MayServe: exporter{s}.MayServe, Look: s.verifier.LookForForks, Suspect: s.verifier.SuspectFork}
	s.auditor = &verify.Auditor{
		Identity: s.Identity, Board: s.Board, Keeper: s.Keeper, Peers: s.peers, Summaries: s.summaries, Save: s.saveAndJudge, Alarms: s.Alarms, Log: s.Log,
		Core: s.cores.take, Merging: s.activity.merging, ImportPoint: s.importPoint, Losses: s.standing.LossCounts, Keeps: s.keeps, DiskRefused: s.standing.NoteRefusal,
		Incomplete: func(l layout) []record.Partition {
			return append(s.standing.Unready(l), s.standing.Uncounted(record.AllPartitions())...)
		},
	}
	s.Puller = pull.New(s.ctx, pull.Config{
		Identity: s.Identity, Board: s.Board, Routes: s.Routes, Peers: s.peers, Ledger: s.ledger, Picture: s.picture, Summaries: s.summaries, Limits: s.Summaries,
		Tables: s.tables, Catalog: s.catalog, Fetcher: s.fetcher, Verifier: s.verifier, Budget: s.Budget, Alarms: s.Alarms, Log: s.Log, Cores: s.bulkCores(),
		Keeps: s.keeps, Losses: s.standing.LossCounts, StandingChanged: s.standing.Changed, ImportPoint: s.importPoint, Advance: s.standing.Advance,
		HoldsPoint: s.sites.MayHaveTwo, Later: s.standing.Later, SpreadNews: s.spreadNews, HeedPartner: s.heedPartner, Merging: s.activity.merging,
		HeardFresh: func(origin string, at point) { s.standing.HearPoint(origin, at, true) },
		Restless: func() (names []string) {
			for _, v := range s.replicas.Range {
				if p := v.(*peer); p.restless() {
					names = append(names, p.Name)
				}
			}
			return names
		},
	})
	s.exporter = export.New(s.ctx, export.Config{
		Identity: s.Identity, Board: s.Board, Peers: s.peers, Ledger: s.ledger, Replica: exporter{s}, Summaries: s.summaries, Tables: s.tables, Fetcher: s.fetcher,
		Budget: s.Budget, Log: s.Log, Cores: s.bulkCores(), Core: s.cores.take, Policy: s.Policy, Sending: s.activity.bulk, AwaitsTiers: s.Puller.AwaitsTiers,
		Shows: s.checker.Shows, Reserve: s.cores.reserve, Author: &summarysync.Author{Picture: s.picture, Signer: s.Identity},
	})
}

func (f *federation) registerFederation(home, partner *http.ServeMux) {
	f.Puller.Register(home, partner)
	f.exporter.Register(home, partner)
	f.checker.Register(home, partner)
	f.auditor.Register(home)
	f.tables.Register(home)
}

func (f *federation) runFederation() {
	var wg sync.WaitGroup
	for _, loop := range []func(){f.Puller.Run, f.auditor.Run, f.auditor.RunBequests, f.tables.Run, f.divider.Run, f.recaller.Run, f.Puller.Catalog.RunCatchUp} {
		wg.Go(loop)
	}
	wg.Wait()
}

// SomeSummaryFailed is verify.Auditor.SomeSummaryFailed.
func (f *federation) SomeSummaryFailed() bool { return f.auditor.SomeSummaryFailed() }

// saveAndJudge is verify.Auditor.Save.
func (s *Store) saveAndJudge(ctx context.Context, p record.Partition, records []record.Record) error {
	if err := errors.Join(s.Save(ctx, records)...); err != nil || !s.layout().Holds(s.name, p) {
		return err
	}
	_, err := readyQuery.server(s)(ctx, queryRequest[struct{}]{Partitions: []record.Partition{p}})
	s.picture.Partition(p).Settle()
	return err
}
