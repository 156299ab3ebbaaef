package main

// mutations each take one safeguard out of the product, to show that the checks can fail.
var mutations = map[string][]patch{
	// "Saved" is said before the bytes are synced.
	"no-sync": {{"entente/internal/shelf/append.go", "err = seg.file.Sync()", "err = nil"}},
	// A retry that lands in a second log counts again.
	"no-dedup": {{"entente/internal/ledger/counter.go", "doubts := c.indexes\n", "doubts := c.indexes[:0]\n"}},
	// A store answers without first catching up with a majority.
	"no-catch-up": {{"entente/internal/store/query.go", "if !req.Stale {", "if false {"}},
	// An import point moves when records are offered, not when they are held.
	"early-import": {{"entente/internal/store/session.go", "len(g.needs) == 0 {", "true {"}},
	// A device's clock is trusted not to drift.
	"no-drift": {{"entente/internal/timeline/bracket.go", "(1e6 + DevicePPM)", "1e6"}},
}
