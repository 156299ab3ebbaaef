package picture

import (
	"strings"
	"sync"

	"entente/internal/record"
)

// A lineage is the rarer texts of a claim's extra. They are held apart, so that
// the collector need not read the rest.
type lineage struct{ repeats, ruling, cites string }

func lineageOf(e *record.Extra) lineage {
	return lineage{strings.Clone(e.Repeats), strings.Clone(e.Ruling), strings.Clone(e.Cites)}
}

// A bulletinID stands for the name of a bulletin, or is zero for none. One bulletin is
// retold in every partition, so the process holds its name once. Those of a
// dropped partition stay, as its tellers do.
//
// Package unique is not used because it waits while a collection is ending, here
// under a partition's lock, and because a million handles double each collection.
type bulletinID uint32

var bulletins = struct {
	sync.RWMutex
	lexicon
}{lexicon: lexicon{ids: map[string]uint32{}}}

// holdBulletin returns an id that is valid until it is released.
func holdBulletin(name string) bulletinID {
	if name == "" {
		return 0
	}
	bulletins.Lock()
	defer bulletins.Unlock()
	return bulletinID(bulletins.hold(name) + 1)
}

func (id bulletinID) release() {
	if id != 0 {
		bulletins.Lock()
		defer bulletins.Unlock()
		bulletins.release(uint32(id - 1))
	}
}

func (id bulletinID) name() string {
	if id == 0 {
		return ""
	}
	bulletins.RLock()
	defer bulletins.RUnlock()
	return bulletins.text(uint32(id - 1))
}
