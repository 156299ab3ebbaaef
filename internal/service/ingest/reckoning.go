package ingest

import (
	"slices"
	"sync"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/homeonly"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/store"
)

// A reckoner is a store.Debts. It reads only the partitions that it is asked about, which have lost data.
// It goes by their logs, since a picture may lag.
type reckoner struct {
	home  string
	parts [record.Partitions]struct {
		sync.Mutex
		book   debtBook
		ending map[string]bool   // the things for which mayEndAnAllClear holds
		paid   frontier.Frontier // at which those last owed nothing
	}
}

func (r *reckoner) MayOwe(shard store.Shard) bool {
	part := &r.parts[shard.Partition]
	part.Lock()
	defer part.Unlock()
	if part.book.catchUp(shard) != nil {
		return true
	}
	for d := range part.book.grown {
		if d.thing != "" && !part.ending[d.thing] {
			may, err := mayEndAnAllClear(shard, d.thing)
			if err != nil {
				return true
			} else if may && part.ending == nil {
				part.ending = map[string]bool{d.thing: true}
			} else if may {
				part.ending[d.thing] = true
			}
			part.paid = nil
		}
		delete(part.book.grown, d)
	}
	return part.ending != nil
}

// mayEndAnAllClear reports whether a store has kept a withdrawal of a thing at home, or a report that may need a notice.
func mayEndAnAllClear(shard store.Shard, thing string) (bool, error) {
	notes, err := shard.History(keepingsOf(thing))
	if err != nil {
		return false, err
	}
	history, err := shard.History(thing)
	kept, policy := keptBy(notes), shard.Picture.Policy()
	return slices.ContainsFunc(history, func(r record.Record) bool {
		return r.HomeOnly && (homeonly.Withdraws(&r) || homeonly.MayNeedNotice(&r) && !homeonly.Reassures(new(r.Shareable()), policy)) && kept.has(&r)
	}), err
}

// Owes goes by what SendDebts will save: what is owed both by home's records and by all.
func (r *reckoner) Owes(shard store.Shard) bool {
	part := &r.parts[shard.Partition]
	part.Lock()
	defer part.Unlock()
	held := shard.Frontier()
	if len(part.book.grown) > 0 { // MayOwe has failed to read them
		return true
	} else if part.paid != nil && len(held.Minus(part.paid)) == 0 {
		return false
	}
	for thing := range part.ending {
		owes := func(network string) bool {
			a, err := owedOn(shard, thing, network)
			return err != nil || a.owed != nil
		}
		if owes(r.home) && owes("") {
			return true
		}
	}
	part.paid = held
	return false
}
