package query

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/service/past"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// A pastAsk is a request that is answered from a past picture.
type pastAsk[Req any] struct {
	When    past.When
	Things  []string // the only ones that it reads, in order; nil for all
	Request Req
}

type pastPart[Part any] struct {
	Part   Part
	Labels []past.Label
}

// ofThePast returns a survey that gives another each partition's past picture in turn.
func ofThePast[Req, Part any](r *Reader, present store.Query[Req, Part], join func(Req, []Part) Part) survey[pastAsk[Req], pastPart[Part]] {
	joinAll := func(ask pastAsk[Req], parts []pastPart[Part]) (all pastPart[Part]) {
		var inner []Part
		for _, p := range parts {
			inner, all.Labels = append(inner, p.Part), append(all.Labels, p.Labels...)
		}
		all.Part = join(ask.Request, inner)
		return all
	}
	run := func(ctx context.Context, shards []store.Shard, ask pastAsk[Req]) (pastPart[Part], error) {
		return newSurvey("", func(ask pastAsk[Req], shards iter.Seq[store.Shard]) (all pastPart[Part], err error) {
			var parts []pastPart[Part]
			for shard := range shards {
				part := pastPart[Part]{Labels: make([]past.Label, 1)}
				things := slices.DeleteFunc(slices.Clone(ask.Things), func(thing string) bool { return record.PartitionOf(thing) != shard.Partition })
				if shard.Picture, part.Labels[0], err = r.Past.Rebuild(ctx, shard, ask.When, things); err != nil {
					return all, err
				}
				if part.Part, err = present.Run(ctx, []store.Shard{shard}, ask.Request); err != nil || shard.Picture.Err() != nil {
					return all, cmp.Or(err, shard.Picture.Err())
				}
				parts = append(parts, part)
			}
			return joinAll(ask, parts), nil
		}, joinAll).Run(ctx, shards, ask)
	}
	return survey[pastAsk[Req], pastPart[Part]]{store.Query[pastAsk[Req], pastPart[Part]]{Name: "past/" + present.Name, Run: run}, joinAll}
}

// askThePast labels the answer with what its partitions' pictures rest on.
func askThePast[Req, Part any](ctx context.Context, r *Reader, s survey[pastAsk[Req], pastPart[Part]], parts []record.Partition, charter past.Charter, known *answer.Known, ask pastAsk[Req]) (Part, answer.Freshness, error) {
	for _, thing := range ask.Things {
		parts = append(slices.Clip(parts), record.PartitionOf(thing))
	}
	var replies []pastPart[Part]
	var fresh answer.Freshness
	err := past.Roughly(ask.When, func(w past.When) (err error) {
		ask.When = w
		replies, fresh, err = s.AskWith(ctx, r.store, distinct(parts), store.ReadOptions{Stale: w.Stale, Prefer: r.Past.FirstReplica}, ask)
		return err
	})
	all := s.join(ask, replies)
	return all.Part, r.Past.Label(fresh, ask.When, charter, known, all.Labels...), err
}

// readKnownAt is readThing, from what the network held at a time.
func (r *Reader) readKnownAt(ctx context.Context, stale bool, ask factAsk) (read thingRead, _ error) {
	when, charter, known, err := r.Past.Resolve(ctx, ask.knownAt, stale)
	if err != nil {
		return read, err
	}
	policy, err := under(charter.Policy, ask.Treaty)
	if err != nil {
		return read, err
	}
	r.store.Puller.AwaitRecords(ctx, ask.Key.Thing)
	members := picture.NewMembers(policy, r.Past.Instant(when.At), 0)
	fresh, err := r.Past.Gather(ctx, members, when, charter, known, ask.wanted(), ask.Key.Thing)
	if err != nil {
		return read, err
	}
	fresh.PolicyVersion = policy.Version
	read = ask.readFrom(members.Group(ask.Key.Thing, false), fresh)
	for i := range read.verdicts {
		read.verdicts[i].Explain(fresh.Caveats())
	}
	return read, nil
}

func (r *Reader) pastListQuery() survey[pastAsk[listAsk], pastPart[listPart]] {
	return ofThePast(r, withAreas(r, listQuery), listQuery.join)
}

func (r *Reader) pastLeftOutQuery() survey[pastAsk[listAsk], pastPart[census]] {
	return ofThePast(r, withAreas(r, leftOutQuery), leftOutQuery.join)
}

func (r *Reader) pastMatchedQuery() survey[pastAsk[[]term], pastPart[matches]] {
	return ofThePast(r, matchedQuery.Query, matchedQuery.join)
}

// exportKnownAt is Export, from what the network held at a time.
func (r *Reader) exportKnownAt(ctx context.Context, req ExportRequest, first listAsk, begin func(answer.Freshness, []string), yield func(answer.Page) error) error {
	when, charter, known, err := r.Past.Resolve(ctx, req.KnownAt, req.Stale)
	if err != nil {
		return err
	}
	count, began, err := askThePast(ctx, r, r.pastLeftOutQuery(), req.Partitions, charter, known, pastAsk[listAsk]{When: when, Request: first})
	if err = cmp.Or(err, count.refusal(req)); err != nil {
		return err
	}
	var warnings []string
	if terms := doubtedTerms(first.Filter, count.Facts > 0 && first.Filter.Box == nil); len(terms) > 0 {
		matched, _, err := askThePast(ctx, r, r.pastMatchedQuery(), nil, charter, known, pastAsk[[]term]{When: when, Request: terms})
		if err != nil {
			return err
		}
		warnings = matched.warnings(terms)
	}
	warnings = count.warnings(warnings)
	if count.Facts == 0 {
		warnings = append(warnings, "no fact of that time passes the filter")
	}
	if began.Known.Unsure {
		warnings = append(warnings, "reports were arriving at that time, and those of the last minutes may be missing; no fact that they could bear on is clear")
	}
	began.Shareable = first.Shareable
	begin(began, warnings)
	return ahead(ctx, eachPartition(req.Partitions), yield, func(ctx context.Context, p record.Partition, emit func(answer.Page) error) error {
		for ask := first; ; {
			part, fresh, err := askThePast(ctx, r, r.pastListQuery(), []record.Partition{p}, charter, known, pastAsk[listAsk]{When: when, Request: ask})
			if err != nil {
				return err
			}
			label := began
			label.Unconfirmed = began.Unconfirmed || fresh.Unconfirmed
			for i := range part.Facts {
				part.Facts[i].Qualify(fresh.Caveats() | label.Caveats()&answer.Unconfirmed)
			}
			ask.After = part.End
			if err := emit(answer.Page{Facts: part.Facts, Freshness: label}); err != nil || ask.After == nil {
				return err
			}
		}
	})
}

// A Hindsight is what tells the records of an earlier time from later ones, for a thing and all that it then led to.
type Hindsight struct {
	past.Charter
	At       timeline.Instant
	Held     []record.Sum    // of each record that the network held under the thing's id, or one then linked to it
	Receipts []block.Receipt // for all that it now holds under those ids
	answer.Freshness

	members *picture.Members
}

// Hindsight returns that of a thing at a time.
func (r *Reader) Hindsight(ctx context.Context, req ReceiptsRequest, at time.Time) (*Hindsight, error) {
	thing, stale := req.Thing, req.Stale
	when, charter, known, err := r.Past.Resolve(ctx, at, stale)
	if err != nil {
		return nil, err
	}
	h := &Hindsight{Charter: charter, At: r.Past.Instant(when.At)}
	h.members = picture.NewMembers(charter.Policy, h.At, 0)
	if h.Freshness, err = r.Past.Gather(ctx, h.members, when, charter, known, picture.Wanted{}, thing); err != nil {
		return nil, err
	}
	for _, id := range h.members.Group(thing, false).Linked() {
		replies, _, err := r.pastRecordsQuery().Ask(ctx, r.store, []record.Partition{record.PartitionOf(id)}, stale, pastAsk[struct{}]{When: when, Things: []string{id}})
		if err != nil {
			return nil, err
		}
		h.Held, req.Thing = append(h.Held, slices.Concat(replies[0]...)...), id
		r.store.Puller.AwaitRecords(ctx, id)
		proofs, _, err := r.receiptsUnder(ctx, req)
		if err != nil {
			return nil, err
		}
		for _, receipt := range proofs.Receipts {
			h.Receipts, req.Most = append(h.Receipts, receipt), req.Most-receipt.Count
		}
	}
	return h, nil
}

// Doubts is Reader.Doubts, at that time.
func (h *Hindsight) Doubts(thing string, verdicts []answer.Verdict, abroad bool) map[string]answer.Doubt {
	return doubtsOf(h.members, thing, verdicts, abroad)
}

// pastRecordsQuery answers in chunks, since a message bounds the length of a list.
func (r *Reader) pastRecordsQuery() store.Query[pastAsk[struct{}], [][]record.Sum] {
	return store.Query[pastAsk[struct{}], [][]record.Sum]{
		Name: "past/records",
		Run: func(_ context.Context, shards []store.Shard, ask pastAsk[struct{}]) ([][]record.Sum, error) {
			var sums []record.Sum
			excerpts, _, err := r.Past.Excerpts(shards[0], ask.When, ask.Things)
			for i := 0; i < len(excerpts) && err == nil; i++ {
				err = excerpts[i].Things(func(run []record.Record) bool {
					for k := range run {
						sums = append(sums, run[k].Sum())
					}
					return true
				})
			}
			return slices.Collect(slices.Chunk(sums, 1<<20)), err
		},
	}
}
