package timeline

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"sync"

	"example.org/entente/internal/model/record"
)

// An Order relates eras by the evidence that it was made from. It is immutable,
// and its methods may be called concurrently. A nil *Order relates no two eras.
//
// Two eras of one network are related by that network's crossings alone, so no
// partner can move them. Two eras of different networks are related by all the
// crossings between those networks, each carried to the pair through the home
// crossings of its two ends. No third network has a say.
type Order struct {
	digest   [32]byte
	home     map[EraKey][]Crossing            // by each of their two eras
	between  map[string]map[string][]Crossing // by A's network, then B's; both ways round
	caps     map[EraKey]int64
	ceilings map[EraKey][]Ceiling
	skews    Skews
	slips    []Slip
	stalls   map[string][]stall // by network

	// Pairs are worked out when first asked for: most never are.
	eras    map[EraKey]*eraNode
	limited sync.Map // [2]EraKey to *Relation, for those that have ceilings

	alarmsFound sync.Once
	alarms      []string
}

// NewOrder returns the Order that the evidence gives. The same set gives the
// same Order, however it is listed. What fails its checks is left out.
func NewOrder(e Evidence) *Order {
	o := &Order{
		eras:     map[EraKey]*eraNode{},
		home:     map[EraKey][]Crossing{},
		between:  map[string]map[string][]Crossing{},
		caps:     map[EraKey]int64{},
		ceilings: map[EraKey][]Ceiling{},
	}
	hash := sha256.New()
	oldest := oldestKept(e.Crossings)
	for _, c := range slices.Compact(slices.SortedFunc(slices.Values(e.Crossings), Crossing.compare)) {
		if c.Check() == nil && c.A.Era >= oldest[c.A.Network] && c.B.Era >= oldest[c.B.Network] {
			o.addCrossing(c)
			fmt.Fprintf(hash, "crossing %q %d %q %d %d %d %d %d %t\n",
				c.A.Network, c.A.Era, c.B.Network, c.B.Era, c.Sent, c.Back, c.Earliest, c.Latest, c.OneWay)
		}
	}
	for _, c := range slices.Compact(slices.SortedFunc(slices.Values(e.Ceilings), Ceiling.compare)) {
		if c.Era.Network != c.Witness.Network && inRange(c.Claimed, c.At) {
			o.ceilings[c.Era] = append(o.ceilings[c.Era], c)
			fmt.Fprintf(hash, "ceiling %q %d %q %d %d %d\n",
				c.Era.Network, c.Era.Era, c.Witness.Network, c.Witness.Era, c.Claimed, c.At)
		}
	}
	for _, c := range e.Caps {
		if at, ok := o.caps[c.Era]; inRange(c.At) && (!ok || c.At < at) {
			o.caps[c.Era] = c.At
		}
	}
	for _, era := range slices.SortedFunc(maps.Keys(o.caps), EraKey.compare) {
		fmt.Fprintf(hash, "cap %q %d %d\n", era.Network, era.Era, o.caps[era])
	}
	o.slips = latestSlips(e.Slips)
	for _, s := range o.slips {
		fmt.Fprintf(hash, "slip %q %d %d %d\n", s.Era.Network, s.Era.Era, s.At, s.MS)
	}
	o.stalls = o.stallsOf(e.LostTimes)
	for _, l := range o.LostTimes() {
		fmt.Fprintf(hash, "lost %q %d %d %d %d\n", l.Era.Network, l.Era.Era, l.At, l.Since, l.Total)
	}
	hash.Sum(o.digest[:0])
	o.numberEras()
	o.skews = skewsOf(o.home, o.between)
	return o
}

// MaxEras bounds the eras of one network that an Order relates, because the
// work grows with their square. Beyond it, the oldest are related to nothing.
const MaxEras = 2048

func oldestKept(crossings []Crossing) map[string]record.Era {
	eras := map[string][]record.Era{}
	for _, c := range crossings {
		eras[c.A.Network] = append(eras[c.A.Network], c.A.Era)
		eras[c.B.Network] = append(eras[c.B.Network], c.B.Era)
	}
	oldest := map[string]record.Era{}
	for network, list := range eras {
		slices.Sort(list)
		list = slices.Compact(list)
		oldest[network] = list[max(len(list)-MaxEras, 0)]
	}
	return oldest
}

func (o *Order) addCrossing(c Crossing) {
	if c.A.Network == c.B.Network {
		o.home[c.A] = append(o.home[c.A], c)
		o.home[c.B] = append(o.home[c.B], c)
		return
	}
	for _, c := range []Crossing{c, c.reversed()} {
		if o.between[c.A.Network] == nil {
			o.between[c.A.Network] = map[string][]Crossing{}
		}
		o.between[c.A.Network][c.B.Network] = append(o.between[c.A.Network][c.B.Network], c)
	}
}

// Floor returns the least that era to can have read at the instant when era from
// read t, in milliseconds since each one's zero. It never falls as t rises. It
// does not apply caps: clamp a stamp to its era's Cap first.
func (o *Order) Floor(from EraKey, t int64, to EraKey) (int64, bool) {
	return o.Relation(from, to).Floor(t)
}

// Relation resolves a pair once, for a caller that asks many times. It is nil
// if from proves nothing about to.
func (o *Order) Relation(from, to EraKey) *Relation {
	if from == to {
		return identity
	}
	if o == nil {
		return nil
	}
	r := o.cone(from, to)
	if r == nil || from.Network == to.Network || len(o.ceilings[from]) == 0 {
		return r
	}
	return memo(&o.limited, [2]EraKey{from, to}, func() *Relation {
		limited := *r
		for _, c := range o.ceilings[from] {
			if at, ok := o.Floor(c.Witness, c.At, to); c.Witness.Network == to.Network && ok {
				limited.ceilings = append(limited.ceilings, point{c.Claimed, at})
			}
		}
		limited.ceilings = lowest(limited.ceilings)
		return &limited
	})
}

// lowest drops each ceiling that another one, as long and as low, makes redundant.
func lowest(ceilings []point) (kept []point) {
	slices.SortFunc(ceilings, func(a, b point) int { return cmp.Or(cmp.Compare(b.x, a.x), cmp.Compare(a.y, b.y)) })
	for _, c := range ceilings {
		if len(kept) == 0 || c.y < kept[len(kept)-1].y {
			kept = append(kept, c)
		}
	}
	return kept
}

// Cap reports whether an era was caught post-dating. If so, no stamp of it
// counts as later than ms.
func (o *Order) Cap(era EraKey) (ms int64, capped bool) {
	if o == nil || len(o.caps) == 0 {
		return 0, false
	}
	ms, capped = o.caps[era]
	return ms, capped
}

// Digest identifies the evidence. A nil Order has that of an empty one.
func (o *Order) Digest() [32]byte {
	if o == nil {
		return sha256.Sum256(nil)
	}
	return o.digest
}

func memo[K comparable, V any](m *sync.Map, key K, compute func() V) V {
	v, ok := m.Load(key)
	if !ok {
		v, _ = m.LoadOrStore(key, compute())
	}
	return v.(V)
}
