package picture

import (
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
)

// Ids that are judged as one have the same rows, so only one of them need judge. Each id looks to its host for its rows, and
// judges for itself if those are not also its own. So no answer depends on the ids agreeing on a host.
//
// The best host is an id under which the home network does not report. Imports then land where they are judged, and the
// home network's claims have moved before the merge. Only an id that has judged a group can tell which that is, so it elects one.
// A change of host costs several judgements, so no reader waits for one.

// mostElectors is how many ids a group may have and still elect its host.
const mostElectors = 8

// rankOf orders ids as hosts, from the best. They have one kind, so what follows that is hashed.
func rankOf(name string, isHomes bool) uint64 {
	return xxh3.HashString(name)>>1 | uint64(mark(isHomes, 1))<<63
}

// hostOf returns the id with the least hash among those that a thing's statements name, or "" if the thing has a lesser rank.
func hostOf(m *Packed, own uint64) string {
	host, named := "", 0
	parts := m.parts()
	for i := range parts {
		if attribute := parts[i].attribute; record.IsLink(attribute) && (i == 0 || parts[i-1].attribute != attribute) {
			if rank := rankOf(attribute[len(record.LinkPrefix):], false); rank < own {
				host, own = attribute, rank
			}
			named++
		}
	}
	if host == "" || named >= sameas.MaxIDs {
		return ""
	}
	return sameas.Other(m.Thing, host)
}

func hostByHash(m *Packed) string { return hostOf(m, rankOf(sameas.WithoutKind(m.Thing), false)) }

// hostFor returns the host that a thing looks to, or "" if that is itself. A new thing guesses whom its group will elect.
func (g *groupPass) hostFor(m *Packed, was storedMemo) string {
	switch {
	case was.elected && !was.hosted:
		return ""
	case was.elected:
		for id := range m.named {
			if id == was.host() {
				return id
			}
		}
	case !was.judged:
		if reporters := g.evaluator.reportersOf(m); slices.Contains(reporters, g.read.picture.Home) {
			return hostOf(m, math.MaxUint64)
		} else if len(reporters) > 0 {
			return ""
		}
	}
	return hostByHash(m)
}

// reportersOf returns the networks that have reported under an id. They are valid until the next group is judged.
func (e *groupEvaluator) reportersOf(m *Packed) []string {
	e.claims, e.added = e.claims[:0], 0
	member := e.nextMember()
	e.unpack(member, m)
	return member.Reporters
}

// elect returns the host of the thing whose group was judged last, or "" if that is the thing. It reports whether the group
// has elected that, as it does if it has only a few ids, which the thing's statements all name.
func (e *groupEvaluator) elect(m *Packed, home string) (host string, elected bool) {
	if len(e.reach) > mostElectors || e.added != len(e.reach) || m.links() != len(e.reach)-1 {
		return hostByHash(m), false
	}
	least := uint64(math.MaxUint64)
	for _, member := range e.members[:e.added] {
		if rank := rankOf(sameas.WithoutKind(member.Thing), slices.Contains(member.Reporters, home)); rank < least {
			host, least = member.Thing, rank
		}
	}
	if host == m.Thing {
		host = ""
	}
	return host, true
}

// links returns how many ids a copy's statements name.
func (m *Packed) links() (named int) {
	parts := m.parts()
	for i := range parts {
		named += int(mark(record.IsLink(parts[i].attribute) && (i == 0 || parts[i-1].attribute != parts[i].attribute), 1))
	}
	return named
}

// follow has a thing whose group has just been judged look to the host that this gives, in the place of another. It begins the thing's ledger.
func (g *groupPass) follow(m *Packed, former string) ledger {
	host, elected := g.evaluator.elect(m, g.read.picture.Home)
	if host == former {
		return ledger{hosted: host != "", elected: elected}
	} else if !g.AtLeisure {
		return ledger{hosted: former != "", elected: true, misplaced: true}
	}
	if g.wanted = g.wanted[:0]; host != "" {
		g.wanted, g.lodged = appendText(append(g.wanted, uint8(HostRows)), host), appendText(g.lodged, m.Thing)
	}
	g.needs.NewHosts = true
	return ledger{hosted: host != "", elected: elected}
}
