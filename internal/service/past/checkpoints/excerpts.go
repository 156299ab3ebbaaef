package checkpoints

import (
	"slices"
	"strings"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/logstore"
	"example.org/entente/internal/store"
)

// ThingsIn returns, in order, the things that some records are about. If among is not nil, it looks only for those.
func ThingsIn(shard store.Shard, held frontier.Frontier, among []string) ([]string, error) {
	excerpts, err := shard.Excerpts(held, among)
	if err != nil {
		return nil, err
	}
	return ThingsOf(excerpts)
}

// ThingsOf returns, in order, the things of some excerpts. It is never nil.
func ThingsOf(excerpts []logstore.Excerpt) (_ []string, err error) {
	things := []string{}
	for i := 0; i < len(excerpts) && err == nil; i++ {
		err = excerpts[i].Things(func(run []record.Record) bool {
			things = append(things, strings.Clone(run[0].Thing))
			return true
		})
	}
	slices.Sort(things)
	return slices.Compact(things), err
}

// ThingsAround returns, in order, the things of some records and of any that cannot be told from them.
func ThingsAround(shard store.Shard, some frontier.Frontier) ([]string, error) {
	around, err := shard.Around(some)
	if err != nil {
		return nil, err
	}
	return ThingsIn(shard, around, nil)
}

// EachRecord visits every report in a frontier on some things, or for nil on all.
func EachRecord(shard store.Shard, held frontier.Frontier, things []string, visit func(*record.Record)) error {
	excerpts, err := shard.Excerpts(held.Only(func(log frontier.Log) bool { return log.Lane != frontier.Private }), things)
	if err != nil {
		return err
	}
	return EachIn(excerpts, visit)
}

// EachIn visits every record of some excerpts.
func EachIn(excerpts []logstore.Excerpt, visit func(*record.Record)) (err error) {
	for i := 0; i < len(excerpts) && err == nil; i++ {
		err = excerpts[i].Things(func(run []record.Record) bool {
			for k := range run {
				visit(&run[k])
			}
			return true
		})
	}
	return err
}

// Only narrows an excerpt to the records that are wanted.
func Only(e logstore.Excerpt, wanted func(*record.Record) bool) logstore.Excerpt {
	things := e.Things
	e.Things = func(yield func([]record.Record) bool) error {
		return things(func(run []record.Record) bool {
			run = slices.DeleteFunc(slices.Clone(run), func(r record.Record) bool { return !wanted(&r) })
			return len(run) == 0 || yield(run)
		})
	}
	return e
}
