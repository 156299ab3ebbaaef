package sim

import (
	"encoding/base64"
	"math/rand/v2"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/memnet"
)

// A link takes some 15 s to find out a bad path, so these faults last longer than the others.
func (e episode) spoil(change func(*memnet.Path)) {
	l := e.ownLink()
	path := l.path
	change(&path)
	l.set(path)
	e.sleep(4 * e.lasts)
	l.set(l.path)
}

func loseLargePackets(e episode) {
	e.spoil(func(p *memnet.Path) { p.MTU = oneOf(e.random, 1300, 1000, 400) })
}

func trickleLink(e episode) { e.spoil(func(p *memnet.Path) { *p = drip }) }

// drip is alive, and of no use.
var drip = memnet.Path{Delay: 300 * time.Millisecond, BytesPerSecond: 400, Fair: true}

// cutFromGateways leaves a store its peers, and takes some or all of its gateways.
func cutFromGateways(e episode) {
	e.lasts *= 3
	e.cut([]*machine{e.store}, e.network.gateways[e.random.IntN(len(e.network.gateways)):])
}

// observeLarge makes a few reports on one thing, with long notes that no packing can shrink.
func (d *device) observeLarge() {
	r := d.random
	noise, thing := rand.NewChaCha8([32]byte{byte(r.Uint64()), byte(r.Uint64())}), oneOf(r, d.network.w.things[d.network.w.still:]...)
	for range 1 + r.IntN(4) {
		note := make([]byte, r.IntN(45_000))
		_, _ = noise.Read(note) // never fails
		d.observe(client.Observation{Thing: thing, Attribute: "status", Value: client.Text("open"), Note: base64.StdEncoding.EncodeToString(note)})
	}
}
