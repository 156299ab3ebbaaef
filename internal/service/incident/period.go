package incident

import (
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
)

// labels returns a stamp's bounds in Unix milliseconds, or 0 for one that it lacks.
func labels(s record.Stamp) (earliest, latest int64) {
	if s.Earliest > s.Latest {
		return 0, 0
	}
	if s.Bounded() {
		earliest = s.Era.LabelMS(s.Earliest)
	}
	if s.Latest != record.NoLatest {
		latest = s.Era.LabelMS(s.Latest)
	}
	return earliest, latest
}

// holds reports whether a report between two labels may be in the period, and whether it must be. The period has both its ends.
func (s *Scope) holds(earliest, latest int64) (may, surely bool) {
	from, to := s.From.UnixMilli(), s.To.UnixMilli()
	return (earliest == 0 || earliest <= to) && (latest == 0 || latest >= from), earliest != 0 && earliest >= from && latest != 0 && latest <= to
}

// A calendar puts stamps on one network's timeline.
type calendar struct {
	order *timeline.Order
	home  string
	eras  []timeline.EraKey // home's, newest first
	last  map[stretch]int   // the era that suited the last stamp there
}

// A stretch is some minutes of an era.
type stretch struct {
	timeline.EraKey
	number int32
}

const (
	stretchBits   = 10
	mostStretches = 1 << 16
)

func newCalendar(order *timeline.Order, home string) *calendar {
	return &calendar{order, home, order.Eras(home), map[stretch]int{}}
}

// place returns labels between which the report was made, as far as the crossings prove.
func (c *calendar) place(r *record.Record) (earliest, latest int64) {
	network := r.Teller.Network
	if network == c.home {
		return labels(r.Stamp)
	} else if len(c.eras) == 0 {
		return 0, 0
	}
	at := stretch{timeline.EraKey{Network: network, Era: r.Stamp.Era}, r.Stamp.Latest >> stretchBits}
	era, known := c.last[at]
	if !known {
		if era = c.eraAt(at); len(c.last) >= mostStretches {
			clear(c.last)
		}
		c.last[at] = era
	}
	return labels(c.order.Translate(network, r.Stamp, c.eras[era]))
}

// eraAt returns the newest of home's eras that had begun by a stretch's end. If none is known to have, it takes the one that proves most.
func (c *calendar) eraAt(at stretch) (best int) {
	end, most := at.number<<stretchBits|(1<<stretchBits-2), 0
	for i, era := range c.eras {
		s, bounds := c.order.Translate(at.Network, record.Stamp{Era: at.Era, Earliest: end, Latest: end}, era), 0
		if s.Latest != record.NoLatest {
			bounds++
		}
		if s.Bounded() {
			bounds++
		}
		if bounds == 2 && s.Latest >= 0 {
			return i
		} else if bounds > most {
			best, most = i, bounds
		}
	}
	return best
}
