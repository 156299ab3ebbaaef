package store

import (
	"entente/internal/block"
	"entente/internal/record"
)

// The wire messages, for tests that play a partner. Those run whole nodes, and so are outside the package.
type (
	Bulletin         = bulletin
	Point            = point
	WatchRequest     = watchRequest
	FetchRequest     = fetchRequest
	FetchHeader      = fetchHeader
	InventoryRequest = inventoryRequest
)

const (
	CallWatch     = callWatch
	CallFetch     = callFetch
	CallInventory = callInventory
	CallPut       = callPut
	MostStreams   = mostStreams
)

func NewPut(version int, b block.Block) putRequest { //nolint:revive // only tests see it
	req := putRequest{Map: version}
	req.add(b)
	return req
}

// Advance moves an import point, as earning it would.
func (s *Store) Advance(origin string, p record.Partition, to Point, fresh bool) {
	s.advance(origin, p, s.standing.lossCounts()[p], to, fresh)
}

// RefillAndPack ends a partition's refill, and has packing save the notes before their own loop does.
func (s *Store) RefillAndPack(p record.Partition) error {
	s.standing.doubt([]record.Partition{p})
	s.saveNotes()
	s.hear(s.layout(), p, s.standing.lossCounts()[p], "", witness{})
	return s.ledger.Flush()
}
