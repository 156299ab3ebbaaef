package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

const (
	devicesEach = 12              // in a network
	writeLimit  = 3 * time.Second // until a device tries another store
	// In each round the devices turn to new things, and rest for the last lull of
	// it, so that stores are often seen with equal holdings.
	round, lull = 12 * time.Second, 2 * time.Second
)

// A device is a source with a clock of its own.
type device struct {
	Teller
	run   *run
	api   *api
	rng   *rand.Rand
	token string
	top   bool
	duels bool // it is its network's side of the staged conflicts
	seq   int

	steady  bool
	rate    float64       // of its clock, against true time
	shows   time.Time     // its clock's last reading
	shownAt time.Duration // and the true time of it

	timeToken, timeTokenAt string
}

// A batch is reports with the time token that was held before any was made.
type batch struct {
	boot, timeToken, timeTokenAt string
	reports                      []*Report
}

func (r *run) enrolDevices(ctx context.Context) ([]*device, error) {
	var devices []*device
	for _, a := range r.apis {
		for i := range devicesEach {
			level := len(a.Levels) - 1 - i%len(a.Levels)
			rng := r.random()
			d := &device{
				// Both networks use the same names, which must not confuse them.
				Teller: Teller{a.name, fmt.Sprint(r.record.Tag, "-", i), "boot 1", fmt.Sprint(a.name, " Behörde ", i%3), a.Levels[level]},
				run:    r, api: a, rng: rng, top: level == len(a.Levels)-1, duels: i == 0,
				steady: i%3 != 2,
				rate:   0.981 + 0.038*rng.Float64(),
				shows:  time.Now().Add(time.Duration(rng.IntN(81)-40) * time.Minute),
			}
			var err error
			if d.token, err = a.enrol(ctx, r.patience, d.Teller); err != nil {
				return nil, err
			}
			devices = append(devices, d)
		}
	}
	return devices, nil
}

// tell reads the device's clock. A steady one sometimes stands still, and any
// other jumps to 1970 or years ahead.
func (d *device) tell(now Moment) string {
	if d.rng.IntN(20) != 0 {
		d.shows = d.shows.Add(time.Duration(float64(now.True-d.shownAt) * d.rate))
	} else if !d.steady {
		d.shows = time.Date(1970+70*d.rng.IntN(2), 1, 1, 0, 0, 1, 0, time.UTC)
	}
	d.shownAt = now.True
	return d.shows.UTC().Truncate(time.Microsecond).Format(time.RFC3339Nano)
}

// work reports until writing ends. It sends one batch in four again to another
// store, at once or much later.
func (d *device) work(ctx, writing context.Context) {
	var sent []batch
	for store := d.rng.IntN(len(d.api.URLs)); writing.Err() == nil; {
		b := batch{boot: d.Boot, timeToken: d.timeToken, timeTokenAt: d.timeTokenAt}
		gap := 200 * time.Millisecond
		if d.rng.IntN(15) == 0 { // out of coverage
			gap *= 8
		}
		for range 1 + d.rng.IntN(6) {
			b.reports = append(b.reports, d.observe())
			sleep(writing, time.Duration(d.rng.Int64N(int64(gap))))
		}
		store = d.save(ctx, b, store)
		sent = append(sent, b)
		if d.rng.IntN(3) == 0 {
			report := b.reports[len(b.reports)-1]
			d.run.readAbout(ctx, d.rng, d.api, d.api.URLs[(store+1)%len(d.api.URLs)], writeLimit, report)
		}
		switch d.rng.IntN(8) {
		case 0:
			d.try(ctx, b, store+1)
		case 1:
			d.try(ctx, sent[d.rng.IntN(len(sent))], store+2)
		case 2:
			store++
		}
		d.run.rest(writing)
	}
}

// rest sleeps through the lull, if it has come.
func (r *run) rest(ctx context.Context) {
	if into := r.clock.now().Real % round; into > round-lull {
		sleep(ctx, round-into)
	}
}

// save tries the stores in turn, and returns the one that saved the batch.
func (d *device) save(ctx context.Context, b batch, store int) int {
	await(ctx, 3*d.run.patience, func() bool {
		if d.try(ctx, b, store) {
			return true
		}
		store++
		return false
	})
	return store
}

// try sends a batch once, records the answer, and reports whether it was final for every row.
func (d *device) try(ctx context.Context, b batch, store int) bool {
	rows := make([]Content, len(b.reports))
	for i, report := range b.reports {
		rows[i] = report.Content
	}
	call := Try{Store: d.api.URLs[store%len(d.api.URLs)]}
	call.Start = d.run.clock.now()
	body := map[string]any{"boot": b.boot, "steady": d.steady, "sent_at": d.tell(call.Start), "exact_names": true, "observations": rows}
	if b.timeToken != "" {
		body["time_token"], body["time_token_at"] = b.timeToken, b.timeTokenAt
	}
	var answer struct {
		Results []struct {
			ID, Error string
			Retry     bool
			Warnings  []string
		}
		TimeToken string `json:"time_token"`
	}
	err := d.api.json(ctx, writeLimit, call.Store+"/v1/observations", d.token, text(body), &answer)
	call.End = d.run.clock.now()
	if err == nil && len(answer.Results) != len(rows) {
		err = fmt.Errorf("%d results for %d observations", len(answer.Results), len(rows))
		d.run.trouble(err.Error())
	}
	if answer.TimeToken != "" {
		d.timeToken, d.timeTokenAt = answer.TimeToken, d.tell(call.End)
	}
	final := err == nil
	d.run.locked(func() {
		for i, report := range b.reports {
			try := call
			if err != nil {
				try.Error = err.Error()
			} else {
				result := answer.Results[i]
				try.ID, try.Error, try.Refused = result.ID, result.Error, result.ID == "" && !result.Retry
				final = final && !result.Retry
				if slices.ContainsFunc(result.Warnings, keptHome) && (d.run.withdrawsHomeOnly(report, call) || d.run.withdrawnAtHome(report)) {
					report.HomeOnly = true
				}
			}
			report.Tries = append(report.Tries, try)
			if try.ID != "" {
				d.run.wrote[d.Network] = max(d.run.wrote[d.Network], call.Start.Real)
				d.run.recent = append(d.run.recent[max(0, len(d.run.recent)-50):], report)
			}
		}
	})
	return final
}

func keptHome(warning string) bool { return strings.HasPrefix(warning, "home_only:") }

// withdrawnAtHome reports whether a first-hand report gives no warning, and a higher number of its boot
// has withdrawn it and may stay at home. The caller holds the lock.
func (r *run) withdrawnAtHome(report *Report) bool {
	const floodCM = 30 // the example treaty's hazard_at
	depth, measured := report.Value.(float64)
	harmless := report.Value == "open" || measured && depth >= 0 && depth < floodCM
	return harmless && report.firstHand() && slices.ContainsFunc(r.record.Reports, func(other *Report) bool {
		return other.Teller == report.Teller && other.Thing == report.Thing && other.Attribute == report.Attribute && other.Seq > report.Seq &&
			other.Withdrawn && len(other.Tries) > 0 && (other.HomeOnly || r.withdrawsHomeOnly(other, other.Tries[0]))
	})
}

// withdrawsHomeOnly reports whether a store may keep a report at home unasked: it is a withdrawal, and its source
// has made a home-only report on that fact, and had saved no claim that a partner holds. The caller holds the lock.
func (r *run) withdrawsHomeOnly(report *Report, first Try) bool {
	var home, shared bool
	if len(report.Tries) > 0 {
		first = report.Tries[0]
	}
	for _, other := range r.record.Reports {
		if other.Network == report.Network && other.Source == report.Source && other.Thing == report.Thing && other.Attribute == report.Attribute {
			at, saved := other.saved()
			home = home || other.HomeOnly
			shared = shared || !other.HomeOnly && !other.Withdrawn && other.Bulletin == "" && saved && at.Real < first.Start.Real
		}
	}
	return report.Withdrawn && home && !shared
}
