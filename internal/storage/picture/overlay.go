package picture

import (
	"slices"

	"example.org/entente/internal/storage/run"
)

// An overlay is a layer that belongs to an origin's summary. It is in no checkpoint.
type overlay struct {
	*layer
	use use
}

type use uint8

const (
	standsIn   use = iota // rows: the last to have a key stands in for the origin's own layers
	standsNext            // the origin's claims that came after, which count only where it has a row
	hasGone               // only leads to keys that must be judged again
)

func layersOf(overlays []overlay) (layers []*layer) {
	for _, o := range overlays {
		layers = append(layers, o.layer)
	}
	return layers
}

// allLayers returns the layers, and then the overlays'. The caller holds the lock.
func (p *partition) allLayers() []*layer {
	return append(slices.Clip(p.layers), layersOf(p.overlays)...)
}

// parts yields the cursors at a key that count, and whether each is at a row. It returns the recent rows that do.
func (s *snapshot) parts(key run.Key, yield func(c *run.Cursor, isRow bool)) []run.Row {
	here, plain, replaced := s.seek(key), len(s.cursors)-len(s.overlays), s.replaced[:0]
	if len(s.overlays) == 0 {
		for _, i := range here {
			yield(s.cursors[i], false)
		}
		return s.rowsAt(key)
	}
	for i, o := range slices.Backward(s.overlays) {
		if c := s.cursors[plain+i]; o.use == standsIn && c.Found && !slices.Contains(replaced, o.Origin) {
			replaced = append(replaced, o.Origin)
			yield(c, true)
		}
	}
	for _, i := range here {
		if hasRow := slices.Contains(replaced, s.layers[i].Origin); i < plain && !hasRow || i >= plain && hasRow && s.overlays[i-plain].use == standsNext {
			yield(s.cursors[i], false)
		}
	}
	if s.replaced = replaced; len(replaced) == 0 {
		return s.rowsAt(key)
	}
	return slices.DeleteFunc(slices.Clone(s.rowsAt(key)), func(row run.Row) bool {
		return len(row.Claims) > 0 && slices.Contains(replaced, row.Claims[0].Teller.Network) ||
			len(row.Sightings) > 0 && slices.Contains(replaced, row.Sightings[0].Teller.Network)
	})
}

func (s *snapshot) dropOverlays() {
	plain := len(s.layers) - len(s.overlays)
	release(s.layers[plain:])
	s.layers, s.cursors, s.overlays = s.layers[:plain], s.cursors[:plain], nil
	s.following = s.cursors
}

// takeGone removes the overlays that have gone and that a verdict set has been through. The caller
// holds the lock, and releases them.
func (p *partition) takeGone(d *verdictSet) (gone []*layer) {
	spent := func(o overlay) bool { return o.use == hasGone && o.Serial <= d.Serial }
	if slices.ContainsFunc(p.overlays, spent) {
		gone = layersOf(slices.DeleteFunc(slices.Clone(p.overlays), func(o overlay) bool { return !spent(o) }))
		p.overlays, p.forgotten = slices.DeleteFunc(slices.Clone(p.overlays), spent), max(p.forgotten, lastSerial(gone))
	}
	return gone
}

func (p *partition) hasOverlays() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.overlays) > 0
}

// overlaysOf returns an origin's overlays of one use, held, the oldest first.
func (p *partition) overlaysOf(origin string, u use) (layers []*layer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, o := range p.overlays {
		if o.Origin == origin && o.use == u {
			layers = append(layers, o.layer)
		}
	}
	return hold(layers)
}

// A change is what one step does to an origin's overlays.
type change struct {
	fresh   []overlay
	covered []*layer // whose keys the fresh ones all have
	gone    []*layer
}

// swap makes a change, and takes over the hold on its fresh layers, even if it fails.
func (p *partition) swap(generation uint64, c change) error {
	p.mu.Lock()
	if p.generation.Load() != generation {
		p.mu.Unlock()
		release(layersOf(c.fresh))
		return errReset
	}
	p.serial++
	overlays := slices.DeleteFunc(slices.Clone(p.overlays), func(o overlay) bool { return slices.Contains(c.covered, o.layer) })
	for i, o := range overlays {
		if slices.Contains(c.gone, o.layer) {
			overlays[i] = overlay{&layer{o.Run, contents{Origin: o.Origin, Serial: p.serial}}, hasGone}
		}
	}
	for _, o := range c.fresh {
		o.Serial = p.serial
	}
	p.overlays = append(overlays, c.fresh...)
	p.mu.Unlock()
	release(c.covered)
	return nil
}
