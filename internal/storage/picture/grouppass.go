package picture

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/storage/run"
)

// An Order asks for one pass over a partition's groups.
type Order struct {
	Generation uint64
	// For Claims, the things that are their own hosts are judged. For HostRows, the others take their rows or are judged. That comes second.
	Cargo Cargo
	// Again takes only the things that lacked a guest, so that passes end though writes do not.
	Again bool
	// AtLeisure lets things change their hosts, which has them judged several times over.
	AtLeisure bool
	Twins     Twins
	// Near, if it is set, reports whether another partition of the picture is as new as the read requires.
	Near func(record.Partition) bool
	// Unreachable, if it is set, reports whether an id's rows may be older than the claims here.
	Unreachable func(host string) bool
}

// Needs are what a pass leaves its caller to do.
type Needs struct {
	Lacking  [Cargoes][]string // ids to fetch before the next, perhaps more than once each
	NewHosts bool              // some things have other hosts, whose rows a later pass may give them
	Dropped  [Cargoes][]string // ids whose copies the partition no longer keeps
}

// moves reports whether the pass is to give some things other hosts.
func (o *Order) moves(g *groupRollup) bool { return o.AtLeisure && !o.Again && g.Misplaced > 0 }

var errHostUnreachable = errors.New("a linked thing has changed, and the partition that judges it is out of reach")

// A groupPass goes once through the grouped things that are due, and amends their rows.
type groupPass struct {
	Order
	*amender
	needs      Needs
	read       *Partition
	shift      shift
	guests     guestFinder
	evaluator  *groupEvaluator
	own        PackedBatch // of the thing in hand
	judged     int64
	wasInPlace bool         // some id of the group in hand has been read so
	isAhead    bool         // of a round
	lenders    *lenders     // or nil
	rows       []amendedRow // room for theirs

	wants           [Cargoes][]want // that have changed
	waiting, lodged []byte          // lists of things
	again           []byte          // that the next round must visit
	wanted, lodgers []byte          // of the thing in hand
}

// JudgeGroups makes a pass under the policy of the read. The partition's guests must be up to date with that read.
func (p *Partition) JudgeGroups(o Order) (Needs, error) { return p.judgeGroups(&groupPass{Order: o}) }

func (p *Partition) judgeGroups(pass *groupPass) (Needs, error) {
	o, e := &pass.Order, p.edition()
	p.open()
	p.mu.Lock()
	groups := p.verdictSet.Groups
	p.mu.Unlock()
	switch agenda := &groups.Agendas[o.Cargo]; {
	case p.Generation() != o.Generation:
		return Needs{}, errReset
	case len(agenda.Waiting) == 0 && agenda.under(e.fingerprint) && (o.Again || len(agenda.Due) == 0 && agenda.Unheard == 0 && o.Unreachable == nil && !o.moves(&groups)):
		return Needs{}, nil
	}
	err := p.amending(o.Generation, func(w *amender) error {
		if pass.read, pass.amender, pass.guests.runs = p, w, w.guests; pass.isAhead {
			if err := pass.goAhead(e); err != nil {
				return err
			}
		}
		pass.evaluator = newGroupEvaluator(e.policy, o.Twins, pass.claimsOf)
		pass.evaluator.inPlace = pass.readInPlace
		defer pass.evaluator.close()
		return pass.run(e)
	})
	if p.picture.judged.Add(pass.judged); err != nil {
		pass.needs.Dropped = [Cargoes][]string{} // it has changed nothing
	}
	return pass.needs, err
}

func (g *groupPass) run(e *edition) error {
	agenda := &g.Groups.Agendas[g.Cargo]
	if g.Cargo == HostRows && !g.Groups.Agendas[Claims].under(e.fingerprint) {
		return errGroupsLost
	}
	things, forced, err := g.takeAgenda(agenda, e)
	if !g.isAhead && !g.shift.all { // or else each id would be judged alone first, for its maps
		g.evaluator.limits = &g.read.picture.Limits
	}
	if err == nil && len(things) > 0 {
		err = g.visitAll(things, forced)
	}
	for cargo, wants := range g.wants {
		if guests := sweeps(g.guests.runs[cargo]); len(wants) > 0 {
			g.needs.Dropped[cargo] = putWants(g.guestWriter(Cargo(cargo)), guests, wants)
			err = cmp.Or(err, guests.Close())
		}
	}
	agenda.Mixed = len(g.waiting) > 0 && !agenda.under(e.fingerprint)
	agenda.Fingerprint, agenda.Waiting = e.fingerprint, idSet{}.with(g.waiting)
	g.Groups.Agendas[HostRows].Due = g.Groups.Agendas[HostRows].Due.with(g.lodged)
	g.Groups.Agendas[Claims].Due = g.Groups.Agendas[Claims].Due.with(g.again)
	return cmp.Or(err, g.guests.err, g.evaluator.Err())
}

// takeAgenda returns the things to visit, and those of them that must be judged even if their claims are the same. Both are in order.
func (g *groupPass) takeAgenda(agenda *agenda, e *edition) (things, forced []string, err error) {
	g.shift = shiftBetween(agenda.Fingerprint, e.fingerprint)
	if g.shift.all = g.shift.all || g.shift.skews; !g.shift.all && g.shift.readsClaims() {
		var reached bool
		if reached, err = g.read.reachedBy(&g.shift); !reached && !g.Groups.Thinned {
			g.shift.sources, g.shift.eras = nil, nil
		}
	}
	due := agenda.Waiting
	if !g.Again {
		if due, agenda.Due = slices.Concat(due, agenda.Due), nil; !g.isAhead {
			agenda.Unheard = 0
		}
	}
	if s, moves := &g.shift, g.moves(&g.Groups); moves || (s.all || s.crossings || s.readsClaims()) && (g.Cargo == Claims || g.Groups.Apart > 0) || g.Unreachable != nil {
		memos := sweeps(withMemos(g.from.verdictRuns, g.Groups.Some))
		due = due.with(appendMemoed(nil, memos, func(m *storedMemo) bool {
			if m.lodges {
				return g.Unreachable != nil && g.Unreachable(m.host())
			}
			return m.hosted == (g.Cargo == HostRows) && (s.all || s.readsClaims() || s.crossings && m.spansEras || moves && m.misplaced)
		}))
		err = cmp.Or(err, memos.Close())
	}
	return due.sorted(), agenda.Waiting.sorted(), err
}

// reachedBy reports whether the partition, or any guest, may have a claim of a source or era that has shifted.
func (p *partition) reachedBy(s *shift) (reached bool, err error) {
	p.mu.Lock()
	runs := hold(append(runsOf(p.allLayers()), p.guests[Claims]...))
	recent := p.recentWhere((*run.Table).Rows, func(*run.Row) bool { return true })
	p.mu.Unlock()
	defer release(runs)
	for i := 0; i < len(runs) && !reached && err == nil; i++ {
		reached, err = s.reaches(&layer{Run: runs[i]})
	}
	return reached || slices.ContainsFunc(recent, func(row run.Row) bool { return s.touches(row.Claims, row.Sightings) }), err
}

func (g *groupPass) visitAll(things, forced []string) error {
	const bytesWorthASeek = 8 << 10
	size := 0
	for _, r := range g.guests.runs[g.Cargo] {
		size += r.Size()
	}
	if len(things)*bytesWorthASeek > size {
		g.guests.loadAll(g.Cargo, len(things))
	}
	return g.read.walkThings(things, func(w *thingWalk) (bool, error) {
		if w.generation != g.Generation {
			return false, errReset
		}
		if g.own.reset(); g.guests.trim() {
			clear(g.evaluator.hubs)
		}
		g.evaluator.Reset()
		isForced := len(forced) > 0 && forced[0] == w.thing
		if g.Overlaid = g.Overlaid || len(w.overlays) > 0; isForced {
			forced = forced[1:]
		}
		err := g.visit(w, isForced)
		return true, cmp.Or(w.failure(), err, g.evaluator.failure)
	})
}

// visit gives the thing in hand its rows, or leaves it for a later pass.
func (g *groupPass) visit(w *thingWalk, forced bool) error {
	was := g.memoOf(w.thing)
	if g.wanted = g.wanted[:0]; was.lodges && g.Cargo == HostRows && g.Unreachable == nil { // it needs none of its own claims
		if done, err := g.lodge(&Packed{Thing: w.thing}, was, strings.Clone(was.host())); done {
			return err
		}
		g.wanted = g.wanted[:0]
	}
	m := new(g.own.takeClaims(w))
	g.Groups.noteUnlinked(m)
	host := g.hostFor(m, was)
	if host != "" && g.Cargo == Claims {
		g.leaveToHost(m.Thing, was, host)
		return nil
	}
	if host != "" {
		if done, err := g.lodge(m, was, host); done {
			return err
		}
	}
	basis, twinned := g.basisOf(m, was.wants)
	if forced = forced || was.misplaced && g.AtLeisure; !forced && was.basis == basis && !was.lodges && was.hosted == (host != "") && was.wants.begins(g.wanted) && !g.isShifted(m, was) {
		return nil
	}
	if !was.judged && !forced && g.awaitsNamed(m, was) || host == "" && g.lenders != nil && g.borrow(m.Thing, was, basis) {
		return nil
	}
	g.wasInPlace = false
	amendments, spansEras := g.evaluator.judge(m)
	var kept ledger
	if amendments != nil {
		kept = g.follow(m, host)
	}
	for _, id := range g.evaluator.reach[1:] {
		g.want(Claims, id)
	}
	if amendments == nil {
		g.wait(m.Thing, was)
		return nil
	}
	kept.spansEras, kept.twinned, kept.wants, kept.basis = spansEras, twinned, asText(g.wanted), basis
	if g.wasInPlace { // which may be newer or older than its guest says
		g.again = appendText(g.again, m.Thing)
	}
	if kept.wants != was.wants || g.wasInPlace {
		kept.basis, kept.twinned = g.basisOf(m, kept.wants)
	}
	g.judged += int64(len(amendments[0].rows))
	g.finish(m.Thing, amendments, was, kept)
	return nil
}

// leaveToHost has a thing wait for the second pass, unless it has that host's rows already.
func (g *groupPass) leaveToHost(thing string, was storedMemo, host string) {
	if was.lodges && was.host() == host {
		return
	}
	if g.lodged = appendText(g.lodged, thing); was.lodges || was.judged && !was.hosted || !was.held {
		now := was
		now.ledger = ledger{hosted: true, twinned: was.twinned, wants: was.wants} // it must no longer answer for any lodger
		g.amendMemo(thing, was, now)
	}
}

// host returns that of a thing that lodges, which is the first that it wants.
func (l *ledger) host() string {
	wants := l.wants
	wants.number()
	return wants.text()
}

// finish writes the one of a group's amendments that is a thing's own. A host keeps the others for their ids.
func (g *groupPass) finish(thing string, amendments []Amendment, was storedMemo, kept ledger) {
	var own *Amendment
	g.lodgers = g.lodgers[:0]
	for i := range amendments {
		if a := &amendments[i]; a.Thing == thing {
			own = a
		} else if !kept.hosted && len(g.evaluator.reach) < 2*sameas.MaxIDs { // past that, what an id leads to depends on where one starts
			g.lodgers = (&lodger{a.Thing, g.guests.find(Claims, a.Thing).Label, kept.elected, a.totals, asText(a.memo)}).appendTo(g.lodgers)
		}
	}
	kept.lodgers = asText(g.lodgers)
	kept.label = rowsLabel(own, kept.lodgers)
	g.changeWants(thing, was.wants, kept.wants)
	g.amend(own, was, kept)
}

// lodge gives a thing its host's rows, or has it wait for those. It reports false if the host does not answer for it.
func (g *groupPass) lodge(m *Packed, was storedMemo, host string) (done bool, _ error) {
	rows, now := g.want(HostRows, host), was
	var a Amendment
	switch {
	case rows == nil:
		g.wait(m.Thing, was)
		return true, nil
	case was.hasRowsOf(rows):
	case rows.isSpent():
		g.needs.Lacking[HostRows] = append(g.needs.Lacking[HostRows], host)
		g.wait(m.Thing, was)
		return true, nil
	default:
		if a, now.ledger, done = g.evaluator.lodge(m.Thing, rows, asText(g.wanted)); !done {
			return false, nil
		}
	}
	if g.Unreachable != nil && g.Unreachable(host) && now.heard != m.Label {
		return true, errHostUnreachable
	} else if done {
		g.changeWants(m.Thing, was.wants, now.wants)
		if g.amend(&a, was, now.ledger); !now.elected && (was.elected || !was.judged) {
			g.again = appendText(g.again, m.Thing) // since the hashes may give it another host
		}
	}
	return true, nil
}

// awaitsNamed has a new thing wait for the few ids that its statements name, before anything is decoded. It reports whether it must.
func (g *groupPass) awaitsNamed(m *Packed, was storedMemo) bool {
	before, lacking, named := len(g.wanted), len(g.needs.Lacking[Claims]), 0
	for id := range m.named {
		if named++; named == sameas.MaxIDs {
			break
		}
		g.want(Claims, id)
	}
	if len(g.needs.Lacking[Claims]) > lacking {
		g.wait(m.Thing, was)
		return true
	}
	g.wanted = g.wanted[:before]
	return false
}

// named yields the ids that a copy's statements name.
func (m *Packed) named(yield func(id string) bool) {
	parts := m.parts()
	for i := range parts {
		if a := parts[i].attribute; record.IsLink(a) && (i == 0 || parts[i-1].attribute != a) && !yield(sameas.Other(m.Thing, a)) {
			return
		}
	}
}

func comparePacked(a, b *Packed) int { return strings.Compare(a.Thing, b.Thing) }

// want notes that the thing in hand needs a copy, and returns that, or nil if it must be fetched.
func (g *groupPass) want(cargo Cargo, id string) *Packed {
	g.wanted = appendText(append(g.wanted, uint8(cargo)), id)
	m := g.guests.find(cargo, id)
	if cargo == Claims {
		m = g.claimsOf(id)
	}
	if m == nil {
		g.needs.Lacking[cargo] = append(g.needs.Lacking[cargo], id)
	}
	return m
}

// wants yields those of a list that want made.
func (t packedText) wants(yield func(Cargo, string) bool) {
	for t != "" && yield(Cargo(t.number()%Cargoes), t.text()) {
		continue
	}
}

func (t packedText) begins(b []byte) bool { return strings.HasPrefix(string(t), string(asText(b))) }

// wait leaves a thing's rows as they are until it has what it wants. It keeps its old wants too, since it is likely to need them then.
func (g *groupPass) wait(thing string, was storedMemo) {
	if was.wants != "" {
		have := wantsOf(asText(slices.Clone(g.wanted)))
		for cargo, id := range was.wants.wants {
			if !have[wanted{cargo, id}] {
				g.wanted = appendText(append(g.wanted, uint8(cargo)), id)
			}
		}
	}
	now := was
	now.lodges, now.heard, now.wants, g.waiting = false, 0, asText(g.wanted), appendText(g.waiting, thing)
	g.changeWants(thing, was.wants, now.wants)
	g.amendMemo(thing, was, now)
}

// A wanted is one cargo of an id.
type wanted struct {
	cargo Cargo
	id    string
}

func wantsOf(list packedText) map[wanted]bool {
	all := map[wanted]bool{}
	for cargo, id := range list.wants {
		all[wanted{cargo, id}] = true
	}
	return all
}

// changeWants notes how a thing's differ from before.
func (g *groupPass) changeWants(thing string, before, after packedText) {
	if before == after {
		return
	}
	if rest := after; before == "" {
		if cargo, id := Cargo(rest.number()), rest.text(); rest == "" { // as for each id of a new pair
			g.wants[cargo] = append(g.wants[cargo], want{id: strings.Clone(id), thing: thing})
			return
		}
	}
	had, has := wantsOf(before), wantsOf(after)
	for w := range had {
		if !has[w] {
			g.wants[w.cargo] = append(g.wants[w.cargo], want{strings.Clone(w.id), thing, true})
		}
	}
	for w := range has {
		if !had[w] {
			g.wants[w.cargo] = append(g.wants[w.cargo], want{strings.Clone(w.id), thing, false})
		}
	}
}

// basisOf returns a hash of all that a group with some wants rests on but the policy, and whether any of its ids has a twin.
func (g *groupPass) basisOf(m *Packed, wants packedText) (basis uint64, twinned bool) {
	add := func(id string, label uint64) {
		twins := g.Twins.hash(id)
		basis, twinned = basis+fold(mix(mix(xxh3.HashString(id), label), twins)), twinned || twins != 0
	}
	add(m.Thing, m.Label)
	for cargo, id := range wants.wants {
		if cargo != Claims {
			continue
		} else if guest := g.guests.find(Claims, id); guest != nil {
			add(id, guest.Label)
		}
	}
	return basis | 1, twinned
}

// hash is zero unless an id, or its folded form, is twinned.
func (t Twins) hash(id string) (h uint64) {
	if t == nil {
		return 0
	}
	odd, twinned := t(id)
	if !twinned {
		odd = t.ofFolded(id)
	}
	for _, name := range odd {
		h += xxh3.HashString(name)
	}
	return h + uint64(mark(twinned, 1))
}

// isShifted reports whether the change of policy may bear on a group whose claims are the same.
func (g *groupPass) isShifted(m *Packed, was storedMemo) bool {
	if g.shift.all || g.shift.crossings && was.spansEras {
		return true
	} else if !g.shift.readsClaims() {
		return false
	}
	for cargo, id := range was.wants.wants {
		if cargo != Claims {
			continue
		} else if guest := g.guests.find(Claims, id); guest == nil || guest.isSpent() || g.evaluator.touchedBy(&g.shift, guest) {
			return true
		}
	}
	return g.evaluator.touchedBy(&g.shift, m)
}
