package summarysync

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/platform/trust"
)

// A Chain is one summary of one partition: the tiers of its opening scope, in any order, and then the patches
// of the tiers that it has. A patch of all may come in halves, the urgent first. It is never changed once built. Nil is the empty chain.
type Chain struct {
	Opening Scope
	Tiers   Tiers
	Basis   Basis           // zero if its tiers were made under different ones
	At      watermark.Point // the cut has all that the origin saved before this; zero if only a relay could say
	By      string          // the store that fetched its first piece

	cut     frontier.Frontier
	owed    []frontier.Span // what was lacking of each piece's New when last seen, not joined
	signers []trust.KeyID
	links   []link
	shown   digest // of its opening, once a read may have shown it; see Holder.Vouch
	half    *half  // if it has only the urgent half of its last patch
}

// A half is a patch that the later tiers have yet to get, and how far those have come without it.
type half struct {
	scope Scope
	cut   frontier.Frontier
	at    watermark.Point
}

// A link is one piece of a chain, on disk.
type link struct {
	place place
	tiers Tiers
	patch bool
	basis Basis
	state digest // of the chain, with this piece
}

// Patched reports whether the chain has a patch. It can then get no more tiers.
func (c *Chain) Patched() bool { return c.links[len(c.links)-1].patch }

// Patchable reports whether a patch could be of just the chain's tiers. A new report may move a thing between the later two.
func (c *Chain) Patchable() bool { return c.Tiers&Later == 0 || c.Tiers&Later == Later }

// Halved reports whether the chain has only the urgent half of its last patch.
func (c *Chain) Halved() bool { return c.half != nil }

// reach returns the cut and the point that all of its tiers have come to.
func (c *Chain) reach() (frontier.Frontier, watermark.Point) {
	if c.half != nil {
		return c.half.cut, c.half.at
	}
	return c.cut, c.At
}

func (c *Chain) state() digest { return c.links[len(c.links)-1].state }

// after returns how many pieces the chain had when it was in a state, or 0.
func (c *Chain) after(state digest) int {
	return 1 + slices.IndexFunc(c.links, func(l link) bool { return l.state == state })
}

// with returns the chain with one more piece, or itself if it has that tier, or nil if the piece is of another.
func (c *Chain) with(p *Piece, at place) *Chain {
	var next Chain
	switch {
	case c == nil && !p.Scope.IsPatch():
		next = Chain{Opening: p.Scope, Basis: p.Signed.Basis, At: p.At, By: p.By, cut: p.Scope.Cut(), owed: p.Scope.New}
	case c == nil:
		return nil
	case p.Scope.IsPatch():
		if !c.takes(p) {
			return nil
		}
		if next = *c; c.half != nil {
			next.half = nil
			break
		}
		if p.Tiers != c.Tiers {
			next.half = &half{p.Scope, c.cut, c.At}
		}
		next.At, next.cut, next.owed = p.At, p.Scope.Cut(), slices.Concat(c.owed, p.Scope.New)
	case digestOf(p.Scope) != digestOf(c.Opening) || p.Tiers == All && p.Signed.Basis != c.Basis:
		return nil
	case c.Tiers&p.Tiers == p.Tiers:
		return c
	case p.Tiers == All || c.Patched():
		return nil
	default:
		if next = *c; p.Signed.Basis != c.Basis {
			next.Basis = Basis{}
		}
	}
	next.Tiers |= p.Tiers
	state := digestOf(next.Opening, next.Tiers, next.Basis)
	if p.Scope.IsPatch() {
		if state = digestOf(p.Follows, p.Scope); p.Tiers != All {
			state = digestOf(state, p.Tiers)
		}
	}
	next.links = append(slices.Clip(next.links), link{at, p.Tiers, p.Scope.IsPatch(), p.Signed.Basis, state})
	if !slices.Contains(next.signers, p.Signed.Signer) {
		next.signers = append(slices.Clip(next.signers), p.Signed.Signer)
	}
	return &next
}

// takes reports whether a patch is one that the chain can have next.
func (c *Chain) takes(p *Piece) bool {
	switch {
	case p.Follows != c.state() || p.Signed.Basis != c.Basis:
		return false
	case c.half != nil:
		return p.Tiers == Later && digestOf(p.Scope) == digestOf(c.half.scope)
	}
	return p.Tiers == c.Tiers || p.Tiers == Urgent && c.Tiers == All
}

// extended is with for several pieces.
func (c *Chain) extended(pieces []*Piece, places []place) *Chain {
	for i, p := range pieces {
		if c = c.with(p, places[i]); c == nil {
			break
		}
	}
	return c
}

// Patch returns a piece, with nothing signed yet, that would extend a patchable chain to all that is held or offered.
// Those have everything saved before a point. A halved chain gets its other half instead, with the asks of the first.
func (c *Chain) Patch(held frontier.Frontier, offered []frontier.Span, at watermark.Point) Piece {
	if c.half != nil {
		return Piece{Scope: c.half.scope, Tiers: Later, At: c.At, Follows: c.state()}
	}
	base := frontier.Of(c.Opening.Base)
	scope := Scope{Key: c.Opening.Key, Base: c.Opening.Base, Earlier: c.cut.Minus(base), New: frontier.Of(held.Spans(), offered).Minus(c.cut)}
	return Piece{Scope: scope, Tiers: c.Tiers, At: at, Follows: c.state()}
}

// Owed returns spans that end wherever one of the chain's pieces does, among the records that are still to come.
func (c *Chain) Owed() []frontier.Span {
	if c == nil {
		return nil
	}
	return slices.Clip(c.owed)
}

// A Tip describes a chain to another replica.
type Tip struct {
	_      struct{} `cbor:",toarray"`
	Key    Key
	State  digest
	Tiers  Tiers
	Basis  Basis
	At     watermark.Point
	Length int
	Shown  digest
}

// Tip describes the chain.
func (c *Chain) Tip() Tip {
	return Tip{Key: c.Opening.Key, State: c.state(), Tiers: c.Tiers, Basis: c.Basis, At: c.At, Length: len(c.links), Shown: c.shown}
}

// covers reports whether a chain has all the tiers of another, to as late a point.
func (t Tip) covers(u Tip, later func(a, b watermark.Point) bool) bool {
	return t.Tiers&u.Tiers == u.Tiers && !later(u.At, t.At)
}

// beats reports whether a chain should replace another. Both are true, so this only
// has to be the same at each replica, and never to give up what a read may have shown.
func (t Tip) beats(u Tip, current Basis, later func(a, b watermark.Point) bool) bool {
	switch {
	case t.Shown == u.Shown && t.At == u.At: // neither was shown, or their tiers can be put together
	case u.Shown != digest{} && !t.covers(u, later):
		return false
	case t.Shown != digest{} && !u.covers(t, later):
		return true
	}
	count := func(b bool) int {
		if b {
			return 1
		}
		return 0
	}
	return cmp.Or(
		cmp.Compare(t.Tiers&Urgent, u.Tiers&Urgent),
		cmp.Compare(bits.OnesCount8(uint8(t.Tiers)), bits.OnesCount8(uint8(u.Tiers))),
		count(t.Basis == current)-count(u.Basis == current),
		count(later(t.At, u.At))-count(later(u.At, t.At)),
		cmp.Compare(t.Length, u.Length),
		bytes.Compare(t.State[:], u.State[:]),
	) > 0
}
