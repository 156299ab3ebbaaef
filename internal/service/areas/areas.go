// Package areas keeps a network's named areas, such as its counties.
//
// A load first saves each boundary under its digest, and then points the names at those in a table of registers.
// So a name never leads to a boundary that is not saved. Reads pass only digests between stores, and each store
// fetches and indexes a boundary once. Nothing about an area is stored with a thing, so a merge does no work for areas.
package areas

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/areafile"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/service/ordering"
	"example.org/entente/internal/service/registers"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// An area is the value of a register, whose key is its folded name.
type area struct {
	answer.Area
	Digest string `json:"digest"` // of its boundary
}

// A catalogue is the areas by key.
type catalogue struct {
	*registers.Contents
	areas map[string]area

	withCommas map[string]string // the keys of names that have commas, by their items
	mostItems  int               // of any such name
}

// A Service is one store's way to its network's areas. It is safe for concurrent use.
type Service struct {
	// Ever also has the areas that have been removed, each with its last boundary. It is only for reading.
	Ever *Service

	table      *registers.Table
	boundaries *boundaries
	last       atomic.Pointer[catalogue]
}

// New returns a store's Service.
func New(s *store.Store) *Service {
	now := &Service{table: registers.New(s, "areas"), boundaries: newBoundaries(s)}
	now.Ever = &Service{table: now.table.Ever(), boundaries: now.boundaries}
	return now
}

// Register adds the calls that other stores make.
func (s *Service) Register(home *http.ServeMux) {
	s.table.Register(home)
	s.Ever.table.Register(home)
	boundariesQuery.Register(s.boundaries.store, home)
}

func (s *Service) read(ctx context.Context, stale bool) (*catalogue, error) {
	contents, err := s.table.Read(ctx, stale)
	if last := s.last.Load(); err != nil || last != nil && last.Contents == contents {
		return last, err
	}
	c := &catalogue{Contents: contents, areas: map[string]area{}, withCommas: map[string]string{}}
	for key, e := range contents.Entries {
		var a area
		if err := wire.Unmarshal(e.Value, &a); err != nil {
			return nil, fmt.Errorf("read area %q: %w", key, err)
		}
		c.areas[key] = a
		if items := picture.Items(a.Name); len(items) > 1 {
			c.withCommas[foldItems(items)], c.mostItems = max(key, c.withCommas[foldItems(items)]), max(c.mostItems, len(items))
		}
	}
	s.last.Store(c)
	return c, nil
}

// List returns the areas in order of name.
func (s *Service) List(ctx context.Context, stale bool) ([]answer.Area, error) {
	c, err := s.read(ctx, stale)
	if err != nil {
		return nil, err
	}
	all := []answer.Area{}
	for _, key := range slices.Sorted(maps.Keys(c.areas)) {
		all = append(all, c.areas[key].Area)
	}
	return all, nil
}

// Load adds areas, each in place of any whose name is spelt alike. With replace, it removes all others.
func (s *Service) Load(ctx context.Context, loaded []areafile.Area, replace bool) error {
	change, err := ordering.Begin(ctx, s.boundaries.store)
	if err != nil {
		return err
	}
	c, err := s.read(ctx, false)
	if err != nil {
		return err
	}
	values, set := map[string][]byte{}, c.Set
	var records []record.Record
	others, count, vertices := maps.Clone(c.areas), len(loaded), 0
	for _, a := range loaded {
		key := record.Fold(a.Name)
		digest, pieces := s.boundaries.pack(a.Polygons)
		if c.areas[key].Digest != digest {
			records = append(records, pieces...)
		}
		values[key], vertices = wire.MustMarshal(area{a.Area, digest}), vertices+a.Vertices
		delete(others, key)
	}
	if replace {
		others, set = nil, c.Replace
	}
	for _, a := range others {
		count, vertices = count+1, vertices+a.Vertices
	}
	if err := areafile.CheckSize(count, vertices); err != nil {
		return fmt.Errorf("%w: with those that it has, %w", rpc.ErrRefused, err)
	}
	entries, err := set(ctx, change, values)
	if err != nil {
		return err
	}
	if err := cmp.Or(s.boundaries.store.Save(ctx, records)...); err != nil {
		return err
	}
	return s.table.Write(ctx, entries)
}

// Remove ends the areas of some names. It returns those that no area has.
func (s *Service) Remove(ctx context.Context, names []string) (unknown []string, _ error) {
	const longestKey = 4096 // more than any area's name folds to
	change, err := ordering.Begin(ctx, s.boundaries.store)
	if err != nil {
		return nil, err
	}
	c, err := s.read(ctx, false)
	if err != nil {
		return nil, err
	}
	removed := map[string][]byte{}
	for _, name := range names {
		key := record.Fold(name)
		if c.areas[key].Digest == "" {
			unknown = append(unknown, name)
		}
		if len(key) <= longestKey {
			removed[key] = nil
		}
	}
	entries, err := c.Set(ctx, change, removed)
	if err != nil {
		return nil, err
	}
	return unknown, s.table.Write(ctx, entries)
}

// A Selection is some areas. The Atlas has their regions in the order of their Names.
type Selection struct {
	Names []string
	Atlas *geometry.Atlas
}

// Select returns the areas in a list with commas between, or all of them for an empty list.
// A name that no area has is refused, so that a slip is not taken for a quiet county.
func (s *Service) Select(ctx context.Context, list string, stale bool) (Selection, error) {
	c, err := s.read(ctx, stale)
	if err != nil {
		return Selection{}, err
	}
	keys, err := c.keysIn(list)
	if err != nil {
		return Selection{}, err
	}
	chosen := Selection{Atlas: new(geometry.Atlas)}
	for _, key := range keys {
		chosen.Names, chosen.Atlas.IDs = append(chosen.Names, c.areas[key].Name), append(chosen.Atlas.IDs, c.areas[key].Digest)
	}
	return chosen, s.Index(ctx, chosen.Atlas)
}

func (c *catalogue) keysIn(list string) (keys []string, _ error) {
	if list == "" {
		return slices.Sorted(maps.Keys(c.areas)), nil
	}
	names := picture.Items(list)
	if _, whole := c.areas[record.Fold(list)]; whole || len(names) == 0 {
		names = []string{list}
	}
	for len(names) > 0 {
		key, taken := c.leading(names)
		if taken == 0 {
			return nil, fmt.Errorf("%w: area: none of this network's %d areas is named %+.100q", rpc.ErrRefused, len(c.areas), names[0])
		}
		keys, names = append(keys, key), names[taken:]
	}
	slices.Sort(keys)
	return slices.Compact(keys), nil
}

// leading returns the area whose name takes up the most of the first items of a list, since a name may have commas.
func (c *catalogue) leading(items []string) (key string, taken int) {
	for taken = min(len(items), c.mostItems); taken > 1; taken-- {
		if key, held := c.withCommas[foldItems(items[:taken])]; held {
			return key, taken
		}
	}
	if key = record.Fold(items[0]); c.areas[key].Digest == "" {
		return "", 0
	}
	return key, 1
}

func foldItems(items []string) string { return record.Fold(strings.Join(items, ",")) }

// Index makes an atlas that came from another store ready for use.
func (s *Service) Index(ctx context.Context, atlas *geometry.Atlas) error {
	regions, err := s.boundaries.regions(ctx, atlas.IDs)
	if err == nil {
		atlas.Index(regions)
	}
	return err
}
