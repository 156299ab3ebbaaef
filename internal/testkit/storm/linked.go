package storm

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

// IsLinked reports whether each network has an id of its own for the thing with a ThingName.
func (w Workload) IsLinked(name string) bool {
	return w.Linked > 0 && float64(xxh3.HashString(name)) <= w.Linked*math.MaxUint64
}

// IDIn returns a network's id for the thing with a ThingName. The first network's is that name.
// Another's has an agency's capitals, and the name backwards in other digits. So no two networks' ids sort alike, and all compress alike.
func (w Workload) IDIn(network int, name string) string {
	if network == 0 || !w.IsLinked(name) {
		return name
	}
	n := strings.IndexByte(name, '/') + 1
	own := []rune(name[n:])
	slices.Reverse(own)
	for i, r := range own {
		if '0' <= r && r <= '9' {
			own[i] = '0' + (3*(r-'0')+rune(network*(i+1)))%10
		}
	}
	return w.confine(fmt.Sprintf("%s%c%c-%s", name[:n], 'A'+network*19%26, 'G'+network/26%20, string(own)))
}
