package picture

import (
	"fmt"
	"testing"

	"example.org/entente/internal/storage/run"
)

func TestTheLargestFactsKeepTheRoom(t *testing.T) {
	c := crowd{facts: map[run.Key]*busy{}, limit: 1 << 20}
	key := func(n int) run.Key { return run.Key{Thing: fmt.Sprint(n)} }
	admitted := 0
	for n := range 100 {
		if c.find(key(n), 600+n, true) != nil {
			admitted++
		}
	}
	if admitted != len(c.facts) || admitted < 10 || admitted > 50 {
		t.Fatalf("%d facts of about one size were admitted, and %d are kept", admitted, len(c.facts))
	}
	large := c.find(key(100), 8000, true)
	if large == nil || c.size > c.limit || c.facts[key(0)] != nil || c.facts[key(admitted-1)] == nil {
		t.Fatalf("a large fact got %p, and left %d facts in %d bytes", large, len(c.facts), c.size)
	}
	large.bytes.Store(int64(c.limit) + 1)
	if c.find(key(100), 8000, true); c.size > c.limit {
		t.Errorf("%d bytes are kept after a fact has grown", c.size)
	}
}
