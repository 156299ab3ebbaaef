package client

import (
	"context"
	"maps"
	"slices"
	"strings"

	"example.org/entente/internal/format/answer"
)

// Notes returns the notes of some inputs of a fact, by id. A ruling's note is its reason.
func (c *Client) Notes(ctx context.Context, thing, attribute string, inputs []Input, options ...ReadOption) (map[string]string, error) {
	const inOneURL = 100
	notes := map[string]string{}
	for some := range slices.Chunk(inputs, inOneURL) {
		ids := make([]string, len(some))
		for i := range some {
			ids[i] = some[i].ID.String()
		}
		history, err := get[answer.History](ctx, c, "/v1/history", query(options, About(thing), Param("attribute", attribute), Limit(1), Param("notes_of", strings.Join(ids, ","))))
		if err != nil {
			return nil, err
		}
		maps.Copy(notes, history.Notes)
	}
	return notes, nil
}
