package api

import (
	"cmp"
	"context"
	"net/http"
	"strings"

	"entente/client"
	"entente/internal/charter"
	"entente/internal/intake"
	"entente/internal/trust"
)

func (s *Server) routeSources() {
	route(s, "POST /v1/sources", Operators, "Enrol a source or reader", s.enrolOne)
	route(s, "POST /v1/sources/bulk", Operators, "Enrol many", s.enrolMany)
	route(s, "GET /v1/sources", Operators, "List enrolments", s.listSources)
	route(s, "POST /v1/revocations", Operators, "Revoke a source or reader", s.revoke)
	route(s, "GET /v1/me", Members, "Read what the token says of its holder", func(ctx context.Context, _ *struct{}) (client.Member, error) {
		return client.Member{Network: s.Identity.Network, Source: s.sourceOf(ctx.Value(claimsKey{}).(trust.Claims))}, nil
	})
}

// claimsOf returns what an enrolment's token will say, or why it cannot have one.
func (s *Server) claimsOf(e client.Enrolment) (trust.Claims, error) {
	c := trust.Claims{Role: cmp.Or(e.Role, trust.RoleSource), Name: e.Name, Authority: e.Authority, Level: e.Level}
	if !c.Reports() && c.Role != trust.RoleReader {
		return c, problem(http.StatusBadRequest, "role: must be source, officer or reader; only the root key makes operators")
	}
	if err := c.Check(); err != nil {
		return c, problem(http.StatusBadRequest, "%v", err)
	}
	state := s.Board.State()
	if state.TokenRevoked(c) {
		return c, problem(http.StatusConflict, "name: %q has been revoked; enrol under a new name", c.Name)
	}
	// Before any treaty there is nothing to check a level against.
	if t := state.Treaty(); t != nil && c.Reports() && !e.Unmapped {
		if member := t.Member(state.Home()); member != nil {
			if _, mapped := member.Class(c.Level); !mapped {
				return c, problem(http.StatusBadRequest,
					`level: the treaty does not map %q, so its reports would weigh nothing; use one of %s, or set "allow_unmapped": true`,
					c.Level, strings.Join(member.LevelNames(), ", "))
			}
		}
	}
	return c, nil
}

// enrol returns the claims of the enrolments that now stand, in order, and for
// every enrolment nil or why it was refused.
func (s *Server) enrol(ctx context.Context, all []client.Enrolment) (enrolled []trust.Claims, refusals []error, err error) {
	if len(all) == 0 {
		return nil, nil, &intake.FieldError{Field: "sources", Problem: "is required"}
	}
	if len(all) > client.MaxEnrolments {
		return nil, nil, problem(http.StatusRequestEntityTooLarge, "sources: more than %d in one request", client.MaxEnrolments)
	}
	refusals = make([]error, len(all))
	var valid []trust.Claims
	var places []int
	for i, e := range all {
		var c trust.Claims
		if c, refusals[i] = s.claimsOf(e); refusals[i] == nil {
			valid, places = append(valid, c), append(places, i)
		}
	}
	conflicts, err := s.roster.Enrol(ctx, valid)
	for i, conflict := range conflicts {
		if conflict != nil {
			refusals[places[i]] = problem(http.StatusConflict, "%v", conflict)
		} else {
			enrolled = append(enrolled, valid[i])
		}
	}
	return enrolled, refusals, err
}

func (s *Server) tokenFor(c trust.Claims) (client.Enrolled, error) {
	token, err := s.Identity.Token(c)
	return client.Enrolled{Name: c.Name, Token: token}, err
}

func (s *Server) enrolOne(ctx context.Context, in *body[client.Enrolment]) (client.Enrolled, error) {
	enrolled, refusals, err := s.enrol(ctx, []client.Enrolment{in.Body})
	if err != nil || refusals[0] != nil {
		return client.Enrolled{}, cmp.Or(err, cmp.Or(refusals...))
	}
	return s.tokenFor(enrolled[0])
}

func (s *Server) enrolMany(ctx context.Context, in *body[client.Enrolments]) (out client.EnrolledList, err error) {
	enrolled, refusals, err := s.enrol(ctx, in.Body.Sources)
	if err != nil {
		return out, err
	}
	out.Results = make([]client.Enrolled, len(refusals))
	for i, refusal := range refusals {
		if refusal != nil {
			out.Results[i] = client.Enrolled{Name: in.Body.Sources[i].Name, Error: refusal.Error()}
			continue
		}
		if out.Results[i], err = s.tokenFor(enrolled[0]); err != nil {
			return out, err
		}
		enrolled = enrolled[1:]
	}
	return out, nil
}

type sourcesQuery struct {
	After string `query:"after" doc:"The next of the page before."`
	Limit int    `query:"limit" default:"1000" minimum:"1" maximum:"10000"`
}

func (s *Server) listSources(ctx context.Context, in *sourcesQuery) (client.SourcePage, error) {
	page := client.SourcePage{Sources: []client.Source{}}
	found, err := s.roster.List(ctx, in.After, in.Limit+1)
	if len(found) > in.Limit {
		found, page.Next = found[:in.Limit], found[in.Limit-1].Name
	}
	for _, c := range found {
		page.Sources = append(page.Sources, s.sourceOf(c))
	}
	return page, err
}

func (s *Server) sourceOf(c trust.Claims) client.Source {
	return client.Source{Name: c.Name, Role: c.Role, Authority: c.Authority, Level: c.Level, Revoked: s.Board.State().TokenRevoked(c)}
}

func (s *Server) revoke(ctx context.Context, in *body[client.Revocation]) (client.Source, error) {
	if err := intake.CheckName("name", in.Body.Name, intake.MaxName); err != nil {
		return client.Source{}, err
	}
	c, found, err := s.roster.Find(ctx, in.Body.Name)
	if err != nil {
		return client.Source{}, err
	}
	if !found {
		return client.Source{}, problem(http.StatusNotFound, "name: %q is not enrolled", in.Body.Name)
	}
	revocation := charter.NewRevocation
	if !c.Reports() {
		revocation = charter.NewTokenRevocation
	}
	err = s.Board.Publish(ctx, revocation(s.Identity, c.Name))
	return s.sourceOf(c), err
}
