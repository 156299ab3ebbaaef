package watch

import (
	"fmt"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/logstore"
)

// HoldingOf summarises what some logs hold of some partitions, within a scope. Every exchange, at home or with another network, starts with one.
func HoldingOf(logs *logstore.Ledger, parts []record.Partition, scope frontier.Scope) Holding {
	h := Holding{parts, make([]frontier.Summary, len(parts))}
	for i, p := range parts {
		h.Summaries[i] = logs.Summary(p, scope)
	}
	return h
}

// Check refuses a Holding that is malformed.
func (h Holding) Check() error {
	if len(h.Partitions) != len(h.Summaries) || len(h.Partitions) > record.Partitions {
		return fmt.Errorf("%w: malformed summaries", rpc.ErrRefused)
	}
	return nil
}
