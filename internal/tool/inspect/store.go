package inspect

import (
	"errors"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	"example.org/entente/internal/cluster/gossip"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/standing"
	"example.org/entente/internal/federation/catalog"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/storage/logstore"
)

// Store checks the directory of a store that is not running. It reads and counts every block.
func Store(disk host.Disk) (*Report, error) {
	file, err := host.ReadFile(disk, gossip.FileName)
	if err != nil {
		return nil, fmt.Errorf("not the data directory of a store that has run: %w", err)
	}
	// Only a network's own documents have its addresses.
	keys, refused, err := keysOf(trust.Split(file), func(s *metadata.State) bool { return s.LatestMap() != nil })
	if err != nil {
		return nil, err
	}
	in := &inspection{Report: Report{Kind: "a store's directory", Observations: map[string]int64{}}}
	if refused != nil {
		in.Notes = append(in.Notes, "some documents are damaged or void, and a start sheds them: "+refused.Error())
	}
	if damage := gossip.DamageOn(disk); damage != "" {
		in.problem(errors.New(damage))
	}
	if _, err := catalog.ReadFile(disk, keys); err != nil {
		in.Notes = append(in.Notes, err.Error())
	}
	l, found, err := openLedger(disk, keys, nil, in.problem)
	if err != nil {
		return nil, err
	}
	defer l.Close()
	for _, damage := range found.Damage {
		in.problem(errors.New(damage))
	}
	if old, err := standing.OldPartitions(found.Notes); err != nil {
		in.problem(fmt.Errorf("%s: %w", logstore.StateFile, err))
	} else if old > 0 {
		in.problem(fmt.Errorf("the store had not finished refilling %d partitions", old))
	}

	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	var sum record.Sum
	for p := range record.Partitions {
		p := record.Partition(p)
		if len(l.Frontier(p)) > 0 {
			in.Partitions++
		}
		g.Go(func() error {
			l.EachBlock(p, func(b *block.Block, err error) {
				if err != nil {
					in.problem(err)
				} else {
					in.checkBlock(b, keys)
				}
			})
			counts, digest, err := l.Tally(p)
			if err != nil {
				in.problem(err)
			}
			in.mu.Lock()
			defer in.mu.Unlock()
			for origin, n := range counts {
				in.Observations[origin] += n
			}
			sum = sum.Plus(digest)
			return nil
		})
	}
	_ = g.Wait() // problems are in the report
	in.Unsealed, _ = l.Tail()
	in.HoldingsDigest = sum.String()
	return in.finish(keys), nil
}

func openLedger(disk host.Disk, keys *metadata.State, signer block.Signer, problem func(error)) (*logstore.Ledger, logstore.Found, error) {
	return logstore.Open(logstore.Config{
		Home: keys.Home(), Disk: disk, Signer: signer, Afresh: true,
		Busy: func(frontier.Lane) func() { return func() {} },
		Lost: func(p record.Partition, err error) { problem(fmt.Errorf("partition %d: %w", p, err)) },
	})
}
