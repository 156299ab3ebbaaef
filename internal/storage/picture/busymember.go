package picture

import (
	"slices"

	"example.org/entente/internal/base/topn"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// A member may leave out the skippable claims of a busy fact, as a read of a thing alone does. This file is its partition's
// part in that, and skipped.go the reader's. journal/busy-linked-facts.md gives the reasons.

// Live asks for members without their skippable claims. Only Group.Within may judge those.
type Live struct {
	Inputs int           // of each fact that may be listed
	Ties   []verdict.Tie `cbor:",omitempty"` // what has one of these is not left out; in order
	Remap  bool          `cbor:",omitempty"` // the live claims did not keep the others skippable

	rounds int // that came before
}

// LiveFor returns what to ask first, for a page of inputs.
func LiveFor(inputs Span) *Live { return &Live{Inputs: inputs.end()} }

// Skipped stands for the claims that a member has left out of one fact. They are all of one network, and none is a telling.
type Skipped struct {
	Attribute, Network string
	Policy             string // its version
	Inputs, Echoes     uint32
	Sum, EchoSum       uint64
	Condition          verdict.SkipCondition

	// Those that would be listed first, in one entry, and the part that each plays.
	First Entries
	Parts []verdict.Input

	// These are lacking if it has come from another store.
	busy  *busy
	cited []citation
}

// A claimsGist is what a member needs of a fact that is not wanted.
type claimsGist struct {
	reporters, sharedReporters []string
	load                       int // no less than loadOf
	homeOnly                   bool
}

func gistOf(claims []run.Claim) claimsGist {
	var m Member
	load := 0
	for i := range claims {
		if m.noteReporter(claims[i : i+1]); claims[i].Lineage != verdict.Ruling {
			load += (&run.Entry{Claims: claims[i : i+1]}).Load()
		}
	}
	return claimsGist{m.Reporters, m.SharedReporters, load, homeOnlyAmong(claims) > 0}
}

func (g *claimsGist) add(other claimsGist) {
	g.reporters, g.sharedReporters = withNames(g.reporters, other.reporters), withNames(g.sharedReporters, other.sharedReporters)
	g.load, g.homeOnly = g.load+other.load, g.homeOnly || other.homeOnly
}

func withNames(names, more []string) []string {
	for _, name := range more {
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// gist decodes each large entry only once. It fails for a fact that has a summary's row.
func (w *thingWalk) gist(key run.Key) (all claimsGist, ok bool) {
	e := &w.workspace.entry
	decode := func(body run.Reader) claimsGist {
		e.Claims = body.Claims(e.Claims[:0])
		return gistOf(e.Claims)
	}
	ok = true
	rows := w.parts(key, func(c *run.Cursor, _ bool) {
		if ok = ok && w.ownLayer(c) != nil; ok && claimsAt(c) >= w.read.picture.mappedClaims() {
			all.add(run.Noted(c, decode))
		} else if ok {
			all.add(decode(c.Body()))
		}
	})
	for i := range rows {
		all.add(gistOf(rows[i].Claims))
	}
	return all, ok
}

// readBusy takes a fact with many claims, and reports whether it has. The member's Load may then be too high.
func (m *Member) readBusy(w *thingWalk, key run.Key, wanted Wanted) bool {
	if w.size(key) < w.read.picture.BusyClaims {
		return false
	}
	gist, ok := w.gist(key)
	if !ok || wanted.has(key.Attribute) && (gist.homeOnly || !m.readLive(w, key, wanted)) {
		return false
	}
	m.Reporters, m.SharedReporters = withNames(m.Reporters, gist.reporters), withNames(m.SharedReporters, gist.sharedReporters)
	m.Load += gist.load
	return true
}

// readLive takes a fact's live claims, and reports whether it has.
func (m *Member) readLive(w *thingWalk, key run.Key, wanted Wanted) bool {
	p, b, policy, live := w.read, w.workspace, w.read.Policy(), wanted.Live
	p.flushIfCrowded(key)
	plan := p.plan(b, w.snapshot, summons{key: key, policy: policy, admit: true})
	if plan.busy == nil || len(policy.Kept) > 0 || m.putsOff(w, key, wanted, plan.total()) {
		return false
	} else if live.Remap {
		done := plan.busy.turn.take()
		_ = plan.remake(b, w.snapshot, key, nil) // the snapshot keeps the error
		done()
	} else {
		_ = plan.refresh(b, w.snapshot, key, p.picture.BusyClaims/8)
	}
	network, maps := w.largestMaps(key, plan.maps)
	r := &b.cold
	defer r.clear()
	b.gatherLive(w.snapshot, key, plan.edition, maps, false)
	taken := len(r.wanted)
	r.wantTellings()
	for r.wantTied(live.Ties...); taken < len(r.wanted); taken++ {
		b.takeWanted(r.wanted[taken])
	}
	if len(b.entry.Claims) == 0 {
		return false
	}
	if m.keep(key, slices.Clone(b.entry.Claims)); r.mapped {
		s := Skipped{Attribute: key.Attribute, Network: network, Policy: policy.Version, Inputs: r.inputs, Echoes: r.echoes, Sum: r.sum, EchoSum: r.echoSum, busy: plan.busy, cited: slices.Clone(r.cited.all)}
		for i := range r.parts {
			if cold := r.parts[i].cold; cold != nil {
				s.Condition = append(s.Condition, cold.condition...)
			}
		}
		s.list(w, min(live.Inputs, int(r.inputs)))
		m.Skipped = append(m.Skipped, s)
	}
	return true
}

// largestMaps returns the network that has most of a fact, and those of some maps that are of its layers. Maps are made
// for each id alone, so two ids' skippable claims of one network could be tied with nothing to show it.
func (s *snapshot) largestMaps(key run.Key, maps []coldMap) (network string, own []coldMap) {
	sizes := map[string]int{}
	s.parts(key, func(c *run.Cursor, _ bool) {
		origin := s.ownLayer(c).Origin
		if sizes[origin] += c.Size(); sizes[origin] > sizes[network] {
			network = origin
		}
	})
	for _, m := range maps {
		if slices.ContainsFunc(s.layers, func(l *layer) bool { return l.Origin == network && l.Sum() == m.layer }) {
			own = append(own, m)
		}
	}
	return network, own
}

// wantTellings wants all that are skippable, since the tellings under several ids are judged together.
func (r *remainder) wantTellings() {
	isTelling := func(k coldKind) bool { return k.lineage == verdict.Bulletin }
	for n := range r.parts {
		p := &r.parts[n]
		if p.cold == nil || !slices.ContainsFunc(p.cold.kinds, isTelling) {
			continue
		}
		for g := range p.groups {
			var claims uint16
			for i, kind := range &p.groups[g].kinds {
				claims |= uint16(mark(kind > 0 && isTelling(p.cold.kinds[kind-1]), 1)) << i
			}
			r.want(n, g, claims)
		}
	}
}

// list takes the first so many skippable inputs of the fact in a walk's workspace, or more, and spoils that.
// Few writes change which are skippable, so a busy fact keeps the last list, by the sum of their hashes.
func (s *Skipped) list(w *thingWalk, inputs int) {
	const mostKept = 256
	b := w.workspace
	if inputs <= 0 {
		return
	} else if last := s.busy.skipped.Load(); last != nil && last.Sum == s.Sum && last.Inputs == s.Inputs && last.Policy == s.Policy && len(last.Parts) >= inputs {
		s.First, s.Parts = last.First, last.Parts
		return
	}
	b.entry.Claims, b.claims, b.details = b.entry.Claims[:0], b.claims[:0], b.details[:0]
	page, f := topn.New(inputs, listing.compare), finding{}
	b.listSkippable(page, &f)
	first := make([]run.Claim, 0, inputs)
	for _, x := range page.Sorted() {
		first, s.Parts = append(first, b.entry.Claims[x.claim]), append(s.Parts, f.Inputs[x.claim])
	}
	if s.First.add(b.entry.Key, first); inputs <= mostKept && b.entry.Load() == 0 && w.err() == nil {
		s.busy.skipped.Store(&Skipped{Policy: s.Policy, Inputs: s.Inputs, Sum: s.Sum, First: s.First, Parts: s.Parts})
		s.busy.measure()
	}
}

// bytes returns about how much memory the list keeps alive, if there is one. Its texts lie among others.
func (s *Skipped) bytes() int {
	const claimBytes = 384
	if s == nil {
		return 0
	}
	return claimBytes * len(s.Parts)
}
