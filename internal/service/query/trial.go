package query

import (
	"context"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/picture"
)

// Trial returns the verdict that a fact would have if some stamped records of it,
// all from one network, were saved. It saves nothing.
func (r *Reader) Trial(ctx context.Context, records []record.Record) (answer.Verdict, error) {
	group, verdicts, missed := r.trial(ctx, records, false)
	if len(verdicts) == 0 {
		return answer.Verdict{}, missed
	}
	group.Heed(&verdicts[0])
	return verdicts[0], r.excuse(missed, verdicts, false, new(answer.Freshness))
}

// TrialAbroad is Trial of shareable records, on the shareable claims alone, and with no regard to doubts.
func (r *Reader) TrialAbroad(ctx context.Context, records []record.Record) (answer.Verdict, error) {
	_, verdicts, missed := r.trial(ctx, records, true)
	if len(verdicts) == 0 {
		return answer.Verdict{}, missed
	}
	return verdicts[0], nil
}

// trial returns one verdict, or none if the fact has no claims or its own partition cannot be read.
func (r *Reader) trial(ctx context.Context, records []record.Record, abroad bool) (*picture.Group, []answer.Verdict, error) {
	thing, attribute := records[0].Thing, records[0].Attribute
	g := r.gathering(attribute, false, answer.Freshness{})
	missed := r.Links.Gather(ctx, g, thing)
	if g.Node(thing).Unread {
		return nil, nil, missed
	}
	group := g.Supposing(records).Group(thing, abroad)
	return group, group.Verdicts([]string{attribute}, picture.Span{Limit: MaxLimit}), missed
}
