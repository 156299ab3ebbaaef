package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"maps"
	"net"
	"slices"
	"syscall"

	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/rpc"
)

// Report asks a gateway for its Stats, from any node of its own network.
const Report rpc.Method[struct{}, Stats] = "links"

// Stats is a gateway's account of its links since it started.
type Stats struct {
	TreatyVersion int            `json:"treaty_version"`
	Partners      []PartnerStats `json:"partners"` // sorted: the treaty's partners and any other network dialled
	// Stranger is why the last caller that could not be proven was turned away.
	Stranger Trouble `json:"stranger,omitzero"`
}

// PartnerStats is the part of Stats about one network.
type PartnerStats struct {
	Network        string      `json:"network"`
	State          string      `json:"state"` // route.Up, Down or Paused
	SentBytes      int64       `json:"sent_bytes"`
	ReceivedBytes  int64       `json:"received_bytes"` // TLS included, as in SentBytes
	CallsIn        int64       `json:"calls_in"`
	CallsOut       int64       `json:"calls_out"`
	LinkUps        int64       `json:"link_ups"`
	Connections    int64       `json:"connections"`
	BytesPerSecond int64       `json:"cap_bytes_per_second,omitempty"`
	Links          []LinkStats `json:"links"` // never empty: it also lists the links that should exist
}

// LinkStats is one link, or the reason for its absence.
type LinkStats struct {
	Address string  `json:"address,omitempty"` // empty when the partner dials
	Gateway string  `json:"gateway,omitempty"` // the far end, once proven
	Trouble Trouble `json:"trouble,omitzero"`  // zero for a link that is up
}

// A Trouble is why a link is not up.
type Trouble struct {
	Kind   Kind   `json:"kind"`
	Detail string `json:"detail"`
}

func (t Trouble) Error() string { return string(t.Kind) + ": " + t.Detail }

// A Kind is a class of Trouble that has one remedy.
type Kind string

// The kinds of Trouble.
const (
	NoRoute      Kind = "no route"      // packets do not get there, or not back
	Refused      Kind = "refused"       // the machine answers, but no gateway does
	WrongKey     Kind = "wrong key"     // one end does not accept the other's key
	NotInTreaty  Kind = "not in treaty" // one end's treaty does not name the other
	WrongVersion Kind = "wrong version" // one end's release is too old for the other
	FormerSite   Kind = "former site"   // the dialler's network has been taken over by another site
	SmallPackets Kind = "small packets" // only those cross
	Paused       Kind = "paused"        // an operator has paused the link
	Lost         Kind = "lost"          // a link ended, and the next is not up yet
	Waiting      Kind = "waiting"       // nothing has been tried or heard yet
)

// refusal reports whether the gateways reached each other and one said no.
func (k Kind) refusal() bool {
	return k == WrongKey || k == NotInTreaty || k == WrongVersion || k == FormerSite
}

// noApplicationProtocol is how TLS refuses every protocol that a dialler names (RFC 7301).
const noApplicationProtocol = tls.AlertError(120)

func wrongVersion(other string) Trouble {
	return Trouble{WrongVersion, "this gateway speaks " + protocol + " and the other end " + other + "; the link counts as cut until the older network is upgraded"}
}

func troubleOf(err error) Trouble {
	var (
		trouble Trouble
		notTLS  tls.RecordHeaderError
		op      *net.OpError
	)
	switch {
	case errors.As(err, &trouble):
		return trouble
	case errors.Is(err, context.Canceled):
		return Trouble{Lost, "this gateway is stopping"}
	case errors.Is(err, syscall.ECONNREFUSED):
		return Trouble{Refused, "nothing listens at this address"}
	case errors.Is(err, io.EOF), errors.Is(err, syscall.ECONNRESET), errors.Is(err, syscall.EPIPE):
		return Trouble{Refused, "the connection is closed as soon as it opens"}
	case errors.As(err, &op) && op.Op == "remote error" && op.Err.Error() == noApplicationProtocol.Error():
		return wrongVersion("refuses it")
	case errors.As(err, &notTLS), errors.As(err, &op) && op.Op == "remote error":
		return Trouble{Refused, "what listens at this address does not speak " + protocol + ": " + err.Error()}
	case op != nil && op.Err != nil:
		err = op.Err // the rest names a port that differs at each try
	}
	return Trouble{NoRoute, err.Error()}
}

// note records the trouble with a target. It logs only a new kind, since dials repeat many times a second.
func (g *Gateway) note(target Target, trouble Trouble) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.troubles[target].Kind != trouble.Kind && trouble.Kind != Lost {
		g.Log.Warn("no link", "partner", target.Network, "address", target.Address, "kind", trouble.Kind, "detail", trouble.Detail)
	}
	if g.troubles[target] != trouble {
		g.troubles[target] = trouble
		g.changed.Raise()
	}
}

var alarmLinkFaulty = alarm.Declare("link_faulty", alarm.Page)

// WatchFaults raises an alarm for each of Faults, for as long as it lasts.
func (g *Gateway) WatchFaults(alarms *alarm.Set) {
	alarms.Watch(route.AlarmCopied, g.copies.alarms)
	alarms.Watch(alarmLinkFaulty, func() map[string]string {
		raised := map[string]string{}
		for partner, fault := range g.Faults() {
			raised["partner "+partner] = "A link to " + partner + " cannot be used: " + fault + ". Run `entente link test`."
		}
		return raised
	})
}

// Faults returns, by partner, why a link stays down though the two gateways reach each other. No wait mends that.
func (g *Gateway) Faults() map[string]string {
	stats, faults := g.Stats(), map[string]string{}
	for _, p := range stats.Partners {
		for _, l := range p.Links {
			trouble := l.Trouble
			if l.Address == "" && l.Gateway == "" && stats.Stranger.Kind == WrongVersion {
				trouble = stats.Stranger // a caller is refused for that before it says who it is
			}
			if trouble.Kind == WrongKey || trouble.Kind == WrongVersion || trouble.Kind == SmallPackets {
				faults[p.Network] = trouble.Error()
			}
		}
	}
	return faults
}

// Stats returns the gateway's account of its links.
func (g *Gateway) Stats() Stats {
	g.mu.Lock()
	defer g.mu.Unlock()
	names := slices.Collect(maps.Keys(g.terms.Partners))
	for _, t := range g.Targets {
		names = append(names, t.Network)
	}
	slices.Sort(names)
	stats := Stats{TreatyVersion: g.terms.TreatyVersion, Stranger: g.troubles[Target{}]}
	for _, name := range slices.Compact(names) {
		stats.Partners = append(stats.Partners, g.partnerStats(name))
	}
	return stats
}

func (g *Gateway) partnerStats(name string) PartnerStats {
	admission, named := g.terms.Partners[name]
	if !named {
		return PartnerStats{Network: name, State: route.Down, Links: []LinkStats{{
			Trouble: Trouble{NotInTreaty, "the treaty in force here does not name this network as a partner"},
		}}}
	}
	p := g.partners[name]
	s := PartnerStats{
		Network: name, State: g.stateOf(name),
		SentBytes: p.sent.Load(), ReceivedBytes: p.received.Load(),
		CallsIn: p.callsIn.Load(), CallsOut: p.callsOut.Load(),
		LinkUps: p.linkUps.Load(), Connections: p.connections.Load(),
		BytesPerSecond: admission.BytesPerSecond,
	}
	joined := map[Target]bool{}
	for _, l := range p.links {
		if l.theirs == 0 {
			continue
		}
		joined[l.target] = true
		link := LinkStats{Address: l.target.Address, Gateway: l.peer.Node}
		if admission.Paused {
			link.Trouble = Trouble{Paused, "this network's operator has paused the link"}
		} else if l.theirs == signalPaused {
			link.Trouble = Trouble{Paused, "the partner's operator has paused the link"}
		} else if l.ours == signalNarrow || l.theirs == signalNarrow {
			link.Trouble = troubleSmallPackets
		} else if p.tooOld() {
			link.Trouble = Trouble{WrongVersion, name + " runs too old a release: " + rpc.ErrTooOld.Error()}
		}
		s.Links = append(s.Links, link)
	}
	missing := func(t Target, untried string) {
		trouble, ok := g.troubles[t]
		if !ok {
			trouble = Trouble{Waiting, untried}
		}
		s.Links = append(s.Links, LinkStats{Address: t.Address, Trouble: trouble})
	}
	for _, t := range g.Targets {
		if t.Network == name && !joined[t] {
			missing(t, "the first dial has not ended, or no store uses this gateway")
		}
	}
	if len(s.Links) == 0 {
		missing(Target{Network: name}, "this gateway has no address for the partner, and the partner has not dialled it")
	}
	return s
}
