package store

import (
	"slices"
	"time"

	"entente/internal/record"
)

// An importReport is how one store's imports from one partner are going. Peers
// exchange them as they repair, so that another can import in its place.
type importReport struct {
	Unable bool `cbor:",omitempty"` // nothing of the partner's reaches it
}

// A hearsay is a peer's last importReport.
type hearsay struct {
	importReport
	at time.Time
}

func (s *Store) importReports() map[string]importReport {
	reports := map[string]importReport{}
	for _, partner := range s.Board.State().Partners() {
		reports[partner] = importReport{Unable: len(s.Routes.Gateways(partner)) == 0}
	}
	return reports
}

func (s *Store) hearImports(peer string, reports map[string]importReport) {
	for partner, report := range reports {
		if im, ok := s.importers.Load(partner); ok {
			im.(*importer).peers.Store(peer, hearsay{report, time.Now()})
		}
	}
}

// leavesToOthers reports whether this store should pass on reads of a partition. With
// a disk that takes no writes it falls behind on imports, which no barrier makes up for.
func (s *Store) leavesToOthers(l layout, p record.Partition) bool {
	return s.ledger.Failing() && slices.ContainsFunc(l.now.Replicas(p), func(name string) bool { return name != s.name && s.keeps(l, name, p) })
}

// keeps reports whether a replica is live, has caught up with a partition, and can write.
func (s *Store) keeps(l layout, name string, p record.Partition) bool {
	peer := s.peer(name)
	if peer.self() {
		return s.ready(l, p) && !s.ledger.Failing()
	}
	peer.mu.Lock()
	unready := peer.unready[p]
	peer.mu.Unlock()
	return !unready && !peer.storesNothing()
}
