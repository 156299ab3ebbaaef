// Package inspect checks a store's directory, or an archive, with no server and
// nothing but what it holds. It writes nothing.
package inspect

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/platform/trust"
)

// A Report is what was found. All is in order if there are no Problems.
type Report struct {
	Kind      string   `json:"kind"`
	Network   string   `json:"network"`
	Roots     []string `json:"roots"` // the first root key of each network, on which every check rests
	Documents int      `json:"documents"`
	Blocks    int      `json:"blocks"`
	Sealed    int64    `json:"sealed_records"` // in those blocks, retries and private records included
	// Encrypted says that only the file's checksums and signature were checked, for want of a key.
	Encrypted bool `json:"encrypted,omitempty"`

	// Only for a directory. Over all 256 partitions, the last two equal the network's status.
	Unsealed       int64            `json:"unsealed_records,omitempty"` // still in write-ahead files, under checksums alone
	Partitions     int              `json:"partitions,omitempty"`       // that have records
	Observations   map[string]int64 `json:"observations,omitempty"`
	HoldingsDigest string           `json:"holdings_digest,omitempty"`

	Problems []string `json:"problems"`
	More     int      `json:"more_problems,omitempty"`
	Notes    []string `json:"notes,omitempty"` // oddities that lose no record
}

// An inspection is a Report in the making. Its methods may be called concurrently.
type inspection struct {
	mu sync.Mutex
	Report
}

func (in *inspection) problem(err error) {
	const mostProblems = 50
	in.mu.Lock()
	defer in.mu.Unlock()
	if len(in.Problems) < mostProblems {
		in.Problems = append(in.Problems, err.Error())
	} else {
		in.More++
	}
}

// checkBlock is block.Verify, and a check of all that a link would not have carried.
func (in *inspection) checkBlock(b *block.Block, keys *metadata.State) {
	var stored []byte
	if b.Seal != nil {
		stored = b.Seal.Checkpoint(b.Span)
	}
	_, err := b.Verify(keys)
	switch {
	case err != nil:
		in.problem(err)
	case !bytes.Equal(stored, b.Seal.Checkpoint(b.Span)):
		in.problem(fmt.Errorf("the seal of %s names another root than was signed", b.Span))
	case b.Cuttable() && !b.HasPositions():
		in.problem(fmt.Errorf("the records of %s do not each have one position", b.Span))
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	in.Blocks, in.Sealed = in.Blocks+1, in.Sealed+int64(b.Span.Len())
}

// keysOf returns what follows from documents for the first network that isHome accepts.
func keysOf(docs []trust.Document, isHome func(*metadata.State) bool) (keys *metadata.State, refused error, err error) {
	tried := map[trust.Anchor]bool{}
	for _, doc := range docs {
		if c, err := doc.Open(); err == nil && !tried[c.Anchor] {
			tried[c.Anchor] = true
			if keys, refused = metadata.Build(c.Anchor, docs...); isHome(keys) {
				return keys, refused, nil
			}
		}
	}
	return nil, nil, errors.New("no document says whose data this is, so no seal can be checked")
}

func (in *inspection) finish(keys *metadata.State) *Report {
	in.Network, in.Documents = keys.Home(), len(keys.Held())
	for _, anchor := range keys.Networks() {
		in.Roots = append(in.Roots, anchor.String())
	}
	slices.Sort(in.Problems)
	in.Problems = append([]string{}, in.Problems...)
	return &in.Report
}
