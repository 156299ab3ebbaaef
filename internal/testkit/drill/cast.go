package drill

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/testkit/drill/fleet"
	"example.org/entente/internal/testkit/drill/part"
	"example.org/entente/internal/testkit/lab"
	"example.org/entente/internal/testkit/lab/machine"
)

// SwarmFlag is the hidden flag of `entente drill --dir D` that calls ServeSwarm.
const SwarmFlag = "--as-swarm"

const (
	defaultPort = "7390"
	// Each field node needs a socket, and two while it fails over.
	swarmSize     = 8000   // on the conductor's machine, where more swarms can be started
	swarmCapacity = 17_000 // on a machine of its own, with 20,000 open files
)

// A cast is the processes that a conductor directs.
type cast struct {
	sites    []lab.Site // none if the nodes run on this machine
	swarms   []swarm
	parts    []*part.Remote
	children []*machine.Child
}

type swarm struct {
	*part.Remote
	fleet.Share
}

// gather starts swarms on this machine, or finds the parts on the others.
func gather(ctx context.Context, o *Options, dir string) (*cast, error) {
	c, secret, perNetwork := new(cast), o.Secret, (o.Sources+swarmCapacity-1)/swarmCapacity
	nodes := 0 // machines of each network that host a node
	if len(o.Hosts) == 0 {
		secret, perNetwork = rand.Text(), (o.Sources+swarmSize-1)/swarmSize
	} else if nodes = o.Stores + o.Gateways; (len(o.Hosts)-1)/len(o.Networks)-nodes < perNetwork {
		return nil, fmt.Errorf("--hosts needs at least %d machines: a conductor, and for each network %d nodes and %d swarms",
			1+len(o.Networks)*(nodes+perNetwork), nodes, perNetwork)
	} else {
		perNetwork = (len(o.Hosts)-1)/len(o.Networks) - nodes
	}
	secure, err := part.TLS(secret)
	if err != nil {
		return nil, err
	}
	for _, name := range o.Hosts[min(1, len(o.Hosts)):] {
		c.parts = append(c.parts, part.Dial(withPort(name), secure))
	}
	for i := 0; len(o.Hosts) == 0 && i < len(o.Networks)*perNetwork; i++ {
		if err := c.spawn(ctx, filepath.Join(dir, "swarms", strconv.Itoa(i)), secret, secure); err != nil {
			return c, err
		}
	}
	for i, p := range c.parts[:len(o.Networks)*(nodes+perNetwork)] {
		if network, place := i/(nodes+perNetwork), i%(nodes+perNetwork); place >= nodes {
			c.swarms = append(c.swarms, swarm{p, fleet.Share{Network: network, Index: place - nodes, Count: perNetwork}})
			continue
		}
		hostname, port, _ := net.SplitHostPort(p.Address) // withPort has made it whole
		first, err := strconv.Atoi(port)
		if err != nil {
			return c, fmt.Errorf("--hosts: %q has no port number", p.Address)
		}
		c.sites = append(c.sites, lab.Site{Host: p, Hostname: hostname, Port: first + 1})
	}
	return c, each(c.parts, func(_ int, p *part.Remote) error {
		return within(ctx, func(ctx context.Context) error { return reach(ctx, p) })
	})
}

// reach waits for a part to start.
func reach(ctx context.Context, p *part.Remote) error {
	for {
		_, err := part.Uptime.Call(ctx, p.Endpoint, part.Nothing{})
		if err == nil {
			return nil
		} else if errors.Is(err, part.ErrStranger) || !host.Sleep(ctx, 250*time.Millisecond) {
			return fmt.Errorf("reach %s: %w", p.Address, err)
		}
	}
}

func withPort(name string) string {
	if _, _, err := net.SplitHostPort(name); err != nil {
		return net.JoinHostPort(name, defaultPort)
	}
	return name
}

const addressFile = "address"

// spawn starts a swarm, hands it the secret, and reads where it listens.
func (c *cast) spawn(ctx context.Context, dir, secret string, secure *tls.Config) error {
	if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o700)); err != nil {
		return err
	}
	log := filepath.Join(dir, "log")
	child, err := machine.Spawn(log, 0, "drill", "--dir", dir, SwarmFlag)
	if err != nil {
		return err
	}
	c.children = append(c.children, child)
	fmt.Fprintln(child.Input, secret)
	for child.Running() && host.Sleep(ctx, 5*time.Millisecond) {
		if address, err := host.ReadFile(host.Dir(dir), addressFile); err == nil {
			c.parts = append(c.parts, part.Dial(string(address), secure))
			return nil
		}
	}
	said, _ := os.ReadFile(log) // the failure is known already
	return cmp.Or(ctx.Err(), fmt.Errorf("a swarm exited: %s", said))
}

// ServeSwarm is a part that a conductor on this machine has started. It reads
// the secret from its standard input, and ends with that input.
func ServeSwarm(ctx context.Context, dir string) error {
	var secret string
	parent := machine.Parent()
	if _, err := fmt.Fscanln(parent, &secret); err != nil {
		return fmt.Errorf("read secret: %w", err)
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() { _, _ = io.Copy(io.Discard, parent); stop() }()
	return servePart(ctx, "127.0.0.1:0", secret, dir)
}

// ServePart is any machine of a drill but the first. It does what the conductor asks, until dismissed.
func ServePart(ctx context.Context, o Options) error {
	if o.Index < 1 || o.Index >= len(o.Hosts) || o.Dir == "" {
		return errors.New("--index must be a place in --hosts, and the machine needs a --dir")
	}
	listen := withPort(o.Hosts[o.Index])
	return servePart(ctx, lab.AnyInterface(listen), o.Secret, o.Dir)
}

func servePart(ctx context.Context, listen, secret, dir string) error {
	secure, err := part.TLS(secret)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if err := host.WriteFile(host.Dir(dir), addressFile, []byte(listener.Addr().String())); err != nil {
		return err
	}
	return part.Serve(ctx, listener, secure, machine.Dir(dir))
}

func (c *cast) dismiss() {
	for _, child := range c.children {
		child.Kill()
	}
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	_ = each(c.parts[len(c.children):], func(_ int, p *part.Remote) error { // one that is gone needs no dismissing
		_, err := part.Dismiss.Call(ctx, p.Endpoint, part.Nothing{})
		return err
	})
}

// muster sets each swarm's clock by the conductor's, and has it enrol its sources.
func (d *drill) muster(ctx context.Context, afterStorm bool) error {
	zeros, slacks := make([]time.Duration, len(d.swarms)), make([]time.Duration, len(d.swarms))
	// One at a time: a queue at this end would pass for distance.
	for i, s := range d.swarms {
		slacks[i] = math.MaxInt64
		for range 3 {
			before := time.Since(d.clock.Zero)
			uptime, err := part.Uptime.Call(ctx, s.Endpoint, part.Nothing{})
			if err != nil {
				return fmt.Errorf("%s: %w", s.Address, err)
			}
			if half := (time.Since(d.clock.Zero) - before) / 2; half < slacks[i] {
				zeros[i], slacks[i] = uptime-before-half, half
			}
			if slacks[i] > 10*time.Millisecond {
				break // it is far away, and another try would only take time
			}
		}
	}
	d.slack = max(d.slack, slices.Max(slacks))
	return each(d.swarms, func(i int, s swarm) error {
		_, err := part.Gather.Call(ctx, s.Endpoint, part.Muster{
			World: &d.world, Share: s.Share, Zero: zeros[i], Advanced: d.clock.Advanced(), AfterStorm: afterStorm,
		})
		return err
	})
}

// tell makes the same call of every swarm. It passes the answers to take, if given, one at a time.
func tell[Req, Resp any](ctx context.Context, swarms []swarm, m rpc.Method[Req, Resp], req Req, take func(Resp)) error {
	var mu sync.Mutex
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	_ = each(swarms, func(_ int, s swarm) error { // the first error is the cause
		resp, err := m.Call(ctx, s.Endpoint, req)
		if err != nil {
			giveUp(fmt.Errorf("swarm %s: %w", s.Address, err))
		} else if take != nil {
			mu.Lock()
			defer mu.Unlock()
			take(resp)
		}
		return nil
	})
	return context.Cause(ctx)
}
