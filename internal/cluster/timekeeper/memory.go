package timekeeper

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"time"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/model/quota"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
)

// FileName is the keeper's one file: a memory in CBOR, then its CRC-32. No clock
// outlives its process, so the file holds only what stays true for ever.
const FileName = "time"

// format is the version of the file, of statements and of signed readings.
const format = 1

const (
	// saveGap is the least time between saves in one era. After a power cut, the old era's
	// last reports, this many, are not provably earlier than the new era's first.
	saveGap = time.Second
	// idleSaveGap is how far an era may run on unsaved while nothing is stamped. With a poll's period it is within tokenLead.
	idleSaveGap = 4 * time.Second
)

type memory struct {
	Format int
	Era    *era
	Floor  *time.Duration
	Claims map[string]map[record.Era]int32
	// Lived and Born are the past by which a store knows its own tokens.
	Lived Lived  `cbor:",omitempty"`
	Born  Moment `cbor:",omitzero"`
	// Reached is what release 0.3.0 kept in their place: the floors of the last eras.
	Reached map[record.Era]time.Duration `cbor:",omitempty"`
	// Renewed is how many of each origin's Claims are no longer charged to its account.
	Renewed map[string]quota.Renewal `cbor:",omitempty"`
	Anchors []anchor                 `cbor:",omitempty"`
	Wall    wallWatch                `cbor:",omitzero"`
}

func withChecksum(b []byte) []byte { return binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b)) }

func (k *Keeper) recall() error {
	b, err := host.ReadFile(k.c.Disk, FileName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	n := len(b) - crc32.Size
	if n < 0 || crc32.ChecksumIEEE(b[:n]) != binary.BigEndian.Uint32(b[n:]) {
		k.c.Log.Warn("the time file is damaged; the other stores hold what it held")
		return nil
	}
	var m memory
	if err := wire.Unmarshal(b[:n], &m); m.Format != format {
		return fmt.Errorf("it has format %d, and this program reads %d", m.Format, format)
	} else if err != nil {
		return err
	}
	if m.Claims != nil {
		k.claims = m.Claims
	}
	k.past.lived.Add(m.Lived)
	for era, floor := range m.Reached {
		k.past.lived.Add(Lived{era: {stretchOf(0, floor)}})
	}
	if m.Lived == nil && m.Era != nil && m.Floor != nil {
		k.past.lived.Add(Lived{m.Era.ID: {stretchOf(0, *m.Floor)}})
	}
	if k.past.born = m.Born; m.Lived == nil && len(k.past.lived) > 0 {
		k.past.born.Era = k.past.lived.firstEra()
	}
	maps.Copy(k.renewed, m.Renewed)
	k.anchors, k.wall = m.Anchors, m.Wall
	if m.Era != nil {
		k.current = k.trackOf(*m.Era)
		if m.Floor != nil {
			k.current.raiseFloor(*m.Floor)
			k.recalled = append(k.recalled, mark{m.Era.ID, *m.Floor})
		}
		k.recalled = append(k.recalled, m.Era.After...)
	}
	return nil
}

// saveAtOnce is for the start of an era. No tokenLead reaches into it from the last, so until the
// file has it, another store's tokens would show this disk to be old. The caller holds k.mu.
func (k *Keeper) saveAtOnce() {
	k.unsaved = true
	k.wantSave.send()
	k.hurrySave.send()
}

// remember saves in the background, so that a slow or full disk delays no stamp.
func (k *Keeper) remember(ctx context.Context) {
	var saved time.Duration
	for running := true; running; {
		running = await(ctx, 0, k.wantSave, k.tended.Wait())
		k.mu.Lock()
		k.noteFloor()
		m, floor := memory{Format: format, Claims: k.claims, Lived: k.past.lived, Born: k.past.born, Renewed: k.renewed, Anchors: k.anchors, Wall: k.wall}, saved
		if t := k.current; t != nil {
			m.Era = new(t.era)
			if t.hasFloor {
				floor = t.floor
				m.Floor = &floor
			}
		}
		var b []byte
		if k.unsaved || floor-saved > idleSaveGap || !running && floor != saved {
			b, k.unsaved = wire.MustMarshal(m), false
		}
		k.mu.Unlock()
		if b == nil {
			continue
		}
		gap := saveGap
		err := host.WriteFile(k.c.Disk, FileName, withChecksum(b))
		k.mu.Lock()
		if err != nil {
			k.c.Log.Warn("save the time file", "error", err)
			k.unsaved, gap = true, 10*saveGap
		} else if m.Floor != nil {
			k.onDisk = mark{m.Era.ID, floor}
		}
		k.mu.Unlock()
		saved = floor
		await(ctx, gap, k.hurrySave, nil)
	}
}
