package verdict

import (
	"bytes"
	"cmp"
	"slices"

	"entente/internal/record"
)

func sameStream(a, b *Claim) bool {
	return a.Teller.Witness == b.Teller.Witness && a.Lineage == b.Lineage
}
func sameSession(a, b *Claim) bool { return a.Teller.Session == b.Teller.Session }
func sameSeq(a, b *Claim) bool     { return a.Seq == b.Seq }

// takeLatest is steps 1 to 3, for the sources that have more than one claim.
// The process's own numbers only bring a source's claims together: no result
// depends on which source or session is taken first.
func (j *Judge) takeLatest() {
	slices.SortFunc(j.crowd, j.byStream)
	var stream, session []int32
	for rest := j.crowd; len(rest) > 0; {
		if stream, rest = j.cut(rest, sameStream); len(stream) == 1 {
			continue
		}
		lineage, left, sure := j.claims[stream[0]].Lineage, stream[:0], len(j.doubted)
		ordered := lineage != Bulletin && lineage != Unreadable
		j.told.reset()
		for more := stream; len(more) > 0; {
			if session, more = j.cut(more, sameSession); len(session) > 1 {
				session = j.foldCopies(j.dropSuperseded(session))
			}
			if ordered {
				j.doubt(session)
			}
			if ordered && len(session) > 1 {
				session = j.latestOfSession(session)
			}
			left = append(left, session...)
		}
		if ordered {
			j.share(j.replaceEarlier(left))
			j.flagDoubted(sure)
		}
	}
}

// byStream sorts by source, lineage and session, then from the highest sequence number down.
func (j *Judge) byStream(x, y int32) int {
	a, b := &j.claims[x], &j.claims[y]
	switch {
	case a.Teller.Witness != b.Teller.Witness:
		return cmp.Compare(a.Teller.Witness, b.Teller.Witness)
	case a.Lineage != b.Lineage:
		return cmp.Compare(a.Lineage, b.Lineage)
	case !sameSession(a, b):
		return cmp.Compare(a.Teller.Session, b.Teller.Session)
	default:
		return cmp.Compare(b.Seq, a.Seq)
	}
}

// dropSuperseded is step 1: Supersedes, without trying every pair.
func (j *Judge) dropSuperseded(session []int32) []int32 {
	if j.claims[session[0]].Lineage == Bulletin {
		return j.dropLaterTellings(session)
	}
	j.higher, j.started = j.higher[:0], j.started[:0]
	anyUnbounded := slices.ContainsFunc(session, func(i int32) bool { return j.claims[i].Stamp.Earliest == record.NoEarliest })
	var run []int32
	for rest := session; len(rest) > 0; {
		run, rest = j.cut(rest, sameSeq)
		for _, i := range run {
			c := &j.claims[i]
			reading, found := j.higher.newestReading(c.Stamp.Era, c.Stamp.Earliest)
			if j.notes[i].outnumbered = found; c.Stamp.Earliest == record.NoEarliest {
				reading, found = j.started.newestReading(c.Stamp.Era, c.start())
			}
			if found && reading >= c.Reading {
				j.inputs[i].Role = RoleSuperseded
			}
		}
		for _, i := range run {
			c := &j.claims[i]
			if j.higher.add(stair{c.Stamp.Era, c.Stamp.Earliest, c.Reading}); anyUnbounded {
				j.started.add(stair{c.Stamp.Era, c.start(), c.Reading})
			}
		}
	}
	return j.open(session)
}

// foldCopies is step 2, for one session sorted by sequence number.
func (j *Judge) foldCopies(session []int32) []int32 {
	var run []int32
	for rest := session; len(rest) > 0; {
		if run, rest = j.cut(rest, sameSeq); len(run) == 1 {
			continue
		}
		j.copies = j.copies[:0]
		for _, i := range run {
			j.copies = append(j.copies, identified{j.idOf(int(i)), i})
		}
		slices.SortFunc(j.copies, func(x, y identified) int {
			if c := bytes.Compare(x.id[:], y.id[:]); c != 0 {
				return c
			}
			a, b := &j.claims[x.claim], &j.claims[y.claim]
			return record.CompareCopies(a.Stamp, a.Teller, b.Stamp, b.Teller)
		})
		twins := j.copies[0].id != j.copies[len(run)-1].id
		var kept, narrowest int32
		for k, c := range j.copies {
			switch {
			case k == 0 || c.id != j.copies[k-1].id:
				kept, narrowest = c.claim, c.claim
			case j.notes[kept].outnumbered && !j.notes[c.claim].outnumbered:
				// Had its reading and arrival been earlier, the other would have been superseded.
				j.inputs[kept].Role, j.inputs[kept].Flags = RoleCopy, 0
				kept, j.notes[c.claim].toNarrowest = c.claim, narrowest-c.claim
			default:
				j.inputs[c.claim].Role = RoleCopy
			}
			if twins {
				j.inputs[kept].Flags |= Twin
			}
		}
	}
	return j.open(session)
}

type identified struct {
	id    record.ID
	claim int32
}

// latestOfSession is steps 3.1 and 3.2. Time goes first: by sequence number
// first, a device that restarted its numbering would never be heard again.
func (j *Judge) latestOfSession(session []int32) []int32 {
	highest := j.claims[session[0]].Seq
	for _, i := range session {
		if j.notes[i].outnumbered {
			j.inputs[i].Role = RoleReplaced
		}
	}
	latest, older := j.cut(j.replaceEarlier(j.open(session)), sameSeq)
	j.giveRole(older, RoleReplaced)
	for _, i := range latest {
		if j.claims[i].Seq < highest {
			j.inputs[i].Flags |= Renumbered
		}
	}
	return latest
}

// replaceEarlier drops the claims that the list as a whole is provably later than.
func (j *Judge) replaceEarlier(list []int32) []int32 {
	if len(list) == 1 {
		return list
	}
	later := j.horizonOf(list)
	for _, i := range list {
		if later.lead(&j.eras, &j.notes[i]) > 0 {
			j.inputs[i].Role = RoleReplaced
		}
	}
	return j.openOrAll(list)
}

// openOrAll is open, except that it takes the roles back if no claim would be
// left. Only crossings that contradict each other make every claim the earlier.
func (j *Judge) openOrAll(list []int32) []int32 {
	if kept := j.open(list); len(kept) > 0 {
		return kept
	}
	j.giveRole(list, undecided)
	return list
}

// share notes claims that must divide one source's weight, if several are counted.
func (j *Judge) share(list []int32) {
	if len(list) > 1 {
		j.shared = append(j.shared, list)
	}
}
