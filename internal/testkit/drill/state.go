package drill

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/testkit/drill/fleet"
	"example.org/entente/internal/testkit/drill/part"
	"example.org/entente/internal/testkit/lab"
	"example.org/entente/internal/testkit/lab/machine"
	"example.org/entente/internal/testkit/linksim"
)

// nameNetworks turns a number of networks into hubs, a utility and counties, and gives each its size. They share the storm of two
// networks: the utility has half, and the nth of the others a part of the rest that falls as 1/n. Named networks each have a whole one.
func (o *Options) nameNetworks() error {
	number, err := strconv.Atoi(o.Networks[0])
	if err != nil || len(o.Networks) > 1 {
		o.Stores, o.Gateways, o.sizes = cmp.Or(o.Stores, 3), cmp.Or(o.Gateways, 3), slices.Repeat([]float64{1}, len(o.Networks))
		return nil //nolint:nilerr // they are names
	} else if number < 2 || number > treaty.MaxMembers || o.Hubs < 0 || o.Hubs >= number {
		return fmt.Errorf("--networks must be from 2 to %d, and more than --hubs", treaty.MaxMembers)
	}
	o.Stores, o.Gateways, o.Networks = cmp.Or(o.Stores, 1), cmp.Or(o.Gateways, 1), nil
	var whole float64
	for n := 1; n < number; n++ {
		whole += 1 / float64(n)
	}
	counties := number - o.Hubs - 1
	add := func(name string, size float64) { o.Networks, o.sizes = append(o.Networks, name), append(o.sizes, size) }
	for n := 1; n <= o.Hubs; n++ {
		add(fmt.Sprint("hub", n), 1/float64(counties+n)/whole)
	}
	add("utility", 1)
	for n := 1; n <= counties; n++ {
		add(fmt.Sprint("county", n), 1/float64(n)/whole)
	}
	return nil
}

// doomed reports whether a network is the hub that KillHub kills. It has no traffic during the merge.
func (o *Options) doomed(network string) bool { return o.KillHub && network == o.Networks[0] }

// late returns the networks whose links come back after the others have merged.
func (o *Options) late() []string { return o.Networks[len(o.Networks)-o.Late:] }

// startTraffic gives each network rates by its size.
func (d *drill) startTraffic(ctx context.Context, rates fleet.Rates) error {
	return each(d.swarms, func(_ int, s swarm) error {
		own, size := rates, d.sizes[s.Network]/float64(s.Count)
		if d.doomed(d.Networks[s.Network]) {
			size = 0
		}
		own.Writes, own.Reads = rates.Writes*size, rates.Reads*size
		return tell(ctx, []swarm{s}, part.StartTraffic, own, nil)
	})
}

// holds reports whether every live store of some networks has reached a stage for each of some origins, by what it last said.
func (m *merge) holds(at stage, readers, origins []string) bool {
	for _, store := range m.lab.Select("", lab.Store) {
		if !slices.Contains(readers, store.Network) || m.isDown(store) {
			continue
		}
		m.mu.Lock()
		imports := m.courses[store.Name].imports
		lacking := slices.ContainsFunc(origins, func(origin string) bool { return origin != store.Network && !m.passes(at, origin, imports) })
		if m.mu.Unlock(); lacking {
			return false
		}
	}
	return true
}

// awaitHolding returns how long after some time holds became true.
func (m *merge) awaitHolding(ctx context.Context, since time.Time, at stage, readers, origins []string) float64 {
	for !m.holds(at, readers, origins) && host.Sleep(ctx, 20*time.Millisecond) {
		continue
	}
	return time.Since(since).Seconds()
}

// killHub kills every node of the first hub once half is imported. It first lets that hub's own reports out, since nobody else has them.
func (m *merge) killHub(ctx context.Context) error {
	if !m.KillHub {
		return nil
	}
	hub := m.Networks[0]
	m.awaitHolding(ctx, m.linkUp, wholeHistory, m.Networks, []string{hub})
	for imported, _ := m.tally(); 2*imported < m.owed() && !m.holds(wholeHistory, m.Networks, m.Networks) && host.Sleep(ctx, 20*time.Millisecond); {
		imported, _ = m.tally()
	}
	m.takeOut(ctx, machine.Kill, hub, m.lab.Select(hub, "")...)
	return ctx.Err()
}

// awaitCrossings returns once every two live networks behind hubs have compared their clocks since link-up, at either end. That can change verdicts.
func (m *merge) awaitCrossings(ctx context.Context) error {
	if m.Hubs == 0 {
		return nil
	}
	var mu sync.Mutex
	crossed := map[[2]string]bool{}
	return each(m.lab.Select("", lab.Store), func(_ int, n lab.Node) error {
		if m.doomed(n.Network) || m.isDown(n) {
			return nil
		}
		return m.followOne(ctx, n, func(s *storeState) bool {
			mu.Lock()
			defer mu.Unlock()
			for i := 0; s != nil && i < len(s.Time.Crossed); i++ {
				crossed[[2]string{n.Network, s.Time.Crossed[i]}], crossed[[2]string{s.Time.Crossed[i], n.Network}] = true, true
			}
			return !slices.ContainsFunc(m.Networks, func(other string) bool {
				return other != n.Network && !m.doomed(other) && !crossed[[2]string{n.Network, other}]
			})
		})
	})
}

// A Return is one late network's merge, in seconds from when its own links came up.
type Return struct {
	Network string `json:"network"`
	// Has is until it had the urgent picture, the picture and the history of all who were linked before it. Gave is until the hubs had its own.
	Has  [stages]float64 `json:"has_seconds"`
	Gave [stages]float64 `json:"gave_seconds"`
	// Bytes is what its link had brought it by the history, and WireSeconds the least that those take.
	Bytes       int64   `json:"bytes"`
	WireSeconds float64 `json:"wire_seconds"`
}

func (r Return) String() string {
	return fmt.Sprintf("%s had the urgent picture in %.1f s, the picture in %.1f and the history in %.1f (%s bytes, %.1f s on the wire); "+
		"the hubs had its own in %.1f, %.1f and %.1f",
		r.Network, r.Has[urgentPicture], r.Has[wholePicture], r.Has[wholeHistory], count(r.Bytes), r.WireSeconds, r.Gave[urgentPicture], r.Gave[wholePicture], r.Gave[wholeHistory])
}

// bringBack heals each late network's link in turn, once those before it have merged. Each has one, to each of the hubs in turn.
func (m *merge) bringBack(ctx context.Context) error {
	if m.Late == 0 {
		return nil
	}
	linked := m.Networks[:len(m.Networks)-m.Late]
	m.EarlySeconds = m.awaitHolding(ctx, m.linkUp, wholeHistory, linked, linked)
	for i, network := range m.late() {
		link := m.lab.Links[slices.IndexFunc(m.lab.Links, func(link lab.Link) bool { return link.Networks == [2]string{m.Networks[i%m.Hubs], network} })]
		m.say("%s returns (%s)", network, m.LateLink)
		r, err := m.timeReturn(ctx, link, linked)
		if err != nil {
			return err
		}
		m.say("%v", r)
		m.Returns, linked = append(m.Returns, r), m.Networks[:len(linked)+1]
	}
	return ctx.Err()
}

// timeReturn heals the link from a hub to a late network, and waits until it and those that are linked have all of each other's.
func (m *merge) timeReturn(ctx context.Context, link lab.Link, linked []string) (Return, error) {
	quality, _ := linksim.Named(m.LateLink) // kong has checked it
	r, own := Return{Network: link.Networks[1]}, link.Networks[1:]
	if err := m.lab.Wire(ctx, quality, link); err != nil {
		return r, err
	}
	since := time.Now()
	if err := m.lab.OnLinks(ctx, machine.Task{Verb: machine.Heal}, link); err != nil {
		return r, err
	}
	err := each(make([]struct{}, 2*stages), func(i int, _ struct{}) (err error) {
		at := stage(i / 2)
		if i%2 == 1 {
			r.Gave[at] = m.awaitHolding(ctx, since, at, m.Networks[:m.Hubs], own)
		} else if m.awaitHolding(ctx, since, at, own, linked); at == urgentPicture {
			r.Has[at] = time.Since(since).Seconds() // a list would first settle every other verdict too
		} else {
			err = m.firstLists(ctx, m.lab.Select(r.Network, lab.Store))
			r.Has[at] = time.Since(since).Seconds()
		}
		return err
	})
	meter, _, _ := m.lab.Measure(ctx) // a machine that is away is left out
	if r.Bytes = meter.Links[link.Name].Bytes[0]; quality.BitsPerSecond > 0 {
		r.WireSeconds = float64(r.Bytes) * 8 / float64(quality.BitsPerSecond)
	}
	return r, err
}

// slowest returns the longest that any network waited with its links up. A history that no link of its rate could
// have carried in the promised time is left out, if it took at most a quarter longer than the wire. Its picture still counts.
func (m *Merge) slowest() float64 {
	if len(m.Returns) == 0 {
		return m.Seconds
	}
	longest := m.EarlySeconds
	for _, r := range m.Returns {
		if longest = max(longest, r.Has[wholePicture], r.Gave[wholeHistory]); r.WireSeconds <= promised.Seconds() || r.Has[wholeHistory] > 1.25*r.WireSeconds {
			longest = max(longest, r.Has[wholeHistory])
		}
	}
	return longest
}
