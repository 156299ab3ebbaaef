package pull

import (
	"context"
	"slices"
	"time"

	"example.org/entente/internal/federation/fetch"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
)

// A partner's repairs never cross a link, and its gateways can stand a store in for another only if it has all of that one's
// partitions. So when every store that the roster names has let a partition down, the importer asks where it is now.

// askAfterRepairsEvery is the least time between two such questions.
const askAfterRepairsEvery = 5 * time.Second

// repairs is what a partner has said of its repairs. It only steers which stores are tried.
type repairs struct {
	of       placement.ID // the roster
	replicas map[record.Partition][]string
	askedAt  time.Time
}

// replicasAt returns the partner's stores that may hold a partition. The caller holds im.mu.
func (im *importer) replicasAt(theirs *placement.Map, p record.Partition) []string {
	if im.repairs.of == theirs.ID && im.repairs.replicas[p] != nil {
		return im.repairs.replicas[p]
	}
	return theirs.Replicas(p)
}

// askAfterRepairs begins to ask about the partitions that have run out of stores since it last did. The caller holds im.mu.
func (im *importer) askAfterRepairs(ctx context.Context, theirs *placement.Map) {
	last := im.repairs.askedAt
	if theirs == nil || time.Since(last) < askAfterRepairsEvery {
		return
	}
	im.repairs.askedAt = time.Now()
	parts := record.PartitionsWhere(func(p record.Partition) bool {
		return im.shares[p].led && im.shares[p].ranOut(im.replicasAt(theirs, p), last)
	})
	gateways := im.puller.Routes.Gateways(im.partner)
	if len(parts) == 0 || len(gateways) == 0 {
		return
	}
	anyStore := im.puller.Routes.Endpoint(gateways[im.letDowns%len(gateways)], im.partner, "")
	im.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, stallAfter)
		defer cancel()
		if named, err := fetch.CallRepaired.Call(ctx, anyStore, parts); err == nil {
			im.hearRepairs(theirs, named)
		}
	})
}

// ranOut reports whether all of some stores have let the partition down, and one of them since a time.
func (pr *progress) ranOut(stores []string, since time.Time) bool {
	return !slices.ContainsFunc(stores, func(name string) bool { return pr.shunned[name].IsZero() }) &&
		slices.ContainsFunc(stores, func(name string) bool { return !pr.shunned[name].Before(since) })
}

func (im *importer) hearRepairs(theirs *placement.Map, named map[record.Partition][]string) {
	im.mu.Lock()
	defer im.mu.Unlock()
	if im.repairs.of != theirs.ID {
		im.repairs.of, im.repairs.replicas = theirs.ID, map[record.Partition][]string{}
	}
	for p, names := range named {
		unknown := func(name string) bool { _, known := theirs.Store(name); return !known }
		im.repairs.replicas[p] = slices.Concat(theirs.Replicas(p), slices.DeleteFunc(names[:min(len(names), theirs.Copies)], unknown))
	}
}
