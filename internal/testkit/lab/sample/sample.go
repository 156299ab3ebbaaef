// Package sample gives a new lab something to show: a small storm over an
// invented region, which every network's sources go on reporting.
package sample

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/testkit/drill/fleet"
	"example.org/entente/internal/testkit/lab"
)

// The sources of each network, by grade.
var roster = []struct {
	name  string
	grade int
}{
	{"hotline", 0}, {"sensor-1", 1}, {"sensor-2", 1}, {"sensor-3", 1}, {"crew-1", 2}, {"crew-2", 2},
	{"crew-3", 2}, {"patrol-1", 3}, {"patrol-2", 3}, {"inspector", 4},
}

type source struct {
	*client.Device
	grade int
}

// A Storm is the sample's things and sources.
type Storm struct {
	things   []thing
	networks [][]source
}

// New enrols the sample's sources. In a lab that holds nothing yet, it has every
// thing reported a few times, from all sides.
func New(ctx context.Context, c *lab.Cluster, fill bool) (*Storm, error) {
	s, r := &Storm{things: region()}, rand.New(rand.NewPCG(3, 4))
	for _, network := range c.Order {
		sources, err := enrol(ctx, network, c.Networks[network])
		if err != nil {
			return nil, err
		}
		s.networks = append(s.networks, sources)
		if !fill {
			continue
		}
		for i := range s.things {
			for range 2 + r.IntN(2) {
				if err := s.observe(r, sources[r.IntN(len(sources))], i); err != nil {
					return nil, err
				}
			}
		}
		for _, source := range sources {
			if err := source.Flush(ctx, nil); err != nil {
				return nil, fmt.Errorf("report the sample to %s: %w", network, err)
			}
		}
	}
	return s, nil
}

func enrol(ctx context.Context, name string, network lab.Network) (sources []source, err error) {
	operator, err := client.New(network.Access())
	if err != nil {
		return nil, err
	}
	for _, member := range roster {
		token, err := operator.Enrol(ctx, fleet.Enrolment(name, "sample-"+member.name, member.grade))
		if client.Refused(err) {
			continue // an operator has revoked it, or changed its standing
		} else if err != nil {
			return nil, fmt.Errorf("enrol the sample's sources in %s: %w", name, err)
		}
		device, err := client.NewDevice(operator.As(token), client.DeviceConfig{})
		if err == nil {
			err = device.Sync(ctx)
		}
		if err != nil {
			return nil, err
		}
		sources = append(sources, source{device, member.grade})
	}
	return sources, nil
}

func (s *Storm) observe(r *rand.Rand, by source, thing int) error {
	t := &s.things[thing]
	o := t.report(r, float64(time.Now().Unix()), by.grade)
	o.Location = t.location
	return by.Observe(o)
}

// Run makes a few reports a second in each network, until ctx ends.
func (s *Storm) Run(ctx context.Context) {
	for _, sources := range s.networks {
		for _, by := range sources {
			go func() {
				r := rand.New(rand.NewPCG(rand.Uint64(), 0))
				for host.Sleep(ctx, time.Second+rand.N(4*time.Second)) {
					// While its network is down a source keeps one report, and makes no more.
					if by.Flush(ctx, nil) == nil && s.observe(r, by, r.IntN(len(s.things))) == nil {
						_ = by.Flush(ctx, nil) // tried again above
					}
				}
			}()
		}
	}
}
