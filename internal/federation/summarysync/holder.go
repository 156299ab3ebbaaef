package summarysync

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	format "example.org/entente/internal/format/summary"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/storage/picture"
)

// Config is what a Holder needs from its store.
type Config struct {
	Disk    host.Disk
	Logs    picture.Logs
	Picture *picture.Picture
	Policy  func() *verdict.Policy
	// Later reports whether one of an origin's points should replace another. It may guess.
	Later func(origin string, a, b watermark.Point) bool
	// Heard returns the newest of an origin's points that the store has heard of, whether or not it has reached it.
	Heard  func(origin string) watermark.Point
	Stolen func(origin string, key trust.KeyID) bool
	// Left reports whether an origin is a member no longer.
	Left func(origin string) bool
	// Withheld reports whether a sharing rule keeps a log from this network. What it may have of that log comes in copies.
	Withheld func(frontier.Log) bool
}

// A Holder is one replica's summaries of other networks. It is safe for concurrent use.
//
// What it says of its picture rests only on the pieces and records that it holds itself. So nothing
// depends on which store fetched them, on there being only one, or on the replicas' agreeing.
type Holder struct {
	Config
	files   files
	origins sync.Map // name -> *[record.Partitions]slot
	bases   sync.Map // origin -> basisUnder

	savingShown  chan struct{} // held while the shownFile is written
	unsavedShown atomic.Bool
}

type basisUnder struct {
	policy *verdict.Policy
	basis  Basis
	// suffices says whether rows of some basis have every entry that the policy would weigh.
	suffices func(Basis) bool
}

// Open finds the summaries that stood when the store last ran. They stand again when first looked at.
//
// A file outlasts the chains that have ended, while any other in it stands. Only pieces that changed the
// standing chain were written, so of a partition's chains the one that was last written to is the one that stood.
func Open(c Config) (*Holder, error) {
	h := &Holder{Config: c, savingShown: make(chan struct{}, 1), files: files{disk: c.Disk, live: map[string]int64{}}}
	chains := map[Key][]*Chain{} // in the order of their last pieces
	var run []*Piece
	var places []place
	flush := func() {
		if len(run) > 0 {
			chains[run[0].Scope.Key] = reload(chains[run[0].Scope.Key], run, places)
		}
		run, places = nil, nil
	}
	var loaded []*file
	err := h.files.load(func(p *Piece, at place) {
		if len(run) > 0 && (run[0].Scope.Key != p.Scope.Key || places[0].file != at.file) {
			flush()
		}
		if at.at == 0 {
			h.files.use(at.file, 1)
			loaded = append(loaded, at.file)
		}
		run, places = append(run, p), append(places, at)
	})
	flush()
	for key, all := range chains {
		for _, c := range all {
			h.install(h.slotFor(key), c, true)
		}
	}
	for _, f := range loaded {
		h.files.use(f, -1)
	}
	if err != nil {
		return h, err
	}
	return h, h.loadShown()
}

// reload gives some pieces that were written together to the last chain that they extend, or else to a new one. That goes last.
func reload(chains []*Chain, pieces []*Piece, places []place) []*Chain {
	for i, c := range slices.Backward(chains) {
		if next := c.extended(pieces, places); next != nil {
			return append(slices.Delete(chains, i, i+1), next)
		}
	}
	if next := (*Chain)(nil).extended(pieces, places); next != nil {
		return append(chains, next)
	}
	return chains
}

// Basis returns that of an origin's rows under the policy in force.
func (h *Holder) Basis(origin string) Basis { return h.basis(origin).basis }

func (h *Holder) basis(origin string) basisUnder {
	policy := h.Policy()
	if known, ok := h.bases.Load(origin); ok && known.(basisUnder).policy == policy {
		return known.(basisUnder)
	}
	now := basisUnder{policy, format.Basis(policy, origin), format.Suffices(policy)}
	h.bases.Store(origin, now)
	return now
}

// OfOtherPolicy reports whether a summary of any of some partitions was made, in whole or in part, under another rule or policy than the one in force.
func (h *Holder) OfOtherPolicy(parts []record.Partition) bool {
	for origin := range h.Origins {
		for _, p := range parts {
			if c := h.Chain(Key{Origin: origin, Partition: p}); c != nil && c.Basis != h.Basis(origin) {
				return true
			}
		}
	}
	return false
}

// slot returns nil for an origin that has never sent a summary.
func (h *Holder) slot(key Key) *slot {
	if all, ok := h.origins.Load(key.Origin); ok {
		return &all.(*[record.Partitions]slot)[key.Partition]
	}
	return nil
}

// Origins yields the networks that have sent a summary.
func (h *Holder) Origins(yield func(string) bool) {
	h.origins.Range(func(origin, _ any) bool { return yield(origin.(string)) })
}

func (h *Holder) slots(yield func(Key, *slot) bool) {
	h.origins.Range(func(origin, all any) bool {
		for p := range record.Partitions {
			if !yield(Key{Origin: origin.(string), Partition: record.Partition(p)}, &all.(*[record.Partitions]slot)[p]) {
				return false
			}
		}
		return true
	})
}

// Chain returns the chain that stands, or nil. It never waits.
func (h *Holder) Chain(key Key) *Chain {
	if s := h.slot(key); s != nil {
		return s.chain.Load()
	}
	return nil
}

// Tips describes the chains that stand.
func (h *Holder) Tips() (tips []Tip) {
	for _, s := range h.slots {
		if c := s.chain.Load(); c != nil {
			tips = append(tips, c.Tip())
		}
	}
	return tips
}

// ErrFull means that an origin's standing summaries are as large as they may be.
var ErrFull = errors.New("the summaries of that network take all the room that they may")

// Keep saves checked pieces of one origin, each partition's together and in order.
// It leaves out those that add nothing. The rest stand when their partitions are next looked at.
func (h *Holder) Keep(pieces []*Piece) error {
	const mostBytes = 1 << 30
	var runs [][]*Piece
	for len(pieces) > 0 {
		n := 1
		for n < len(pieces) && pieces[n].Scope.Key == pieces[0].Scope.Key {
			n++
		}
		old := h.Chain(pieces[0].Scope.Key)
		if next, _ := h.next(old, pieces[:n], make([]place, n)); next != old {
			runs = append(runs, pieces[:n])
		}
		pieces = pieces[n:]
	}
	if len(runs) == 0 {
		return nil
	}
	if h.files.bytes(runs[0][0].Scope.Key.Origin) > mostBytes {
		return ErrFull
	}
	places, err := h.files.write(slices.Concat(runs...))
	if err != nil {
		return fmt.Errorf("save a summary: %w", err)
	}
	defer h.files.use(places[0].file, -1)
	for _, run := range runs {
		h.add(run, places[:len(run)])
		places = places[len(run):]
	}
	return nil
}

// next returns what some pieces make of a chain, and whether that is another one altogether.
func (h *Holder) next(old *Chain, pieces []*Piece, places []place) (_ *Chain, rival bool) {
	if next := old.extended(pieces, places); next != nil {
		return next, false
	}
	if next := (*Chain)(nil).extended(pieces, places); next != nil {
		tip := next.Tip()
		if s := h.slot(tip.Key); s != nil {
			if heard := s.heard.Load(); heard != nil && heard.State == tip.State {
				tip = *heard
			}
		}
		if h.beats(tip, old) {
			return next, true
		}
	}
	return old, false
}

func (h *Holder) beats(t Tip, old *Chain) bool {
	origin := t.Key.Origin
	return old == nil || t.beats(old.Tip(), h.Basis(origin), func(a, b watermark.Point) bool { return h.Later(origin, a, b) })
}

// slotFor is slot for an origin that may be sending its first.
func (h *Holder) slotFor(key Key) *slot {
	if h.slot(key) == nil {
		all := new([record.Partitions]slot)
		for p := range all {
			all[p].turn = make(chan struct{}, 1)
		}
		h.origins.LoadOrStore(key.Origin, all)
	}
	return h.slot(key)
}

func (h *Holder) add(pieces []*Piece, places []place) {
	s := h.slotFor(pieces[0].Scope.Key)
	defer s.take()()
	old := s.chain.Load()
	if next, rival := h.next(old, pieces, places); next != old {
		h.install(s, next, rival)
	}
}

// install gives a slot a chain that extends its own, or a rival. The caller has the turn, or is alone.
func (h *Holder) install(s *slot, next *Chain, rival bool) {
	had := 0
	if rival {
		if old := s.chain.Load(); old != nil && old.shown != (digest{}) { // what it showed now rests on this one
			next.shown = digestOf(next.Opening)
		}
		h.setAside(s)
	} else if old := s.chain.Load(); old != nil {
		had = len(old.links)
	}
	for _, l := range next.links[had:] {
		h.files.use(l.place.file, 1)
	}
	next.owed = h.Logs.Frontier(next.Opening.Key.Partition).Lacks(next.owed...)
	s.chain.Store(next)
}

// Renew says that the chain in a state has all that was saved before a point.
func (h *Holder) Renew(key Key, state digest, at watermark.Point) {
	s := h.slot(key)
	if s == nil {
		return
	}
	defer s.take()()
	if c := s.chain.Load(); c != nil && c.state() == state && h.Later(key.Origin, at, c.At) {
		renewed := *c
		renewed.At = at
		s.chain.Store(&renewed)
	}
}

// Hear takes note of another replica's chain. If that is worth copying, it returns the tip of this one's.
func (h *Holder) Hear(theirs Tip, imported watermark.Point) (own Tip, better bool) {
	c := h.Chain(theirs.Key)
	if own.Key = theirs.Key; c != nil {
		if own = c.Tip(); own.State == theirs.State {
			if own.At != theirs.At {
				h.Renew(theirs.Key, theirs.State, theirs.At)
			}
			return own, false
		}
	}
	if better = !h.outlived(theirs, imported) && h.beats(theirs, c); better && c != nil {
		h.slot(theirs.Key).heard.Store(&theirs)
	}
	return own, better
}

// outlived reports whether a chain has ended here, or the import point has reached its own.
func (h *Holder) outlived(t Tip, imported watermark.Point) bool {
	if s := h.slot(t.Key); s != nil {
		if last := s.ended.Load(); last != nil && last.state() == t.State {
			return true
		}
	}
	return t.At != watermark.Point{} && !h.Later(t.Key.Origin, t.At, imported)
}

// After returns the pieces that a replica with some tip needs, to have the chain that stands here.
func (h *Holder) After(theirs Tip) (pieces []*Piece, err error) {
	c := h.Chain(theirs.Key)
	if c == nil {
		return nil, nil
	}
	for _, l := range c.links[c.after(theirs.State):] {
		p, err := h.files.read(l.place)
		if err != nil {
			return nil, err
		}
		pieces = append(pieces, p)
	}
	return pieces, nil
}

// A sight is what Look said.
type sight struct {
	watermark.Picture
	losses int
}

// A slot is a Holder's business with one partition of one origin.
type slot struct {
	chain   atomic.Pointer[Chain] // the one that stands; changed in a turn
	ended   atomic.Pointer[Chain] // the last that was retired
	waiting atomic.Int32          // the length of due

	last  atomic.Pointer[sight]
	saved atomic.Pointer[digest] // see NoteSaved
	heard atomic.Pointer[Tip]    // the last that was worth copying, since pieces do not say that theirs was shown or renewed

	turn chan struct{} // guards the rest, and is held across calls to the disk
	standing
	due      []Due
	compared *Chain // the last, of those compared here
}

func (s *slot) take() (release func()) {
	s.turn <- struct{}{}
	return func() { <-s.turn }
}
