package sim

import (
	"encoding/base64"
	"math/rand/v2"
	"time"

	"entente/internal/memnet"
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

// noiseNote returns a note of so many random bytes, which no packing can shrink.
func noiseNote(r *rand.Rand, bytes int) string {
	note := make([]byte, bytes)
	_, _ = rand.NewChaCha8([32]byte{byte(r.Uint64()), byte(r.Uint64()), byte(r.Uint64())}).Read(note) // never fails
	return base64.StdEncoding.EncodeToString(note)
}
