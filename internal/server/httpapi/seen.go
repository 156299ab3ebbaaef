package httpapi

import (
	"context"
	"encoding/json"
	"net/http"

	"example.org/entente/internal/cluster/store"
	"example.org/entente/internal/format/answer"
)

// havingSeen passes on to a request's queries what its reader saw at another store.
func havingSeen(ctx context.Context, r *http.Request) (context.Context, error) {
	header := r.Header.Get(answer.SeenHeader)
	if header == "" {
		return ctx, nil
	}
	var imports map[string]answer.Import
	err := json.Unmarshal([]byte(header), &imports)
	if err == nil {
		ctx, err = store.HavingSeen(ctx, imports)
	}
	if err != nil {
		return ctx, problem(http.StatusBadRequest, "%s: must be the imports of an earlier answer, as JSON", answer.SeenHeader)
	}
	return ctx, nil
}
