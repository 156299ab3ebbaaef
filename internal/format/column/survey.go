package column

import (
	"math"
	"slices"

	"example.org/entente/internal/model/record"
)

// A survey is the encoder's first look at a set of records. It chooses the
// head. Any choice decodes exactly, so only this file may use floating point.
type survey struct {
	head
	records []record.Record
	places  []place // one for each record
}

// A place says where a record stands in the head.
type place struct {
	clock         int64
	session       int32
	standing, era int32
}

func newSurvey(sorted []record.Record) *survey {
	v := &survey{records: sorted, places: make([]place, len(sorted))}
	v.listPages()
	v.listTellers()
	v.listEras()
	members := v.bySession()
	for i := range v.sessions {
		v.findEnds(&v.sessions[i], members[i])
	}
	v.alignEras(members)
	for i := range v.sessions {
		v.fitLine(&v.sessions[i], members[i])
	}
	v.clockUnread(members)
	v.findJitters()
	v.findOrigins()
	return v
}

func (v *survey) listPages() {
	for rest := v.records; len(rest) > 0; {
		// A short last page would pay for its own tables.
		n := len(rest)
		if n >= 2*pageRecords {
			n = pageRecords - 1 + len(leadingThing(rest[pageRecords-1:]))
		}
		v.pages, rest = append(v.pages, pageEntry{rest[0].Thing, n}), rest[n:]
	}
}

func (v *survey) listTellers() {
	var tellers []*record.Teller
	met := map[*record.Teller]int32{}
	for i := range v.records {
		t := v.records[i].Teller
		if i > 0 && t == v.records[i-1].Teller {
			v.places[i] = v.places[i-1]
			continue
		}
		n, ok := met[t]
		if !ok {
			n = int32(len(tellers))
			met[t], tellers = n, append(tellers, t)
		}
		v.places[i].session = n
	}
	slices.SortFunc(tellers, record.CompareTellers)
	places := make([]place, len(tellers))
	v.tellers, v.sessions = make([]tellerNames, len(tellers)), make([]session, 0, len(tellers))
	for i, t := range tellers {
		if i == 0 || t.Session != tellers[i-1].Session {
			v.sessions = append(v.sessions, session{standing: int32(i)})
		}
		s := &v.sessions[len(v.sessions)-1]
		places[met[t]] = place{session: int32(len(v.sessions) - 1), standing: s.standings}
		s.standings++
		v.tellers[i] = tellerNames{t.Source, t.JoinedBoot, standing{t.Authority, t.Level}}
	}
	for i := range v.places {
		v.places[i] = places[v.places[i].session]
	}
}

func (v *survey) listEras() {
	met := map[record.Era]int32{}
	for i := range v.records {
		name := v.records[i].Stamp.Era
		n, ok := met[name]
		if !ok {
			n = int32(len(v.eras))
			met[name], v.eras = n, append(v.eras, era{name: name})
		}
		v.places[i].era = n
	}
}

// bySession returns the indexes of each session's records.
func (v *survey) bySession() [][]int32 {
	counts := make([]int, len(v.sessions))
	for _, p := range v.places {
		counts[p.session]++
	}
	members, all := make([][]int32, len(counts)), make([]int32, len(v.places))
	for i, n := range counts {
		members[i], all = all[:0:n], all[n:]
	}
	for i, p := range v.places {
		members[p.session] = append(members[p.session], int32(i))
	}
	return members
}

// findEnds sets a session's unit, width and sequence numbers, and the clocks of
// its ends and of those of its records that have readings.
func (v *survey) findEnds(s *session, members []int32) {
	s.unit, s.first.seq = stampUnit, math.MaxUint64
	widths := make([]int32, 0, 31)
	for _, i := range members {
		r := &v.records[i]
		s.first.seq, s.last.seq = min(s.first.seq, r.Seq), max(s.last.seq, r.Seq)
		if r.ObservedAt != record.NoReading {
			for s.unit = min(s.unit, stampUnit-1); r.ObservedAt%unitMicros[s.unit] != 0; {
				s.unit--
			}
		}
		if r.Stamp.Earliest != record.NoEarliest && len(widths) < cap(widths) {
			widths = append(widths, r.Stamp.Latest-r.Stamp.Earliest)
		}
	}
	s.width = median(widths)
	for _, i := range members {
		v.places[i].clock = v.records[i].ObservedAt / unitMicros[s.unit]
	}
	v.clockEnds(s, members)
}

// clockEnds gives a session's ends the clocks of its first and last records that have one.
func (v *survey) clockEnds(s *session, members []int32) {
	first, last := s.last, s.first
	for _, i := range members {
		if r := &v.records[i]; r.ObservedAt != record.NoReading || s.unit == stampUnit {
			p := point{r.Seq, v.places[i].clock}
			if p.seq <= first.seq {
				first = p
			}
			if p.seq >= last.seq {
				last = p
			}
		}
	}
	s.first.clock, s.last.clock = first.clock, last.clock
}

// clockUnread gives the sessions without readings their clocks, which depend on
// the shifts of the eras.
func (v *survey) clockUnread(members [][]int32) {
	for n := range v.sessions {
		if s := &v.sessions[n]; s.unit == stampUnit {
			for _, i := range members[n] {
				v.places[i].clock = v.latest(int(i))
			}
			v.clockEnds(s, members[n])
		}
	}
}

// latest returns the end of a record's stamp, shifted for its era.
func (v *survey) latest(i int) int64 {
	return int64(v.records[i].Stamp.Latest) + v.eras[v.places[i].era].shift
}

// width returns the width of a record's stamp, or the usual one if it has none.
func (v *survey) width(i int) int64 {
	if stamp := v.records[i].Stamp; stamp.Earliest != record.NoEarliest {
		return int64(stamp.Latest - stamp.Earliest)
	}
	return int64(v.sessions[v.places[i].session].width)
}

// sameRun reports whether record i continues a run: one session's reports on one fact.
func (v *survey) sameRun(i int) bool {
	return i > 0 && v.places[i].session == v.places[i-1].session &&
		v.records[i].Attribute == v.records[i-1].Attribute && v.records[i].Thing == v.records[i-1].Thing
}

// step returns the point of record i, which follows from, and the flags that place it.
func (v *survey) step(i int, s *session, from point) (to point, flags byte) {
	r := &v.records[i]
	to = point{r.Seq, v.places[i].clock}
	if r.ObservedAt == record.NoReading && s.unit != stampUnit {
		to.clock = s.clockAfter(from, to.seq-from.seq)
		flags = noReading
	}
	switch to {
	case from:
		flags |= atStart
	case s.last:
		flags |= atEnd
	}
	return to, flags
}

func median[T int32 | int64](values []T) T {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[len(values)/2]
}
