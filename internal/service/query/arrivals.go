package query

import (
	"cmp"
	"context"
	"encoding/base64"
	"maps"
	"slices"
	"time"

	"example.org/entente/internal/cluster/store"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/arrival"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// An ArrivalsRequest asks for the journal's entries whose stamps end from one label until another.
type ArrivalsRequest struct {
	From, To time.Time
	Thing    string // if set, the entries with ranges of its partition, and those ranges
	Stale    bool
}

// things returns the journal's things, in order, by partition.
func (req ArrivalsRequest) things() map[record.Partition][]string {
	things := map[record.Partition][]string{}
	for minute := req.From.Truncate(time.Minute); minute.Before(req.To); minute = minute.Add(time.Minute) {
		thing := arrival.Thing(minute)
		p := record.PartitionOf(thing)
		things[p] = append(things[p], thing)
	}
	return things
}

// Arrivals reads the journal of arrivals, oldest first.
func (r *Reader) Arrivals(ctx context.Context, req ArrivalsRequest) (answer.Arrivals, error) {
	parts, fresh, err := arrivalsQuery.Ask(ctx, r.store, slices.Sorted(maps.Keys(req.things())), req.Stale, req)
	all := append([]answer.Arrival{}, slices.Concat(parts...)...)
	slices.SortFunc(all, func(a, b answer.Arrival) int {
		return cmp.Or(a.Latest.Compare(*b.Latest), cmp.Compare(a.Store, b.Store), cmp.Compare(a.Network, b.Network), cmp.Compare(a.Gateway, b.Gateway))
	})
	return answer.Arrivals{Arrivals: all, Freshness: fresh}, err
}

var arrivalsQuery = store.Query[ArrivalsRequest, []answer.Arrival]{
	Name: "arrivals",
	Run: func(_ context.Context, shards []store.Shard, req ArrivalsRequest) (found []answer.Arrival, _ error) {
		things := req.things()
		for _, shard := range shards {
			histories, err := shard.Histories(things[shard.Partition])
			if err != nil {
				return nil, err
			}
			for _, r := range slices.Concat(slices.Collect(maps.Values(histories))...) {
				e, err := arrival.Read(&r)
				if err != nil {
					return nil, err
				}
				if a, wanted := req.describe(e); wanted {
					found = append(found, a)
				}
			}
		}
		return found, nil
	},
}

func (req ArrivalsRequest) describe(e arrival.Entry) (_ answer.Arrival, wanted bool) {
	a := answer.Arrival{Era: e.Stamp.Era.Name(), Store: e.Store, Network: e.Network, Gateway: e.Gateway}
	for _, id := range e.Documents {
		a.Documents = append(a.Documents, base64.StdEncoding.EncodeToString(id[:]))
	}
	a.Earliest, a.Latest = e.Stamp.Labels()
	if req.Thing != "" {
		p := record.PartitionOf(req.Thing)
		elsewhere := func(s frontier.Span) bool { return s.Log.Partition != p }
		e.Spans, e.Summaries = slices.DeleteFunc(e.Spans, elsewhere), slices.DeleteFunc(e.Summaries, elsewhere)
		for _, s := range e.Spans {
			a.Ranges = append(a.Ranges, s.String())
		}
	}
	a.Records, a.Summarised = countByOrigin(e.Spans), countByOrigin(e.Summaries)
	return a, e.Len() > 0 && a.Latest != nil && !a.Latest.Before(req.From) && a.Latest.Before(req.To)
}

func countByOrigin(spans []frontier.Span) map[string]int64 {
	counts := map[string]int64{}
	for _, s := range spans {
		counts[s.Log.Origin] += int64(s.Len())
	}
	return counts
}
