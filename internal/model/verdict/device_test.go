package verdict_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/verdict"
)

// A device is a model of one witness, which knows when it truly saw each thing. Its reports are stamped, marked and
// retried as a store would have them. Times are since the first era's zero.
type device struct {
	*rand.Rand
	timeline.DeviceTimes // Steady, and when it got its token

	hasClock, hasTokens bool
	faithful            bool          // it gives no age, never restarts, and each request lands before the next is sent
	hasty               bool          // it does everything within seconds
	dates               int           // of 4 reports, how many have a date
	slow                time.Duration // by how much its dates are
	values              []record.Value

	now, offset, restarted time.Duration // offset is that of its clock
	token                  *time.Duration
	lastRead               time.Time // its clock, at its last report
	seq                    uint64
	outbox, made           []deviceReport
	requests               []deviceRequest
}

type deviceReport struct {
	record.Record
	times timeline.DeviceTimes
	token *time.Duration
	seen  time.Duration
}

type deviceRequest struct {
	arrives time.Duration
	reports []deviceReport
}

var deviceEpoch = time.Date(2027, 1, 2, 0, 0, 0, 1e6, time.UTC)

func (d *device) some(spans ...time.Duration) time.Duration {
	if d.hasty {
		spans = spans[:1]
	}
	return time.Millisecond + time.Duration(d.Int64N(spans[d.IntN(len(spans))].Milliseconds()))*time.Millisecond
}

func (d *device) clock() time.Time {
	if !d.hasClock {
		return time.Time{}
	}
	return deviceEpoch.Add(d.now + d.offset)
}

func (d *device) observe() {
	d.seq, d.lastRead = d.seq+1, d.clock()
	r := deviceReport{times: d.DeviceTimes, token: d.token, seen: d.now}
	r.Seq, r.Value, r.HomeOnly, r.times.ObservedAt = d.seq, d.values[d.IntN(len(d.values))], d.IntN(5) == 0, d.clock()
	// After a restart it tells only of what it has seen since. journal/devices.md says why that is needed.
	switch ago := min(d.some(time.Minute, time.Hour), d.now-d.restarted); {
	case d.IntN(4) < d.dates:
		if r.seen -= ago; d.faithful {
			d.now += time.Second // the starts of two dates' stamps can change places by a tick
			r.seen = d.now
		}
		r.times.Dated, r.times.ObservedAt = true, deviceEpoch.Add(r.seen-d.slow)
	case !d.faithful && ago > 12*time.Second && d.IntN(3) == 0:
		r.seen, r.times.Age = r.seen-ago, ago*time.Duration(92+d.IntN(17))/100
	}
	if r.ObservedAt = record.NoReading; !r.times.ObservedAt.IsZero() {
		r.ObservedAt = r.times.ObservedAt.UnixMicro()
	}
	// To say the same under an old number, and with no other reading, is to retry.
	if !slices.ContainsFunc(d.made, func(m deviceReport) bool { return m.Record == r.Record }) {
		d.outbox, d.made = append(d.outbox, r), append(d.made, r)
	}
}

func (d *device) send(reports ...deviceReport) {
	request := deviceRequest{d.now + d.some(time.Second/4, 4*time.Second), slices.Clone(reports)}
	for i := range reports {
		request.reports[i].times.SentAt = d.clock()
	}
	if d.faithful {
		d.now = request.arrives
	} else if d.IntN(4) == 0 {
		request.arrives += d.some(time.Minute, 3*time.Hour)
	}
	d.requests = append(d.requests, request)
}

// restart begins the numbering again under the same boot name, once all that was sent has landed.
func (d *device) restart() {
	for _, r := range d.requests {
		d.now = max(d.now, r.arrives)
	}
	d.now += time.Second + d.some(time.Second, time.Hour)
	d.seq, d.outbox, d.restarted = 0, nil, d.now
	if d.IntN(2) == 0 {
		d.offset -= 11*time.Second + d.some(time.Minute, 100*time.Hour)
	}
	if d.hasty {
		d.setBackALittle()
	}
	if d.IntN(3) == 0 {
		d.token, d.TokenAt = nil, time.Time{}
	} else if d.IntN(2) == 0 && d.token != nil {
		d.TokenAt = d.clock()
	}
}

// setBackALittle has the clock read a few seconds less than at the last report, as one does that counts from each start.
func (d *device) setBackALittle() {
	if len(d.made) > 0 {
		d.offset -= d.clock().Sub(d.lastRead) + 3*time.Second
	}
}

func (d *device) live() {
	for range 4 + d.IntN(20) {
		d.now += d.some(time.Second/2, 20*time.Second, 20*time.Minute)
		switch n := d.IntN(12); {
		case n < 5:
			d.observe()
		case n < 7 && d.hasTokens:
			d.token, d.TokenAt = new(d.now), d.clock()
		case n < 10:
			some := d.IntN(len(d.outbox) + 1)
			d.send(d.outbox[:some]...)
			d.outbox = d.outbox[some:]
		case n == 10 && len(d.requests) > 0: // the answer was lost
			if again := d.requests[d.IntN(len(d.requests))]; again.arrives > d.restarted {
				d.send(again.reports[:d.IntN(len(again.reports)+1)]...)
			}
		case n == 11 && !d.faithful:
			d.restart()
		}
	}
	d.send(d.outbox...)
}

// A deviceStore may begin a second era, which is related to the first both ways or only as the later.
type deviceStore struct {
	second  time.Duration
	related bool
	held    []deviceReport
}

func (s *deviceStore) era(at time.Duration) (timeline.EraKey, time.Duration) {
	zero := s.second * (min(at, s.second) / s.second)
	return timeline.EraKey{Network: networks[0], Era: record.NewEra(deviceEpoch.Add(zero), 0)}, zero
}

func (s *deviceStore) order() *timeline.Order {
	first, _ := s.era(0)
	second, _ := s.era(s.second)
	ms := s.second.Milliseconds()
	return timeline.NewOrder(timeline.Evidence{Crossings: []timeline.Crossing{{A: first, B: second, Sent: ms, Back: ms, OneWay: !s.related}}})
}

func (s *deviceStore) save(r deviceReport, at time.Duration) {
	era, zero := s.era(at)
	arrival := timeline.Reading{Era: era.Era, Earliest: (at - zero).Milliseconds(), Latest: (at - zero).Milliseconds()}
	var token *timeline.Reading
	if r.token != nil && (s.related || *r.token >= zero) {
		token = &timeline.Reading{Era: era.Era, Earliest: (*r.token - zero).Milliseconds()}
	}
	r.Teller, r.Stamp = record.Intern(networks[0], "crew", "b", "test", "officer"), timeline.Bracket(token, arrival, r.times)
	if r.times.Backdated() {
		r.Backdate(r.times.Aged())
	}
	sought := r.times.Backdated() || r.Stamp.MayPrecedeItsEra() || timeline.Fickle(token, r.times, r.Stamp) || timeline.EndsLate(token, arrival, r.times)
	if i := slices.IndexFunc(s.held, func(h deviceReport) bool { return h.ID() == r.ID() }); i >= 0 && (sought || r.Stamp.AddsNothingTo(s.held[i].Stamp)) {
		return
	}
	s.held = append(s.held, r)
}

// After each request, at home and abroad, the fact shows what was seen last or is queued. A graver value may stand
// quietly only if it is backdated, or a steady clock was set back. A device that keeps its promises is queued only
// while a graver report has a later bound than the last, as it would after a restart.
func TestADevicesLastSightingIsShownOrQueued(t *testing.T) {
	t.Parallel()
	terms, judge := exampleTreaty(t), new(verdict.Judge)
	facts := map[string][]record.Value{
		"status":       {record.TextValue("closed"), record.TextValue("restricted"), record.TextValue("open"), {Kind: record.Withdrawn}},
		"load_limit_t": {record.NumberValue(5, 0), record.NumberValue(20, 0), record.NumberValue(40, 0), {Kind: record.Withdrawn}},
	}
	var answers, queued int
	for n := range 7 * *seeds {
		seed := *firstSeed + n
		rng, attribute := rand.New(rand.NewPCG(seed, 7)), []string{"status", "load_limit_t"}[seed%2]
		d := &device{Rand: rng, hasClock: rng.IntN(4) > 0, hasTokens: rng.IntN(5) > 0, faithful: rng.IntN(4) == 0, values: facts[attribute], now: 2 * time.Hour}
		d.Steady, d.dates, d.slow = rng.IntN(2) == 0, []int{0, 0, 1, 4}[rng.IntN(4)], time.Duration(rng.IntN(2))*40*time.Minute
		s := &deviceStore{second: time.Duration(120+rng.IntN(200)) * time.Minute, related: rng.IntN(2) == 0}
		if d.faithful {
			d.dates, d.hasTokens, s.second = d.dates/4*4, true, 1000*time.Hour
			d.token, d.TokenAt = new(d.now), d.clock()
		}
		d.hasty = n >= 5**seeds
		d.live()
		p, rule := verdict.NewPolicy(verdict.Basis{Treaty: terms, Order: s.order()}), terms.Rule("bridge", attribute)
		slices.SortStableFunc(d.requests, func(a, b deviceRequest) int { return cmp.Compare(a.arrives, b.arrives) })
		for _, request := range d.requests {
			for _, r := range request.reports {
				r.Thing, r.Attribute = "bridge/1", attribute
				s.save(r, request.arrives)
			}
			for _, view := range [][]deviceReport{s.held, slices.DeleteFunc(slices.Clone(s.held), func(r deviceReport) bool { return r.HomeOnly })} {
				if len(view) == 0 {
					continue
				}
				var records []record.Record
				for _, r := range view {
					records = append(records, r.Record)
				}
				v, last := decide(judge, p, records), slices.MaxFunc(view, func(a, b deviceReport) int { return cmp.Compare(a.seen, b.seen) })
				excused := rule.Lifts(last.Value, v.Value) && slices.ContainsFunc(view, func(r deviceReport) bool {
					return r.Value == v.Value && (r.times.Backdated() || d.hasty && d.Steady && r.seen < d.restarted)
				})
				overtaken := slices.ContainsFunc(view, func(r deviceReport) bool {
					return rule.Lifts(last.Value, r.Value) && (r.Stamp.Latest > last.Stamp.Latest || r.Stamp.Start() > last.Stamp.Start())
				})
				tied := slices.ContainsFunc(view, func(r deviceReport) bool { return r.seen == last.seen && r.Value == v.Value })
				if answers++; v.Rank > 0 && (!d.faithful || overtaken) {
					queued++
				} else if v.Rank > 0 || !tied && !excused {
					t.Fatalf("seed %d: it last saw %v, but the fact is %s with the rank %d:\n%s", seed, last.Value, gist(v), v.Rank, describeReports(view, v))
				}
			}
		}
	}
	t.Logf("%d of %d answers were queued", queued, answers)
}

func describeReports(all []deviceReport, v verdict.Verdict) string {
	var b strings.Builder
	for i, r := range all {
		fmt.Fprintf(&b, "%d %v, seen at %v, %+v, reads %d, age %v, dated %v, steady %v: %v %v\n", r.Seq, r.Value, r.seen,
			r.Stamp, r.ObservedAt, r.times.Age, r.times.Dated, r.times.Steady, v.Inputs[i].Role, v.Inputs[i].Flags.Names())
	}
	return b.String()
}
