package store

import (
	"slices"
	"time"

	"example.org/entente/internal/model/record"
)

// A fitness ranks a store as an importer from one partner.
type fitness uint8

const (
	fit      fitness = iota
	aside            // it has links, but has lately got nothing across
	unlinked         // it reaches no gateway that has a link
)

// An importReport is how one store's imports from one partner are going. Peers
// exchange them as they repair, so that another can import in its place.
type importReport struct {
	_       struct{} `cbor:",toarray"`
	Fitness fitness
	Stall   string // where and why its backlog stands still
	// Summarising means that it is fetching the first pieces of a summary.
	Summarising bool
}

// A hearsay is a peer's last importReport.
type hearsay struct {
	importReport
	at time.Time
}

const hearsayLasts = 30 * time.Second

// linkSpread is the most by which the stores' news of a link's coming or going is apart.
const linkSpread = 3 * time.Second

func (im *importer) report() importReport {
	im.mu.Lock()
	defer im.mu.Unlock()
	if !im.linked {
		return importReport{Fitness: unlinked}
	}
	return importReport{Fitness: im.ownFitness(), Stall: im.stall, Summarising: im.awaited != 0}
}

func (im *importer) ownFitness() fitness {
	if im.linkTime < im.aside || im.unstorable {
		return aside
	}
	return fit
}

func (s *Store) importReports() map[string]importReport {
	reports := map[string]importReport{}
	s.importers.Range(func(partner, im any) bool {
		reports[partner.(string)] = im.(*importer).report()
		return true
	})
	return reports
}

func (s *Store) hearImports(peer string, reports map[string]importReport) {
	for partner, report := range reports {
		if im, ok := s.importers.Load(partner); ok {
			im.(*importer).peers.Store(peer, hearsay{report, time.Now()})
		}
	}
}

// heard returns the reports that live peers have made since they must have known of the link's last change. The caller holds im.mu.
func (im *importer) heard() map[string]importReport {
	reports := map[string]importReport{}
	im.peers.Range(func(name, v any) bool {
		if h := v.(hearsay); h.at.Sub(im.flipped) > linkSpread && time.Since(h.at) < hearsayLasts && !im.store.peer(name.(string)).Dead() {
			reports[name.(string)] = h.importReport
		}
		return true
	})
	return reports
}

// fitness returns that of each store, as this one believes. With no link it is all
// one, so each store keeps its backlog for the link's return. The caller holds im.mu.
func (im *importer) fitness() map[string]fitness {
	if !im.linked {
		return nil
	}
	all := map[string]fitness{im.store.name: im.ownFitness()}
	for name, report := range im.heard() {
		all[name] = report.Fitness
	}
	im.store.replicas.Range(func(_, v any) bool {
		if p := v.(*peer); p.restless() {
			all[p.Name] = max(all[p.Name], aside)
		}
		return true
	})
	return all
}

// linked reports whether a store reaches a gateway that has a link to a partner. With no word from it, it is taken to be as this one.
func (s *Store) linked(store, partner string) bool {
	if im, ok := s.importers.Load(partner); ok {
		if h, ok := im.(*importer).peers.Load(store); ok && time.Since(h.(hearsay).at) < hearsayLasts {
			return h.(hearsay).Fitness != unlinked
		}
	}
	return len(s.Routes.Gateways(partner)) > 0
}

// envoy returns the store that asks other networks about an origin: the first live one of those with the best link.
func (s *Store) envoy(origin string) (best string) {
	partners, bestRank := s.Board.State().Partners(), 0
	for _, node := range s.layout().Now.Stores {
		rank := 1
		if origin == s.home || s.linked(node.Name, origin) {
			rank = 3
		} else if slices.ContainsFunc(partners, func(partner string) bool { return s.linked(node.Name, partner) }) {
			rank = 2
		}
		if p := s.peer(node.Name); rank > bestRank && !p.Down() && !p.Dead() {
			best, bestRank = node.Name, rank
		}
	}
	return best
}

// linkedPeer returns a peer that has a link to the partner while this store has none, if there is one.
func (im *importer) linkedPeer() (peer string) {
	im.mu.Lock()
	defer im.mu.Unlock()
	for name, report := range im.heard() {
		if !im.linked && report.Fitness != unlinked && (peer == "" || name < peer) {
			peer = name
		}
	}
	return peer
}

// Stalls says where and why the backlog from a partner stands still, at this store and at its peers,
// and why any of its links cannot be used.
func (s *Store) Stalls(partner string) (stalls []string) {
	v, ok := s.importers.Load(partner)
	if !ok {
		return nil
	}
	im := v.(*importer)
	stalls = append(s.Routes.Faults(partner), im.report().Stall)
	im.mu.Lock()
	defer im.mu.Unlock()
	for _, report := range im.heard() {
		stalls = append(stalls, report.Stall)
	}
	slices.Sort(stalls)
	return slices.DeleteFunc(stalls, func(stall string) bool { return stall == "" })
}

// LinkedFor returns how long this store has had a link to a partner without a break.
func (s *Store) LinkedFor(partner string) (_ time.Duration, up bool) {
	v, ok := s.importers.Load(partner)
	if !ok || len(s.Routes.Gateways(partner)) == 0 {
		return 0, false
	}
	im := v.(*importer)
	im.mu.Lock()
	defer im.mu.Unlock()
	if !im.linked {
		return 0, true // it has only just come up
	}
	return time.Since(im.flipped), true
}

// leaderOf returns the replica that is to import a partition: the first of
// the fittest among those that keep it. It is empty if none does.
func (s *Store) leaderOf(l layout, p record.Partition, fitness map[string]fitness) (best string) {
	if !l.Holds(s.name, p) {
		return ""
	}
	for _, name := range l.Holders(p) {
		if (best == "" || fitness[name] < fitness[best]) && s.keeps(l, name, p) {
			best = name
		}
	}
	return best
}

// leads reports whether this store imports a partition from any partner that it has a link to.
func (s *Store) leads(p record.Partition) (led bool) {
	s.importers.Range(func(_, v any) bool {
		im := v.(*importer)
		im.mu.Lock()
		defer im.mu.Unlock()
		led = im.linked && im.shares[p].led
		return !led
	})
	return led
}

// leavesToOthers reports whether this store should pass on reads of a partition. With
// a disk that takes no writes it falls behind on imports, and its barriers would fail.
func (s *Store) leavesToOthers(l layout, p record.Partition) bool {
	return s.failing() && s.othersKeep(l, p)
}

func (s *Store) othersKeep(l layout, p record.Partition) bool {
	return slices.ContainsFunc(l.Now.Replicas(p), func(name string) bool { return name != s.name && s.keeps(l, name, p) })
}

// keeps reports whether a replica is live, has caught up with a partition, and can write.
func (s *Store) keeps(l layout, name string, p record.Partition) bool {
	peer := s.peer(name)
	if peer.Self() {
		return s.ready(l, p) && !s.failing()
	}
	peer.mu.Lock()
	unready := peer.unready[p]
	peer.mu.Unlock()
	return !unready && !peer.StoresNothing()
}
