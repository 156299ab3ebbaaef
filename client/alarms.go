package client

import (
	"context"

	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/platform/alarm"
)

// An Alarm is a node's trouble that needs a person.
type Alarm = alarm.Alarm

// Alarms is the alarms of all of a network's nodes, the pages first.
type Alarms = apitypes.Alarms

// Alarms asks every node for its alarms. It needs no majority.
func (c *Client) Alarms(ctx context.Context) (*Alarms, error) {
	return get[Alarms](ctx, c, "/v1/alarms", nil)
}
