// Package trial has what the contests share: records of the full storm, and a stopwatch.
package trial

import (
	"log"
	"slices"
	"syscall"
	"time"

	"example.org/entente/internal/format/column"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/storm"
)

// Networks names the storm's two networks.
var Networks = [2]string{"norvale", "tessaly"}

// Seed is not the seed on which the block format was developed.
const Seed = 20270105

// Logs returns the urgent and bulk logs of a network's first few partitions of
// the full storm, each in true time order and cut to the size of a block.
func Logs(v storm.Variant, network, partitions int) (logs [][]record.Record) {
	c := storm.Config{Seed: Seed, Network: network, Sources: 4000, Things: 2_000_000, Observations: 60_000_000}
	lanes := make([][]record.Record, 2*partitions)
	storm.Stamper{Workload: c.With(v), Name: Networks[network], UploadEveryMS: 300_000}.Records(
		func(thing string) bool { return int(record.PartitionOf(thing)) < partitions },
		func(r record.Record) {
			lane := 2 * int(record.PartitionOf(r.Thing))
			if kind := record.KindOf(r.Thing); kind != "bridge" && kind != "shelter" {
				lane++
			}
			lanes[lane] = append(lanes[lane], r)
		})
	for _, lane := range lanes {
		for len(lane) > 0 {
			n := column.Fit(lane)
			logs, lane = append(logs, lane[:n]), lane[n:]
		}
	}
	return logs
}

// Sorted returns a copy of records in canonical order.
func Sorted(records []record.Record) []record.Record {
	records = slices.Clone(records)
	slices.SortFunc(records, func(a, b record.Record) int { return record.Compare(&a, &b) })
	return records
}

// Best returns the nanoseconds for each of n items in the quickest of three runs.
func Best(n int, run func()) float64 {
	best := time.Hour
	for range 3 {
		start := time.Now()
		run()
		best = min(best, time.Since(start))
	}
	return float64(best) / float64(n)
}

// CPU returns the processor time that the process has used.
func CPU() time.Duration {
	var u syscall.Rusage
	Check(syscall.Getrusage(syscall.RUSAGE_SELF, &u))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// Check ends the contest on any error.
func Check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

// Must is Check for a call that also returns a value.
func Must[T any](v T, err error) T {
	Check(err)
	return v
}
