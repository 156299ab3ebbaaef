package checkpoints

import (
	"strconv"
	"sync"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/store"
)

// thingNames keeps what ThingIn has lately found in each partition, by stem. Each takes 256 hashes to find, on average.
var thingNames [record.Partitions]struct {
	sync.Mutex
	byStem map[string]string
}

// ThingIn returns a private thing of a partition.
func ThingIn(p record.Partition, stem string) string {
	const mostKept = 32
	kept := &thingNames[p]
	kept.Lock()
	defer kept.Unlock()
	if name, ok := kept.byStem[stem]; ok {
		return name
	}
	if kept.byStem == nil || len(kept.byStem) == mostKept {
		kept.byStem = map[string]string{}
	}
	for n := 0; ; n++ {
		if name := store.PrivatePrefix + "checkpoints/" + stem + "/" + strconv.Itoa(n); record.PartitionOf(name) == p {
			kept.byStem[stem] = name
			return name
		}
	}
}
