package pull

import (
	"slices"
	"time"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/model/record"
)

// A fitness ranks a store as an importer from one partner.
type fitness uint8

const (
	fit      fitness = iota
	aside            // it has links, but has lately got nothing across
	unlinked         // it reaches no gateway that has a link
)

// A Report is how one store's imports from one partner are going. Peers
// exchange them as they repair, so that another can import in its place.
type Report struct {
	_       struct{} `cbor:",toarray"`
	Fitness fitness
	Stall   string // where and why its backlog stands still
	// Summarising means that it is fetching the first pieces of a summary.
	Summarising bool
	Stragglers  []string // the peers that it finds far slower than the rest
	Straggles   bool     // some peer finds it so
	// Crawl is the bytes a second at which its own fetching holds up a long backlog, or else zero.
	Crawl float64
}

// Linked reports whether the store reaches a gateway that has a link to the partner.
func (r Report) Linked() bool { return r.Fitness != unlinked }

// A hearsay is a peer's last Report.
type hearsay struct {
	Report
	at time.Time
}

const hearsayLasts = 30 * time.Second

// linkSpread is the most by which the stores' news of a link's coming or going is apart.
const linkSpread = 3 * time.Second

func (im *importer) report() Report {
	im.mu.Lock()
	defer im.mu.Unlock()
	if !im.linked {
		return Report{Fitness: unlinked}
	}
	return Report{
		Fitness: im.ownFitness(), Stall: im.stall, Summarising: im.awaited != 0,
		Stragglers: im.foundSlow(), Straggles: slices.Contains(im.stragglers(), im.puller.name), Crawl: im.crawl(),
	}
}

func (im *importer) ownFitness() fitness {
	if im.linkTime < im.aside || im.unstorable {
		return aside
	}
	return fit
}

// Reports returns this store's Report for each partner.
func (pl *Puller) Reports() map[string]Report {
	reports := map[string]Report{}
	pl.importers.Range(func(partner, im any) bool {
		reports[partner.(string)] = im.(*importer).report()
		return true
	})
	return reports
}

// Hear takes a peer's Reports.
func (pl *Puller) Hear(peer string, reports map[string]Report) {
	for partner, report := range reports {
		if im, ok := pl.importers.Load(partner); ok {
			im.(*importer).peers.Store(peer, hearsay{report, time.Now()})
		}
	}
}

// heard returns the reports that live peers have made since they must have known of the link's last change. The caller holds im.mu.
func (im *importer) heard() map[string]Report {
	reports := map[string]Report{}
	im.peers.Range(func(name, v any) bool {
		if h := v.(hearsay); h.at.Sub(im.flipped) > linkSpread && time.Since(h.at) < hearsayLasts && !im.puller.Peers.Get(name.(string)).Dead() {
			reports[name.(string)] = h.Report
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
	all := map[string]fitness{im.puller.name: im.ownFitness()}
	for name, report := range im.heard() {
		all[name] = report.Fitness
	}
	for _, name := range slices.Concat(im.puller.Restless(), im.stragglers()) {
		all[name] = max(all[name], aside)
	}
	return all
}

// linked reports whether a store reaches a gateway that has a link to a partner. With no word from it, it is taken to be as this one.
func (pl *Puller) linked(store, partner string) bool {
	if im, ok := pl.importers.Load(partner); ok {
		if h, ok := im.(*importer).peers.Load(store); ok && time.Since(h.(hearsay).at) < hearsayLasts {
			return h.(hearsay).Fitness != unlinked
		}
	}
	return len(pl.Routes.Gateways(partner)) > 0
}

// Envoy returns the store that asks other networks about an origin: the first fit one of those with the best link.
func (pl *Puller) Envoy(origin string) string {
	var direct, relayed, others []string
	partners := pl.Board.State().Partners()
	for _, node := range pl.Peers.Layout().Now.Stores {
		switch {
		case pl.Peers.Get(node.Name).Down():
		case origin == pl.home || pl.linked(node.Name, origin):
			direct = append(direct, node.Name)
		case slices.ContainsFunc(partners, func(partner string) bool { return pl.linked(node.Name, partner) }):
			relayed = append(relayed, node.Name)
		default:
			others = append(others, node.Name)
		}
	}
	return pl.Peers.First(slices.Concat(direct, relayed, others))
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
func (pl *Puller) Stalls(partner string) (stalls []string) {
	v, ok := pl.importers.Load(partner)
	if !ok {
		return nil
	}
	im := v.(*importer)
	stalls = append(pl.Routes.Faults(partner), im.report().Stall)
	im.mu.Lock()
	defer im.mu.Unlock()
	for _, report := range im.heard() {
		stalls = append(stalls, report.Stall)
	}
	slices.Sort(stalls)
	return slices.DeleteFunc(stalls, func(stall string) bool { return stall == "" })
}

// LinkedFor returns how long this store has had a link to a partner without a break.
func (pl *Puller) LinkedFor(partner string) (_ time.Duration, up bool) {
	v, ok := pl.importers.Load(partner)
	if !ok || len(pl.Routes.Gateways(partner)) == 0 {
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
func (pl *Puller) leaderOf(l peers.Layout, p record.Partition, fitness map[string]fitness) (best string) {
	if !l.Holds(pl.name, p) {
		return ""
	}
	for _, name := range l.Holders(p) {
		if (best == "" || fitness[name] < fitness[best]) && pl.Keeps(l, name, p) {
			best = name
		}
	}
	return best
}

// led returns the partitions that this store Leads.
func (pl *Puller) led() []record.Partition {
	var led record.PartitionSet
	pl.importers.Range(func(_, v any) bool {
		im := v.(*importer)
		im.mu.Lock()
		defer im.mu.Unlock()
		for p := 0; im.linked && p < len(led); p++ {
			led[p] = led[p] || im.shares[p].led
		}
		return true
	})
	return record.PartitionsWhere(func(p record.Partition) bool { return led[p] })
}

// Leads reports whether this store imports a partition from any partner that it has a link to.
func (pl *Puller) Leads(p record.Partition) (led bool) {
	pl.importers.Range(func(_, v any) bool {
		im := v.(*importer)
		im.mu.Lock()
		defer im.mu.Unlock()
		led = im.linked && im.shares[p].led
		return !led
	})
	return led
}
