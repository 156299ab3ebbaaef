package metadata

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"sync"

	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/trust"
)

// A layout is a placement.Map as a document spells it. A map document holds all
// of it and stays home; a roster is the names alone, for partners.
type layout struct {
	Version    int              `json:"version"`
	Copies     int              `json:"copies"`
	Waits      bool             `json:"waits,omitempty"`
	Stores     []placement.Node `json:"stores"`
	Gateways   []placement.Node `json:"gateways,omitempty"`
	Weights    []int            `json:"weights,omitempty"`
	Partitions [][]int          `json:"partitions,omitempty"` // places in Stores
	// Planned is given in place of Partitions by a map that waits, so that a store of an earlier release refuses it, and does not begin it unsaid.
	Planned [][]int `json:"planned,omitempty"`
	// Site is the number of the last takeover of which the root knew.
	Site uint64 `json:"site,omitempty"`

	m *placement.Map
}

func (l *layout) check() error {
	l.m = &placement.Map{Version: l.Version, Copies: l.Copies, Waits: l.Waits, Stores: l.Stores, Gateways: l.Gateways, Weights: l.Weights}
	l.Partitions, l.Planned = append(l.Partitions, l.Planned...), nil
	if len(l.Partitions) != record.Partitions {
		return fmt.Errorf("it places %d partitions, not %d", len(l.Partitions), record.Partitions)
	}
	for p, stores := range l.Partitions {
		for _, s := range stores {
			if s < 0 || s >= len(l.Stores) {
				return fmt.Errorf("partition %d is on a store that it does not list", p)
			}
			l.m.Partitions[p] = append(l.m.Partitions[p], l.Stores[s].Name)
		}
	}
	for _, n := range slices.Concat(l.Stores, l.Gateways) {
		if err := trust.CheckName(n.Name); err != nil {
			return err
		}
	}
	l.m.Identify()
	return l.m.Check()
}

// NewMap returns the two documents that publish a map, for a network that has never been taken over.
func NewMap(root *trust.Root, m *placement.Map) []Document { return NewMapAt(0, root, m) }

// NewMapAt is NewMap for the site of some number.
func NewMapAt(site uint64, root *trust.Root, m *placement.Map) []Document {
	roster := layout{Version: m.Version, Copies: m.Copies, Waits: m.Waits}
	for _, store := range m.Stores {
		roster.Stores = append(roster.Stores, placement.Node{Name: store.Name})
	}
	for _, names := range m.Partitions {
		var places []int
		for _, name := range names {
			places = append(places, slices.Index(roster.Stores, placement.Node{Name: name}))
		}
		roster.Partitions = append(roster.Partitions, places)
	}
	whole := roster
	whole.Stores, whole.Gateways, whole.Weights, whole.Site = m.Stores, m.Gateways, m.Weights, site
	if m.Waits {
		whole.Partitions, whole.Planned = nil, roster.Partitions
	}
	return []Document{root.Document(kindMap, whole), root.Document(kindRoster, roster)}
}

type settled struct {
	Map int `json:"map"`
	// Begun is given in place of Map, for one that has only taken effect. Earlier releases pass over that.
	Begun int `json:"begun,omitempty"`
	// Digest tells rivals apart. Release 0.1.0 gave none, which is read as the lowest
	// map of that version: a store then copies from too many, never from too few.
	Digest string `json:"digest,omitempty"`
	// Moves is State.Moves at the store that found it settled.
	Moves int `json:"moves,omitempty"`
}

func (*settled) check() error { return nil }

// NewBegun returns a store's word that a map which waits can be served, and so takes effect.
func NewBegun(id *trust.Identity, m placement.ID) Document {
	if m.Repair() > 0 {
		return id.Document(kindRepairStep, repairStep{Map: m})
	}
	return id.Document(kindSettled, settled{Begun: m.Version(), Digest: m.Digest()})
}

// bearsOut reports whether a word from home's past is about one of some maps, and would skip no move here.
func (s *layouts) bearsOut(word *settled, maps []*placement.Map) bool {
	return len(s.inUse) > 0 && slices.ContainsFunc(maps, func(m *placement.Map) bool {
		if m.Version != max(word.Map, word.Begun) || word.Digest != "" && word.Digest != m.ID.Digest() {
			return false
		}
		moves := func(from *placement.Map) bool { return !reflect.DeepEqual(from.Partitions, m.Partitions) }
		return m.ID <= s.inUse[0].ID || word.Map == 0 && slices.Contains(s.inUse, m) || !slices.ContainsFunc(s.inUse, moves)
	})
}

type layouts struct {
	maps    map[string]*placement.Map   // in force
	signed  []*placement.Map            // home's, by ID: the root's, and the repairs that have begun
	inUse   []*placement.Map            // part of signed
	rosters map[string][]*placement.Map // of the other networks

	forsaken []*placement.Map // of a former site, and not among signed
}

func (s *builder) deriveLayouts() {
	signed, done := map[string][]*placement.Map{}, map[string][]settled{}
	for _, e := range slices.SortedFunc(slices.Values(slices.Concat(s.byKind[kindMap], s.byKind[kindRoster], s.byKind[kindSettled])), compareEntries) {
		if !s.counts(e) || e.Kind == kindRoster && e.Anchor == s.home {
			continue
		}
		switch network := e.Anchor.Network; b := e.body.(type) {
		case *layout:
			signed[network] = append(signed[network], b.m)
		case *settled:
			done[network] = append(done[network], *b)
		}
	}
	s.layouts = layouts{maps: map[string]*placement.Map{}, rosters: map[string][]*placement.Map{}}
	for network, all := range signed {
		slices.SortStableFunc(all, compareMaps)
		steps := progressOf(all, done[network])
		if network == s.Home() {
			s.readdress(all)
			all, s.forsaken = s.forsake(all)
			steps = s.sinceTheLastMove(all, done[network], steps)
			all = s.withRepairs(all, steps)
		}
		inUse := mapsInUse(all, steps)
		if len(inUse) > 0 {
			s.maps[network] = inUse[len(inUse)-1]
		}
		if network == s.Home() {
			s.signed, s.inUse = all, inUse
		} else {
			s.rosters[network] = all
		}
	}
}

func compareMaps(a, b *placement.Map) int { return cmp.Compare(a.ID, b.ID) }

// progress is what a network's stores have said of its maps. A map that is settled has begun.
type progress struct{ begun, settled map[placement.ID]bool }

func (p *progress) note(id placement.ID, settled bool) {
	p.begun[id], p.settled[id] = true, p.settled[id] || settled
}

// progressOf reads the words about the root's maps, which are sorted by ID.
func progressOf(all []*placement.Map, words []settled) *progress {
	p := &progress{map[placement.ID]bool{}, map[placement.ID]bool{}}
	for _, word := range words {
		if id, ok := placement.MakeID(max(word.Map, word.Begun), word.Digest); ok {
			p.note(id, word.Begun == 0)
		} else if lowest := slices.IndexFunc(all, func(m *placement.Map) bool { return word == settled{Map: m.Version} }); lowest >= 0 {
			p.note(all[lowest].ID, true)
		}
	}
	return p
}

// mapsInUse returns the part of a network's maps, which are sorted by ID, that are in use: the highest
// that is settled, and the later ones that have begun. One that does not wait begins when one of the version before is settled.
func mapsInUse(all []*placement.Map, done *progress) []*placement.Map {
	for i, m := range slices.Backward(all) {
		if m.First() || done.settled[m.ID] {
			inUse := []*placement.Map{m}
			for _, later := range all[i+1:] {
				if !later.Waits && later.Version <= m.Version+1 || done.begun[later.ID] {
					inUse = append(inUse, later)
				}
			}
			return slices.Clip(inUse)
		}
	}
	return nil
}

// Map returns the map that is in force in a network, or nil if none is known. A partner's has no addresses.
func (s *State) Map(network string) *placement.Map {
	return cmp.Or(s.statedMap(network), s.maps[network])
}

// MapsInUse returns the last home map that was settled, then any rivals under which
// something may have been saved since, and last the one in force. The caller must not change the slice.
func (s *layouts) MapsInUse() []*placement.Map { return s.inUse }

// MapsAhead is MapsInUse, with those that wait for their turn.
func (s *layouts) MapsAhead() []*placement.Map {
	if len(s.inUse) == 0 {
		return nil
	}
	return s.signed[slices.Index(s.signed, s.inUse[0]):]
}

// MapsDue returns the home maps that may begin now, lowest first. While partitions move, only a rival may,
// but the root's maps do not wait for a repair.
func (s *State) MapsDue() (due []*placement.Map) {
	now := s.Map(s.Home())
	for _, m := range s.MapsAhead() {
		if m.ID > now.ID && (len(s.inUse) == 1 || now.Repaired() || m.Version == now.Version) {
			due = append(due, m)
		}
	}
	return due
}

// PreviousMap returns the last home map that was settled while partitions are moving, or else nil.
func (s *layouts) PreviousMap() *placement.Map {
	if len(s.inUse) < 2 {
		return nil
	}
	return s.inUse[0]
}

// LatestMap returns the highest home map that was signed, which may still be
// waiting for its turn. The next is planned from it.
func (s *layouts) LatestMap() *placement.Map {
	if len(s.signed) == 0 {
		return nil
	}
	return s.signed[len(s.signed)-1]
}

// LastMapWith returns the latest home map that names a store, or nil.
func (s *layouts) LastMapWith(store string) *placement.Map {
	for _, m := range slices.Backward(s.signed) {
		if _, named := m.Store(store); named {
			return m
		}
	}
	return nil
}

// EverHeld returns the stores to which any home map has given a partition, by name.
func (s *layouts) EverHeld(p record.Partition) []string {
	if len(s.signed) == 0 {
		return nil
	}
	names, _ := s.HeldUntil(p, s.LatestMap().ID)
	return names
}

// HeldUntil is EverHeld of the maps up to one. It also returns the partition's replicas in the last of those.
func (s *layouts) HeldUntil(p record.Partition, last placement.ID) (names, replicas []string) {
	for _, m := range s.signed {
		if m.ID <= last {
			replicas = m.Replicas(p)
			names = append(names, replicas...)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), replicas
}

// OwnerOf returns the network whose own node held docs, which only a map shows.
func OwnerOf(docs []Document) (trust.Anchor, bool) {
	for _, doc := range docs {
		if c, err := doc.Open(); err == nil && c.Kind == kindMap {
			return c.Anchor, true
		}
	}
	return trust.Anchor{}, false
}

// Rivals returns those of docs that publish another home map under a version that is
// already held, and the later maps that came with it. A map that they forsake, or that is forsaken here, has no rival.
func (s *State) Rivals(docs []Document) (rivals []Document) {
	var offered []*entry
	first := placement.MaxVersion + 1
	merged := sync.OnceValue(func() *State {
		next, _ := s.Add(docs...) // it is usable whatever it left out
		return next
	})
	stands := func(m *placement.Map) bool {
		return !slices.ContainsFunc(merged().forsaken, func(gone *placement.Map) bool { return gone.ID == m.ID.Root() })
	}
	for _, doc := range docs {
		if s.Has(doc.ID()) {
			continue
		}
		e, err := open(doc)
		if err != nil || e.Anchor != s.home || e.Kind != kindMap && e.Kind != kindRoster {
			continue
		}
		offered = append(offered, e)
		if l := e.body.(*layout); e.Kind == kindMap && slices.ContainsFunc(s.signed, func(m *placement.Map) bool { return m.Version == l.Version && stands(m) && stands(l.m) }) {
			first = min(first, l.Version)
		}
	}
	for _, e := range offered {
		if e.body.(*layout).Version >= first {
			rivals = append(rivals, e.Document)
		}
	}
	return rivals
}
