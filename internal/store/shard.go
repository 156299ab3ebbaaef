package store

import (
	"slices"

	"entente/internal/frontier"
)

// Private returns what is held of the partition's private logs.
func (s Shard) Private() frontier.Frontier {
	return slices.DeleteFunc(slices.Clone(s.ledger.Frontier(s.Partition)), func(e frontier.Entry) bool { return e.Log.Lane != frontier.Private })
}
