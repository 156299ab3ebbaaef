package httpapi

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"example.org/entente/internal/platform/trust"
)

// An officer's rulings are in a person's name, so nobody else is given a token of that name which can rule.

// deputyMark follows an operator's name in that of the officer as whom it rules.
const deputyMark = " (operator, as "

// isDeputy goes by the name alone, since a source may rule too.
func isDeputy(c trust.Claims) bool { return strings.Contains(c.Name, deputyMark) }

// checkDeputy refuses the name under which another operator rules.
func checkDeputy(ctx context.Context, c trust.Claims) error {
	if caller := ctx.Value(claimsKey{}).(trust.Claims); isDeputy(c) && !strings.HasPrefix(c.Name, caller.Name+deputyMark) {
		return problem(http.StatusForbidden, "name: %q is that of another operator", c.Name)
	}
	return nil
}

// screenOfficers asks the roster about the officers among some claims that have no refusal yet, and adds its refusals.
func screenOfficers(ctx context.Context, all []trust.Claims, refusals []error, secret string,
	ask func(ctx context.Context, names []string, secret string) ([]error, error),
) error {
	var names []string
	var places []int
	for i, c := range all {
		if refusals[i] == nil && c.Role == trust.RoleOfficer && !isDeputy(c) {
			names, places = append(names, c.Name), append(places, i)
		}
	}
	taken, err := ask(ctx, names, secret)
	for n, refusal := range taken {
		if refusal != nil {
			refusals[places[n]] = problem(http.StatusConflict, "%v", refusal)
		}
	}
	return err
}

// letReport lifts the refusal of an enrolment under a person's name, if it has that person's authority and level. Its token can
// only report. A device sends what waits in it under no other name, and its holder may be unable to sign in.
func (s *Server) letReport(ctx context.Context, c *trust.Claims, refusal *error) error {
	e, _, err := s.roster.Find(ctx, c.Name)
	if c.Reports() && c.Role != trust.RoleRelay && slices.ContainsFunc(e.Standings, func(own trust.Claims) bool {
		return own.Reports() && own.Authority == c.Authority && own.Level == c.Level
	}) {
		c.Role, c.ReportsOnly, *refusal = trust.RoleSource, true, nil
		trailOf(ctx).subjects = append(trailOf(ctx).subjects, clipped(c.Name)+": may only report")
	}
	return err
}

const reportsOnly = "this token can only send the reports that wait; sign in for any other"
