package picture

import (
	"strings"
	"sync"

	"entente/internal/record"
)

// A lineage is the texts of a claim's extra. Few have any, so they are held apart,
// and the collector need not read the rest.
type lineage struct {
	retold *record.Extra // only its Bulletin, Repeats and Ruling; nil if it has none; never changed
	cites  string        // seldom shared, as each imported row has its own
}

func lineageOf(e *record.Extra) lineage {
	l := lineage{cites: strings.Clone(e.Cites)}
	switch {
	case e.Repeats != "" || e.Ruling != "":
		l.retold = &record.Extra{Bulletin: strings.Clone(e.Bulletin), Repeats: strings.Clone(e.Repeats), Ruling: strings.Clone(e.Ruling)}
	case e.Bulletin != "":
		l.retold = shareBulletin(e.Bulletin)
	}
	return l
}

// bulletins are the recent ones. One is retold in every partition, and is held about
// once. Package unique would do that, but it waits while a collection is ending, and
// the caller holds a partition's lock.
var bulletins struct {
	sync.Mutex
	named map[string]*record.Extra
	size  int
}

func shareBulletin(name string) *record.Extra {
	const overhead, most = 160, 8 << 20
	bulletins.Lock()
	defer bulletins.Unlock()
	e := bulletins.named[name]
	if e == nil {
		if bulletins.size += overhead + len(name); bulletins.named == nil || bulletins.size > most {
			bulletins.named, bulletins.size = map[string]*record.Extra{}, 0
		}
		e = &record.Extra{Bulletin: strings.Clone(name)}
		bulletins.named[e.Bulletin] = e
	}
	return e
}
