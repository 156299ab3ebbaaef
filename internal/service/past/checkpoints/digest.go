package checkpoints

import (
	"time"

	"example.org/entente/internal/format/checkpoint"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/store"
)

// DigestBits is the size of a digest. It can be small, since a chain is searched from its start:
// a false match is an earlier checkpoint, and only has more sent again.
const DigestBits = 24

func shortDigest(c *checkpoint.Chain) uint32 { return uint32(c.Digest())%(1<<DigestBits) | 1 }

// DigestOf names a checkpoint's ranges. It is never zero.
func DigestOf(held checkpoint.Checkpoint) uint32 {
	var c checkpoint.Chain
	_, _ = c.Apply(c.Step(held)) // it was made for this chain
	return shortDigest(&c)
}

// EndOf returns the position after the last that a frontier has of a log.
func EndOf(f frontier.Frontier, log frontier.Log) uint64 {
	if held := f.Held(log); len(held) > 0 {
		return held[len(held)-1].To
	}
	return 0
}

// WithDigest looks for the ranges that have a digest, among the chains of about some time.
func WithDigest(shard store.Shard, digest uint32, made Time) (_ frontier.Frontier, ok bool) {
	if empty := shortDigest(new(checkpoint.Chain)); digest <= empty {
		return nil, digest == empty
	}
	// A store may name a checkpoint for a moment after the next chain has begun.
	for _, ago := range []time.Duration{0, 4 * LookEvery} {
		chains, _ := chainsAround(shard, Time{Era: made.Era, MS: made.MS - ago.Milliseconds()}) // with none, it is not found
		for _, chain := range chains {
			c, err := chain.start()
			for i := 0; err == nil && i < len(chain.steps) && apply(c, chain.steps[i]) == nil; i++ {
				if shortDigest(c) == digest {
					return c.Checkpoint().Held, true
				}
			}
		}
	}
	return nil, false
}
