// Command hash-leaves measures what each kind of Merkle leaf costs to verify and to prove.
package main

import (
	"crypto/sha256"
	"fmt"
	"hash/crc32"
	"iter"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"example.org/entente/internal/format/block"
	"example.org/entente/internal/format/column"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/storm"
	"example.org/entente/journal/experiments/trial"
)

// A cut divides a block into leaves.
type cut func([]record.Record) iter.Seq[[]record.Record]

func fixed(n int) cut {
	return func(records []record.Record) iter.Seq[[]record.Record] { return slices.Chunk(records, n) }
}

func byThing(records []record.Record) iter.Seq[[]record.Record] {
	return block.Set{Records: records}.Each
}

// root hashes leaves into an RFC 6962 tree, keeping only its right edge.
func root(leaves iter.Seq[[]record.Record]) tlog.Hash {
	var edge []tlog.Hash
	var rows []byte
	n := 0
	for leaf := range leaves {
		rows = record.AppendRows(append(rows[:0], 0), leaf)
		h := tlog.Hash(sha256.Sum256(rows))
		for m := n; m&1 == 1; m >>= 1 {
			h, edge = tlog.NodeHash(edge[len(edge)-1], h), edge[:len(edge)-1]
		}
		edge, n = append(edge, h), n+1
	}
	h := edge[len(edge)-1]
	for _, left := range slices.Backward(edge[:len(edge)-1]) {
		h = tlog.NodeHash(left, h)
	}
	return h
}

// siblings counts the hashes that prove leaves first to last in a tree of n.
func siblings(first, last, n int) (hashes int) {
	for ; n > 1; first, last, n = first/2, last/2, (n+1)/2 {
		if hashes += first % 2; last%2 == 0 && last+1 < n {
			hashes++
		}
	}
	return hashes
}

// receipts returns, for each thing, the bytes that prove all its records and
// that there are no more, and how many records of other things that discloses.
// Unless a leaf is a whole thing, the proof needs the record on either side.
func receipts(records []record.Record, leafSize int) (sizes, strangers []int) {
	things := slices.Collect(byThing(records))
	start := 0
	for i, run := range things {
		shown, hashes := run, siblings(i, i, len(things))
		if leafSize > 0 {
			first, last := max(start-1, 0)/leafSize, min(start+len(run), len(records)-1)/leafSize
			shown = records[first*leafSize : min((last+1)*leafSize, len(records))]
			hashes = siblings(first, last, (len(records)+leafSize-1)/leafSize)
		}
		sizes = append(sizes, len(record.AppendRows(nil, shown))+hashes*tlog.HashSize)
		strangers, start = append(strangers, len(shown)-len(run)), start+len(run)
	}
	return sizes, strangers
}

func main() {
	var blocks [][]record.Record
	var bodies [][]byte
	n := 0
	for _, log := range trial.Logs(storm.Reference, 0, 4) {
		blocks, n = append(blocks, trial.Sorted(log)), n+len(log)
		bodies = append(bodies, column.Encode(blocks[len(blocks)-1]))
	}
	each := func(run func(i int)) float64 {
		return trial.Best(n, func() {
			for i := range blocks {
				run(i)
			}
		})
	}
	if want := (block.Set{Records: blocks[0]}).Digest().Root; root(byThing(blocks[0])) != tlog.Hash(want) {
		panic("this tree is not the product's")
	}
	fmt.Println(n, "records")
	for _, leafSize := range []int{1, 16, 256, 0} {
		name, leaves := fmt.Sprint(leafSize, " records"), fixed(leafSize)
		if leafSize == 0 {
			name, leaves = "one thing", byThing
		}
		var sizes, strangers []int
		for _, records := range blocks {
			s, t := receipts(records, leafSize)
			sizes, strangers = append(sizes, s...), append(strangers, t...)
		}
		slices.Sort(sizes)
		slices.Sort(strangers)
		fmt.Printf("%-12s hash %4.0f ns  receipt: median %5d B, largest %7d B, median %3d other records\n", name,
			each(func(i int) { root(leaves(blocks[i])) }), sizes[len(sizes)/2], sizes[len(sizes)-1], strangers[len(strangers)/2])
	}

	decode := func(i int, yield func([]record.Record) bool) {
		trial.Check(column.Decode(trial.Networks[0], bodies[i], len(blocks[i]), yield))
	}
	castagnoli := crc32.MakeTable(crc32.Castagnoli)
	fmt.Printf("package block's tree %.0f ns\n", each(func(i int) { block.Set{Records: blocks[i]}.Digest() }))
	fmt.Printf("decode               %.0f ns\n", each(func(i int) { decode(i, func([]record.Record) bool { return true }) }))
	fmt.Printf("decode and tree      %.0f ns\n", each(func(i int) { root(func(yield func([]record.Record) bool) { decode(i, yield) }) }))
	fmt.Printf("SHA-256 of the body  %.1f ns\n", each(func(i int) { sha256.Sum256(bodies[i]) }))
	fmt.Printf("CRC-32C of the body  %.1f ns\n", each(func(i int) { crc32.Checksum(bodies[i], castagnoli) }))
}
