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
	group, verdicts, missed := r.trial(ctx, keyOfTrial(records), records, false)
	if len(verdicts) == 0 {
		return answer.Verdict{}, missed
	}
	group.Heed(&verdicts[0])
	return verdicts[0], r.excuse(missed, verdicts, false, new(answer.Freshness))
}

// TrialAbroad is Trial of shareable records, on the shareable claims alone, and with no regard to doubts.
func (r *Reader) TrialAbroad(ctx context.Context, records []record.Record) (answer.Verdict, error) {
	_, verdicts, missed := r.trial(ctx, keyOfTrial(records), records, true)
	if len(verdicts) == 0 {
		return answer.Verdict{}, missed
	}
	return verdicts[0], nil
}

// InputsAbroad returns the first inputs of a fact as it is without home-only reports.
func (r *Reader) InputsAbroad(ctx context.Context, of answer.Key) ([]answer.Input, error) {
	_, verdicts, missed := r.trial(ctx, of, nil, true)
	if len(verdicts) == 0 {
		return nil, missed
	}
	return verdicts[0].Inputs, nil
}

func keyOfTrial(records []record.Record) answer.Key {
	return answer.Key{Thing: records[0].Thing, Attribute: records[0].Attribute}
}

// trial returns one verdict, or none if the fact has no claims or its own partition cannot be read.
func (r *Reader) trial(ctx context.Context, of answer.Key, records []record.Record, abroad bool) (*picture.Group, []answer.Verdict, error) {
	thing, attribute := of.Thing, of.Attribute
	g := r.gathering(attribute, false, answer.Freshness{})
	missed := r.Links.Gather(ctx, g, thing)
	if g.Node(thing).Unread {
		return nil, nil, missed
	}
	group := g.Supposing(records).Group(thing, abroad)
	verdicts := group.Verdicts([]string{attribute}, picture.Span{Limit: MaxLimit})
	for i := range verdicts {
		verdicts[i].Explain(g.Fresh.Caveats())
	}
	return group, verdicts, missed
}
