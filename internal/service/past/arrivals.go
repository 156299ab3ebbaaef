package past

import (
	"cmp"
	"context"
	"encoding/base64"
	"maps"
	"slices"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/arrival"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/past/checkpoints"
	"example.org/entente/internal/store"
)

// An ArrivalsRequest asks for what was noted from one label until another.
type ArrivalsRequest struct {
	From, To time.Time
	Thing    string // if set, only what came to its partition, with the ranges
	Stale    bool
}

func (req ArrivalsRequest) covers(t Time) bool {
	return !t.Label().Before(req.From) && t.Label().Before(req.To)
}

// Arrivals lists what came from other networks, oldest first. That is what each checkpoint added to those before it.
func (s *Service) Arrivals(ctx context.Context, req ArrivalsRequest) (answer.Arrivals, error) {
	documents, first, err := s.documentArrivals(ctx, req)
	if err != nil {
		return answer.Arrivals{}, err
	}
	var parts []record.Partition
	if req.Thing != "" {
		things := []string{req.Thing}
		if first == (Time{}) || req.From.Before(first.Label()) {
			things = append(things, req.journalThings()...)
		}
		parts = Divided(things).Partitions()
	}
	ask := arrivalsAsk{req, s.store.Identity.Network, first, Time{}, checkpoints.EndOfTime}
	if now, timed := s.store.Keeper.Estimate(); timed {
		eras := s.stretches(now)
		ask.Since, ask.Until = eras.onset(req.From), eras.last(req.To)
	}
	replies, fresh, err := arrivalsQuery.AskWith(ctx, s.store, parts, store.ReadOptions{Stale: req.Stale, Prefer: s.FirstReplica}, ask)
	return answer.Arrivals{Arrivals: joinArrivals(slices.Concat(append(replies, documents)...)), Freshness: fresh}, err
}

// documentArrivals also returns the time of the network's first checkpoint, which has what was held before.
func (s *Service) documentArrivals(ctx context.Context, req ArrivalsRequest) (found []answer.Arrival, first Time, _ error) {
	came := map[shortID]*record.Record{}
	_, err := readJournal(ctx, s.store, documentsThing, documentsFormat, req.Stale, func(e documentsEntry, r *record.Record) {
		first = cmp.Or(first, checkpoints.TimeOf(r))
		for _, id := range e.IDs {
			came[id] = cmp.Or(came[id], r)
		}
	})
	for _, h := range s.store.Board.State().Held() {
		if r := came[shortID(h.ID[:])]; r != nil && req.Thing == "" && h.Anchor.Network != s.store.Identity.Network && checkpoints.TimeOf(r) != first && req.covers(checkpoints.TimeOf(r)) {
			e := arrival.Entry{Store: r.Teller.Source, Stamp: r.Stamp, Network: h.Anchor.Network}
			e.Documents = append(e.Documents, h.ID)
			found = append(found, req.describe(e)...)
		}
	}
	return found, first, err
}

type arrivalsAsk struct {
	ArrivalsRequest
	Home  string
	First Time
	// Since and Until lie round every time whose label is asked for.
	Since, Until Time
}

var arrivalsQuery = store.Query[arrivalsAsk, []answer.Arrival]{
	Name: "past/arrivals",
	Run: func(_ context.Context, shards []store.Shard, ask arrivalsAsk) (found []answer.Arrival, _ error) {
		things := Divided(ask.journalThings())
		for _, shard := range shards {
			entries, err := journalled(shard, things[shard.Partition])
			if err == nil && (ask.Thing == "" || record.PartitionOf(ask.Thing) == shard.Partition) {
				entries, err = ask.appendNoted(entries, shard)
			}
			if err != nil {
				return nil, err
			}
			for _, e := range entries {
				found = append(found, ask.describe(e)...)
			}
		}
		return joinArrivals(found), nil
	},
}

// journalThings returns the things under which release 0.2.0 kept its journal of that time.
func (req ArrivalsRequest) journalThings() (things []string) {
	for minute := req.From.Truncate(time.Minute); minute.Before(req.To); minute = minute.Add(time.Minute) {
		things = append(things, arrival.Thing(minute))
	}
	return things
}

func journalled(shard store.Shard, things []string) (entries []arrival.Entry, _ error) {
	if len(things) == 0 {
		return nil, nil
	}
	histories, err := shard.Histories(things)
	for _, r := range slices.Concat(slices.Collect(maps.Values(histories))...) {
		e, err := arrival.Read(&r)
		if err != nil {
			return nil, err
		}
		entries = append(entries, e)
	}
	return entries, err
}

// appendNoted adds what each of a partition's checkpoints had of each other network, and none before it had.
func (ask arrivalsAsk) appendNoted(entries []arrival.Entry, shard store.Shard) ([]arrival.Entry, error) {
	var held, summarised frontier.Frontier
	err := checkpoints.EachStep(shard, ask.Since, ask.Until, func(r *record.Record, added, standing []frontier.Span) {
		records, summaries := frontier.Of(held.Lacks(added...)), frontier.Of(summarised.Lacks(standing...))
		held, summarised = held.Plus(added...), summarised.Plus(summaries.Spans()...)
		if checkpoints.TimeOf(r) == ask.First || !ask.covers(checkpoints.TimeOf(r)) {
			return
		}
		for _, e := range records {
			if e.Log.Origin != ask.Home {
				entries = append(entries, arrival.Entry{Store: r.Teller.Source, Stamp: r.Stamp, Network: e.Log.Origin, Spans: e.Held.Spans(e.Log)})
			}
		}
		for _, e := range summaries {
			entries = append(entries, arrival.Entry{Store: r.Teller.Source, Stamp: r.Stamp, Network: e.Log.Origin, Summaries: e.Held.Spans(e.Log)})
		}
	})
	return entries, err
}

// describe returns what is asked for of an entry, if any of it is.
func (req ArrivalsRequest) describe(e arrival.Entry) []answer.Arrival {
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
	if len(e.Spans)+len(e.Summaries)+len(e.Documents) == 0 || !req.covers(checkpoints.TimeOf(&record.Record{Stamp: e.Stamp})) {
		return nil
	}
	return []answer.Arrival{a}
}

func countByOrigin(spans []frontier.Span) map[string]int64 {
	counts := map[string]int64{}
	for _, s := range spans {
		counts[s.Log.Origin] += int64(s.Len())
	}
	return counts
}

// joinArrivals sorts some, and makes one of all that a store noted of one network at once.
func joinArrivals(all []answer.Arrival) []answer.Arrival {
	order := func(a, b answer.Arrival) int {
		return cmp.Or(a.Latest.Compare(*b.Latest), cmp.Compare(a.Era, b.Era), cmp.Compare(a.Store, b.Store), cmp.Compare(a.Network, b.Network), cmp.Compare(a.Gateway, b.Gateway))
	}
	slices.SortStableFunc(all, order)
	joined := []answer.Arrival{}
	for i, a := range all {
		if i == 0 || order(all[i-1], a) != 0 {
			joined = append(joined, a)
			continue
		}
		j := &joined[len(joined)-1]
		if j.Earliest != nil && (a.Earliest == nil || a.Earliest.Before(*j.Earliest)) {
			j.Earliest = a.Earliest
		}
		j.Records, j.Summarised = addCounts(j.Records, a.Records), addCounts(j.Summarised, a.Summarised)
		j.Ranges, j.Documents = append(j.Ranges, a.Ranges...), append(j.Documents, a.Documents...)
	}
	return joined
}

func addCounts(to, more map[string]int64) map[string]int64 {
	if to == nil {
		return more
	}
	for origin, n := range more {
		to[origin] += n
	}
	return to
}
