package gossip

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/platform/trust"
)

const (
	buckets = 256
	// maxBatch bounds the bytes of documents in one message, so that a slow link
	// that keeps breaking still makes progress.
	maxBatch = 64 << 10
	// waryBatch is the first where a whole one may be broken off, and so lost.
	waryBatch = 16 << 10
	// maxHomeBatch is the same for calls at home.
	maxHomeBatch = 8 << 20
	// maxTags bounds the tags that one message makes a node look at.
	maxTags = 1 << 20
)

// A tag is the first eight bytes of a document's ID. Tags are compared within
// one network's documents, so a network that forges a clash hides only its own.
type tag = uint64

func tagOf(id trust.DocumentID) tag { return binary.BigEndian.Uint64(id[:]) }

// A message is one turn of an exchange. Both ends answer it by the same rule,
// until one has nothing to say.
type message struct {
	Offers    []offer             `cbor:"1,keyasint,omitempty"`
	Wants     []want              `cbor:"2,keyasint,omitempty"`
	Documents []metadata.Document `cbor:"3,keyasint,omitempty"`
	More      bool                `cbor:"4,keyasint,omitempty"` // some documents did not fit
	Most      int                 `cbor:"5,keyasint,omitempty"` // bytes of documents to answer with, if less than a batch
}

func (m *message) empty() bool { return len(m.Offers)+len(m.Wants)+len(m.Documents) == 0 }

// An offer describes the sender's documents of one network, at one of three
// levels: a sum of all the tags, a sum for each bucket, or the tags themselves.
type offer struct {
	Network uint32   `cbor:"1,keyasint"`
	Sum     uint64   `cbor:"2,keyasint,omitempty"`
	Sums    []uint64 `cbor:"3,keyasint,omitempty"`
	Listed  bool     `cbor:"4,keyasint,omitempty"`
	Tags    []tag    `cbor:"5,keyasint,omitempty"`
	Within  []byte   `cbor:"6,keyasint,omitempty"` // the buckets that Tags covers; none means all
}

type want struct {
	Network uint32 `cbor:"1,keyasint"`
	Tags    []tag  `cbor:"2,keyasint"`
}

// A shelf is the documents of one network that a peer may see.
type shelf struct {
	network uint32
	sum     uint64
	sums    [buckets]uint64
	tags    []tag
	places  []int // of each tag's document in State.Held, or nowhere
}

// A view is the shelves for one kind of peer.
type view struct {
	held    []metadata.Held
	shelves []*shelf
	batch   int
}

// A snapshot is a State and its views, which are made when first needed.
type snapshot struct {
	state        *metadata.State
	unchecked    []trust.DocumentID // rotations that no view or digest has
	home, shared func() *view
	lossless     func() *view // see omitsLosses
	governance   func() uint64
	drained      bool

	sharedGovernance func() map[string]uint64 // by network
}

func newSnapshot(state *metadata.State, node string, unchecked []trust.DocumentID) *snapshot {
	shown := func(h metadata.Held) bool { return !slices.Contains(unchecked, h.ID) }
	_, present := state.Map(state.Home()).Node(node)
	_, leaving := state.PreviousMap().Node(node)
	return &snapshot{
		drained:   !present && !leaving,
		state:     state,
		unchecked: unchecked,
		home:      sync.OnceValue(func() *view { return newView(state, maxHomeBatch, shown) }),
		lossless: sync.OnceValue(func() *view {
			return newView(state, maxHomeBatch, func(h metadata.Held) bool { return !h.OfLoss() && shown(h) })
		}),
		shared: sync.OnceValue(func() *view { return newSharedView(state, unchecked) }),
		governance: sync.OnceValue(func() (sum uint64) {
			for _, h := range state.Held() {
				if h.Governs() && shown(h) {
					sum += tagOf(h.ID)
				}
			}
			return sum
		}),
		sharedGovernance: sync.OnceValue(func() map[string]uint64 {
			sums := map[string]uint64{}
			for _, h := range state.Held() {
				if h.Shared && h.Governs() && shown(h) {
					sums[h.Anchor.Network] += tagOf(h.ID)
				}
			}
			return sums
		}),
	}
}

func newSharedView(state *metadata.State, unchecked []trust.DocumentID) *view {
	return newView(state, maxBatch, func(h metadata.Held) bool { return h.Shared && !slices.Contains(unchecked, h.ID) })
}

func newView(state *metadata.State, batch int, shows func(metadata.Held) bool) *view {
	v := &view{held: state.Held(), batch: batch}
	byAnchor := map[trust.Anchor]*shelf{}
	byNumber := map[uint32]*shelf{}
	for _, anchor := range state.Networks() {
		number := numberOf(anchor)
		// Networks whose numbers clash share a shelf.
		if byNumber[number] == nil {
			byNumber[number] = &shelf{network: number}
			v.shelves = append(v.shelves, byNumber[number])
		}
		byAnchor[anchor] = byNumber[number]
	}
	for place, h := range v.held {
		if shows(h) {
			byAnchor[h.Anchor].add(tagOf(h.ID), place)
		}
	}
	return v
}

func numberOf(anchor trust.Anchor) uint32 {
	sum := sha256.Sum256([]byte(anchor.String()))
	return binary.BigEndian.Uint32(sum[:])
}

// nowhere is the place of a document that was declined.
const nowhere = -1

func (s *shelf) add(t tag, place int) {
	s.sum, s.tags, s.places = s.sum+t, append(s.tags, t), append(s.places, place)
	s.sums[byte(t)] += t
}

func (v *view) sum() (total uint64) {
	for _, s := range v.shelves {
		total += s.sum
	}
	return total
}

// opening returns the offers that start an exchange. Detail costs up to 2 KiB
// a network, and saves a round trip when there is a difference.
func (v *view) opening(detail bool) []offer {
	var offers []offer
	for _, s := range v.shelves {
		if detail {
			offers = append(offers, s.detail())
		} else {
			offers = append(offers, offer{Network: s.network, Sum: s.sum})
		}
	}
	return offers
}

func (s *shelf) detail() offer {
	if len(s.tags) <= buckets {
		return offer{Network: s.network, Listed: true, Tags: s.tags}
	}
	return offer{Network: s.network, Sums: s.sums[:]}
}

// answer returns the reply to m, whose documents the view already includes.
// Offers of networks unknown here get no reply.
func (v *view) answer(m message) (reply message) {
	var send []int
	for _, s := range v.shelves {
		if i := slices.IndexFunc(m.Offers, func(o offer) bool { return o.Network == s.network }); i >= 0 {
			send = append(send, s.answer(m.Offers[i], &reply)...)
		}
		if i := slices.IndexFunc(m.Wants, func(w want) bool { return w.Network == s.network }); i >= 0 {
			wanted := setOf(m.Wants[i].Tags)
			for j, t := range s.tags {
				if wanted[t] {
					send = append(send, s.places[j])
				}
			}
		}
	}
	slices.Sort(send)
	var docs []metadata.Document
	for _, place := range slices.Compact(send) {
		if place != nowhere {
			docs = append(docs, v.held[place].Document)
		}
	}
	batch := v.batch
	if m.Most > 0 {
		batch = min(batch, m.Most)
	}
	reply.Documents = trust.FirstBatch(docs, batch)
	reply.More = len(reply.Documents) < len(docs)
	return reply
}

// answer adds to reply what narrows the difference, and returns the places of
// the documents that the sender is known to lack.
func (s *shelf) answer(o offer, reply *message) (send []int) {
	switch {
	case o.Listed:
		theirs, within := setOf(o.Tags), setOf(o.Within)
		for i, t := range s.tags {
			if !theirs[t] && (len(within) == 0 || within[byte(t)]) {
				send = append(send, s.places[i])
			}
			delete(theirs, t)
		}
		if len(theirs) > 0 {
			lacking := slices.DeleteFunc(slices.Clone(o.Tags), func(t tag) bool { return !theirs[t] })
			reply.Wants = append(reply.Wants, want{s.network, lacking})
		}
	case len(o.Sums) == buckets:
		list := offer{Network: s.network, Listed: true}
		for i, sum := range o.Sums {
			if sum != s.sums[i] {
				list.Within = append(list.Within, byte(i))
			}
		}
		for _, t := range s.tags {
			if o.Sums[byte(t)] != s.sums[byte(t)] {
				list.Tags = append(list.Tags, t)
			}
		}
		if len(list.Within) > 0 {
			reply.Offers = append(reply.Offers, list)
		}
	case o.Sum != s.sum:
		reply.Offers = append(reply.Offers, s.detail())
	}
	return send
}

func setOf[T comparable](list []T) map[T]bool {
	set := map[T]bool{}
	for _, item := range list[:min(len(list), maxTags)] {
		set[item] = true
	}
	return set
}
