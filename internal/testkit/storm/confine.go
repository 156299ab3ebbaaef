package storm

import (
	"strconv"
	"sync"

	"example.org/entente/internal/model/record"
)

type confinement struct {
	id         string
	partitions int
}

// confined remembers the ids that confine has found, since each takes many hashes.
var confined sync.Map

// confine returns an id, or the id with a number after it, that lies in the first Partitions.
func (c Config) confine(id string) string {
	if c.Partitions == 0 {
		return id
	}
	key := confinement{id, c.Partitions}
	if found, ok := confined.Load(key); ok {
		return found.(string) //nolint:errcheck,forcetypeassert // only strings are stored
	}
	for n := 0; int(record.PartitionOf(id)) >= c.Partitions; n++ {
		id = key.id + "x" + strconv.Itoa(n)
	}
	confined.Store(key, id)
	return id
}
