// Command differences counts what each way of finding the difference between
// two holders of one partition sends, before any record moves.
package main

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"log"
	"slices"
	"time"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/storm"
	"example.org/entente/journal/experiments/trial"
)

// An item is a record as the set-based methods see it.
type item struct {
	tick int64
	id   record.ID
}

// A holder is one side's copy of the partition, in both forms.
type holder struct {
	items []item
	held  map[frontier.Log]frontier.Ranges
}

const (
	stormTicks = storm.Span / 250
	dayTicks   = 24 * 3600 * 4
)

// history replays one partition of the storm for some days, in logs that start
// afresh each day. Each side holds its own records, and those of the other's that has accepts.
func history(logs [2][][]record.Record, days float64, has func(tick, end int64) bool) (sides [2]holder, differing int) {
	end := int64(days * dayTicks)
	for i := range sides {
		sides[i].held = map[frontier.Log]frontier.Ranges{}
	}
	for origin, lanes := range logs {
		lengths := map[frontier.Log]uint64{}
		for round := int64(0); round*stormTicks < end; round++ {
			for _, lane := range lanes {
				for _, r := range lane {
					r.Seq += uint64(round) << 32
					it := item{round*stormTicks + int64(r.Stamp.Latest), r.ID()}
					if it.tick >= end {
						continue
					}
					l := frontier.Log{Origin: trial.Networks[origin], Life: frontier.NewLife(time.Unix(1.8e9+it.tick/dayTicks*86400, 0), uint32(origin)), Lane: frontier.Bulk}
					if kind := record.KindOf(r.Thing); kind == "bridge" || kind == "shelter" {
						l.Lane = frontier.Urgent
					}
					for i := range sides {
						if i == origin || has(it.tick, end) {
							sides[i].items = append(sides[i].items, it)
							sides[i].held[l] = sides[i].held[l].Plus(frontier.Range{From: lengths[l], To: lengths[l] + 1})
						} else {
							differing++
						}
					}
					lengths[l]++
				}
			}
		}
	}
	return sides, differing
}

// A cost is what one method spent, in both directions together.
type cost struct{ bytes, messages, found int }

func byFrontiers(sides [2]holder) func() cost {
	var frontiers [2][2]frontier.Frontier // by side and origin
	for i, side := range sides {
		for l, held := range side.held {
			origin := slices.Index(trial.Networks[:], l.Origin)
			frontiers[i][origin] = append(frontiers[i][origin], frontier.NewEntry(l, held))
		}
		for _, f := range frontiers[i] {
			slices.SortFunc(f, func(a, b frontier.Entry) int { return frontier.CompareLogs(a.Log, b.Log) })
		}
	}
	return func() cost {
		c := cost{messages: 2}
		for asker := range sides {
			mine, theirs := frontiers[asker][1-asker], frontiers[1-asker][1-asker]
			summary := mine.Summary()
			offered := theirs.Beyond(summary)
			c.bytes += len(wire.MustMarshal(summary)) + len(wire.MustMarshal(offered))
			for _, span := range offered {
				c.found += frontier.Count(mine.Held(span.Log).Lacks(span.Range).Spans(span.Log))
			}
		}
		return c
	}
}

// An index is items in some order, with the running sums that give any range's fingerprint.
type index struct {
	items []item
	sums  []record.Sum
}

func newIndex(items []item, order func(a, b item) int) index {
	x := index{slices.SortedFunc(slices.Values(items), order), make([]record.Sum, len(items)+1)}
	for i, it := range x.items {
		x.sums[i+1] = x.sums[i].Plus(record.Sum{Hi: binary.BigEndian.Uint64(it.id[:]), Lo: binary.BigEndian.Uint64(it.id[8:])})
	}
	return x
}

func byID(a, b item) int   { return bytes.Compare(a.id[:], b.id[:]) }
func byTime(a, b item) int { return cmp.Or(cmp.Compare(a.tick, b.tick), byID(a, b)) }

const (
	fanout      = 16
	listBelow   = 2 * fanout
	fingerprint = 16
	bound       = 4 // a range's end, as a difference in time and a short prefix of an id
)

// A part is the same range of keys in each side's index.
type part [2]struct{ from, to int }

// reconcile has the sides answer each other in turn. A range whose fingerprints
// differ is split into 16, or listed if it is small; a list is answered with
// one bit for each id wanted. split returns the keys at which to divide.
func reconcile(x [2]index, order func(a, b item) int, boundBytes int, split func(items []item, depth int) []item) cost {
	c := cost{bytes: fingerprint, messages: 1}
	parts := []part{{{0, len(x[0].items)}, {0, len(x[1].items)}}}
	for depth, listed := 0, false; len(parts) > 0 || listed; depth++ {
		me := 1 - depth%2
		c.messages, listed = c.messages+1, false
		var next []part
		for _, p := range parts {
			mine, theirs := x[me].items[p[me].from:p[me].to], x[1-me].items[p[1-me].from:p[1-me].to]
			switch {
			case x[0].sums[p[0].to].Minus(x[0].sums[p[0].from]) == x[1].sums[p[1].to].Minus(x[1].sums[p[1].from]):
			case len(mine) < listBelow:
				c.bytes, listed = c.bytes+boundBytes+len(mine)*len(record.ID{})+(len(mine)+7)/8, true
				c.found += len(mine) + len(theirs)
				for _, it := range mine {
					if _, ok := slices.BinarySearchFunc(theirs, it, order); ok {
						c.found -= 2
					}
				}
			default:
				c.bytes += fanout * (boundBytes + fingerprint)
				for _, key := range split(mine, depth) {
					front := p
					for i := range x {
						n, _ := slices.BinarySearchFunc(x[i].items[p[i].from:p[i].to], key, order)
						front[i].to, p[i].from = p[i].from+n, p[i].from+n
					}
					next = append(next, front)
				}
				next = append(next, p)
			}
		}
		parts = next
	}
	return c
}

// byRanges is range-based set reconciliation, in order of time.
func byRanges(sides [2]holder) func() cost {
	x := [2]index{newIndex(sides[0].items, byTime), newIndex(sides[1].items, byTime)}
	return func() cost {
		return reconcile(x, byTime, bound, func(items []item, _ int) (keys []item) {
			for i := 1; i < fanout; i++ {
				keys = append(keys, items[i*len(items)/fanout])
			}
			return keys
		})
	}
}

// byTree walks a Merkle tree whose levels are the hexadecimal digits of ids.
func byTree(sides [2]holder) func() cost {
	x := [2]index{newIndex(sides[0].items, byID), newIndex(sides[1].items, byID)}
	return func() cost {
		return reconcile(x, byID, 0, func(items []item, depth int) []item {
			keys, shift := make([]item, fanout-1), 60-4*depth
			prefix := binary.BigEndian.Uint64(items[0].id[:]) >> shift &^ 15
			for i := range keys {
				binary.BigEndian.PutUint64(keys[i].id[:], (prefix+uint64(i+1))<<shift)
			}
			return keys
		})
	}
}

func main() {
	logs := [2][][]record.Record{trial.Logs(storm.Reference, 0, 1), trial.Logs(storm.Reference, 1, 1)}
	for _, lanes := range logs {
		for _, lane := range lanes {
			slices.SortStableFunc(lane, func(a, b record.Record) int { return cmp.Compare(a.Stamp.Latest, b.Stamp.Latest) })
		}
	}
	for _, scenario := range []struct {
		name string
		days float64
		has  func(tick, end int64) bool
	}{
		{"a 36-hour cut", 1.5, func(_, _ int64) bool { return false }},
		{"30 days, then a 12-minute cut", 30, func(tick, end int64) bool { return tick < end-12*60*4 }},
		{"30 days, nothing new", 30, func(_, _ int64) bool { return true }},
	} {
		sides, differing := history(logs, scenario.days, scenario.has)
		fmt.Printf("%s: %d records a side, %d differ\n", scenario.name, len(sides[0].items), differing)
		for _, method := range []struct {
			name    string
			prepare func([2]holder) func() cost
		}{{"frontiers", byFrontiers}, {"ranges", byRanges}, {"tree of ids", byTree}} {
			run := method.prepare(sides)
			c := run()
			if c.found != differing {
				log.Fatalf("%s found %d", method.name, c.found)
			}
			fmt.Printf("  %-12s %9d B  %d messages  %9.0f us\n", method.name, c.bytes, c.messages, trial.Best(1000, func() { run() }))
		}
	}
}
