package memdisk

import (
	"maps"
	"slices"
	"strings"
	"time"
)

func (d *Disk) change(f func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	f()
	d.resumed.Raise()
}

// Unmount ends the process. What it had not synced stays readable, and at risk.
func (d *Disk) Unmount() { d.change(func() { d.life, d.paused = d.life+1, false }) }

// Pause holds every sync, or lets them go.
func (d *Disk) Pause(paused bool) { d.change(func() { d.paused = paused }) }

// PauseReads holds every read, or lets them go.
func (d *Disk) PauseReads(paused bool) { d.change(func() { d.unreadable = paused }) }

// FailReads makes the reads fail that bad accepts, by the name under which the file was opened. With nil, none does.
func (d *Disk) FailReads(bad func(name string, from, to int64) bool) {
	d.change(func() { d.badReads = bad })
}

// FailReadsInThisLife is FailReads, until the process ends.
func (d *Disk) FailReadsInThisLife(bad func(name string, from, to int64) bool) {
	d.change(func() {
		life := d.life
		d.badReads = func(name string, from, to int64) bool { return d.life == life && bad(name, from, to) }
	})
}

// Ending is for FailReads. It accepts every read of the files whose names have a suffix.
func Ending(suffix string) func(name string, from, to int64) bool {
	return func(name string, _, _ int64) bool { return strings.HasSuffix(name, suffix) }
}

// FailSyncs makes the syncs of files fail as Linux's do: what they were to write stays
// readable, but no later sync writes it, or says so.
func (d *Disk) FailSyncs(failing bool) { d.change(func() { d.failing = failing }) }

// Syncing returns a channel that is closed when the next sync begins.
func (d *Disk) Syncing() <-chan struct{} { return d.syncing.Wait() }

// SetSyncTime changes the time that New was given.
func (d *Disk) SetSyncTime(syncTime time.Duration) { d.change(func() { d.syncTime = syncTime }) }

// SetRoom lets files grow by only so many bytes more. A negative number lifts the limit.
func (d *Disk) SetRoom(bytes int64) { d.change(func() { d.room = bytes }) }

// CutPower ends the process. Of the unsynced changes of names, only the first
// few survive. Of each file's unsynced writes any may, and any of those may be torn.
func (d *Disk) CutPower() {
	d.Unmount()
	d.change(func() {
		for _, change := range d.unsynced[:d.random.IntN(len(d.unsynced)+1)] {
			change(d.durable)
		}
		after := Image{}
		for _, name := range slices.Sorted(maps.Keys(d.durable)) {
			n := d.durable[name]
			survival := []float64{0, 0.5, 1}[d.random.IntN(3)]
			for i, w := range n.unsynced {
				if d.random.Float64() >= survival {
					continue
				}
				if w.bytes != nil && (i == len(n.unsynced)-1 || d.random.IntN(4) == 0) {
					w.bytes = w.bytes[:d.random.IntN(len(w.bytes)+1)]
				}
				n.durable = w.onto(n.durable)
			}
			after[name] = n.durable
		}
		d.load(after)
	})
}

// An Image is a copy of every file.
type Image map[string][]byte

// Copy returns the files as they are at this instant.
func (d *Disk) Copy() Image {
	image := Image{}
	d.change(func() {
		for name, n := range d.names {
			image[name] = slices.Clone(n.bytes)
		}
	})
	return image
}

// Restore ends the process and puts an image in place of every file. A nil image wipes the disk.
func (d *Disk) Restore(image Image) {
	d.Unmount()
	d.change(func() { d.load(image) })
}

func (d *Disk) load(image Image) {
	d.names, d.unsynced = map[string]*inode{}, nil
	for name, b := range image {
		d.names[name] = &inode{bytes: slices.Clone(b), durable: slices.Clone(b)}
	}
	d.durable = maps.Clone(d.names)
}

// damage picks a file that is not empty and a place in it, and returns the file's name.
func (d *Disk) damage(among func(name string) bool, harm func(name string, n *inode, at int)) (name string) {
	d.change(func() {
		names := slices.DeleteFunc(slices.Sorted(maps.Keys(d.names)), func(name string) bool {
			return len(d.names[name].bytes) == 0 || !among(name)
		})
		if len(names) > 0 {
			name = names[d.random.IntN(len(names))]
			harm(name, d.names[name], d.random.IntN(len(d.names[name].bytes)))
		}
	})
	return name
}

// Spare keeps FlipBit, Truncate and Delete from the files whose names have a prefix, which would crowd out the rest.
func (d *Disk) Spare(prefix string) { d.change(func() { d.spared = prefix }) }

func (d *Disk) unspared(name string) bool {
	return d.spared == "" || !strings.HasPrefix(name, d.spared)
}

// FlipBit flips one bit of some file, whose name it returns.
func (d *Disk) FlipBit() string { return d.damage(d.unspared, d.flipBit) }

// Truncate cuts the end off some file, whose name it returns.
func (d *Disk) Truncate() string { return d.damage(d.unspared, truncate) }

// Delete removes some file, whose name it returns.
func (d *Disk) Delete() string { return d.damage(d.unspared, d.remove) }

// Spoil does one of those to some file whose name has a prefix, or leaves zeros
// where its end was, as if it had been half written. It returns the name.
func (d *Disk) Spoil(prefix string) string {
	harms := []func(string, *inode, int){d.flipBit, truncate, d.remove, zeroEnd}
	among := func(name string) bool { return strings.HasPrefix(name, prefix) }
	return d.damage(among, func(name string, n *inode, at int) { harms[d.random.IntN(len(harms))](name, n, at) })
}

func (d *Disk) flipBit(_ string, n *inode, at int) {
	bit := byte(1) << d.random.IntN(8)
	if n.bytes[at] ^= bit; at < len(n.durable) {
		n.durable[at] ^= bit
	}
}

func truncate(_ string, n *inode, at int) {
	n.bytes, n.durable = n.bytes[:at], n.durable[:min(at, len(n.durable))]
}

func zeroEnd(_ string, n *inode, at int) {
	clear(n.bytes[at:])
	clear(n.durable[min(at, len(n.durable)):])
}

func (d *Disk) remove(name string, _ *inode, _ int) {
	delete(d.names, name)
	delete(d.durable, name)
}
