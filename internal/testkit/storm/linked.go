package storm

import (
	"fmt"
	"math"
	"strings"

	"github.com/zeebo/xxh3"
)

// IsLinked reports whether each network has an id of its own for the thing with a ThingName.
func (w Workload) IsLinked(name string) bool {
	return w.Linked > 0 && float64(xxh3.HashString(name)) <= w.Linked*math.MaxUint64
}

// IDIn returns a network's id for the thing with a ThingName. The first network's is that name.
func (w Workload) IDIn(network int, name string) string {
	if network == 0 || !w.IsLinked(name) {
		return name
	}
	n := strings.IndexByte(name, '/') + 1
	return fmt.Sprintf("%sown%d-%s", name[:n], network, name[n:])
}
