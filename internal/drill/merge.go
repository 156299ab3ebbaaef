package drill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"entente/client"
	"entente/internal/answer"
	"entente/internal/drill/field"
	"entente/internal/drill/part"
	"entente/internal/host"
	"entente/internal/lab"
	"entente/internal/lab/machine"
	"entente/internal/linksim"
	"entente/internal/timeline"
)

// merges times and checks one merge for each link profile.
func (d *drill) merges(ctx context.Context) error {
	for round, name := range d.Link {
		if round > 0 {
			if err := d.rewind(ctx); err != nil {
				return err
			}
		}
		profile, _ := linksim.Named(name) // complete has checked it
		m := &merge{drill: d, round: round, Merge: &Merge{Link: name}}
		d.report.Merges = append(d.report.Merges, m.Merge)
		if err := m.run(ctx, profile); err != nil {
			return err
		}
		if len(d.Hosts) > 0 {
			// A large check is long, and its machines may not last it.
			d.report.printMerge(m.Merge, func(label, format string, args ...any) { d.say(label+": "+format, args...) })
		}
		if err := d.audit(ctx, m.Merge); err != nil {
			return err
		}
	}
	return d.afterwards(ctx)
}

// A merge is one timed run from link-up.
type merge struct {
	*drill
	*Merge
	round  int
	linkUp time.Time
	marks  map[string]time.Time // link-up, on each network's own timeline

	mu      sync.Mutex
	courses map[string]*course
	down    []lab.Node // taken out during the merge

	halfway  sync.Once
	troubled bool // trouble is locked, because a node has been taken out
}

func (m *merge) run(ctx context.Context, profile linksim.Profile) (err error) {
	m.courses = map[string]*course{}
	defer m.endTrouble()
	if err := m.lab.Rewire(ctx, profile); err != nil {
		return err
	}
	perSwarm := float64(m.swarms[0].Count)
	rates := field.Rates{Writes: m.Writes / perSwarm, Reads: m.Reads / perSwarm, Round: m.round}
	if err := tell(ctx, m.swarms, part.StartTraffic, rates, nil); err != nil {
		return err
	}
	probes, err := m.newProbes(ctx, m.round)
	if err != nil {
		return err
	}
	host.Sleep(ctx, time.Second) // for connections to open
	before, _, _ := m.lab.Measure(ctx)
	if err := errors.Join(m.profile(ctx, "merge"), tell(ctx, m.swarms, part.ResetTraffic, part.Nothing{}, nil)); err != nil {
		return err
	}

	m.say("link up (%s)", profile.Name)
	m.linkUp = time.Now()
	if err := m.lab.Fault(ctx, "heal"); err != nil {
		return err
	}
	during, end := context.WithCancel(ctx)
	var helpers sync.WaitGroup
	defer helpers.Wait()
	defer end()
	helpers.Go(func() { probes.run(during) })
	helpers.Go(func() { m.show(during) })
	helpers.Go(func() { m.dropLinks(ctx, during) })
	if m.chaos != nil {
		err = m.weather(ctx)
	} else {
		err = m.await(ctx)
	}
	if err != nil {
		probes.abandon()
		return err
	}
	m.Seconds = time.Since(m.linkUp).Seconds()
	after, _, _ := m.lab.Measure(ctx) // a machine that is away is left out
	end()
	m.say("merged in %.2f s", m.Seconds)
	m.meter(before, after, profile)

	var service field.Service
	if err := errors.Join(m.stopTraffic(ctx, &service), m.profile(ctx, "")); err != nil {
		return err
	}
	m.Write, m.Read = latencyOf(service.Writes), latencyOf(service.Reads)
	helpers.Wait()
	m.Crossing = latencyOf(probes.took)
	m.told.Merge(probes.told)
	if err := errors.Join(probes.err, m.lab.On(ctx, machine.Task{Verb: machine.Resume}, m.down...)); err != nil {
		return err
	}
	if err := within(ctx, func(ctx context.Context) error { return m.lab.Start(ctx, m.down...) }); err != nil {
		return err
	}
	m.endTrouble()
	return m.soak(ctx, rates)
}

func (m *merge) endTrouble() {
	if m.troubled {
		m.troubled = false
		m.trouble.Unlock()
	}
}

func (m *merge) stopTraffic(ctx context.Context, into *field.Service) error {
	if err := tell(ctx, m.swarms, part.StopTraffic, part.Nothing{}, func(s field.Service) {
		into.Writes.Merge(s.Writes)
		into.Reads.Merge(s.Reads)
	}); err != nil {
		return err
	}
	return m.collect(ctx)
}

func (m *merge) soak(ctx context.Context, rates field.Rates) error {
	if m.Soak <= 0 && len(m.Resize) == 0 {
		return nil
	}
	if err := tell(ctx, m.swarms, part.StartTraffic, rates.Again(), nil); err != nil {
		return err
	}
	if err := m.resize(ctx); err != nil {
		return err
	}
	if m.Soak > 0 {
		m.say("soaking for %v", m.Soak)
		host.Sleep(ctx, m.Soak)
	}
	var service field.Service
	err := m.stopTraffic(ctx, &service)
	m.SoakWrite, m.SoakRead = new(latencyOf(service.Writes)), new(latencyOf(service.Reads))
	return err
}

// weather lets the faults go on into the merge, and then waits for it to finish.
func (m *merge) weather(ctx context.Context) error {
	m.chaos.LinkUp(m.told)
	m.mu.Lock()
	m.Trouble = append(m.Trouble, fmt.Sprintf("its time includes %v of faults", m.FaultTime))
	m.mu.Unlock()
	host.Sleep(ctx, m.FaultTime)
	if err := m.chaos.Calm(); err != nil {
		return err
	}
	return m.await(ctx)
}

// await returns once every live store answers with all that its partners had
// saved at link-up, under one policy version.
func (m *merge) await(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 3*promised)
	defer cancel()
	start := time.Now()
	m.marks = map[string]time.Time{}
	if err := m.mark(ctx, start); err != nil {
		return err
	}
	go func() {
		// A new era's labels may be behind the old one's, which is no delay in the merge.
		for host.Sleep(ctx, time.Second) && m.mark(ctx, start) == nil {
			continue
		}
	}()
	// A store's own figures cost it nothing, whereas a status is work for the whole network.
	stores := m.lab.Select("", lab.Store)
	took := make([]float64, len(stores))
	if err := each(stores, func(i int, store lab.Node) error {
		defer func() { took[i] = time.Since(m.linkUp).Seconds() }()
		return m.followStore(ctx, store)
	}); err != nil {
		return fmt.Errorf("wait for the merge: %w", err)
	}
	slices.Sort(took)
	m.MedianSeconds, m.ImportSeconds = took[(len(took)-1)/2], took[len(took)-1]
	m.say("imported in %.2f s", m.ImportSeconds)
	_, err := m.lab.Await(ctx, slices.DeleteFunc(stores, m.isDown), func(stores []lab.Node, all []*client.Status) error {
		for i, status := range all {
			if !m.reached(stores[i].Network, status.Imports) {
				return fmt.Errorf("the import point of %s is before link-up", stores[i].Name)
			} else if status.PolicyVersion != all[0].PolicyVersion {
				return fmt.Errorf("%s and %s have different policy versions", stores[i].Name, stores[0].Name)
			}
		}
		return nil
	})
	return err
}

// mark finds the latest that each network's timeline can have read at start.
func (m *merge) mark(ctx context.Context, start time.Time) error {
	return each(m.world.Networks, func(_ int, n field.Network) error {
		operator, err := client.New(n.Access)
		if err != nil {
			return err
		}
		defer operator.Close()
		return field.Persist(ctx, func() error {
			passed := time.Since(start)
			now, err := operator.Time(ctx)
			if err != nil {
				return err
			}
			m.mu.Lock()
			defer m.mu.Unlock()
			then := now.Latest.Add(-passed + passed*timeline.DriftPPM/1e6)
			if old, ok := m.marks[n.Name]; !ok || then.Before(old) {
				m.marks[n.Name] = then
			}
			return nil
		})
	})
}

func (m *merge) reached(network string, imports map[string]answer.Import) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	for partner, mark := range m.marks {
		if asOf := imports[partner].AsOf; partner != network && (asOf == nil || asOf.Before(mark)) {
			return false
		}
	}
	return true
}

// meter fills in what the links carried and the nodes used.
func (m *merge) meter(before, after machine.Meter, profile linksim.Profile) {
	directions := map[[2]string]int64{}
	for _, link := range m.lab.Links {
		sent := after.Links[link.Name].Bytes
		m.LinkBytes += sent[0] + sent[1]
		directions[link.Networks] += sent[0]
		directions[[2]string{link.Networks[1], link.Networks[0]}] += sent[1]
	}
	for _, sent := range directions {
		if profile.BitsPerSecond > 0 {
			m.WireSeconds = max(m.WireSeconds, float64(sent)*8/float64(profile.BitsPerSecond*int64(m.report.Gateways)))
		}
	}
	for _, n := range m.lab.Nodes {
		used := after.Nodes[n.Name]
		cpu := max(0, used.CPU-before.Nodes[n.Name].CPU).Seconds()
		if n.Role == lab.Gateway {
			m.GatewayCPUSeconds, m.GatewayPeakMemory = m.GatewayCPUSeconds+cpu, max(m.GatewayPeakMemory, used.PeakMemory)
			continue
		}
		m.StoreCPUSeconds += cpu
		m.StoreMemory, m.StorePeakMemory, m.StoreDisk = max(m.StoreMemory, used.Memory), max(m.StorePeakMemory, used.PeakMemory), max(m.StoreDisk, used.Disk)
	}
}
