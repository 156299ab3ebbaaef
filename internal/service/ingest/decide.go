package ingest

import (
	"maps"
	"slices"

	"example.org/entente/internal/cluster/writes"
	"example.org/entente/internal/model/homeonly"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// holdings are what one replica holds of one partition.
type holdings interface {
	// saltKey returns the network's.
	saltKey() record.SaltKey
	// homeOnly reports whether a citation names a home-only record.
	homeOnly(homeonly.Citation) bool
	// shareable reports whether a citation is known to name a shareable record of a thing.
	shareable(thing string, c homeonly.Citation) bool
	// histories returns the records of some things, which are in order.
	histories(things []string) (map[string][]record.Record, error)
	// stamps returns the stamp of a held copy of each of some records that has one.
	stamps([]record.Record) (map[record.ID]record.Stamp, error)
	// overloads reports whether one source's records would make their thing too large to judge.
	overloads([]record.Record) (bool, error)
}

// A decision says how a row is not to be saved as it is.
type decision struct {
	Kept      bool                `cbor:",omitempty"` // it is to be home-only
	Cites     []homeonly.Citation `cbor:",omitempty"` // it is to be if any of these is, in whatever partition
	Stamp     *record.Stamp       `cbor:",omitempty"` // it is a retry
	Form      record.Form         `cbor:",omitempty"` // in which an earlier release saved it
	Unplaced  bool                `cbor:",omitempty"` // it is to lose its location, and be decided again
	Overloads bool                `cbor:",omitempty"`
	Unsure    bool                `cbor:",omitempty"` // see unsure.go; only a review sets it
	MayHold   bool                `cbor:",omitempty"` // and that has lasted
	Review    uint8               `cbor:",omitempty"` // see writes.Row; only a review sets it, and only if it is above 1
}

// decisions are by the index of the row. Most rows have none.
type decisions map[int]*decision

func (all *decisions) of(row int) *decision {
	if *all == nil {
		*all = decisions{}
	}
	if (*all)[row] == nil {
		(*all)[row] = new(decision)
	}
	return (*all)[row]
}

// checksOf says which of the held records could change how a row is saved.
func checksOf(row *writes.Row, policy *verdict.Policy) (checks writes.Flags) {
	if needsFirstCopy(row) || run.IsLong(&row.Record) {
		checks = writes.CheckAll
	}
	if homeonly.Reassures(&row.Record, policy) {
		return checks | writes.CheckHomeOnly | writes.CheckAgain
	} else if homeonly.NeedsCheck(&row.Record) {
		return checks | writes.CheckHomeOnly
	}
	return checks
}

// decide settles the lane, the stamp and the load of some rows of one partition, as if each came by itself.
// Few citations name a home-only report, so it reads no history for their sake unless it is thorough.
func decide(held holdings, rows []*writes.Row, policy *verdict.Policy, thorough bool) (decisions, error) {
	var all decisions
	rows, err := all.lanes(held, rows, policy, thorough)
	if err == nil { // being home-only is part of an id, so the look for copies comes second
		err = all.stamps(held, rows, policy)
	}
	if err == nil {
		err = all.loads(held, rows)
	}
	return all, err
}

// lanes keeps at home the rows that would give away a report of their own thing, and returns the rows as they then are.
func (all *decisions) lanes(held holdings, rows []*writes.Row, policy *verdict.Policy, thorough bool) ([]*writes.Row, error) {
	atHome := withMarked(held.homeOnly, rows)
	doubtful := map[string][]int{} // the rows of each thing whose history has to be read
	for i, row := range rows {
		var cited []homeonly.Citation
		if homeonly.Refers(&row.Record) {
			cited = slices.DeleteFunc(homeonly.Citations(&row.Record, row.Flags.Has(writes.Vouched)), func(c homeonly.Citation) bool {
				return held.shareable(row.Thing, c) && !atHome(c)
			})
		}
		if homeonly.MayKeep(&row.Record, policy, atHome) || thorough && len(cited) > 0 {
			doubtful[row.Thing] = nil
		} else if len(cited) > 0 {
			all.of(i).Cites = cited
		}
	}
	if len(doubtful) == 0 {
		return rows, nil
	}
	histories, err := held.histories(slices.Sorted(maps.Keys(doubtful)))
	if err != nil {
		return nil, err
	}
	for i := range rows {
		if some, is := doubtful[rows[i].Thing]; is {
			doubtful[rows[i].Thing] = append(some, i)
		}
	}
	rows = writes.Clone(rows)
	for thing, some := range doubtful {
		vouched, blind := make([]bool, len(some)), false
		for n, i := range some {
			vouched[n], blind = rows[i].Flags.Has(writes.Vouched), blind || rows[i].Flags.Has(writes.Blind)
		}
		for n, a := range homeonly.NewThing(policy, histories[thing]).Blindly(blind).Admit(recordsOf(rows, some), vouched) {
			if delete(*all, some[n]); a.Kept {
				rows[some[n]].Record, all.of(some[n]).Kept = held.saltKey().Kept(rows[some[n]].Record), true
			} else if len(a.Elsewhere) > 0 {
				all.of(some[n]).Cites = a.Elsewhere
			}
		}
	}
	return rows, nil
}

// withMarked adds to the home-only records those rows that their sender marked.
func withMarked(atHome func(homeonly.Citation) bool, rows []*writes.Row) func(homeonly.Citation) bool {
	var marked homeonly.Index
	for i := range rows {
		marked.Add(&rows[i].Record)
	}
	if marked.Empty() {
		return atHome
	}
	return func(c homeonly.Citation) bool { return marked.Has(c) || atHome(c) }
}

func recordsOf(rows []*writes.Row, some []int) []record.Record {
	records := make([]record.Record, len(some))
	for n, i := range some {
		records[n] = rows[i].Record
	}
	return records
}
