package client

import (
	"context"

	"example.org/entente/internal/format/apitypes"
)

// An Upgrade says how far a network's nodes are from its next cluster version.
type Upgrade = apitypes.Upgrade

// NodeVersions are what one node runs.
type NodeVersions = apitypes.NodeVersions

// Upgrade asks every node for its versions. It needs no majority.
func (c *Client) Upgrade(ctx context.Context) (*Upgrade, error) {
	return get[Upgrade](ctx, c, "/v1/upgrade", nil)
}
