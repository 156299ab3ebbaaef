package drill

import (
	"strings"
	"testing"
)

func TestAZoneDiesAtThePeakOfARebalancedNetwork(t *testing.T) {
	t.Parallel()
	m := pass(t, options(t, "--stores 4 --zones 3 --kill-zone --rebalance --step 36h")).Merges[0]
	if len(m.Trouble) != 1 || !strings.HasPrefix(m.Trouble[0], "kill the 3 nodes of norvale in zone-1") || m.Write.Errors+m.Read.Errors > 0 {
		t.Errorf("got the trouble %v, the writes %v and the reads %v", m.Trouble, m.Write, m.Read)
	}
	if len(m.LastStores) != lastShown || m.LastStores[0].Seconds < m.MedianStore.Seconds || m.MedianStore.Partitions == 0 {
		t.Errorf("the last stores are %v, and the median one %v", m.LastStores, m.MedianStore)
	}
}
