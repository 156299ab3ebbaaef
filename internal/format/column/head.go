package column

import (
	"cmp"
	"strings"

	"example.org/entente/internal/model/record"
)

// A head is the first section of a body: what all its pages share.
type head struct {
	pages    []pageEntry
	eras     []era
	slots    slots
	origins  origins
	sessions []session
	tellers  []tellerNames // in order, so a session's are adjacent
}

type pageEntry struct {
	thing   string // its first
	records int
}

// An era's shift, added to its ticks, lines them up with those of the other eras.
type era struct {
	name  record.Era
	shift int64
}

type tellerNames struct {
	source, boot string
	standing
}

type standing struct{ authority, level string }

func (h *head) writeHead(w *writer) {
	w.count(headNumbers, len(h.pages)-1)
	before := ""
	for _, p := range h.pages {
		w.count(headNumbers, p.records-1)
		w.text(headText, before, p.thing)
		before = p.thing
	}
	w.count(headNumbers, len(h.eras)-1)
	for _, e := range h.eras {
		w.bits(uint64(e.name), 64)
		w.signed(headNumbers, e.shift)
	}
	w.signed(headNumbers, h.slots.start)
	w.count(headNumbers, int(h.slots.shift))
	w.signed(headNumbers, h.origins.micros)
	w.signed(headNumbers, h.origins.tick)

	w.count(headNumbers, len(h.sessions)-1)
	known := map[standing]int{}
	var last tellerNames
	for i := range h.sessions {
		s := &h.sessions[i]
		tellers := h.tellers[s.standing:][:s.standings]
		w.text(headSource, last.source, tellers[0].source)
		w.text(headBoot, last.boot, tellers[0].boot)
		last = tellers[0]
		w.count(headStandings, len(tellers)-1)
		for _, t := range tellers {
			index, ok := known[t.standing]
			if w.count(headStanding, index); !ok {
				known[t.standing] = len(known) + 1
				w.text(headText, "", t.authority)
				w.text(headText, "", t.level)
			}
		}
		h.writeSession(w, s)
	}
}

func (h *head) writeSession(w *writer, s *session) {
	w.byte(headUnit, s.unit)
	w.byte(headJitter, s.jitter)
	w.number(headFirstSeq, s.first.seq)
	w.number(headSeqs, s.last.seq-s.first.seq)
	w.signed(headFirstClock, s.first.clock-h.origins.firstClock(s))
	if s.last.seq != s.first.seq {
		w.signed(headClocks, s.last.clock-s.first.clock)
	}
	w.signed(headWidth, int64(s.width))
	if s.unit != stampUnit {
		firstTick, ticks := h.origins.line(s)
		w.signed(headFirstTick, int64(s.firstTick-int32(firstTick)))
		if s.last.seq != s.first.seq {
			w.signed(headTicks, int64(s.ticks-int32(ticks)))
		}
	}
}

// readHead replaces h with the head of a body of n records. Every page, era and
// teller stands for at least one record, which bounds their numbers.
func (h *head) readHead(r *reader, n int) {
	*h = head{pages: h.pages[:0], eras: h.eras[:0], sessions: h.sessions[:0], tellers: h.tellers[:0]}
	plain := 0 // shared prefixes expand, and only records are charged for them later
	charge := func(bytes int) {
		if plain += bytes; plain > MaxPlain {
			r.fail(errTooLarge)
		}
	}
	left, before := n, ""
	for i := r.count(headNumbers, n-1); i >= 0 && r.err == nil; i-- {
		p := pageEntry{records: r.count(headNumbers, left-1) + 1, thing: r.text(headText, before)}
		if len(h.pages) > 0 && p.thing <= before {
			r.fail(errOrder)
		}
		charge(len(p.thing))
		h.pages, left, before = append(h.pages, p), left-p.records, p.thing
	}
	if left != 0 {
		r.fail(errShort)
	}
	for i := r.count(headNumbers, n-1); i >= 0 && r.err == nil; i-- {
		h.eras = append(h.eras, era{record.Era(r.bits(64)), r.signed(headNumbers)})
	}
	h.slots = slots{r.signed(headNumbers), uint(r.count(headNumbers, 63))}
	h.origins = origins{r.signed(headNumbers), r.signed(headNumbers)}

	var known []standing
	var t tellerNames
	for i := r.count(headNumbers, n-1); i >= 0 && r.err == nil; i-- {
		source, boot := r.text(headSource, t.source), r.text(headBoot, t.boot)
		if len(h.tellers) > 0 && cmp.Or(strings.Compare(source, t.source), strings.Compare(boot, t.boot)) <= 0 {
			r.fail(errOrder)
		}
		t.source, t.boot = source, boot
		s := session{standing: int32(len(h.tellers)), standings: int32(r.count(headStandings, n-len(h.tellers)-1) + 1)}
		for j := s.standings; j > 0 && r.err == nil; j-- {
			if index := r.count(headStanding, len(known)); index > 0 {
				t.standing = known[index-1]
			} else {
				t.standing = standing{r.text(headText, ""), r.text(headText, "")}
				known = append(known, t.standing)
			}
			charge(len(source) + len(boot) + len(t.authority) + len(t.level))
			h.tellers = append(h.tellers, t)
		}
		h.readSession(r, &s)
		h.sessions = append(h.sessions, s)
	}
}

func (h *head) readSession(r *reader, s *session) {
	if s.unit, s.jitter = r.byte(headUnit), r.byte(headJitter); s.unit > stampUnit {
		r.fail(errRange)
		return
	}
	s.first.seq = r.number(headFirstSeq)
	if s.last.seq = s.first.seq + r.number(headSeqs); s.last.seq < s.first.seq {
		r.fail(errRange)
	}
	s.first.clock = h.origins.firstClock(s) + r.signed(headFirstClock)
	if s.last.clock = s.first.clock; s.last.seq != s.first.seq {
		s.last.clock += r.signed(headClocks)
	}
	s.width = int32(r.signed(headWidth))
	if s.unit != stampUnit {
		firstTick, ticks := h.origins.line(s)
		s.firstTick = int32(firstTick + r.signed(headFirstTick))
		if s.last.seq != s.first.seq {
			s.ticks = int32(ticks + r.signed(headTicks))
		}
	}
}
