package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"
)

// A lane injects one fault at a time. Lanes run side by side: one for each
// network's stores, and one each for gateways, links and clocks.
type lane struct {
	run *run
	lab *lab
	ctx context.Context
	rng *rand.Rand
	err error // the first failure, which ends the lane
}

// harm runs the lanes for the run's length, and leaves every link cut.
func (r *run) harm(ctx context.Context, l *lab) {
	var wg sync.WaitGroup
	end := time.Now().Add(r.length)
	start := func(faults ...func(*lane)) {
		n := &lane{run: r, lab: l, ctx: ctx, rng: r.random()}
		wg.Go(func() {
			for n.err == nil && time.Now().Before(end) && ctx.Err() == nil {
				for _, i := range n.rng.Perm(len(faults)) {
					if n.linger(); n.err == nil && time.Now().Before(end) {
						faults[i](n)
					}
				}
			}
			if n.err != nil {
				r.trouble(n.err.Error())
			}
		})
	}
	for _, a := range r.apis {
		start(storeFaults(a)...)
	}
	start((*lane).killGateways, (*lane).killGateways, (*lane).pauseGateway)
	start((*lane).cutAll, (*lane).cutPair, (*lane).silence, (*lane).flap)
	start((*lane).skew, (*lane).skew, (*lane).advance)
	wg.Wait()
	last := &lane{run: r, lab: l, ctx: ctx, rng: r.random()}
	last.do("cut")
	if last.hold("cut", "all"); last.err != nil {
		r.trouble(last.err.Error())
	}
}

func (n *lane) fail(err error) {
	if n.err == nil {
		n.err = err
	}
}

func (n *lane) do(action ...string) { n.fail(n.lab.fault(action...)) }

func (n *lane) linger() { sleep(n.ctx, time.Duration(300+n.rng.IntN(2500))*time.Millisecond) }

// note records a fault that began at start and ends now.
func (n *lane) note(f Fault, start Moment) {
	f.Span = Span{start, n.run.clock.now()}
	n.run.locked(func() { n.run.record.Faults = append(n.run.record.Faults, f) })
}

// hold keeps a fault in force until every network has saved a write and
// answered a status under it. A system that only waits faults out cannot pass.
func (n *lane) hold(kind, target string) {
	r := n.run
	start := r.clock.now()
	n.linger()
	await(n.ctx, r.patience, func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		for _, name := range r.record.Networks {
			if min(r.wrote[name], r.polled[name]) < start.Real {
				return false
			}
		}
		return true
	})
	n.note(Fault{Kind: kind, Target: target, Held: true}, start)
}

// recover waits until every store of a network says that it has caught up.
func (n *lane) recover(a *api) {
	for _, store := range n.lab.nodes(a.name, "store") {
		var got reply
		var err error
		if !await(n.ctx, 3*n.run.patience, func() bool {
			got, err = a.call(n.ctx, readLimit, store.URL+"/readyz", "", "")
			return err == nil && got.code == http.StatusOK
		}) {
			n.fail(fmt.Errorf("%s was not ready again within %v: %s", store.Name, 3*n.run.patience, fmt.Sprint(err, " ", string(got.body))))
			return
		}
	}
}

func (n *lane) network() string { return pick(n.rng, n.run.record.Networks) }

// killGateways kills some or all of one network's gateways.
func (n *lane) killGateways() {
	network := n.network()
	gateways := n.lab.nodes(network, "gateway")
	victims := n.rng.Perm(len(gateways))[:1+n.rng.IntN(len(gateways))]
	for _, i := range victims {
		n.do("kill", gateways[i].Name)
	}
	n.hold("kill-gateways", fmt.Sprint(network, victims))
	for _, i := range victims {
		n.do("start", gateways[i].Name)
	}
}

func (n *lane) pauseGateway() {
	name := pick(n.rng, n.lab.nodes(n.network(), "gateway")).Name
	n.do("pause", name)
	n.hold("pause-gateway", name)
	n.do("resume", name)
}

func (n *lane) cutAll() {
	n.do("cut")
	n.hold("cut", "all")
	n.linger()
	n.do("heal")
	n.linger()
}

func (n *lane) cutPair() { n.breakPair("cut") }

// silence cuts a link one way, and neither side is told.
func (n *lane) silence() { n.breakPair("silence") }

func (n *lane) breakPair(action string) {
	order, names := n.rng.Perm(len(n.run.apis)), n.run.record.Networks
	a, b := names[order[0]], names[order[1]]
	n.do(action, a, b)
	n.hold(action, a+" "+b)
	n.linger()
	n.do("heal", a, b)
}

func (n *lane) flap() {
	start := n.run.clock.now()
	for range 4 {
		for _, action := range []string{"cut", "heal"} {
			n.do(action)
			sleep(n.ctx, time.Duration(n.rng.IntN(400))*time.Millisecond)
		}
	}
	n.note(Fault{Kind: "flap"}, start)
}

var skews = []string{"40m", "-40m", "-17m", "0s"}

// skew steps the wall clocks of a node or a network, and leaves them so.
func (n *lane) skew() {
	who := pick(n.rng, []string{n.network(), pick(n.rng, n.lab.Nodes).Name})
	by := pick(n.rng, skews)
	n.do("skew", who, by)
	n.note(Fault{Kind: "skew", Target: who, Detail: by}, n.run.clock.now())
	n.linger()
}

func (n *lane) advance() {
	by := pick(n.rng, []time.Duration{time.Minute, 9 * time.Minute, 11 * time.Minute, 2 * time.Hour, 36 * time.Hour})
	start := n.run.clock.now()
	n.fail(n.run.clock.advance(by, func() error { return n.lab.fault("advance", by.String()) }))
	n.note(Fault{Kind: "advance", Detail: by.String()}, start)
	n.linger()
}
