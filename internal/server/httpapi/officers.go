package httpapi

import (
	"context"
	"net/http"
	"strings"

	"example.org/entente/internal/platform/trust"
)

// An officer's rulings are in a person's name, so nobody else is given that name's token.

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
