package httpapi

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/signon"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/service/enrolment"
	"example.org/entente/internal/service/provider"
)

// signInRate is how many steps of sign-ins one store takes to the provider in a second.
const signInRate = 50

// signOnRoutes lets people sign in.
type signOnRoutes struct{ *Server }

func (s *Server) routeSignOn() {
	h := signOnRoutes{s}
	route(s, "GET /v1/sign-on", Anyone.Reading(OwnView), "Say whether people can sign in through a provider", h.signOn)
	route(s, "POST /v1/sign-on/start", Anyone.Reading(OwnView), "Get the address at which a person signs in", h.startSignIn)
	route(s, "POST /v1/sign-on/finish", Anyone, "Trade the provider's code for a shift's token", h.finishSignIn)
	route(s, "POST /v1/sign-on/end", Members, "Sign out, and so end the token of a sign-in", h.signOut)
	route(s, "POST /v1/sign-on/secret", Operators, "Give the stores the client's secret, for a table to name", h.keepSecret)
}

func (s signOnRoutes) keepSecret(ctx context.Context, in *body[apitypes.ClientSecret]) (out apitypes.SecretName, err error) {
	out.Name, err = s.roster.KeepSecret(ctx, in.Body.Secret)
	return out, err
}

func (s signOnRoutes) secretOf(ctx context.Context, t *signon.Table) (string, error) {
	if t.SecretName == "" {
		return "", nil
	}
	secret, err := s.roster.Secret(ctx, t.SecretName)
	if err == nil && secret == "" {
		err = problem(http.StatusBadGateway, "the stores lack the client's secret, as after a restore; an operator must run 'entente sign-on set' again")
	}
	return secret, err
}

func (s signOnRoutes) signOn(context.Context, *struct{}) (out apitypes.SignOn, _ error) {
	if t := metadata.SignOn(s.Board.State()); t != nil {
		u, _ := url.Parse(t.Issuer) // it was checked
		out.Provider = u.Host
	}
	return out, nil
}

// A stranger's request has no token yet, so its share is that of its address.
type stranger[T any] struct {
	Body    T
	address string
}

// Resolve implements huma.Resolver.
func (r *stranger[T]) Resolve(ctx huma.Context) []error {
	r.address, _, _ = net.SplitHostPort(ctx.RemoteAddr())
	return nil
}

// tableFor returns the table in force, once it is a stranger's turn to have the provider called.
func (s signOnRoutes) tableFor(ctx context.Context, address string, in apitypes.SignInStart) (*signon.Table, error) {
	t := metadata.SignOn(s.Board.State())
	if t == nil {
		return nil, problem(http.StatusNotFound, "this network has no sign-on; ask an operator for a token")
	} else if err := s.Store.Losses.KnowsRevocations(); err != nil { // or its newest table
		return nil, err
	} else if err := signon.CheckURL(in.Redirect); err != nil {
		return nil, problem(http.StatusBadRequest, "redirect_uri: %v", err)
	}
	pass, err := s.pools.codes.Enter(ctx, address, 1)
	if err != nil {
		return nil, err
	}
	defer pass.Leave()
	return t, s.signIns.Wait(ctx)
}

func providersProblem(err error) error {
	if errors.Is(err, provider.ErrRefused) || errors.Is(err, enrolment.ErrReplayed) {
		return problem(http.StatusUnauthorized, "%v", err)
	}
	return problem(http.StatusBadGateway, "the provider cannot be used just now, though tokens go on working: %v", err)
}

func (s signOnRoutes) startSignIn(ctx context.Context, in *stranger[apitypes.SignInStart]) (out apitypes.SignInStarted, _ error) {
	t, err := s.tableFor(ctx, in.address, in.Body)
	if err != nil {
		return out, err
	}
	if out.URL, out.State, out.Verifier, err = s.provider.Begin(ctx, t, in.Body.Redirect); err != nil {
		return out, providersProblem(err)
	}
	return out, nil
}

func (s signOnRoutes) finishSignIn(ctx context.Context, in *stranger[apitypes.SignInEnd]) (none apitypes.Enrolled, _ error) {
	t, err := s.tableFor(ctx, in.address, in.Body.SignInStart)
	if err != nil {
		return none, err
	}
	secret, err := s.secretOf(ctx, t)
	if err != nil {
		return none, err
	}
	person, err := s.provider.Finish(ctx, t, secret, in.Body.Redirect, in.Body.Code, in.Body.Verifier)
	if err != nil {
		return none, providersProblem(err)
	}
	noteCaller(ctx, "", trust.Claims{Name: person.Name}, nil)
	group, member := t.Match(person.Groups, func(g signon.Group) bool {
		return (in.Body.Use != "report" || g.Reports()) && (in.Body.Use != "read" || mayRead(trust.Claims{Role: g.Role}))
	})
	if !member {
		return none, problem(http.StatusForbidden, "%.200q is in no group that may use this; ask your operator", person.Name)
	}
	if err := s.roster.Spend(ctx, person.Nonce); errors.Is(err, enrolment.ErrReplayed) {
		return none, providersProblem(err)
	} else if err != nil {
		return none, err
	}
	c, err := s.admitPerson(ctx, t, person, group)
	if err != nil {
		return none, err
	}
	noteCaller(ctx, "", c, nil)
	return tokenFor(ctx, s.Server, c, "")
}

// subjectOf returns that by which the roster knows a person.
func subjectOf(t *signon.Table, p provider.Person) string { return t.Issuer + "\n" + p.Subject }

// nameOf returns the name with which a person first came, and the one that they have now. Only a rename of their subject moves somebody who has a name.
func (s signOnRoutes) nameOf(ctx context.Context, t *signon.Table, p provider.Person) (first, name string, err error) {
	first, err = s.roster.NameOf(ctx, subjectOf(t, p))
	switch {
	case err != nil:
		return "", "", err
	case first == "" && p.Unchecked != nil:
		return "", "", problem(http.StatusForbidden, "a first sign-in needs the provider's word that your address is verified; try again later: %v", p.Unchecked)
	case t.Named[p.Subject] != "":
		return cmp.Or(first, p.Name), t.Named[p.Subject], nil
	case first == "":
		names := t.Renames(p.Name)
		return p.Name, names[len(names)-1], nil
	}
	name, err = s.roster.LastHeld(ctx, subjectOf(t, p), t.Renames(first))
	return first, name, err
}

// admitPerson enrols a person with a group's standing, and returns the claims for one shift.
func (s signOnRoutes) admitPerson(ctx context.Context, t *signon.Table, p provider.Person, g signon.Group) (c trust.Claims, _ error) {
	first, name, err := s.nameOf(ctx, t, p)
	if err != nil {
		return c, err
	}
	c = trust.Claims{Role: g.Role, Name: name, Authority: g.Authority, Level: g.Level}
	if err := c.Check(); err != nil || c.Name == record.NoticeSource || isDeputy(c) {
		return c, problem(http.StatusForbidden, "the name %.200q cannot be used here; ask your operator", c.Name)
	}
	// A change of group must not let anybody back in.
	for _, role := range []string{trust.RoleOfficer, trust.RoleOperator} {
		if ended := s.ended(trust.Claims{Role: role, Name: c.Name}); ended != "" {
			return c, problem(http.StatusForbidden, "%q has been %s; ask your operator for a new name, for the subject %.255q", c.Name, ended, p.Subject)
		}
	}
	if err := s.roster.Admit(ctx, subjectOf(t, p), first, c); errors.Is(err, enrolment.ErrTaken) {
		return c, problem(http.StatusForbidden, "%v; ask your operator for a new name, for the subject %.255q", err, p.Subject)
	} else if err != nil {
		return c, err
	}
	c.Ends, err = s.deadline(ctx, time.Duration(g.ShiftMS)*time.Millisecond)
	return c, err
}

// signOut leaves a token that an operator issued as it is, since its holder could not get another by signing in.
func (s signOnRoutes) signOut(ctx context.Context, _ *struct{}) (out apitypes.SignedOut, _ error) {
	c := ctx.Value(claimsKey{}).(trust.Claims)
	if c.Ends == (trust.Deadline{}) {
		return out, nil
	}
	people, err := s.roster.People(ctx, []trust.Claims{c})
	if out.Ended = people[0] != nil; err != nil || !out.Ended {
		return out, err
	}
	return out, s.Board.Publish(ctx, metadata.NewSignOut(s.Identity, c))
}

// screenPeople adds a refusal for each enrolment whose name is that of a person who signs on. Nobody else is given their token.
func (s *Server) screenPeople(ctx context.Context, all []trust.Claims, refusals []error) error {
	if !metadata.HasHadSignOn(s.Board.State()) {
		return nil
	}
	valid, places := unrefused(all, refusals)
	taken, err := s.roster.People(ctx, valid)
	for i, refusal := range taken {
		if refusal != nil {
			refusals[places[i]] = problem(http.StatusConflict, "%v", refusal)
		}
	}
	return err
}
