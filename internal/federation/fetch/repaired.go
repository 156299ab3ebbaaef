package fetch

import (
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
)

// CallRepaired asks which stores have been given some partitions by repairs, of which a roster says nothing.
const CallRepaired rpc.Method[[]record.Partition, map[record.Partition][]string] = "store/repaired"
