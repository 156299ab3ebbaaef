package rulings

import (
	"cmp"
	"context"
	"slices"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/service/query"
)

// A dossier is a decision, and the present inputs of its fact.
type dossier struct {
	*apitypes.Decision
	network string
	saltKey record.SaltKey
	author  Author
	terms   *treaty.Treaty
	rule    *treaty.Rule
	treaty  int            // the version that its ruling must state, if any
	value   treaty.Reading // of the decision

	lossMark string
	sameAs   []string // the other ids that are judged as one with its thing
	// See lookAbroad.
	beneath, shownAbroad *treaty.Reading

	own, others []answer.Input // the author's rulings and withdrawals of them, and all other inputs
	former      []answer.Input // the reports in Weighed that are inputs no longer, or are a twin's
	hidden      []answer.Input // the inputs abroad that are none at home
	changed     bool           // the inputs are not those that Seen stands for
	onSummary   bool
	urgent      bool
	imports     map[string]answer.Import
	stamp       record.Stamp // of the decision
}

func (s *Service) dossier(ctx context.Context, d *apitypes.Decision, author Author) (*dossier, error) {
	policy := s.Store.Policy()
	f := &dossier{Decision: d, network: s.Network, saltKey: s.Store.Board.State().SaltKey(), author: author, terms: policy.Treaty, rule: policy.Rule(d.Thing, d.Attribute)}
	if f.value = f.rule.Read(record.Value{Kind: record.Withdrawn}); d.Value != nil {
		f.value = f.rule.Read(*d.Value)
	}
	f.treaty = max(policy.VersionToState(d.Thing, f.network, author.Level), policy.VersionForValue(d.Thing, d.Attribute, f.value.Value))
	f.lossMark = s.Store.Board.State().LossMark()
	f.urgent = s.isUrgent(d.Thing)
	for req := (query.FactRequest{Thing: d.Thing, Attribute: d.Attribute, Limit: query.MaxLimit, Alone: true}); ; {
		fact, err := s.Reader.Fact(ctx, req)
		if err != nil {
			return nil, err
		}
		f.changed = f.changed || d.Seen != "" && digestIn(d.Seen) != fact.InputsDigest
		f.onSummary, f.imports, f.sameAs = f.onSummary || fact.OnSummary(), fact.Imports, fact.SameAs
		for _, in := range fact.Inputs {
			if in.Ruling != nil && in.Network == f.network && in.Source == author.Name && in.Witness == "" && !isBorrowed(&in) {
				f.own = append(f.own, in)
			} else {
				f.others = append(f.others, in)
			}
		}
		if req.Offset = fact.NextOffset; req.Offset == 0 {
			f.followOwn()
			f.recall(s.grain())
			return f, cmp.Or(s.findFormer(ctx, f), s.findHidden(ctx, f))
		}
	}
}

// followOwn moves a decision to the linked id under which its author has ruled before. A retry then meets
// its first try. It never moves to an id that has been parted from this one.
func (f *dossier) followOwn() {
	at := slices.IndexFunc(f.own, func(in answer.Input) bool { return slices.Contains(f.sameAs, in.Thing) })
	if at < 0 || slices.ContainsFunc(f.own, func(in answer.Input) bool { return in.Thing == f.Thing }) {
		return
	}
	ids := slices.Sorted(slices.Values(append(slices.Clip(f.sameAs), f.Thing)))
	f.Thing = f.own[at].Thing
	f.sameAs = slices.DeleteFunc(ids, func(id string) bool { return id == f.Thing })
}

// findFormer looks in the fact's history for the weighed reports that have since been superseded. They are named
// all the same, so that every try of one request gives one record. So are the inputs of its twins. Other ids are not, since they may be home-only.
func (s *Service) findFormer(ctx context.Context, f *dossier) error {
	wanted := idSet(f.Weighed)
	for _, in := range slices.Concat(f.own, f.others) {
		delete(wanted, in.ID)
	}
	if f.Withdrawn || len(wanted) == 0 {
		return nil
	}
	// Twins that cannot be read now stay unnamed, and keep the fact in the queue.
	twins, _ := s.Reader.RivalInputs(ctx, answer.Key{Thing: f.Thing, Attribute: f.Attribute})
	for _, in := range twins {
		if wanted[in.ID] && !unnamed(in) {
			f.former = append(f.former, in)
			delete(wanted, in.ID)
		}
	}
	if len(wanted) == 0 {
		return nil
	}
	return s.Reader.Records(ctx, query.ObservationsRequest{Thing: f.Thing}, func(answer.Freshness) {}, func(run []record.Record) error {
		for i := range run {
			if r := &run[i]; r.Attribute == f.Attribute && wanted[r.ID()] {
				f.former = append(f.former, answer.Input{Provenance: answer.ProvenanceOf(r, r.ID())})
			}
		}
		return nil
	})
}

// checkValue refuses a value that cannot be meant, and questions a word that may be a slip.
func (f *dossier) checkValue() error {
	if f.Withdrawn {
		return nil
	}
	const question = "value: the treaty does not list %.60q, so it would be shown as neither a hazard nor clear. It %v. If it is meant, set allow_unlisted"
	misfit := f.rule.Misfit(*f.Value)
	reported := func(in answer.Input) bool {
		return in.Value != nil && f.rule.Read(*in.Value) == f.value && !f.isSecret(in)
	}
	switch {
	case misfit != nil && (f.rule.Numeric || f.rule.Type != "" && f.rule.Type != treaty.TypeText):
		return refuse(Malformed, "value: %v", misfit)
	case f.AllowUnlisted:
	case misfit != nil:
		return refuse(Unlisted, question, f.Value, misfit)
	case f.value.Sense == treaty.Unlisted && f.rule.Type == "" && len(f.rule.Values) == 0 &&
		!slices.ContainsFunc(f.others, reported) && !slices.ContainsFunc(f.own, reported):
		return refuse(Unlisted, question, f.Value, "is in no report either")
	}
	return nil
}

// isSecret reports whether no answer to the author may depend on what an input says.
func (f *dossier) isSecret(in answer.Input) bool {
	return in.HomeOnly && in.Source != f.author.Name && !f.author.MayRead
}

// isBorrowed reports whether an input is of a related id, on which the decision is not made.
func isBorrowed(in *answer.Input) bool { return slices.Contains(in.Flags, verdict.Borrowed.Names()[0]) }

// stands reports whether an input is a ruling that has not ended.
func stands(in *answer.Input) bool {
	return in.Role == verdict.RoleRuling.String() || in.Role == verdict.RolePending.String() || in.Role == verdict.RoleReopened.String()
}

// presses reports whether the decision must name an input in order to settle the fact, and clear its queue.
func (f *dossier) presses(in *answer.Input) bool {
	if stands(in) {
		return f.rule.Read(*in.Value) != f.value
	}
	return slices.Contains(in.Flags, verdict.Unanswered.Names()[0]) || isCounted(in) && !f.agrees(in)
}

func isCounted(in *answer.Input) bool {
	return in.Role == verdict.RoleSupports.String() || in.Role == verdict.RoleOpposes.String()
}

func (f *dossier) agrees(in *answer.Input) bool {
	said := f.rule.Read(*in.Value)
	return f.rule.Agrees(&said, &f.value)
}

// outdoes reports whether the decision may overrule an input that its author has not
// seen: it must be a report, and the decision the more cautious.
func (f *dossier) outdoes(in *answer.Input) bool {
	if in.Ruling != nil {
		return false
	}
	if in.Value == nil || in.Role == verdict.RoleRevoked.String() {
		return f.value.Sense == treaty.Hazard // there is no knowing what it hides
	}
	said := f.rule.Read(*in.Value)
	if said.Sense == treaty.Unlisted && f.value.Sense == treaty.Unlisted {
		return said == f.value
	}
	return f.value.Compare(&said) <= 0
}

const howToSay = "Read the fact, and send the ids of the inputs that you looked at as weighed, or its inputs_digest as seen"

// weighed returns those of the other inputs that the decision names.
func (f *dossier) weighed() (pressing []answer.Input, _ error) {
	listed := idSet(f.Weighed)
	// A source that may not read knows only its own ids. It is then as if it had said nothing of the reports.
	onlyOwn := len(listed) > 0 && !slices.ContainsFunc(f.Weighed, func(id record.ID) bool {
		return !slices.ContainsFunc(f.own, func(own answer.Input) bool { return own.ID == id })
	})
	var rest []answer.Input
	for _, in := range f.others {
		presses := !f.Withdrawn && f.presses(&in)
		switch {
		case f.Withdrawn || f.changed || len(listed) > 0 && !listed[in.ID] && (!onlyOwn || !f.outdoes(&in)):
		case len(listed) == 0 && f.Seen == "" && !f.outdoes(&in):
			if presses && !f.isSecret(in) { // a secret stays unweighed, and reopens the ruling
				return nil, refuse(Conflict, "weighed: this would overrule a ruling, or a report that may be more cautious, without saying that you saw it. %s", howToSay)
			}
		case presses:
			pressing = append(pressing, in)
		default:
			rest = append(rest, in)
		}
	}
	rest = append(rest, f.former...)
	room := intake.MaxWeighed - len(pressing)
	if room < 0 {
		return nil, errTooManyWeighed
	}
	return append(pressing, rest[:min(room, len(rest))]...), nil
}

func idSet(ids []record.ID) map[record.ID]bool {
	set := make(map[record.ID]bool, len(ids))
	for _, id := range ids {
		set[id] = true
	}
	return set
}
