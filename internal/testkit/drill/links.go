package drill

import (
	"context"
	"fmt"
	"slices"

	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/testkit/lab"
	"example.org/entente/internal/testkit/lab/machine"
	"example.org/entente/internal/testkit/linksim"
)

// heal brings up the links of all but the late networks.
func (m *merge) heal(ctx context.Context) error {
	isLate := func(link lab.Link) bool { return slices.Contains(m.late(), link.Networks[1]) }
	return m.lab.OnLinks(ctx, machine.Task{Verb: machine.Heal}, slices.DeleteFunc(m.linksUp(), isLate)...)
}

// linksUp returns as many links between each two networks as were asked for.
func (m *merge) linksUp() (links []lab.Link) {
	between := map[[2]string]int{}
	for _, link := range m.lab.Links {
		if between[link.Networks]++; between[link.Networks] <= m.Links {
			links = append(links, link)
		}
	}
	return links
}

// dropLinks breaks every connection at intervals, until during ends.
func (m *merge) dropLinks(ctx, during context.Context) {
	if m.DropEvery == 0 {
		return
	}
	drops := 0
	for ; host.Sleep(during, m.DropEvery-m.DropFor); drops++ {
		// A machine that misses either word comes back with its links up.
		_ = m.lab.Fault(ctx, "cut")
		host.Sleep(during, m.DropFor)
		_ = m.heal(ctx)
	}
	m.note(fmt.Sprintf("dropped %d times for %v", drops, m.DropFor))
}

// uncap puts open links in the place of slow ones, so that the check need not wait for the history.
func (m *merge) uncap(ctx context.Context) error {
	m.say("opening the links for the history")
	m.note("timed only until the picture")
	if err := m.lab.Rewire(ctx, linksim.Profile{}); err != nil {
		return err
	}
	return m.lab.Fault(ctx, "heal")
}

// carried returns the bytes on all links, and the time that the busier direction's need on the links that came up.
func (m *merge) carried(meter machine.Meter) (bytes int64, wireSeconds float64) {
	directions := map[[2]string]int64{}
	for _, link := range m.lab.Links {
		sent := meter.Links[link.Name].Bytes
		bytes += sent[0] + sent[1]
		directions[link.Networks] += sent[0]
		directions[[2]string{link.Networks[1], link.Networks[0]}] += sent[1]
	}
	for _, sent := range directions {
		if rate := m.quality.BitsPerSecond * int64(m.Links); rate > 0 {
			wireSeconds = max(wireSeconds, float64(sent)*8/float64(rate))
		}
	}
	return bytes, wireSeconds
}
