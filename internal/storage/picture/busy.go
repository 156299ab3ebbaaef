package picture

import (
	"slices"
	"sync/atomic"

	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// A busy key, of a fact or of a thing's place, has what is known of it kept in memory. Each use
// then costs what has come lately and what is still live, without waiting for the cold index.
type busy struct {
	turn      turn // to make a fact's maps, or to use the place
	maps      atomic.Pointer[busyMaps]
	precedent atomic.Pointer[verdict.Precedent]
	skipped   atomic.Pointer[Skipped] // as its member last had them
	place     placeMemory
	berth     // guarded by the crowd
}

// busyMaps are a fact's cold maps, and the snapshot that they were made from.
type busyMaps struct {
	all           []coldMap
	epoch, serial uint64
	before        *busyMaps // for a snapshot that is older, as a refresh pass's is by the time that it comes to the fact
}

// of returns the newest maps that hold for a snapshot, or nil.
func (m *busyMaps) of(s *snapshot) []coldMap {
	for ; m != nil; m = m.before {
		if m.epoch == s.cold.epoch && m.serial <= s.serial {
			return m.all
		}
	}
	return nil
}

// with returns the newest of those held, and some more.
func (m *busyMaps) with(made busyMaps) *busyMaps {
	if m == nil || m.epoch != made.epoch {
		return &made
	}
	held := busyMaps{all: m.all, epoch: m.epoch, serial: m.serial}
	if held.serial > made.serial {
		held, made = made, held
	}
	made.before = &held
	return &made
}

// A summons calls a key to a workspace.
type summons struct {
	key    run.Key
	policy *verdict.Policy
	exact  bool // nothing may count that came after the snapshot
	admit  bool // it may become busy
	whole  bool // every claim is to be judged
}

// busy returns the busy key that can answer a summons, or nil.
func (p *partition) busy(s *snapshot, call summons) *busy {
	size := s.size(call.key)
	if size < p.picture.BusyClaims || call.whole || !call.key.Fact && call.policy != p.picture.Policy() {
		return nil
	}
	return p.picture.crowd.find(call.key, size, call.admit)
}

// ownLayer returns the layer of a cursor, or nil if that is a summary's.
func (s *snapshot) ownLayer(c *run.Cursor) *layer {
	if i := slices.Index(s.cursors[:len(s.cursors)-len(s.overlays)], c); i >= 0 {
		return s.layers[i]
	}
	return nil
}

// work is about how many of the claims in a fact's layers and overlays must be judged.
type work struct{ live, unmapped int }

func (w work) total() int { return w.live + w.unmapped }

// workOf takes a map for none if a change of policy has revived some of its claims.
func (s *snapshot) workOf(key run.Key, e *edition, maps []coldMap) (w work) {
	s.parts(key, func(c *run.Cursor, _ bool) {
		l := s.ownLayer(c)
		if l == nil {
			w.live += claimsAt(c)
			return
		}
		m, now := mapOf(maps, l, e), e.basisOf(l.Origin)
		if m == nil || m.revoked != now.revoked || m.order != now.order && slices.ContainsFunc(m.kinds, func(k coldKind) bool { return k.straddles }) {
			w.unmapped += claimsAt(c)
		} else {
			w.live += m.live
		}
	})
	return w
}

// A plan says how a fact of a snapshot is to be judged. The zero plan judges every claim.
type plan struct {
	edition *edition
	busy    *busy // or nil
	maps    []coldMap
	work
}

// mapped returns the edition of a policy for which cold maps are kept, or nil. That is the one in
// force, or one that only crossings have replaced, as they do in a merge while a read is waiting.
func (p *Picture) mapped(policy *verdict.Policy) *edition {
	now := p.edition.Load()
	if policy == now.policy {
		return now
	}
	if e := p.former.find(policy.Version); e != nil && e.policy == policy && e.coldTerms == now.coldTerms && slices.Equal(e.fingerprint.Revoked, now.fingerprint.Revoked) {
		return e
	}
	return nil
}

func (p *partition) plan(b *workspace, s *snapshot, call summons) plan {
	var e *edition
	size := s.size(call.key)
	if size >= p.picture.mappedClaims() && !call.whole {
		e = p.picture.mapped(call.policy)
	}
	if e == nil {
		return plan{work: work{unmapped: size}}
	}
	best := plan{edition: e, busy: p.busy(s, call)}
	if best.takeBusy(s, call.key); best.unmapped > 0 {
		best.consider(s, call.key, b.storedMaps(s, call.key))
	}
	return best
}

// takeBusy takes the maps that are in memory, or none.
func (p *plan) takeBusy(s *snapshot, key run.Key) {
	if p.maps = nil; p.busy != nil {
		p.maps = p.busy.maps.Load().of(s)
	}
	p.work = s.workOf(key, p.edition, p.maps)
}

func (p *plan) consider(s *snapshot, key run.Key, maps []coldMap) {
	if w := s.workOf(key, p.edition, maps); len(maps) > 0 && (p.maps == nil || w.total() < p.total()) {
		p.maps, p.work = maps, w
	}
}

// refresh gives a busy fact new maps, if many of its claims have none.
func (p *plan) refresh(b *workspace, s *snapshot, key run.Key, slack int) error {
	due := func() bool { return p.unmapped > slack+p.live/4 }
	if !due() {
		return nil
	}
	defer p.busy.turn.take()()
	before := p.maps
	p.takeBusy(s, key) // another reader may just have made them
	if p.consider(s, key, before); !due() {
		return nil
	}
	return p.remake(b, s, key, p.maps)
}

// remake makes a busy fact's maps from some earlier ones. The caller has its turn.
func (p *plan) remake(b *workspace, s *snapshot, key run.Key, earlier []coldMap) (err error) {
	if p.maps, err = b.mapCold(s, key, p.edition, earlier); err != nil {
		return err
	}
	p.busy.maps.Store(p.busy.maps.Load().with(busyMaps{all: p.maps, epoch: s.cold.epoch, serial: s.serial}))
	p.busy.measure()
	return nil
}

// measure tells the crowd what a busy fact holds.
func (f *busy) measure() {
	bytes := f.precedent.Load().Bytes() + f.skipped.Load().bytes()
	for maps := f.maps.Load(); maps != nil; maps = maps.before {
		for i := range maps.all {
			bytes += maps.all[i].bytes()
		}
	}
	f.bytes.Store(int64(bytes))
}

// lend has a judge follow the fact's precedent until it is done, and keeps any new one.
func (f *busy) lend(j *verdict.Judge) (done func()) {
	old := f.precedent.Load()
	stop := j.Follow(old)
	return func() {
		if fresh := stop(); fresh != old {
			f.precedent.Store(fresh)
			f.measure()
		}
	}
}

// seat puts a fact of a snapshot in a workspace and calls use. If the live claims turn out
// not to keep the others skippable, it does so again with the whole fact.
func (p *partition) seat(b *workspace, s *snapshot, call summons, use func()) error {
	if plan := p.plan(b, s, call); plan.edition != nil {
		if plan.busy != nil && call.admit {
			if err := plan.refresh(b, s, call.key, p.picture.BusyClaims/8); err != nil {
				return err
			}
			defer plan.busy.lend(&b.judge)()
		}
		if plan.maps != nil && plan.seatLive(b, s, call.key, use) || s.err() != nil {
			return s.err()
		}
	}
	_, err := s.gather(&b.entry, call.key)
	if err == nil {
		use()
	}
	return err
}

// flushIfCrowded makes layers of the recent claims if a fact has many, since only those of a layer can be skippable.
func (p *partition) flushIfCrowded(key run.Key) {
	most := p.picture.BusyClaims / 2
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, t := range p.recent {
		if row := t.Get(key); row != nil {
			most -= len(row.Claims)
		}
	}
	if most < 0 {
		p.flush()
	}
}

// seatLive reports whether what use found counts.
func (p *plan) seatLive(b *workspace, s *snapshot, key run.Key, use func()) bool {
	defer b.cold.clear()
	summarized := b.gatherLive(s, key, p.edition, p.maps, true)
	// What a ruling names must be asked of a row's origin unless it is held, and it may be skippable or spent.
	if s.err() != nil || summarized && slices.ContainsFunc(b.entry.Claims, func(c run.Claim) bool { return c.Lineage == verdict.Ruling }) {
		return false
	}
	b.receded = false
	if use(); !b.receded {
		return true
	}
	if p.busy != nil {
		defer p.busy.turn.take()()
		_ = p.remake(b, s, key, nil) // the snapshot keeps the error
	}
	return false
}
