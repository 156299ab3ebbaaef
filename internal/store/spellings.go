package store

import (
	"context"
	"strings"
	"time"

	"example.org/entente/internal/cluster/quorum"
	"example.org/entente/internal/cluster/writes"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// Spellings is the index by which names that are spelt alike find each other. A name
// that record.IsOdd must be in it before any record or summary's row under that name is stored.
type Spellings interface {
	// Point saves some odd names in the index, and returns an error for each that it could not.
	Point(ctx context.Context, odd []string) map[string]error
}

// savePointed has save store those of some records whose names are plain, or are in the index by then.
func savePointed(ctx context.Context, index Spellings, records []*writes.Row, save func(context.Context, []*writes.Row) []error) []error {
	var odd []string
	for i := range records {
		if thing := records[i].Thing; !strings.HasPrefix(thing, PrivatePrefix) && record.IsOdd(thing) {
			odd = append(odd, thing)
		}
	}
	var failed map[string]error
	if odd != nil {
		failed = index.Point(ctx, odd)
	}
	if len(failed) == 0 {
		return save(ctx, records)
	}
	errs := make([]error, len(records))
	var rest []int
	for i := range records {
		if errs[i] = failed[records[i].Thing]; errs[i] == nil {
			rest = append(rest, i)
		}
	}
	for n, err := range save(ctx, quorum.Share(records, rest)) {
		errs[rest[n]] = err
	}
	return errs
}

func pointAll(ctx context.Context, index Spellings, odd []string) error {
	if len(odd) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for _, err := range index.Point(ctx, odd) {
		return err
	}
	return nil
}

// HeldShard returns one of a store's own partitions with no barrier, or false if the store cannot answer for it.
func HeldShard(s *Store, p record.Partition) (Shard, bool) {
	if !s.standing.Ready(s.layout(), p) {
		return Shard{}, false
	}
	return s.shard(p), true
}

// HeldPrivately is HeldShard for a caller that wants only its PrivateRecords. It allocates nothing.
func HeldPrivately(s *Store, p record.Partition) (records int, held bool) {
	return s.ledger.PrivateRecords(p), s.standing.Ready(s.layout(), p)
}

// KnowsSaved reports whether a store knows that a majority has had all of some frontier of a partition. It makes no call.
func KnowsSaved(s *Store, p record.Partition, f frontier.Frontier) bool {
	return len(f.Minus(s.barrier.Saved(p))) == 0
}

// WholeImports returns import points that every partition has reached, which are null if it has not heard any. It makes no call.
func WholeImports(s *Store) (_ map[string]Import, heard bool) { return s.survey.Imports() }

// FirstRun reports whether the store was provisioned as new, and has never run before.
func FirstRun(s *Store) bool { return s.standing.FirstRun }
