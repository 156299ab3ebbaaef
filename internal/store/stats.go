package store

import (
	"sync/atomic"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/alarm"
)

// activity is what this life of the store has been doing.
type activity struct {
	rushes
	appended, imported atomic.Int64 // records, checkpoints aside
	packTime           atomic.Int64 // nanoseconds, summed over workers
	news               atomic.Int64 // rises when the peers should hear of new import points
}

func (a *activity) packing() (done func()) {
	start := time.Now()
	return func() { a.packTime.Add(int64(time.Since(start))) }
}

// Stats describes one store, without asking any other.
type Stats struct {
	Name              string                   `json:"name"`
	MapVersion        int                      `json:"map_version"`
	MapSettled        bool                     `json:"map_settled"`
	Partitions        int                      `json:"partitions" doc:"How many this store holds."`
	NotReady          int                      `json:"not_ready" doc:"Of those, how many it is still catching up on."`
	Appended          int64                    `json:"appended" doc:"Home records received since this store started, checkpoints aside."`
	Imported          int64                    `json:"imported" doc:"Records that this store has fetched from other networks since it started."`
	Recoded           int64                    `json:"recoded" doc:"Of those, how many crossed in fewer bytes, against a table of sources."`
	BorrowedRecords   int64                    `json:"borrowed_records" doc:"Imported records that it has not unpacked since it started, because two other replicas had, and agreed."`
	BorrowedVerdicts  int64                    `json:"borrowed_verdicts" doc:"Verdicts that it has not judged, likewise."`
	SummaryBytes      int64                    `json:"summary_bytes" doc:"Bytes of other networks' summaries that this store has fetched since it started."`
	SummariesCompared int64                    `json:"summaries_compared" doc:"Partitions whose summary it has since compared with their records."`
	Unpacked          int64                    `json:"unpacked" doc:"Records that packing has yet to deal with."`
	GroupsDue         bool                     `json:"groups_due" doc:"Some linked ids or twins are yet to be judged in the background."`
	TidyingDue        bool                     `json:"tidying_due" doc:"A flood of uploads has put off the tidying of the picture."`
	PackCPU           time.Duration            `json:"pack_ns" doc:"Time spent packing, summed over workers, waits for the disk included."`
	DiskBytes         int64                    `json:"disk_bytes"`
	DiskFailing       bool                     `json:"disk_failing" doc:"The disk has hung, or has just refused a write."`
	Backlog           map[string]int64         `json:"backlog" doc:"Records that each partner has offered this store and that it does not yet hold."`
	UrgentBacklog     map[string]int64         `json:"urgent_backlog" doc:"The part of backlog that is about urgent things."`
	Imports           map[string]answer.Import `json:"imports" doc:"The oldest import point over this store's partitions."`
	PolicyVersion     string                   `json:"policy_version"`
	PeersDown         []string                 `json:"peers_down"`
	Alarms            []alarm.Alarm            `json:"alarms"`
}

// Stats returns the store's present Stats.
func (s *Store) Stats() Stats {
	l := s.layout()
	held := record.PartitionsWhere(func(p record.Partition) bool { return l.Holds(s.name, p) })
	tail, _ := s.ledger.Tail()
	st := Stats{
		Name: s.name, MapVersion: l.Now.Version, MapSettled: l.Settled(),
		Partitions: len(held), NotReady: len(s.standing.Unready(l)),
		Appended: s.activity.appended.Load(), Imported: s.activity.imported.Load(), Recoded: s.Puller.Recoded.Load(),
		Unpacked:        tail + int64(s.uncounted()) + int64(s.ledger.Unjoined(atLeisure)),
		BorrowedRecords: s.verifier.Borrowed.Load(), BorrowedVerdicts: s.judging.Borrowed.Load(),
		SummaryBytes: s.fetcher.SummaryBytes.Load(), SummariesCompared: s.auditor.Compared.Load(),
		PackCPU: time.Duration(s.activity.packTime.Load()), DiskBytes: s.ledger.DiskBytes() + s.picture.DiskBytes(), DiskFailing: s.failing(),
		Imports: s.Freshness.Glance(held), PolicyVersion: s.Policy().Version, Alarms: s.Alarms.List(),
	}
	st.Backlog, st.UrgentBacklog = s.Puller.Backlogs()
	st.GroupsDue = s.Groups != nil && s.Groups.Due()
	st.TidyingDue = s.judging.TidyingDue()
	st.PeersDown = s.Majorities.PeersDown(l)
	return st
}

// count notes that some home records have been received.
func (a *activity) count(records []record.Record) {
	reported := int64(len(records))
	for i := range records {
		if records[i].IsCheckpoint() {
			reported--
		}
	}
	a.appended.Add(reported)
}
