package client

import (
	"context"

	"entente/internal/record"
)

// A Decision asks for a ruling on a fact, or takes back the caller's last one.
type Decision struct {
	Thing     string      `json:"thing"`
	Attribute string      `json:"attribute"`
	Value     *Value      `json:"value,omitzero" doc:"What the fact is ruled to be. Required unless withdrawn."`
	Withdrawn bool        `json:"withdrawn,omitzero" doc:"Takes back the caller's ruling on this fact."`
	Reason    string      `json:"reason"`
	Weighed   []record.ID `json:"weighed,omitzero" doc:"The inputs that the caller looked at. Any other that disagrees reopens the fact. The default is all present inputs."`
}

// Ruled is the answer to a Decision that has been saved.
type Ruled struct {
	ID       record.ID `json:"id" doc:"The ruling, as an observation."`
	Status   string    `json:"status" doc:"The fact's status with the ruling counted."`
	Sentence string    `json:"sentence" doc:"What the fact now is and why, in plain words."`
}

// Rule saves a ruling. The client's token must be that of a source whom the treaty empowers.
func (c *Client) Rule(ctx context.Context, d Decision) (*Ruled, error) {
	return post[Ruled](ctx, c, "/v1/rulings", d)
}
