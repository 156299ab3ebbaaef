package verdict

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"example.org/entente/internal/model/record"
)

// sameStream takes claims of one witness and lineage. It keeps the repeats of different
// originals apart: a desk that passes on one caller's word has not taken back another's.
func sameStream(a, b *Claim) bool {
	return a.Place() == b.Place() && (a.Lineage != Repeat || a.Ref == b.Ref)
}

func sameSession(a, b *Claim) bool {
	return a.Teller.Session == b.Teller.Session && a.Place() == b.Place()
}

func sameSeq(a, b *Claim) bool { return a.Seq == b.Seq }

// byStream sorts the claims of one witness and lineage by stream and session, then from the highest sequence number down.
func (j *Judge) byStream(x, y int32) int {
	switch a, b := &j.claims[x], &j.claims[y]; {
	case a.Place() != b.Place():
		return cmp.Compare(a.Place(), b.Place())
	case a.Lineage == Repeat && a.Ref != b.Ref:
		return strings.Compare(a.Ref, b.Ref)
	case !sameSession(a, b):
		return cmp.Compare(a.Teller.Session, b.Teller.Session)
	default:
		return cmp.Compare(b.Seq, a.Seq)
	}
}

// takeLatest is steps 1 to 3, for the witnesses that have more than one claim.
// The process's own numbers only bring a witness's claims together: no result
// depends on which witness or session is taken first.
func (j *Judge) takeLatest() {
	for _, last := range j.crowd {
		if j.entries[last].followed {
			continue
		}
		j.own = j.own[:0]
		for i := last; i >= 0; i = j.entries[i].before - 1 {
			if j.claims[i].Marks == 0 && !j.entries[i].lapsed { // its origin has taken an entry of a row through these steps
				j.own = append(j.own, i)
			}
		}
		if j.claims[last].Lineage == Doubt {
			j.pruneDoubts(j.own)
			continue
		}
		slices.Reverse(j.own) // claims are mostly held in this order
		slices.SortFunc(j.own, j.byStream)
		for stream := range j.runs(j.own, sameStream) {
			if len(stream) > 1 {
				j.takeLatestOf(stream)
			}
		}
	}
}

func (j *Judge) takeLatestOf(stream []int32) {
	lineage, standing, left := j.claims[stream[0]].Lineage, j.now.standings[stream[0]], stream[:0]
	ordered := lineage != Bulletin && lineage != Unreadable && standing&isRevoked == 0
	j.told = j.told[:0]
	for session := range j.runs(stream, sameSession) {
		if len(session) > 1 {
			session = j.foldCopies(j.dropSuperseded(session))
		}
		if j.isOwnListing(session[0]) {
			for _, i := range session {
				j.inputs[i].Role = when(j.entries[i].lag > 0 && ordered, RoleReplaced)
			}
			continue
		}
		if j.told = append(j.told, session...); ordered && len(session) > 1 {
			session = j.latestOfSession(session)
		}
		left = append(left, session...)
	}
	if !ordered {
		return
	}
	// One that a higher number has replaced still proves that its witness spoke again. One that is outnumbered adds nothing to that.
	j.proofs = slices.DeleteFunc(append(j.proofs[:0], j.told...), func(i int32) bool { return j.entries[i].lag > 0 })
	switch left = j.replaceEarlier(left, j.proofs); lineage {
	case Ruling:
		j.keepRulings(standing)
	case FirstHand:
		j.reviewReplaced()
		j.keepRestated(left)
		j.widenRenumbered(left)
	}
}

// foldCopies is step 2, for one session sorted by sequence number.
func (j *Judge) foldCopies(session []int32) []int32 {
	for run := range j.runs(session, sameSeq) {
		if len(run) == 1 {
			continue
		}
		j.copies = j.copies[:0]
		retries := j.SameID != nil && !slices.ContainsFunc(run[1:], func(i int32) bool { return !j.SameID(int(run[0]), int(i)) })
		for _, i := range run {
			one := identified{claim: i}
			if !retries {
				one.id = j.idOf(int(i))
			}
			j.copies, j.inputs[i].Role = append(j.copies, one), RoleCopy
		}
		slices.SortFunc(j.copies, func(x, y identified) int {
			if c := bytes.Compare(x.id[:], y.id[:]); c != 0 {
				return c
			}
			a, b := &j.claims[x.claim], &j.claims[y.claim]
			return cmp.Or(record.CompareCopies(a.Stamp, a.Teller, b.Stamp, b.Teller), count(b.backdated())-count(a.backdated()))
		})
		twin := when(j.copies[0].id != j.copies[len(run)-1].id, Twin)
		for same := range runsOf(j.copies, func(a, b identified) bool { return a.id == b.id }) {
			kept := j.chooseCopy(same)
			j.inputs[kept].Role, j.inputs[kept].Flags, j.entries[kept].toNarrowest = undecided, twin, when(!j.entries[kept].widened, same[0].claim-kept)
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
		j.inputs[i].Role = when(j.entries[i].lag > 0, RoleReplaced)
	}
	session = j.open(session)
	session = j.replaceEarlier(session, session)
	for _, i := range session {
		if seq := j.claims[i].Seq; seq < j.claims[session[0]].Seq {
			j.inputs[i].Role = RoleReplaced
		} else if seq < highest {
			j.inputs[i].Flags |= Renumbered
		}
	}
	return j.open(session)
}

// replaceEarlier drops the claims of a list that a set is provably later than.
func (j *Judge) replaceEarlier(list, set []int32) []int32 {
	if len(list) == 1 {
		return list
	}
	later, left := j.horizonOf(set), list[:0]
	for _, i := range list {
		if later.lead(&j.eras, &j.entries[i].span) > 0 {
			j.inputs[i].Role = RoleReplaced
		} else {
			left = append(left, i)
		}
	}
	if len(left) == 0 { // see keepOrAll
		left = list
	}
	giveRole(j.inputs, left, undecided)
	return left
}

// horizonOf returns the horizon of some entries' exact stamps. It lasts until the next call.
func (f *fact) horizonOf(list []int32) *horizon {
	f.later.reset()
	for _, i := range list {
		f.later.add(f.entries[i].era, f.entries[i].earliest)
	}
	return &f.later
}

// keepRestated is step 3.5: a replaced report stands again if its witness still
// says the same, but less surely or with a looser stamp.
func (j *Judge) keepRestated(left []int32) {
	doubtful := j.told[:0]
	for _, i := range j.told {
		if j.inputs[i].Role == RoleReplaced && j.entries[i].lag < outdone && j.claims[i].Value.Kind != record.Withdrawn && (len(left) > 1 || j.addsTo(left[0], i)) {
			doubtful = append(doubtful, i)
		}
	}
	if len(doubtful) == 0 {
		return
	}
	values := j.now.values
	for _, i := range left {
		j.now.readValue(i)
	}
	slices.SortFunc(left, func(x, y int32) int {
		a, b := &j.claims[x], &j.claims[y]
		return cmp.Or(values[x].Compare(&values[y]), cmp.Compare(b.confidence(), a.confidence()), cmp.Compare(b.Stamp.Era, a.Stamp.Era),
			cmp.Compare(b.Stamp.Start(), a.Stamp.Start()), cmp.Compare(b.Stamp.Latest, a.Stamp.Latest),
			strings.Compare(b.Teller.JoinedBoot, a.Teller.JoinedBoot))
	})
	for _, i := range doubtful {
		j.now.readValue(i)
		if at, same := slices.BinarySearchFunc(left, i, func(y, x int32) int { return values[y].Compare(&values[x]) }); same && j.addsTo(left[at], i) {
			j.inputs[i].Role = undecided
		}
	}
}

// addsTo reports whether a replaced report, if it has the value of one that is left, is surer or has a better stamp.
func (j *Judge) addsTo(left, replaced int32) bool {
	return j.entries[left].confidence < j.entries[replaced].confidence || !j.asLate(left, replaced)
}

// asLate reports whether one claim's stamp leaves another's nothing to add.
func (j *Judge) asLate(later, earlier int32) bool {
	y, x := &j.entries[later], &j.entries[earlier]
	return y.era == x.era && y.earliest >= x.earliest && y.latest >= x.latest || j.eras.lead(&y.span, &x.span) > 0
}

// keepRulings is step 3.6: a replaced ruling goes on to step 9, unless one in
// format 1 has ended it by its number alone.
func (j *Judge) keepRulings(s standing) {
	for session := range j.runs(j.told, sameSession) {
		var endedBelow uint64
		for _, i := range session {
			c := &j.claims[i]
			j.entries[i].replaced = j.inputs[i].Role == RoleReplaced
			j.inputs[i].Role = when(c.Seq < endedBelow && j.entries[i].replaced, RoleReplaced)
			if _, timed := record.Lasts(c.Ref); !timed && s&isOverdrawn == 0 && (c.Teller.Boot == record.RulingBoot || c.Value.Kind == record.Withdrawn) {
				endedBelow = max(endedBelow, c.Seq)
			}
		}
	}
}

// open drops from a list, in place and in order, the claims that have been given a role.
func (j *Judge) open(list []int32) []int32 {
	kept := 0
	for _, i := range list {
		list[kept], kept = i, kept+count(j.inputs[i].Role == undecided)
	}
	return list[:kept]
}

func giveRole(inputs []Input, list []int32, role Role) {
	for _, i := range list {
		inputs[i].Role = role
	}
}
