package column

import (
	"math"
	"slices"

	"example.org/entente/internal/model/record"
)

// fitLine fits a session's line to the middles of its stamps by least squares.
// A narrow stamp says more about the true time than a wide one, and weighs more.
func (v *survey) fitLine(s *session, members []int32) {
	var sum, sumX, sumY, sumXX, sumXY float64
	var base int64
	span := float64(max(s.last.clock-s.first.clock, 1))
	for _, i := range members {
		r := &v.records[i]
		if r.ObservedAt == record.NoReading || r.Stamp.Latest == record.NoLatest {
			continue
		}
		width := v.width(int(i))
		middle := v.latest(int(i)) - width>>1
		if sum == 0 {
			base = middle
		}
		spread := math.Abs(float64(width)) + 2
		if r.Stamp.Earliest == record.NoEarliest {
			spread *= 30
		}
		weight, x, y := 1/(spread*spread), float64(v.places[i].clock-s.first.clock)/span, float64(middle-base)
		sum, sumX, sumY, sumXX, sumXY = sum+weight, sumX+weight*x, sumY+weight*y, sumXX+weight*x*x, sumXY+weight*x*y
	}
	if sum == 0 {
		return
	}
	_, ticks := v.origins.line(s)
	slope := float64(ticks)
	if variance := sum*sumXX - sumX*sumX; variance > 1e-9*sum*sum && s.first.seq != s.last.seq {
		slope = (sum*sumXY - sumX*sumY) / variance
	}
	s.firstTick = int32(base + int64(math.Round((sumY-slope*sumX)/sum)))
	s.ticks = int32(int64(math.Round(slope)))
}

// alignEras chooses shifts under which each session's stamps lie on one line.
// It fits the lines to the commonest era alone, and takes the median miss
// in each other era.
func (v *survey) alignEras(members [][]int32) {
	if len(v.eras) == 1 {
		return
	}
	counts, main := make([]int, len(v.eras)), int32(0)
	for _, p := range v.places {
		if counts[p.era]++; counts[p.era] > counts[main] {
			main = p.era
		}
	}
	misses := make([][]int64, len(v.eras))
	var inMain []int32
	for n := range v.sessions {
		inMain = inMain[:0]
		for _, i := range members[n] {
			if v.places[i].era == main && v.records[i].ObservedAt != record.NoReading {
				inMain = append(inMain, i)
			}
		}
		if len(inMain) == 0 {
			continue
		}
		s := v.sessions[n]
		v.fitLine(&s, inMain)
		for _, i := range members[n] {
			if p := v.places[i]; p.era != main && v.records[i].ObservedAt != record.NoReading {
				misses[p.era] = append(misses[p.era], s.tickAt(p.clock)+v.width(int(i))>>1-v.latest(int(i)))
			}
		}
	}
	for e := range v.eras {
		if v.eras[e].shift = median(misses[e]); len(misses[e]) == 0 {
			v.eras[e].shift = int64(v.eras[e].name.Label(0).Sub(v.eras[main].name.Label(0)) / record.Tick)
		}
	}
}

// findJitters measures how far each session's clock strays from its predictions.
func (v *survey) findJitters() {
	type tally struct{ halfBits, points int32 }
	tallies := make([]tally, len(v.sessions))
	var from point
	for i, p := range v.places {
		s := &v.sessions[p.session]
		if !v.sameRun(i) {
			from = s.first
		}
		to, flags := v.step(i, s, from)
		if flags == 0 {
			gap := to.seq - from.seq
			guess := s.clockAfter(from, gap)
			t := &tallies[p.session]
			t.halfBits += int32(2*bitLen(zigzag(to.clock-guess)) - bitLen(min(gap, s.last.seq-to.seq)))
			t.points++
		}
		from = to
	}
	for i, t := range tallies {
		if t.points > 0 {
			// Keeping to odd numbers halves the number of jitters that the head must tell apart.
			v.sessions[i].jitter = uint8(max(t.halfBits/t.points, 0)) | 1
		}
	}
}

// findOrigins chooses the body's zeros and slots. Medians and percentiles keep
// a few wild clocks from making every session dear.
func (v *survey) findOrigins() {
	var micros, ticks []int64
	for i := range v.sessions {
		if s := &v.sessions[i]; s.unit != stampUnit {
			micros = append(micros, s.first.clock*unitMicros[s.unit])
		}
	}
	v.origins.micros = median(micros)
	for i := range v.sessions {
		s := &v.sessions[i]
		if firstTick, _ := v.origins.line(s); s.unit != stampUnit {
			ticks = append(ticks, int64(s.firstTick)-firstTick)
		} else if len(micros) == 0 {
			ticks = append(ticks, s.first.clock)
		}
	}
	v.origins.tick = median(ticks)

	ticks = ticks[:0]
	for i := 0; i < len(v.records); i += 1 + len(v.records)/1000 {
		ticks = append(ticks, v.latest(i))
	}
	slices.Sort(ticks)
	start, end := ticks[len(ticks)/100], ticks[len(ticks)-1-len(ticks)/100]
	v.slots = slots{start, uint(bitLen(uint64(end-start) / slotCount))}
}
