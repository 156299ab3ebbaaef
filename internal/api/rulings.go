package api

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"entente/client"
	"entente/internal/answer"
	"entente/internal/intake"
	"entente/internal/query"
	"entente/internal/record"
	"entente/internal/treaty"
	"entente/internal/trust"
	"entente/internal/verdict"
)

// rulingBoot is the boot of every ruling made here. Each is numbered from its
// author's last on the same fact, so it replaces that one however soon it follows.
const rulingBoot = "rulings"

func (s *Server) routeRulings() {
	route(s, "POST /v1/rulings", Sources, "Settle a fact by decision", s.rule)
}

func (s *Server) rule(ctx context.Context, in *body[client.Decision]) (out client.Ruled, err error) {
	d, author := &in.Body, ctx.Value(claimsKey{}).(trust.Claims)
	o, err := rulingOf(d)
	if err != nil {
		return out, err
	}
	if err := mayRule(s.Board.State().Treaty(), record.KindOf(d.Thing), s.Identity.Network, author.Level); err != nil && !d.Withdrawn {
		return out, err
	}
	dossier, err := s.dossier(ctx, d, author.Name)
	if err != nil {
		return out, err
	}
	if o.Ruling, err = dossier.ruling(d); err != nil {
		return out, err
	}
	// A ruling on reports that never leave home would give them away.
	o.HomeOnly = !dossier.shared || d.Withdrawn && dossier.last.HomeOnly
	// A client that is unsure of an answer sends its request again.
	if last := dossier.last; last != nil {
		var again record.Record
		o.Seq = last.Seq
		if err := o.Record(&again); err != nil {
			return out, err
		}
		again.Teller = record.Intern(s.Identity.Network, author.Name, rulingBoot, author.Authority, author.Level)
		if again.ID() == last.ID {
			return s.ruled(ctx, d, last.ID)
		}
	}
	o.Seq++
	receipt, err := s.save(ctx, author, &intake.Reader{
		Header: intake.Header{Boot: rulingBoot, TimeToken: s.Keeper.Token()}, Count: 1,
		Next: func(next *intake.Observation) error { *next = o; return nil },
	})
	if err != nil {
		return out, err
	} else if result := receipt.Results[0]; !result.Saved() {
		return out, problem(http.StatusBadRequest, "%s", result.Error)
	}
	return s.ruled(ctx, d, receipt.Results[0].ID)
}

// rulingOf checks a decision, and returns it as an observation that is not yet numbered or a ruling.
func rulingOf(d *client.Decision) (intake.Observation, error) {
	o := intake.Observation{Thing: d.Thing, Attribute: d.Attribute, Withdrawn: d.Withdrawn, Note: d.Reason}
	if d.Withdrawn != (d.Value == nil) {
		return o, problem(http.StatusBadRequest, `value: give either a string, number or boolean, or "withdrawn": true`)
	} else if d.Value != nil {
		o.Value = *d.Value
	}
	return o, cmp.Or(intake.CheckName("reason", strings.TrimSpace(d.Reason), intake.MaxText), o.Check())
}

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

// A dossier is a fact's present inputs, as the author of a ruling needs them.
type dossier struct {
	last *answer.Input // the author's newest ruling or withdrawal of one
	// The other inputs. A ruling must name those that are pressing in order to hold.
	pressing, rest []record.ID
	shared         bool // some input is not home-only
}

func (s *Server) dossier(ctx context.Context, d *client.Decision, author string) (*dossier, error) {
	out := new(dossier)
	for req := (query.FactRequest{Thing: d.Thing, Attribute: d.Attribute, Limit: query.MaxLimit}); ; {
		fact, err := s.reader.Fact(ctx, req)
		if err != nil {
			return nil, err
		}
		for _, in := range fact.Inputs {
			out.shared = out.shared || !in.HomeOnly
			switch {
			case in.Ruling != nil && in.Boot == rulingBoot && in.Source == author && in.Network == s.Identity.Network:
				if out.last == nil || in.Seq > out.last.Seq {
					out.last = &in
				}
			case in.Ruling != nil, in.Role == verdict.RoleSupports.String(), in.Role == verdict.RoleOpposes.String(),
				slices.Contains(in.Flags, verdict.ReadsLater.Names()[0]), slices.Contains(in.Flags, verdict.ArrivedLater.Names()[0]):
				out.pressing = append(out.pressing, in.ID)
			default:
				out.rest = append(out.rest, in.ID)
			}
		}
		if req.Offset = fact.NextOffset; req.Offset == 0 {
			return out, nil
		}
	}
}

// ruling returns what a decision has weighed. It leaves out the author's last
// ruling and is sorted, so that the same request makes the same observation.
func (f *dossier) ruling(d *client.Decision) (*intake.Ruling, error) {
	weighed := slices.DeleteFunc(slices.Clone(d.Weighed), func(id record.ID) bool { return f.last != nil && id == f.last.ID })
	switch {
	case d.Withdrawn && f.last == nil:
		return nil, problem(http.StatusConflict, "withdrawn: you have made no ruling on this fact")
	case d.Withdrawn:
		return &intake.Ruling{Weighed: f.last.Ruling.Weighed}, nil
	case len(d.Weighed) > 0:
	case len(f.pressing)+len(f.rest) <= intake.MaxWeighed:
		weighed = append(f.pressing, f.rest...)
	default:
		weighed = f.pressing
	}
	if len(weighed) > intake.MaxWeighed {
		return nil, problem(http.StatusBadRequest, "weighed: a ruling can weigh %d inputs, not %d; list those that disagree with it", intake.MaxWeighed, len(weighed))
	}
	if len(weighed) == 0 && f.last != nil {
		weighed = append(weighed, f.last.ID)
	}
	slices.SortFunc(weighed, func(a, b record.ID) int { return bytes.Compare(a[:], b[:]) })
	return &intake.Ruling{Weighed: slices.Compact(weighed)}, nil
}

func (s *Server) ruled(ctx context.Context, d *client.Decision, id record.ID) (client.Ruled, error) {
	fact, err := s.reader.Fact(ctx, query.FactRequest{Thing: d.Thing, Attribute: d.Attribute, Limit: 1})
	return client.Ruled{ID: id, Status: fact.Status, Sentence: fact.Sentence}, err
}
