package rulings

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/service/query"
)

// Rule carries out one decision, which it may respell.
func (s *Service) Rule(ctx context.Context, d *apitypes.Decision, author Author) (out apitypes.Ruled, err error) {
	if err := checkDecision(d, author); err != nil {
		return out, err
	}
	// A token has the last time that was confirmed, which after a suspension would make the ruling overdue at once.
	if _, err := s.Store.Keeper.Now(ctx); err != nil {
		return out, err
	}
	// The token is taken first. However long this call then stalls, its ruling
	// is not provably later than one that it did not find.
	header := intake.Header{Boot: record.RulingBoot, TimeToken: s.Store.Keeper.Token()}
	// The ruling goes on the fact that a read of these names shows, under that thing's mandate.
	at, err := s.Land(ctx, answer.Key{Thing: d.Thing, Attribute: d.Attribute})
	if err != nil {
		return out, err
	}
	d.Thing, d.Attribute = at.Thing, at.Attribute
	dossier, warning, err := s.dossierFor(ctx, d, author)
	if err != nil {
		return out, err
	}
	if dossier.stamp, err = s.Stamp(ctx, author.Claims, &header); err != nil {
		return out, err
	}
	if err := s.lookAbroad(ctx, dossier); err != nil {
		return out, err
	}
	plan, err := dossier.plan()
	if err == nil {
		err = s.checkWords(ctx, plan.records)
	}
	if err == nil { // a plan that is proposed binds later tries, so it has passed every check
		plan, err = s.agreeOn(ctx, dossier, plan)
	}
	if err != nil {
		return out, err
	}
	out = apitypes.Ruled{ID: plan.id, Shares: plan.shares, NotTold: s.keptFrom(d.Thing), Warning: warning}
	if m := s.Store.Board.State().Treaty().Mandate(record.KindOf(d.Thing)); !d.Withdrawn && m != nil && m.Together {
		if withholding := s.Reader.Withholding(d.Thing, m.By); withholding != nil {
			out.Warning = strings.TrimSpace(warning + " It cannot take effect here: " + answer.CannotHear(withholding) + ".")
		}
	}
	if !author.MayRead && d.HomeOnly == nil && dossier.staysHome() && !d.Withdrawn {
		out.Warning = strings.TrimSpace(out.Warning + ` Other networks are not told, since the fact has home-only reports. To tell them, rule again with "home_only": false.`)
	}
	if d.Withdrawn && !author.MayRead || slices.ContainsFunc(dossier.others, dossier.isSecret) {
		return out, cmp.Or(s.Store.Save(ctx, plan.records)...)
	}
	v, err := s.carryOut(ctx, d, plan.records)
	if errors.Is(err, errUnread) {
		out.Status, out.Value = verdict.Unknown.String(), record.Value{Kind: record.Withdrawn}
		out.Warning = strings.TrimSpace(out.Warning + " The ruling is saved, but its fact cannot be read just now.")
		return out, nil
	}
	// A source that may not read learns whether its ruling holds, and no value but its own.
	if out.Status, out.Rule = v.Status, v.Rule; author.MayRead || v.Value == dossier.value.Value && v.Rule == verdict.Ruled.String() {
		out.Value, out.Hazard, out.Unlisted, out.Clear = v.Value, v.Hazard, v.Unlisted, v.Clear
	}
	if author.MayRead {
		out.Sentence, out.Queued, out.Partial = v.Sentence, v.Rank > 0, v.Partial
	}
	return out, err
}

// keptFrom returns the members from which this network withholds a thing's kind.
func (s *Service) keptFrom(thing string) (members []string) {
	state := s.Store.Board.State()
	for _, member := range state.Partners() {
		if state.Sharing().Withholds(s.Network, record.FoldKind(record.KindOf(thing)), member) {
			members = append(members, member)
		}
	}
	return members
}

// dossierFor is recordedDossier for those whom the treaty empowers. Anyone may take back a ruling of
// their own, but if they may not read either, no answer depends on what others have said of the fact.
func (s *Service) dossierFor(ctx context.Context, d *apitypes.Decision, author Author) (_ *dossier, warning string, _ error) {
	powerless := mayRule(s.Store.Board.State().Treaty(), record.KindOf(d.Thing), s.Network, author.Level)
	switch {
	case powerless == nil || d.Withdrawn && author.MayRead:
		f, warning, err := s.recordedDossier(ctx, d, author)
		if err == nil && !d.Withdrawn { // the treaty may have changed while it waited for records
			err = mayRule(f.terms, record.KindOf(d.Thing), f.network, author.Level)
		}
		return f, warning, err
	case !d.Withdrawn:
		return nil, "", powerless
	}
	d.Seen, d.HomeOnly = "", new(true)
	f, err := s.dossier(ctx, d, author)
	if errors.Is(err, query.ErrNotFound) {
		return nil, "", errNoRuling
	} else if err != nil {
		return nil, "", err
	}
	f.others = nil
	return f, "", nil
}

// carryOut saves a decision's records, unless it is a dry run, and returns the verdict with them.
func (s *Service) carryOut(ctx context.Context, d *apitypes.Decision, records []record.Record) (answer.Verdict, error) {
	if d.DryRun && len(records) > 0 {
		return s.Reader.Trial(ctx, records)
	}
	if err := cmp.Or(s.Store.Save(ctx, records)...); err != nil {
		return answer.Verdict{}, err
	}
	fact, err := s.Reader.Fact(ctx, query.FactRequest{Thing: d.Thing, Attribute: d.Attribute, Limit: 1})
	if err != nil && !d.DryRun {
		err = errUnread
	}
	return fact.Verdict, err
}

var errUnread = errors.New("the decision is saved, but its fact cannot be read")

// checkDecision says what is wrong with a decision, whatever its fact's inputs are.
func checkDecision(d *apitypes.Decision, author Author) error {
	switch {
	case d.Withdrawn != (d.Value == nil):
		return refuse(Malformed, `value: give either a string, number or boolean, or "withdrawn": true`)
	case d.Value != nil && d.Value.Kind == record.Text && treaty.Fold(d.Value.Text) == "":
		return refuse(Malformed, "value: is blank")
	case treaty.Fold(d.Reason) == "":
		return refuse(Malformed, "reason: is required")
	case d.Seen != "" && d.Weighed != nil:
		return refuse(Malformed, "seen: give either it or weighed")
	case len(d.Weighed) > intake.MaxWeighed:
		return errTooManyWeighed
	case d.Lasts < 0 || d.Lasts > int64(record.MaxLasts/time.Second) || d.Lasts > 0 && d.Withdrawn:
		return refuse(Malformed, "lasts_seconds: must be from 1 to %d, and only on a ruling", record.MaxLasts/time.Second)
	case d.DryRun && !author.MayRead:
		return refuse(Forbidden, "dry_run: reads the fact, so it needs the token of an officer")
	}
	o := intake.Observation{Thing: d.Thing, Attribute: d.Attribute, Withdrawn: d.Withdrawn}
	if d.Value != nil {
		o.Value = *d.Value
	}
	return cmp.Or(intake.CheckName("reason", d.Reason, intake.MaxText), o.Check())
}

var errTooManyWeighed = refuse(Malformed, "weighed: a ruling can weigh %d inputs; list only those that disagree with it", intake.MaxWeighed)

// mayRule says why a ruling would have no effect.
func mayRule(t *treaty.Treaty, kind, network, level string) error {
	if t != nil && t.MayRule(kind, network, level) {
		return nil
	}
	subject := fmt.Sprintf("things of kind %q", kind)
	if t == nil || t.Mandate(kind) == nil {
		return refuse(Forbidden, "no treaty empowers anyone to rule on %s", subject)
	}
	m := t.Mandate(kind)
	if !slices.Contains(m.By, network) {
		return refuse(Forbidden, "the treaty lets only %s rule on %s", strings.Join(m.By, " and "), subject)
	}
	return refuse(Forbidden, "ruling on %s needs class %q or higher, which level %q does not have", subject, t.Classes[m.Class].Name, level)
}
