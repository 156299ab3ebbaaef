package timekeeper

import (
	"maps"
	"slices"
	"time"

	"example.org/entente/internal/model/record"
)

const (
	// tokenLead is the most by which a backed token is ahead of its store's time file.
	// A store that is shown its own, and whose file is further behind, has an old disk.
	tokenLead = 10 * time.Second
	// erasRecalled bounds the time file.
	erasRecalled = 256
)

// A Moment is a time that an era of this network had reached.
type Moment struct {
	Era record.Era
	MS  int64
}

func (m Moment) at() time.Duration { return time.Duration(m.MS) * time.Millisecond }

// Label returns the date by which the network knows the moment.
func (m Moment) Label() time.Time { return m.Era.Label(m.at()) }

// A Recall is what a store's disk says of a moment.
type Recall int

// A store that signed a backed token for the moment has an old disk if it says CutShort or Unknown.
const (
	Recalled Recall = iota // it got as far, or nearly
	TooEarly               // it knows only later eras, as a new disk does
	CutShort               // it knows the era, but not so far
	Unknown                // it does not know the era, though it knows an earlier one
)

// Recalls says whether this store got as far as a moment, in this life or an earlier one.
func (k *Keeper) Recalls(m Moment) Recall {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.noteFloor()
	switch floor, known := k.reached[m.Era]; {
	case known && m.at() <= floor+tokenLead:
		return Recalled
	case known:
		return CutShort
	case k.tooEarly(m.Era):
		return TooEarly
	}
	return Unknown
}

func (k *Keeper) tooEarly(era record.Era) bool { return len(k.reached) == 0 || era < k.firstRecalled() }

func (k *Keeper) firstRecalled() record.Era { return slices.Min(slices.Collect(maps.Keys(k.reached))) }

// noteFloor brings reached up to date. The caller holds k.mu.
func (k *Keeper) noteFloor() {
	if t := k.current; t != nil && t.hasFloor {
		k.noteReached(t.era.ID, t.floor)
	}
}

func (k *Keeper) noteReached(era record.Era, at time.Duration) {
	if floor, known := k.reached[era]; !known || floor < at {
		k.reached[era] = at
	}
	if len(k.reached) > erasRecalled {
		delete(k.reached, k.firstRecalled())
	}
}

// Reached returns how far this store got in each era that it recalls, earliest first.
func (k *Keeper) Reached() (moments []Moment) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.noteFloor()
	for _, era := range slices.Sorted(maps.Keys(k.reached)) {
		moments = append(moments, Moment{era, k.reached[era].Milliseconds()})
	}
	return moments
}

// Inherit has this store recall what another had Reached, once that one has handed over its reports.
// It takes no era before its own first, or a new disk would answer for tokens that it never knew.
func (k *Keeper) Inherit(moments []Moment) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, m := range moments {
		if !k.tooEarly(m.Era) {
			k.noteReached(m.Era, m.at())
		}
	}
	k.unsaved = true
	k.wantSave.send()
}

// backs reports whether the time file is near enough to a moment. The caller holds k.mu.
func (k *Keeper) backs(m Moment) bool {
	return k.onDisk.Era == m.Era && m.at() <= k.onDisk.At+tokenLead
}

// witness notes a backed token that this store does not recall.
func (k *Keeper) witness(signer string, m Moment) {
	if k.Recalls(m) == Recalled {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if m.Label().After(k.surprises[signer].Label()) {
		k.surprises[signer] = m
		k.surprised.Raise()
	}
}

// Surprises returns, by signer, the latest of the backed tokens that ReadToken has been given since the last call, and that this store does not recall.
func (k *Keeper) Surprises() map[string]Moment {
	k.mu.Lock()
	defer k.mu.Unlock()
	defer clear(k.surprises)
	return maps.Clone(k.surprises)
}

// Surprised returns a channel that is closed when there is next one.
func (k *Keeper) Surprised() <-chan struct{} { return k.surprised.Wait() }
