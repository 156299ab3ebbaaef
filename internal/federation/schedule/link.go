package schedule

import (
	"slices"
	"time"
)

// A link is what is known of one way to the partner.
type link struct {
	name  string
	gauge gauge
	used  time.Time
	swift bool            // its last flight took far less than it was sized for
	rests map[string]rest // by the partner's store, which may reach only some of its gateways
}

// A rest keeps work off a path that has just failed.
type rest struct {
	until    time.Time
	failures int // in a row, with no byte between
}

func (s *Scheduler) measure(now time.Time) {
	// A caller that was itself paused has learnt nothing of its links.
	took := min(now.Sub(s.measured), time.Second)
	s.measured = now
	var total int64
	busy := false
	for _, l := range s.links {
		var bytes int64
		telling := false
		for _, f := range s.on(l) {
			fresh := f.Bytes() - f.measured
			bytes, telling, f.measured = bytes+fresh, telling || s.choked || f.telling(now), f.measured+fresh
			f.gauge.add(fresh, took, linkMemory)
		}
		if telling {
			l.gauge.add(bytes, took, linkMemory)
			l.used, total, busy = now, total+bytes, true
		}
	}
	if busy {
		s.total.add(total, took, linkMemory)
		s.lasting.add(total, took, trickleMemory)
		if rate := s.total.rate(); total > 0 && s.total.seconds >= 1 && (rate >= s.peak || now.Sub(s.peakAt) > peakMemory) {
			s.peak, s.peakAt = rate, now
		}
	} else if len(s.flights) == 0 && s.Len() == 0 {
		s.lasting = gauge{}
	}
}

// relink forgets the links that are down, and the rates that are stale.
func (s *Scheduler) relink(now time.Time, names []string) {
	links := make([]*link, len(names))
	for i, name := range names {
		if links[i] = s.link(name); links[i] == nil {
			links[i] = &link{name: name, rests: map[string]rest{}}
		} else if now.Sub(links[i].used) > staleAfter {
			links[i].gauge, links[i].swift = gauge{}, false
		}
	}
	if s.links = links; len(links) == 0 {
		s.choked, s.hopes, s.total = false, 0, gauge{}
	}
}

func (s *Scheduler) link(name string) *link {
	if i := slices.IndexFunc(s.links, func(l *link) bool { return l.name == name }); i >= 0 {
		return s.links[i]
	}
	return nil
}

func (l *link) resting(from string, now time.Time) bool { return l.rests[from].until.After(now) }

func (l *link) good() bool { return l.known() && l.gauge.rate() >= goodRate }

func (l *link) known() bool { return l.gauge.knows() }

// best returns the highest rate that has been measured, or 0.
func (s *Scheduler) best() (rate float64) {
	for _, l := range s.links {
		if l.known() {
			rate = max(rate, l.gauge.rate())
		}
	}
	return rate
}

// rate returns a link's bytes a second. An untried one gets the benefit of the doubt.
func (s *Scheduler) rate(l *link) float64 {
	if l.known() || s.choked && l.swift && l.gauge.seconds > 0 {
		return l.gauge.rate()
	}
	if s.choked {
		return max(s.best(), chokedRate/2)
	}
	return max(s.best(), hopedRate)
}

// classes divides the links. Shares of a busy link are noisy, so those of a like rate are treated alike.
func (s *Scheduler) classes() (fast, slow []*link) {
	for _, l := range s.links {
		if s.rate(l)*slowness >= s.best() {
			fast = append(fast, l)
		} else {
			slow = append(slow, l)
		}
	}
	return fast, slow
}
