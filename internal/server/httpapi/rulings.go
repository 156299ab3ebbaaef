package httpapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/service/query"
)

func (s *Server) routeRulings() {
	route(s, "POST /v1/rulings", Sources, "Settle a fact by decision", s.rule)
	route(s, "POST /v1/acknowledgements", Officers, "Accept that other networks show a less cautious value", s.acknowledge)
}

func (s *Server) rule(ctx context.Context, in *body[apitypes.Decision]) (out apitypes.Ruled, err error) {
	d, author := &in.Body, ctx.Value(claimsKey{}).(trust.Claims)
	if err := checkDecision(d, author); err != nil {
		return out, err
	}
	// A token has the last time that was confirmed, which after a suspension would make the ruling overdue at once.
	if _, err := s.Keeper.Now(ctx); err != nil {
		return out, err
	}
	// The token is taken first. However long this call then stalls, its ruling
	// is not provably later than one that it did not find.
	header := intake.Header{Boot: record.RulingBoot, TimeToken: s.Keeper.Token()}
	// The ruling goes on the fact that a read of these names shows, under that thing's mandate.
	at, err := s.landing(ctx, answer.Key{Thing: d.Thing, Attribute: d.Attribute}, false)
	if err != nil {
		return out, err
	}
	d.Thing, d.Attribute = at.Thing, at.Attribute
	dossier, warning, err := s.dossierFor(ctx, d, author)
	if err != nil {
		return out, err
	}
	stamper, err := s.newStamper(ctx, &header)
	if err == nil {
		err = s.turnTo(stamper, author, "", nil)
	}
	if err != nil {
		return out, err
	}
	var stamped record.Record
	stamper.stamp(&stamped, new(intake.Observation))
	dossier.stamp = stamped.Stamp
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
	if m := s.Board.State().Treaty().Mandate(record.KindOf(d.Thing)); !d.Withdrawn && m != nil && m.Together {
		if withholding := s.reader.Withholding(d.Thing, m.By); withholding != nil {
			out.Warning = strings.TrimSpace(warning + " It cannot take effect here: " + answer.CannotHear(withholding) + ".")
		}
	}
	if !mayRead(author) && d.HomeOnly == nil && dossier.staysHome() && !d.Withdrawn {
		out.Warning = strings.TrimSpace(out.Warning + ` Other networks are not told, since the fact has home-only reports. To tell them, rule again with "home_only": false.`)
	}
	if d.Withdrawn && !mayRead(author) || slices.ContainsFunc(dossier.others, dossier.isSecret) {
		return out, cmp.Or(s.Store.Save(ctx, plan.records)...)
	}
	v, err := s.carryOut(ctx, d, plan.records)
	if errors.Is(err, errUnread) {
		out.Status, out.Value = verdict.Unknown.String(), record.Value{Kind: record.Withdrawn}
		out.Warning = strings.TrimSpace(out.Warning + " The ruling is saved, but its fact cannot be read just now.")
		return out, nil
	}
	// A source that may not read learns whether its ruling holds, and no value but its own.
	if out.Status, out.Rule = v.Status, v.Rule; mayRead(author) || v.Value == dossier.value.Value && v.Rule == verdict.Ruled.String() {
		out.Value, out.Hazard, out.Unlisted, out.Clear = v.Value, v.Hazard, v.Unlisted, v.Clear
	}
	if mayRead(author) {
		out.Sentence, out.Queued, out.Partial = v.Sentence, v.Rank > 0, v.Partial
	}
	return out, err
}

// keptFrom returns the members from which this network withholds a thing's kind.
func (s *Server) keptFrom(thing string) (members []string) {
	state := s.Board.State()
	for _, member := range state.Partners() {
		if state.Sharing().Withholds(s.Identity.Network, record.FoldKind(record.KindOf(thing)), member) {
			members = append(members, member)
		}
	}
	return members
}

func mayRead(caller trust.Claims) bool { return slices.Contains(Readers.Roles, caller.Role) }

// dossierFor is recordedDossier for those whom the treaty empowers. Anyone may take back a ruling of
// their own, but if they may not read either, no answer depends on what others have said of the fact.
func (s *Server) dossierFor(ctx context.Context, d *apitypes.Decision, author trust.Claims) (_ *dossier, warning string, _ error) {
	powerless := mayRule(s.Board.State().Treaty(), record.KindOf(d.Thing), s.Identity.Network, author.Level)
	switch {
	case powerless == nil || d.Withdrawn && mayRead(author):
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
func (s *Server) carryOut(ctx context.Context, d *apitypes.Decision, records []record.Record) (answer.Verdict, error) {
	if d.DryRun && len(records) > 0 {
		return s.reader.Trial(ctx, records)
	}
	if err := cmp.Or(s.Store.Save(ctx, records)...); err != nil {
		return answer.Verdict{}, err
	}
	fact, err := s.reader.Fact(ctx, query.FactRequest{Thing: d.Thing, Attribute: d.Attribute, Limit: 1})
	if err != nil && !d.DryRun {
		err = errUnread
	}
	return fact.Verdict, err
}

var errUnread = errors.New("the decision is saved, but its fact cannot be read")

// checkDecision says what is wrong with a decision, whatever its fact's inputs are.
func checkDecision(d *apitypes.Decision, author trust.Claims) error {
	switch {
	case d.Withdrawn != (d.Value == nil):
		return problem(http.StatusBadRequest, `value: give either a string, number or boolean, or "withdrawn": true`)
	case d.Value != nil && d.Value.Kind == record.Text && treaty.Fold(d.Value.Text) == "":
		return problem(http.StatusBadRequest, "value: is blank")
	case treaty.Fold(d.Reason) == "":
		return problem(http.StatusBadRequest, "reason: is required")
	case d.Seen != "" && d.Weighed != nil:
		return problem(http.StatusBadRequest, "seen: give either it or weighed")
	case len(d.Weighed) > intake.MaxWeighed:
		return errTooManyWeighed
	case d.Lasts < 0 || d.Lasts > int64(record.MaxLasts/time.Second) || d.Lasts > 0 && d.Withdrawn:
		return problem(http.StatusBadRequest, "lasts_seconds: must be from 1 to %d, and only on a ruling", record.MaxLasts/time.Second)
	case d.DryRun && !mayRead(author):
		return problem(http.StatusForbidden, "dry_run: reads the fact, so it needs the token of an officer")
	}
	o := intake.Observation{Thing: d.Thing, Attribute: d.Attribute, Withdrawn: d.Withdrawn}
	if d.Value != nil {
		o.Value = *d.Value
	}
	return cmp.Or(intake.CheckName("reason", d.Reason, intake.MaxText), o.Check())
}

var errTooManyWeighed = problem(http.StatusBadRequest, "weighed: a ruling can weigh %d inputs; list only those that disagree with it", intake.MaxWeighed)

// mayRule says why a ruling would have no effect.
func mayRule(t *treaty.Treaty, kind, network, level string) error {
	if t != nil && t.MayRule(kind, network, level) {
		return nil
	}
	subject := fmt.Sprintf("things of kind %q", kind)
	if t == nil || t.Mandate(kind) == nil {
		return problem(http.StatusForbidden, "no treaty empowers anyone to rule on %s", subject)
	}
	m := t.Mandate(kind)
	if !slices.Contains(m.By, network) {
		return problem(http.StatusForbidden, "the treaty lets only %s rule on %s", strings.Join(m.By, " and "), subject)
	}
	return problem(http.StatusForbidden, "ruling on %s needs class %q or higher, which level %q does not have", subject, t.Classes[m.Class].Name, level)
}
