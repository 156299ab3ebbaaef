package httpapi

import (
	"cmp"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"
)

// checkQuery refuses what huma would pass over in silence, so lifting a filter: a
// badly escaped value, all but the first of several, and a parameter of another name.
func checkQuery(op *huma.Operation, raw string) error {
	if !strings.HasPrefix(op.Path, "/v1/") {
		return nil // health probes add what they like
	}
	var seen []string
	for pair := range strings.SplitSeq(raw, "&") {
		spelling, value, _ := strings.Cut(pair, "=")
		name, _ := url.QueryUnescape(spelling) // or none, which no parameter has
		_, badValue := url.QueryUnescape(value)
		switch {
		case pair == "":
		case !slices.ContainsFunc(op.Parameters, func(p *huma.Param) bool { return p.Name == name }):
			return problem(http.StatusBadRequest, "%.40s: is no parameter of this route, which takes %s", spelling, parameterNames(op))
		case badValue != nil:
			return problem(http.StatusBadRequest, "%s: is not escaped for a URL; write %% as %%25", name)
		case slices.Contains(seen, name):
			return problem(http.StatusBadRequest, "%s: is given twice; a list takes commas", name)
		default:
			seen = append(seen, name)
		}
	}
	return nil
}

func parameterNames(op *huma.Operation) string {
	var names []string
	for _, p := range op.Parameters {
		names = append(names, p.Name)
	}
	return cmp.Or(strings.Join(names, ", "), "none")
}
