package picture

import (
	"maps"
	"slices"
	"unsafe"

	"entente/internal/record"
	"entente/internal/storage/run"
	"entente/internal/verdict"
)

// A busy fact is kept in memory, with the sources whose claims are frozen set apart.
// Judging it then costs only its live claims, however long its history.
//
// It holds nothing of an origin for which a summary's row stands in. That row, and the
// claims beside it, are its guests: they are read for each judgement.
type busy struct {
	turn turn // guards memory, and is not held while the fact is used
	memory
	place // guarded by the crowd
}

// A memory is every claim of a fact up to a serial, of a generation.
type memory struct {
	policy             *verdict.Policy
	generation, serial uint64
	replaced           []string       // the origins that it leaves out
	taken              map[uint64]int // how many claims of each recent row, by its birth

	warm     []run.Claim
	freezeAt int // the number of warm claims at which it is worth freezing more
	cold     cold
}

func (m *memory) weight() int {
	return m.cold.bytes() + cap(m.warm)*(int(unsafe.Sizeof(run.Claim{}))+48)
}

// thawOriginals makes warm the sources that some repeats name.
func (m *memory) thawOriginals(claims []run.Claim) {
	for i := range claims {
		if claims[i].Lineage == verdict.Repeat {
			name := verdict.RepeatedSource(&claims[i].Claim)
			m.warm = m.cold.thaw(m.warm, record.SourceKey(name), func(t *record.Teller) bool { return t.Source == name })
		}
	}
}

// take adds claims that are no part of a page. It may hold some of them already.
func (m *memory) take(claims []run.Claim) {
	for i := range claims {
		t := claims[i].Teller
		m.warm = m.cold.thaw(m.warm, t.SessionKey, func(other *record.Teller) bool { return other.SourceIndex == t.SourceIndex })
	}
	m.thawOriginals(claims)
	m.warm = append(m.warm, claims...)
}

// takeRecent adds the claims of recent rows that it has not had.
func (m *memory) takeRecent(rows []run.Row) {
	taken := make(map[uint64]int, len(rows))
	for i := range rows {
		row := &rows[i]
		m.take(row.Claims[m.taken[row.Born]:])
		taken[row.Born] = len(row.Claims)
	}
	m.taken = taken
}

// restless is the sources that cannot be frozen.
type restless struct {
	sources  []bool          // by SourceIndex
	repeated map[string]bool // by name
}

func (t *restless) has(teller *record.Teller) bool {
	return int(teller.SourceIndex) < len(t.sources) && t.sources[teller.SourceIndex] || t.repeated[teller.Source]
}

// look weighs the claims on a bench, adds the sources of those that are not frozen, and returns their frost.
func (t *restless) look(b *bench, policy *verdict.Policy) verdict.Frost {
	b.weigh(policy)
	frozen := make([]bool, len(b.entry.Claims))
	frost := b.judge.Frost(b.claims, frozen)
	for i := range frozen {
		c := &b.entry.Claims[i]
		if at := int(c.Teller.SourceIndex); !frozen[i] || c.HomeOnly {
			t.sources = append(t.sources, make([]bool, max(0, at+1-len(t.sources)))...)
			t.sources[at] = true
		}
		if c.Lineage == verdict.Repeat {
			t.repeated[verdict.RepeatedSource(&c.Claim)] = true
		}
	}
	return frost
}

// freeze takes the claims on a bench for its warm ones, and sets apart each source whose claims
// are all frozen, with home-only claims and without. It fails if the frost has receded.
func (m *memory) freeze(b *bench) (ok bool) {
	const slack = 64
	stays := restless{repeated: map[string]bool{}}
	var shareable verdict.Frost
	if slices.ContainsFunc(b.entry.Claims, func(c run.Claim) bool { return c.HomeOnly }) {
		all := slices.Clone(b.entry.Claims)
		if b.keepShareable(); len(b.entry.Claims) > 0 {
			shareable = stays.look(b, m.policy)
		} else {
			shareable = verdict.Frost{}
		}
		b.entry.Claims = append(b.entry.Claims[:0], all...)
	}
	frost := verdict.Frost{}
	if len(b.entry.Claims) > 0 {
		frost = stays.look(b, m.policy)
	}
	if shareable != nil {
		maps.DeleteFunc(frost, func(cell verdict.FrostCell, _ int64) bool { _, both := shareable[cell]; return !both })
		for cell, ms := range frost {
			frost[cell] = min(ms, shareable[cell])
		}
	}
	if m.cold.left > 0 && !frost.Covers(m.cold.frost) {
		return false
	}
	claims, warm := b.entry.Claims, 0
	for i := range claims {
		warm += int(mark(stays.has(claims[i].Teller), 1))
	}
	m.cold.grow(len(claims) - warm)
	m.cold.frost, m.warm = frost, make([]run.Claim, 0, warm+warm/8)
	for i := range claims {
		if c := &claims[i]; stays.has(c.Teller) {
			m.warm = append(m.warm, *c)
		} else if b.inputs[i].Role != verdict.RoleSuperseded {
			m.cold.add(c, b.inputs[i], b.details[i].hash)
		}
	}
	m.warm = run.PruneClaims(m.warm)
	m.freezeAt = len(m.warm)*5/4 + slack
	return true
}

// gatherOwn puts on a bench what a fact's layers hold, of those that have any claim later than a serial. No row stands in for them.
func (s *snapshot) gatherOwn(e *run.Entry, key run.Key, since uint64) error {
	e.Reset(key)
	s.parts(key, func(c *run.Cursor, _ bool) {
		if l := s.ownLayer(c); l != nil && l.Serial > since {
			e.Gather(run.Cursors{c})
		}
	})
	return s.cursors.Err()
}

// ownLayer returns the layer of a cursor, or nil if that is a summary's.
func (s *snapshot) ownLayer(c *run.Cursor) *layer {
	if i := slices.Index(s.cursors[:len(s.cursors)-len(s.overlays)], c); i >= 0 {
		return s.layers[i]
	}
	return nil
}

// catchUp takes in what a snapshot has, which is no older. It reports whether the memory is then of use.
func (m *memory) catchUp(b *bench, s *snapshot, key run.Key, policy *verdict.Policy) (bool, error) {
	var old, fresh int // bytes
	rows := s.parts(key, func(c *run.Cursor, _ bool) {
		if l := s.ownLayer(c); l != nil && l.Serial > m.serial {
			fresh += c.Size()
		} else if l != nil {
			old += c.Size()
		}
	})
	// Beginning again drops the thawed claims, and the copies that a merged layer would bring.
	if m.policy != policy || m.generation != s.generation || !slices.Equal(m.replaced, s.replaced) || fresh > old || len(m.cold.claims) > 2*m.cold.left+len(m.warm) {
		*m = memory{policy: policy, generation: s.generation, replaced: slices.Clone(s.replaced)}
	}
	e := &b.entry
	if err := s.gatherOwn(e, key, m.serial); err != nil {
		return false, err
	}
	if m.serial == 0 {
		// Most of these are about to be frozen, so they go no further than the bench.
		m.takeRecent(rows)
		e.Claims = append(e.Claims, m.warm...)
		m.freeze(b)
		detachClaims(m.warm)
	} else {
		detachClaims(e.Claims)
		m.take(e.Claims)
		if m.takeRecent(rows); fresh > 0 {
			m.warm = run.PruneClaims(m.warm)
		}
	}
	if m.serial = s.serial; len(m.warm) < m.freezeAt {
		return true, nil
	}
	e.Claims = append(e.Claims[:0], m.warm...)
	return m.freeze(b), nil
}

func detachClaims(claims []run.Claim) {
	for i := range claims {
		claims[i] = detachedClaim(claims[i])
	}
}

// A summons calls a fact to a bench.
type summons struct {
	key    run.Key
	policy *verdict.Policy
	listed int  // how many of its first inputs will be shown
	exact  bool // no claim may count that came after the snapshot
	admit  bool // it may become a busy fact
}

// busy returns the busy fact that can answer a summons, or nil.
func (p *partition) busy(s *snapshot, call summons) *busy {
	claims := s.size(call.key)
	if claims < p.picture.BusyClaims || call.policy != p.picture.Policy() {
		return nil
	}
	return p.picture.crowd.find(call.key, claims, call.admit)
}

// load puts the fact's guests and warm claims on a bench, with the remainder. It reports whether it could.
func (f *busy) load(b *bench, s *snapshot, call summons) (ok bool, err error) {
	defer f.turn.take()()
	defer func() { f.bytes.Store(int64(f.weight())) }()
	if f.generation < s.generation || f.generation == s.generation && f.serial <= s.serial {
		if ok, err = f.catchUp(b, s, call.key, call.policy); !ok {
			f.memory = memory{}
			return false, err
		}
	} else if call.exact || f.generation != s.generation || f.policy != call.policy {
		return false, nil
	}
	e := &b.entry
	e.Reset(call.key)
	s.parts(call.key, func(c *run.Cursor, isRow bool) {
		if s.ownLayer(c) == nil {
			gatherPart(e, c, isRow)
		}
	})
	if !slices.Equal(f.replaced, s.replaced) {
		return false, nil
	}
	f.thawOriginals(e.Claims)
	e.Claims = append(e.Claims, f.warm...)
	// What a ruling names must be asked of a row's origin unless it is held, and it may be frozen or spent.
	if len(f.replaced) > 0 && slices.ContainsFunc(e.Claims, func(c run.Claim) bool { return c.Lineage == verdict.Ruling }) {
		return false, nil
	}
	f.cold.sumUp(&b.cold, call.listed)
	return true, s.cursors.Err()
}

// seat puts a fact of a snapshot on a bench and calls use, perhaps twice. With a nil f that is the whole fact.
func (f *busy) seat(b *bench, s *snapshot, call summons, use func()) error {
	if f != nil {
		ok, err := f.load(b, s, call)
		if b.receded = false; ok && err == nil {
			use()
		}
		if b.cold.clear(); err != nil || ok && !b.receded {
			return err
		} else if ok {
			done := f.turn.take()
			f.memory = memory{}
			done()
		}
	}
	_, err := s.gather(&b.entry, call.key)
	if err == nil {
		use()
	}
	return err
}
