package api

import (
	"context"
	"slices"

	"entente/client"
	"entente/internal/answer"
	"entente/internal/record"
	"entente/internal/trust"
	"entente/internal/verdict"
)

// RecordsParam is for a reader who needs a partner's reports themselves, while a summary stands in for them.
type RecordsParam struct {
	Records bool `query:"records" doc:"If the answer would rest on a summary, first fetch the records behind it, for up to 20 s. Do so before ruling."`
}

func (s *Server) awaitRecords(ctx context.Context, p RecordsParam, thing string) {
	if p.Records {
		s.Store.AwaitRecords(ctx, thing)
	}
}

// awaitsHistory reports whether a summary leaves a verdict in doubt. No picture point vouches for that one.
func awaitsHistory(v answer.Verdict) bool {
	return slices.Contains(v.Reasons, verdict.ReasonIncompleteSummary.Names()[0])
}

const mayReopen = "Some inputs are known only from a partner's summary, and their records could not be fetched, so the ruling cannot name them. " +
	"Any that disagrees will keep the fact in the queue. Look at it again once the history has come."

// unnamed reports whether an input is an entry of a summary, with no id for a ruling to name.
func unnamed(in answer.Input) bool { return in.ID == record.ID{} }

// recordedDossier is dossier, from records if they can be had. A ruling that named only
// what a summary showed would be reopened by the records behind it.
func (s *Server) recordedDossier(ctx context.Context, d *client.Decision, author trust.Claims) (_ *dossier, warning string, _ error) {
	d.Weighed = slices.DeleteFunc(d.Weighed, func(id record.ID) bool { return id == record.ID{} })
	shown, err := s.dossier(ctx, d, author)
	if err != nil || !shown.onSummary {
		return shown, "", err
	}
	s.Store.AwaitRecords(ctx, d.Thing)
	f, err := s.dossier(ctx, d, author)
	if err != nil {
		return nil, "", err
	}
	if f.changed && !shown.changed && shown.accountsFor(f) {
		f.changed = false
	}
	if slices.ContainsFunc(f.others, unnamed) {
		f.others, warning = slices.DeleteFunc(f.others, unnamed), mayReopen
	}
	return f, warning, nil
}

// accountsFor reports whether an author who saw this dossier has seen all that a decision must name in a later one.
func (f *dossier) accountsFor(later *dossier) bool {
	type said struct {
		network, source, witness string
		value                    record.Value
	}
	saidBy := func(in *answer.Input) said {
		s := said{in.Network, in.Source, in.Witness, record.Value{Kind: record.Withdrawn}}
		if in.Value != nil {
			s.value = *in.Value
		}
		return s
	}
	ids, entries := idSet(idsOf(slices.Concat(f.own, f.others), true)), map[said][]answer.Input{}
	for _, in := range f.others {
		if unnamed(in) {
			entries[saidBy(&in)] = append(entries[saidBy(&in)], in)
		}
	}
	unseen := func(in answer.Input) bool {
		return (unnamed(in) || !ids[in.ID]) && !slices.ContainsFunc(entries[saidBy(&in)], func(entry answer.Input) bool { return noLater(&in, &entry) })
	}
	// A summary leaves out what its network has set aside. The ruling leaves that unnamed, too.
	if slices.ContainsFunc(later.own, unseen) || slices.ContainsFunc(later.others, func(in answer.Input) bool { return unseen(in) && later.presses(&in) }) {
		return false
	}
	later.others = slices.DeleteFunc(later.others, unseen)
	return true
}

// noLater reports whether an input may be the report that a summary's entry stood for. If it is later, its source has said so again since.
func noLater(in, entry *answer.Input) bool {
	return in.Era == entry.Era && (entry.Latest == nil || in.Latest != nil && !in.Latest.After(*entry.Latest))
}
