package client

import (
	"context"
	"encoding/json"
	"net/http"

	"example.org/entente/internal/format/answer"
)

// A Preview says what a draft treaty would change.
type Preview = answer.Preview

// Preview judges every fact under a draft treaty, and changes nothing. It needs an operator's token.
func (c *Client) Preview(ctx context.Context, draft []byte, options ...ReadOption) (*Preview, error) {
	body, err := json.Marshal(map[string]string{"treaty": string(draft)})
	if err != nil {
		return nil, err
	}
	return callJSON[Preview](ctx, c, &request{
		method: http.MethodPost, path: "/v1/preview", query: query(options), contentType: "application/json", body: body,
	})
}

// Under reads a fact or thing as an earlier or draft treaty would judge it.
func Under(treatyDigest string) ReadOption { return Param("treaty", treatyDigest) }
