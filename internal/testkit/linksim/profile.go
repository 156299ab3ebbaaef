package linksim

import (
	"fmt"
	"time"
)

// A Profile is the quality of one link, the same in each direction.
type Profile struct {
	Name          string
	BitsPerSecond int64 // 0 for no cap
	RoundTrip     time.Duration
}

var profiles = []Profile{
	{Name: "open"},
	{"fibre", 100e6, 50 * time.Millisecond},
	{"storm", 15e6, 90 * time.Millisecond},
	{"satellite", 5e6, 600 * time.Millisecond},
	{"thin", 1e6, 600 * time.Millisecond},
}

// Named returns the standard profile with this name.
func Named(name string) (Profile, error) {
	for _, p := range profiles {
		if p.Name == name {
			return p, nil
		}
	}
	return Profile{}, fmt.Errorf("no link profile %q: choose open, fibre, storm, satellite or thin", name)
}

// bytesIn returns how much a capped link carries in d.
func (p Profile) bytesIn(d time.Duration) int {
	return int(float64(p.BitsPerSecond) / 8 * d.Seconds())
}

// timeFor returns how long n bytes occupy the link.
func (p Profile) timeFor(n int) time.Duration {
	if p.BitsPerSecond == 0 {
		return 0
	}
	return time.Duration(int64(n) * 8 * int64(time.Second) / p.BitsPerSecond)
}

// turn is the most that a connection sends before the next has its turn.
func (p Profile) turn() int {
	if p.BitsPerSecond == 0 {
		return 256 << 10
	}
	return max(segment, p.bytesIn(2*time.Millisecond))
}

// window bounds what one connection has in flight, for when its receiver stalls.
func (p Profile) window() int {
	if p.BitsPerSecond == 0 {
		return 16 << 20
	}
	return p.bytesIn(p.RoundTrip+catchUp) + 4*p.turn()
}

// queue is the size of each connection's buffer ahead of the bottleneck. The
// kernel doubles it, so a few busy connections queue about one round trip.
func (p Profile) queue() int {
	if p.BitsPerSecond == 0 {
		return 0
	}
	return max(16<<10, p.bytesIn(p.RoundTrip)/8)
}
