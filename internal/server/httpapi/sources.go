package httpapi

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/service/enrolment"
)

// sourceRoutes enrols, lists and ends sources.
type sourceRoutes struct{ *Server }

func (s *Server) routeSources() {
	h := sourceRoutes{s}
	route(s, "POST /v1/sources", Operators, "Enrol a source or reader", h.enrolOne)
	route(s, "POST /v1/sources/bulk", Operators, "Enrol many", h.enrolMany)
	route(s, "GET /v1/sources", Operators.Reading(Refuses), "List enrolments", h.listSources)
	route(s, "POST /v1/revocations", Operators, "Revoke a source or reader", h.revoke)
	route(s, "POST /v1/retirements", Operators, "End a name's tokens, and keep its reports", h.retire)
	route(s, "GET /v1/accounts", Operators.Reading(OwnView), "Read what each other network uses of this store", h.accounts)
	route(s, "GET /v1/me", Members.Reading(OwnView), "Read what the token says of its holder", func(ctx context.Context, _ *struct{}) (apitypes.Member, error) {
		c := ctx.Value(claimsKey{}).(trust.Claims)
		return apitypes.Member{Network: s.Identity.Network, Source: s.sourceOf(c), EndsIn: s.secondsLeft(ctx, c)}, nil
	})
}

// ended returns "revoked", "retired" or "".
func (s *Server) ended(c trust.Claims) string {
	switch state := s.Board.State(); {
	case state.TokenRevoked(c):
		return "revoked"
	case state.TokenRetired(c):
		return "retired"
	}
	return ""
}

// longestLife is that of a token which expires, in seconds.
const longestLife = 10 * 366 * 24 * 3600

// claimsOf returns what an enrolment's token will say, or why it cannot have one.
func (s *Server) claimsOf(e apitypes.Enrolment) (trust.Claims, error) {
	c := trust.Claims{Role: cmp.Or(e.Role, trust.RoleSource), Name: e.Name, Authority: e.Authority, Level: e.Level}
	if !c.Reports() && c.Role != trust.RoleReader && c.Role != trust.RoleMap {
		return c, problem(http.StatusBadRequest, "role: must be source, crew, officer, relay, reader or map; only the root key makes operators")
	}
	if err := c.Check(); err != nil {
		return c, problem(http.StatusBadRequest, "%v", err)
	}
	if e.Lasts < 0 || e.Lasts > longestLife {
		return c, problem(http.StatusBadRequest, "lasts_seconds: must be from 1 to %d", longestLife)
	}
	if c.Name == record.NoticeSource {
		return c, problem(http.StatusBadRequest, "name: %q is the network's own; enrol under another", c.Name)
	}
	if ended := s.ended(c); ended != "" {
		return c, problem(http.StatusConflict, "name: %q has been %s; enrol under a new name", c.Name, ended)
	}
	state := s.Board.State()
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

// enrol returns the claims of the enrolments that now stand, in order, and for every enrolment nil or why
// it was refused. The caller is to give their tokens, or with later, codes. request is the same in a retry.
func (s *Server) enrol(ctx context.Context, all []apitypes.Enrolment, request string, later bool) (enrolled []trust.Claims, refusals []error, err error) {
	if len(all) == 0 {
		return nil, nil, &intake.FieldError{Field: "sources", Problem: "is required"}
	}
	if len(all) > apitypes.MaxEnrolments {
		return nil, nil, problem(http.StatusRequestEntityTooLarge, "sources: more than %d in one request", apitypes.MaxEnrolments)
	}
	claims, refusals := make([]trust.Claims, len(all)), make([]error, len(all))
	for i, e := range all {
		if claims[i], refusals[i] = s.claimsOf(e); refusals[i] == nil {
			refusals[i] = checkDeputy(ctx, claims[i])
		}
		if later && e.Lasts > 0 {
			refusals[i] = problem(http.StatusBadRequest, "lasts_seconds: is not for a one-time code")
		}
	}
	invalid := slices.Clone(refusals)
	if err := cmp.Or(s.limit(ctx, claims, func(i int) int64 { return all[i].Lasts }), s.screenPeople(ctx, claims, refusals)); err != nil {
		return nil, nil, err
	}
	if err := screenOfficers(ctx, claims, refusals, request, s.roster.Unborne); err != nil {
		return nil, nil, err
	}
	var personal []int // the names that are a person's, and whose tokens are to expire
	for i := range all {
		if invalid[i] == nil && refusals[i] != nil && all[i].Lasts > 0 && !isDeputy(claims[i]) {
			personal = append(personal, i)
		}
	}
	valid, places := unrefused(claims, refusals)
	conflicts, err := s.roster.Enrol(ctx, valid)
	for i, conflict := range conflicts {
		if conflict != nil {
			refusals[places[i]] = problem(http.StatusConflict, "%v", conflict)
		}
	}
	if err == nil && !later {
		err = screenOfficers(ctx, claims, refusals, request, s.roster.Bear)
	}
	for _, i := range personal {
		if err == nil {
			err = s.letReport(ctx, &claims[i], &refusals[i])
		}
	}
	enrolled, _ = unrefused(claims, refusals)
	return enrolled, refusals, err
}

func unrefused(all []trust.Claims, refusals []error) (some []trust.Claims, places []int) {
	for i, c := range all {
		if refusals[i] == nil {
			some, places = append(some, c), append(places, i)
		}
	}
	return some, places
}

func (s sourceRoutes) enrolOne(ctx context.Context, in *body[apitypes.Enrolling]) (apitypes.Enrolled, error) {
	enrolled, refusals, err := s.enrol(ctx, []apitypes.Enrolment{in.Body.Enrolment}, in.Body.Request, false)
	if err != nil || refusals[0] != nil {
		return apitypes.Enrolled{}, cmp.Or(err, cmp.Or(refusals...))
	}
	return tokenFor(ctx, s.Server, enrolled[0], in.Body.Request)
}

func (s sourceRoutes) enrolMany(ctx context.Context, in *body[apitypes.Enrolments]) (out apitypes.EnrolledList, err error) {
	enrolled, refusals, err := s.enrol(ctx, in.Body.Sources, in.Body.Request, false)
	if err != nil {
		return out, err
	}
	tokens, err := tokensFor(ctx, s.Server, enrolled, in.Body.Request)
	if err != nil {
		return out, err
	}
	out.Results = make([]apitypes.Enrolled, len(refusals))
	for i, refusal := range refusals {
		if refusal != nil {
			out.Results[i] = apitypes.Enrolled{Name: in.Body.Sources[i].Name, Error: refusal.Error()}
		} else {
			out.Results[i], tokens = tokens[0], tokens[1:]
		}
	}
	return out, nil
}

type sourcesQuery struct {
	After string `query:"after" doc:"The next of the page before."`
	Limit int    `query:"limit" default:"1000" minimum:"1" maximum:"10000"`
}

func (s sourceRoutes) listSources(ctx context.Context, in *sourcesQuery) (apitypes.SourcePage, error) {
	page := apitypes.SourcePage{Sources: []apitypes.Source{}}
	found, err := s.roster.List(ctx, in.After, in.Limit+1)
	if len(found) > in.Limit {
		found, page.Next = found[:in.Limit], found[in.Limit-1].Name
	}
	for _, e := range found {
		for _, c := range e.Standings {
			source := s.sourceOf(c)
			source.Clash, source.CodeUnused = len(e.Standings) > 1, len(e.Codes) > 0
			page.Sources = append(page.Sources, source)
		}
	}
	return page, err
}

func (s *Server) sourceOf(c trust.Claims) apitypes.Source {
	state := s.Board.State()
	return apitypes.Source{Name: c.Name, Role: c.Role, Authority: c.Authority, Level: c.Level, Revoked: state.TokenRevoked(c), Retired: state.TokenRetired(c)}
}

// tokensMayBeUnlisted reports whether a token may have been issued, and its name not be in the roster. It outlives
// the loss of its enrolment. A thief of a store's key enrols nobody, and a former site does so in a roster of its own.
func tokensMayBeUnlisted(state *metadata.State) bool {
	stolen := func(k metadata.Key) bool { return k.Stolen }
	return len(state.Losses()) > 0 || state.Moves() > 0 || slices.ContainsFunc(state.Keys(), stolen)
}

// end does something to an enrolled name, and returns it as it then stands. With anyName, or
// where tokensMayBeUnlisted, any name will do, and one not found has no role.
func (s sourceRoutes) end(ctx context.Context, name string, anyName bool, act func(enrolment.Enrolment) error) (apitypes.Source, error) {
	if err := intake.CheckName("name", name, intake.MaxName); err != nil {
		return apitypes.Source{}, err
	}
	e, found, err := s.roster.Find(ctx, name)
	switch {
	case found:
	case err == nil && (anyName || tokensMayBeUnlisted(s.Board.State())), errors.Is(err, rpc.ErrUnavailable) && len(s.Board.State().Losses()) > 0:
		e = enrolment.Enrolment{Name: name, Standings: []trust.Claims{{Name: name}}, Reports: true}
	case err != nil:
		return apitypes.Source{}, err
	default:
		return apitypes.Source{}, problem(http.StatusNotFound, "name: %q is not enrolled", name)
	}
	err = act(e)
	return s.sourceOf(e.Standings[0]), err
}

func (s sourceRoutes) revoke(ctx context.Context, in *body[apitypes.Revocation]) (apitypes.Source, error) {
	return s.end(ctx, in.Body.Name, in.Body.Disclose, func(e enrolment.Enrolment) error {
		err := s.Store.Revoke(ctx, e.Name, e.Reports, in.Body.Disclose)
		if errors.Is(err, metadata.ErrBudget) {
			return problem(http.StatusConflict, "name: the tokens of %q have ended, but its reports keep their weight until there is room: %v", e.Name, err)
		}
		return err
	})
}

func (s sourceRoutes) retire(ctx context.Context, in *body[apitypes.Retirement]) (apitypes.Source, error) {
	return s.end(ctx, in.Body.Name, false, func(e enrolment.Enrolment) error {
		return s.Board.Publish(ctx, metadata.NewSourceRetirement(s.Identity, e.Name))
	})
}

func (s sourceRoutes) accounts(context.Context, *struct{}) (apitypes.Accounts, error) {
	out := apitypes.Accounts{Store: s.Identity.Node, Accounts: map[string]apitypes.Account{}}
	for _, origin := range s.Board.State().Others() {
		a := s.Store.Account(origin)
		out.Accounts[origin] = apitypes.Account{Used: apitypes.Amount(a.Used), Limits: apitypes.Amount(a.Limits), Full: a.Check() != nil}
	}
	return out, nil
}
