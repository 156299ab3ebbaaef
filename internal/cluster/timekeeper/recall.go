package timekeeper

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.org/entente/internal/model/record"
)

// tokenLead is the most by which a backed token is ahead of its store's time file.
// A store that is shown its own, and whose file is further behind, has an old disk.
const tokenLead = 10 * time.Second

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
	Recalled Recall = iota // it was running then, or nearly, or has inherited the moment
	TooEarly               // the disk is newer
	CutShort               // it knows the era, but not that part
	Unknown                // it does not know the era, though it knows an earlier one
)

// A past is what one disk recalls of the time.
type past struct {
	lived Lived
	born  Moment // its first, of those that it did not inherit

	last    mark      // the floor that this life last noted
	lastSet time.Time // and when
}

// Recalls says whether this store was running at a moment, in this life or an earlier one.
func (k *Keeper) Recalls(m Moment) Recall {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.noteFloor()
	switch born := k.past.born; {
	case k.past.lived.covers(m):
		return Recalled
	case born.Era == 0 || cmp.Or(cmp.Compare(m.Era, born.Era), cmp.Compare(m.MS, born.MS)) < 0:
		return TooEarly
	case len(k.past.lived[m.Era]) > 0:
		return CutShort
	}
	return Unknown
}

// noteFloor brings the past up to date. It leaves a gap where the store was down, paused or cut off. The caller holds k.mu.
func (k *Keeper) noteFloor() {
	t, p := k.current, &k.past
	if t == nil || !t.heard || p.last == (mark{t.era.ID, t.floor}) {
		return
	}
	from := t.floor - record.Tick // a token is rounded down
	if p.last.Era == t.era.ID && time.Since(p.lastSet) < 2*tokenLead {
		from = min(from, p.last.At)
	} else if from < tokenLead && len(p.lived[t.era.ID]) == 0 {
		from = 0
	}
	p.last, p.lastSet = mark{t.era.ID, t.floor}, time.Now()
	p.lived.Add(Lived{t.era.ID: {stretchOf(from, t.floor)}})
	if p.born.Era == 0 {
		p.born = Moment{t.era.ID, from.Milliseconds()}
	}
}

// Lived returns the stretches that this store recalls.
func (k *Keeper) Lived() Lived {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.noteFloor()
	return maps.Clone(k.past.lived)
}

// Inherit has this store recall what others have Lived, once it has their reports.
func (k *Keeper) Inherit(theirs Lived) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.noteFloor(); !k.past.lived.Covers(theirs) {
		k.past.lived.Add(theirs)
		k.unsaved = true
		k.wantSave.send()
	}
}

// backs reports whether the time file is near enough to a moment. The caller holds k.mu.
func (k *Keeper) backs(m Moment) bool {
	return k.onDisk.Era == m.Era && m.at() <= k.onDisk.At+tokenLead && k.past.lived.covers(m)
}

// A Backer is the machine that signed a backed token.
type Backer struct {
	Store string
	Left  bool // the store has since moved to another
}

// witness notes a backed token that a device has shown. Only its signer can say whether its disk is old.
func (k *Keeper) witness(by Backer, m Moment) {
	const most = 1024 // of one backer, between two calls of Shown
	k.mu.Lock()
	defer k.mu.Unlock()
	if by.Store == k.c.Identity.Node && k.past.lived.covers(m) {
		return
	}
	if k.shown[by] == nil {
		k.shown[by] = map[Moment]bool{}
	}
	if len(k.shown[by]) < most {
		k.shown[by][m] = true
	}
}

// Shown returns the moments of the backed tokens that ReadToken has been given, and that it has not returned before. It
// does so for each backer of one that this store does not recall, and for a few others, so that many stores cost no more.
func (k *Keeper) Shown() map[Backer][]Moment {
	const few = 3
	k.mu.Lock()
	defer k.mu.Unlock()
	k.noteFloor()
	some := map[Backer][]Moment{}
	for by, set := range k.shown {
		moments := slices.Collect(maps.Keys(set))
		if len(some) < few || slices.ContainsFunc(moments, func(m Moment) bool { return !k.past.lived.covers(m) }) {
			some[by] = moments
			delete(k.shown, by)
		}
	}
	return some
}
