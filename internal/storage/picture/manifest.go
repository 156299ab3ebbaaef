package picture

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/storage/run"
)

// FilePrefix starts the name of each of a picture's files. None needs a backup.
const FilePrefix = "picture-"

const manifestFormat = 1

// A manifest is a partition as of a checkpoint. Its file is the manifest in CBOR, and a checksum.
type manifest struct {
	Formats   [3]int
	Seen      []frontier.Span // all that the verdicts may rest on, which the logs must still hold
	Serial    uint64
	Layers    []savedLayer
	Sheets    []savedVerdictRun
	Cold      []run.Ref
	ColdScope coldScope
	Guests    [Cargoes][]run.Ref `cbor:",omitzero"`
	rollup
}

var formats = [3]int{manifestFormat, run.Format, verdictRunFormat}

type savedLayer struct {
	Run run.Ref
	contents
}

type savedVerdictRun struct {
	Run   run.Ref
	Queue *run.Ref `cbor:",omitempty"`
	extent
}

// A checkpoint is what the manifest on disk names. It holds those runs, so that their files stay.
type checkpoint struct {
	layers     []*layer
	verdictSet *verdictSet
	cold       coldIndex
	guests     guestRuns
}

func (c checkpoint) release() {
	release(c.cold.runs)
	c.guests.release()
	if release(c.layers); c.verdictSet != nil {
		release(c.verdictSet.verdictRuns)
	}
}

func (c checkpoint) runs() []*run.Run {
	runs := slices.Concat(runsOf(c.layers), c.cold.runs, c.guests.all())
	for i := 0; c.verdictSet != nil && i < len(c.verdictSet.verdictRuns); i++ {
		r := c.verdictSet.verdictRuns[i]
		if runs = append(runs, r.Run); r.queue != nil {
			runs = append(runs, r.queue)
		}
	}
	return runs
}

func manifestName(n record.Partition) string { return fmt.Sprintf("%s%02x", FilePrefix, int(n)) }

func (p *partition) save(r *run.Run) error {
	if r.Saved() {
		return nil
	}
	err := r.Save(fmt.Sprintf("%s-%08x-%d", manifestName(p.number), p.picture.life>>32, p.picture.files.Add(1)))
	p.picture.refused.Store(err != nil)
	return err
}

// checkpoint saves every run, and then a manifest, if enough has changed. The caller has the turn to tend.
func (p *partition) checkpoint(always bool) error {
	if p.picture.Disk == nil {
		return nil
	}
	p.mu.Lock()
	now := checkpoint{layers: p.layers, verdictSet: p.verdictSet}
	if !p.unsaved && (!always || len(now.layers) == 0 || now.verdictSet == p.saved.verdictSet) {
		p.mu.Unlock()
		return nil
	}
	if p.unsaved = false; len(now.layers) == 0 {
		now.verdictSet = nil
	} else {
		now.cold, now.guests = *p.cold, p.guests.hold()
		hold(now.cold.runs)
		hold(now.layers)
		hold(now.verdictSet.verdictRuns)
	}
	m := manifest{Formats: formats, Seen: p.seen.spans(), Serial: p.serial}
	p.mu.Unlock()
	if err := p.write(m, now); err != nil {
		now.release()
		p.mu.Lock()
		defer p.mu.Unlock()
		p.unsaved = true
		return fmt.Errorf("save the picture of partition %d: %w", p.number, err)
	}
	p.saved.release()
	p.saved = now
	p.wary.Store(false)
	return nil
}

func (p *partition) write(m manifest, c checkpoint) error {
	disk, name := p.picture.Disk, manifestName(p.number)
	if len(c.layers) == 0 {
		if err := disk.Remove(name); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	for _, r := range c.runs() {
		if err := p.save(r); err != nil {
			return err
		}
	}
	m.rollup, m.ColdScope = c.verdictSet.rollup, c.cold.coldScope
	for _, r := range c.cold.runs {
		m.Cold = append(m.Cold, r.Ref())
	}
	for cargo, runs := range c.guests {
		for _, r := range runs {
			m.Guests[cargo] = append(m.Guests[cargo], r.Ref())
		}
	}
	for _, l := range c.layers {
		m.Layers = append(m.Layers, savedLayer{l.Ref(), l.contents})
	}
	for _, s := range c.verdictSet.verdictRuns {
		saved := savedVerdictRun{Run: s.Ref(), extent: s.extent}
		if s.queue != nil {
			saved.Queue = new(s.queue.Ref())
		}
		m.Sheets = append(m.Sheets, saved)
	}
	b := wire.MustMarshal(m)
	if err := run.WriteFile(disk, name+".new", binary.LittleEndian.AppendUint64(b, xxh3.Hash(b))); err != nil {
		return err
	}
	return disk.Rename(name+".new", name)
}

// readManifest returns an empty manifest in place of one that cannot be used.
func (p *partition) readManifest() (m manifest) {
	b, err := host.ReadFile(p.picture.Disk, manifestName(p.number))
	end := len(b) - 8
	if err != nil || end < 0 || xxh3.Hash(b[:end]) != binary.LittleEndian.Uint64(b[end:]) || wire.Unmarshal(b[:end], &m) != nil || [2]int(m.Formats[:]) != [2]int(formats[:]) {
		return manifest{}
	}
	held := p.picture.Logs.Frontier(p.number)
	if slices.ContainsFunc(m.Seen, func(s frontier.Span) bool { return len(held.Held(s.Log).Lacks(s.Range)) > 0 }) {
		return manifest{}
	}
	if m.Formats != formats {
		m.Cold, m.ColdScope = nil, coldScope{}
	}
	if m.Overlaid || m.Formats != formats {
		m.Sheets, m.Guests, m.rollup = nil, [Cargoes][]run.Ref{}, rollup{Changes: m.Changes}
	}
	return m
}

// open takes up the last checkpoint, on the partition's first use.
func (p *partition) open() {
	if p.opened.Load() {
		return
	}
	defer p.pulling.take()()
	if p.opened.Load() {
		return
	}
	var m manifest
	generation := p.generation.Load()
	names := p.picture.leftovers.of(p.picture.Disk, p.number)
	if slices.Contains(names, manifestName(p.number)) {
		m = p.readManifest()
	}
	c := checkpoint{verdictSet: &verdictSet{rollup: m.rollup}, cold: coldIndex{coldScope: m.ColdScope}}
	for _, ref := range m.Cold {
		c.cold.runs = append(c.cold.runs, p.picture.dir.Find(ref))
	}
	for cargo, refs := range m.Guests {
		for _, ref := range refs {
			c.guests[cargo] = append(c.guests[cargo], p.picture.dir.Find(ref))
		}
	}
	for _, l := range m.Layers {
		c.layers = append(c.layers, &layer{p.picture.dir.Find(l.Run), l.contents})
	}
	for _, s := range m.Sheets {
		r := &verdictRun{Run: p.picture.dir.Find(s.Run), extent: s.extent}
		if s.Queue != nil {
			r.queue = p.picture.dir.Find(*s.Queue)
		}
		c.verdictSet.verdictRuns = append(c.verdictSet.verdictRuns, r)
	}
	for _, name := range names {
		named := func(r *run.Run) bool { return r.Ref().Name == name }
		if len(c.layers) == 0 || name != manifestName(p.number) && !slices.ContainsFunc(c.runs(), named) {
			_ = p.picture.Disk.Remove(name) // one that stays only takes room
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.saved = c; p.generation.Load() == generation {
		hold(c.verdictSet.verdictRuns)
		p.guests = c.guests.hold()
		p.cold = &coldIndex{hold(c.cold.runs), c.cold.coldScope, p.cold.epoch}
		p.layers, p.verdictSet, p.serial, p.seen = hold(c.layers), c.verdictSet, m.Serial, coverageOf(c.layers)
	}
	p.opened.Store(true)
}

// leftovers are the files that earlier lives left, by the name of their partition's manifest.
type leftovers struct {
	mu    sync.Mutex
	names map[string][]string
}

// of returns a partition's files. Until its partition is open, this life adds none.
func (l *leftovers) of(disk host.Disk, n record.Partition) []string {
	l.mu.Lock()
	names := l.names
	l.mu.Unlock()
	if names == nil && disk != nil {
		all, err := disk.List()
		if err != nil {
			return nil
		}
		names = map[string][]string{}
		for _, name := range all {
			if size := len(manifestName(0)); strings.HasPrefix(name, FilePrefix) && len(name) >= size {
				names[name[:size]] = append(names[name[:size]], name)
			}
		}
		l.mu.Lock()
		l.names = names
		l.mu.Unlock()
	}
	return names[manifestName(n)]
}

// Close makes a checkpoint of each partition that is open, and closes its files.
func (p *Picture) Close() {
	for n := range p.partitions {
		if part := p.partitions[n].Load(); part != nil && part.opened.Load() {
			part.close()
		}
	}
}

func (p *partition) close() {
	defer p.tending.take()()
	p.flushIfLarge()
	_ = p.checkpoint(true) // without one, the next start replays more
	for _, r := range p.saved.runs() {
		r.Close()
	}
}
