package httpapi

import (
	"encoding/json"
	"reflect"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"example.org/entente/internal/format/answer"
)

// labelStale says in the body of a store's OwnView what its header says, as every other stale answer does.
func labelStale(ctx huma.Context, status string, v any) (any, error) {
	if _, w := humago.Unwrap(ctx); status != "200" || w.Header().Get(answer.StaleHeader) == "" {
		return v, nil
	}
	text, err := json.Marshal(v)
	if err != nil {
		return nil, err
	}
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(text, &fields); err != nil {
		return nil, err
	}
	fields["stale"] = json.RawMessage("true")
	return fields, nil
}

// describeStale adds that label to the description of an answer.
func describeStale[Out any](s *Server) {
	s.api.OpenAPI().Components.Schemas.Schema(reflect.TypeFor[Out](), false, "").Properties["stale"] = &huma.Schema{
		Type: huma.TypeBoolean, Description: "This store reaches no majority, so it may be behind.",
	}
}
