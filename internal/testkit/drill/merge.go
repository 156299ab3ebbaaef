package drill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/testkit/drill/fleet"
	"example.org/entente/internal/testkit/drill/part"
	"example.org/entente/internal/testkit/lab"
	"example.org/entente/internal/testkit/lab/machine"
	"example.org/entente/internal/testkit/linksim"
)

// merges times and checks one merge for each link profile.
func (d *drill) merges(ctx context.Context) error {
	for round, name := range d.Link {
		if round > 0 {
			if err := d.rewind(ctx); err != nil {
				return err
			}
		}
		m := d.newMerge(name, round)
		d.report.Merges = append(d.report.Merges, m.Merge)
		if err := m.run(ctx); err != nil {
			return err
		}
		if len(d.Hosts) > 0 {
			// A large check is long, and its machines may not last it.
			d.report.printMerge(m.Merge, func(label, format string, args ...any) { d.say("%s: %s", label, fmt.Sprintf(format, args...)) })
		}
		if err := d.audit(ctx, m.Merge, m.polls); err != nil {
			return err
		}
		if err := within(ctx, func(ctx context.Context) error { return d.lab.Start(ctx, d.doomedZone()...) }); err != nil {
			return err
		}
	}
	return d.afterwards(ctx)
}

// A merge is one timed run from link-up.
type merge struct {
	*drill
	*Merge
	round   int
	quality linksim.Profile
	linkUp  time.Time
	marked  time.Time // link-up, or the end of the faults

	pictures  errgroup.Group // waits for the stages before the last
	glimpsing errgroup.Group

	mu       sync.Mutex
	marks    map[string]time.Time // marked, on each network's own timeline
	markEras map[string]string    // of those
	arrivals [stages]float64      // in seconds from link-up
	polls    [][]fleet.Poll       // by network
	courses  map[string]*course
	down     []lab.Node // taken out during the merge
	onStrike []func()   // what to call then

	halfway  sync.Once
	troubled bool // trouble is locked, because a node has been taken out
}

func (d *drill) newMerge(link string, round int) *merge {
	quality, _ := linksim.Named(link) // complete has checked it
	m := &merge{
		drill: d, Merge: &Merge{Link: link, LinksUp: d.Links}, round: round, quality: quality,
		marks: map[string]time.Time{}, markEras: map[string]string{},
		courses: map[string]*course{}, polls: make([][]fleet.Poll, len(d.lab.Order)),
	}
	for _, store := range d.lab.Select("", lab.Store) {
		m.courses[store.Name] = &course{importedBefore: -1, urgentOwed: true}
	}
	return m
}

func (m *merge) run(ctx context.Context) (err error) {
	defer m.endTrouble()
	things, err := m.glimpsed()
	if err := errors.Join(err, m.lab.Rewire(ctx, m.quality)); err != nil {
		return err
	}
	rates := fleet.Rates{Writes: m.Writes, Reads: m.Reads, Round: m.round}
	if err := m.startTraffic(ctx, rates); err != nil {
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

	m.say("link up (%s)", m.Link)
	m.linkUp = time.Now()
	stopSampling := (&sampler{lab: m.lab, began: m.linkUp, linkRate: float64(m.quality.BitsPerSecond*int64(m.Links)) / 8, owes: m.owes}).start(ctx)
	defer stopSampling()
	if err := m.heal(ctx); err != nil {
		return err
	}
	patient, giveUp := context.WithTimeout(ctx, time.Duration(3+3*m.Late)*promised)
	defer giveUp()
	during, end := context.WithCancel(ctx)
	var helpers sync.WaitGroup
	defer helpers.Wait()
	defer end()
	helpers.Go(func() { probes.run(during) })
	helpers.Go(func() { m.show(during) })
	helpers.Go(func() { m.dropLinks(ctx, during) })
	if err = m.weather(ctx); err == nil {
		err = m.await(patient, things, func() error {
			meter, _, _ := m.lab.Measure(ctx) // a machine that is away is left out
			if m.PictureBytes, m.PictureWireSeconds = m.carried(meter); m.Until != "picture" {
				return nil
			}
			m.meter(before, meter)
			end()
			return errors.Join(m.glimpsing.Wait(), m.profile(ctx, ""), m.uncap(ctx))
		})
	}
	if err != nil {
		probes.abandon()
		return err
	}
	if m.Until != "picture" {
		after, _, _ := m.lab.Measure(ctx)
		m.meter(before, after)
	}
	end()
	if err := errors.Join(m.pictures.Wait(), m.glimpsing.Wait()); err != nil {
		probes.abandon()
		return err
	}
	m.Phases = phasesOf(stopSampling(), m.endings()...)
	m.PictureSeconds = min(m.arrivals[wholePicture], m.arrivals[wholeHistory])
	m.UrgentPictureSeconds = min(m.arrivals[urgentPicture], m.PictureSeconds)
	if m.Until != "picture" {
		m.Seconds, m.PictureBytes = m.arrivals[wholeHistory], min(m.PictureBytes, m.LinkBytes)
	}

	var service fleet.Service
	if err := errors.Join(m.stopTraffic(ctx, &service), m.profile(ctx, "")); err != nil {
		return err
	}
	m.Write, m.Read = latencyOf(service.Writes), latencyOf(service.Reads)
	m.allowForSaving()
	helpers.Wait()
	m.Crossing = latencyOf(probes.took)
	m.told.Merge(probes.told)
	if err := errors.Join(probes.err, m.lab.On(ctx, machine.Task{Verb: machine.Resume}, m.surviving(m.down)...)); err != nil {
		return err
	}
	if err := within(ctx, func(ctx context.Context) error { return m.lab.Start(ctx, m.surviving(m.down)...) }); err != nil {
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

func (m *merge) stopTraffic(ctx context.Context, into *fleet.Service) error {
	if err := tell(ctx, m.swarms, part.StopTraffic, part.Nothing{}, func(s fleet.Service) {
		into.Writes.Merge(s.Writes)
		into.Reads.Merge(s.Reads)
	}); err != nil {
		return err
	}
	return m.collect(ctx)
}

func (m *merge) soak(ctx context.Context, rates fleet.Rates) error {
	if m.Soak <= 0 && len(m.Resize) == 0 {
		return nil
	}
	if err := m.startTraffic(ctx, rates.Again()); err != nil {
		return err
	}
	if err := m.resize(ctx); err != nil {
		return err
	}
	if m.Soak > 0 {
		m.say("soaking for %v", m.Soak)
		host.Sleep(ctx, m.Soak)
	}
	var service fleet.Service
	err := m.stopTraffic(ctx, &service)
	m.SoakWrite, m.SoakRead = new(latencyOf(service.Writes)), new(latencyOf(service.Reads))
	return err
}

func (m *merge) note(trouble string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.Trouble = append(m.Trouble, trouble)
}

// weather lets any faults go on into the merge.
func (m *merge) weather(ctx context.Context) error {
	if m.chaos == nil {
		return nil
	}
	m.chaos.LinkUp(m.told)
	m.note(fmt.Sprintf("its time includes %v of faults", m.FaultTime))
	host.Sleep(ctx, m.FaultTime)
	return m.chaos.Calm()
}

// await returns once every live store answers with all that its partners had
// saved at link-up, under one policy version. On the way it calls pictured.
func (m *merge) await(ctx context.Context, things [wholeHistory][]string, pictured func() error) error {
	m.marked = time.Now()
	if err := m.mark(ctx); err != nil {
		return err
	}
	go func() {
		// A new era's labels may be behind the old one's, which is no delay in the merge.
		for host.Sleep(ctx, time.Second) && m.mark(ctx) == nil {
			continue
		}
	}()
	m.pictures.Go(func() error { return m.bringBack(ctx) })
	m.pictures.Go(func() error { return m.killHub(ctx) })
	m.pictures.Go(func() error { return m.awaitPicture(ctx, urgentPicture, things[urgentPicture]) })
	m.pictures.Go(func() error {
		if err := m.awaitPicture(ctx, wholePicture, things[wholePicture]); err != nil {
			return err
		}
		return pictured()
	})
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
	if err := m.awaitCrossings(ctx); err != nil {
		return fmt.Errorf("wait for the crossings: %w", err)
	}
	if err := m.awaitStatus(ctx, wholeHistory); err != nil {
		return err
	}
	m.arrive(wholeHistory)
	m.say("merged in %.2f s", time.Since(m.linkUp).Seconds())
	return nil
}

// meter fills in what the links carried and the nodes used.
func (m *merge) meter(before, after machine.Meter) {
	m.LinkBytes, m.WireSeconds = m.carried(after)
	cpuSeconds := map[string]float64{}
	defer m.rank(cpuSeconds)
	for _, n := range m.lab.Nodes {
		used := after.Nodes[n.Name]
		cpu := max(0, used.CPU-before.Nodes[n.Name].CPU).Seconds()
		if n.Role == lab.Gateway {
			m.GatewayCPUSeconds, m.GatewayPeakMemory = m.GatewayCPUSeconds+cpu, max(m.GatewayPeakMemory, used.PeakMemory)
			continue
		}
		m.StoreCPUSeconds, cpuSeconds[n.Name] = m.StoreCPUSeconds+cpu, cpu
		m.StoreMemory, m.StorePeakMemory, m.StoreDisk = max(m.StoreMemory, used.Memory), max(m.StorePeakMemory, used.PeakMemory), max(m.StoreDisk, used.Disk)
	}
}
