package main

// mutations each take one safeguard out of the product, to show that the checks can fail.
var mutations = map[string][]patch{
	// "Saved" is said before the bytes are synced.
	"no-sync": {{"entente/internal/shelf/append.go", "err = seg.file.Sync()", "err = nil"}},
	// A retry that lands in a second log counts again.
	"no-dedup": {{"entente/internal/ledger/counter.go", "if c.endFact(); len(c.things) == 0 {", "if c.endFact(); true {"}},
	// A store answers without first catching up with a majority.
	"no-catch-up": {{"entente/internal/store/query.go", "if !req.Stale {", "if false {"}},
	// A default read shows what one replica holds.
	"no-ensure": {{"entente/internal/store/query.go", "if !req.Stale && err == nil {", "if false {"}},
	// A store answers the calls that are meant for another.
	"no-names": {{"entente/internal/rpc/addressee.go", `to != "" && to != name {`, `false && to != name {`}},
	// An import point moves when records are offered, not when they are held.
	"early-import": {{"entente/internal/store/debt.go", "len(g.needs) == 0 {", "true {"}},
	// picture_as_of moves when a summary's first piece has come, not its last.
	"early-picture": {{"entente/internal/federation/summary/standing.go", "c.Tiers == All {", "true {"}},
	// A receipt counts though its disk has been lost.
	"no-void": {{"entente/internal/store/quorum.go", "if v.Incarnation.endedBy(by.Seen[v.from]) {", "if false {"}},
	// A store deletes a partition without asking whether its replicas have all of it.
	"no-hand-over": {{"entente/internal/store/strays.go", "err := s.handOver(l, p); err == nil", "err := error(nil); err == nil"}},
	// A store copies from the last settled map, and not from its rivals.
	"no-rivals": {{"entente/internal/store/layout.go", "maps[:len(maps)-1]}", "maps[:min(1, len(maps)-1)]}"}},
	// A device's clock is trusted not to drift.
	"no-drift": {{"entente/internal/timeline/bracket.go", "(1e6 + DevicePPM)", "1e6"}},
}
