package httpapi_test

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"testing"

	"example.org/entente/internal/testkit/lab/labtest"
	"example.org/entente/internal/testkit/reference"
)

const routesIntroduction = `# Routes

These are the routes of the HTTP API, with the [roles](../operator.md#enrol-people-and-devices) that may call each.
Every store describes their parameters and bodies at /v1/openapi.json, and [the main fields](api.md) have a page of their own.
Stores also serve [map layers](exports.md#ogc-api-features) and [metrics](metrics.md).

`

func TestTheReferenceOfRoutesIsCurrent(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	_, _, text := l.Get(l.Networks["norvale"].URLs[0]+"/v1/openapi.json", "")
	var described struct {
		Paths map[string]map[string]struct {
			Summary, Description string
			Parameters           []struct{ Name, In string }
		}
	}
	must(t, json.Unmarshal(text, &described))
	var page strings.Builder
	page.WriteString(routesIntroduction + reference.Table("Route", "What it does", "Roles", "Query parameters"))
	for _, path := range slices.Sorted(maps.Keys(described.Paths)) {
		for _, method := range slices.Sorted(maps.Keys(described.Paths[path])) {
			route := described.Paths[path][method]
			var parameters []string
			for _, p := range route.Parameters {
				if p.In == "query" {
					parameters = append(parameters, "`"+p.Name+"`")
				}
			}
			_, roles, _ := strings.Cut(route.Description, "Needs the token of: ")
			roles = cmp.Or(strings.ReplaceAll(strings.TrimSuffix(roles, "."), " or ", ", "), "needs no token")
			page.WriteString(reference.Row("`"+strings.ToUpper(method)+" "+path+"`", route.Summary, roles, strings.Join(parameters, " ")))
		}
	}
	reference.Check(t, "routes.md", page.String())
}
