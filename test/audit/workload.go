package main

import (
	"fmt"
	"math/rand/v2"
	"time"
)

// Every network reports on the same things. Their names must survive byte for byte.
var thingNames = []string{"bridge/%s", "bridge/%s ", "road/%s", "road/e\u0301%s", "road/\u00e9%s", "shelter/%s?a=b&c#d", "渋谷駅 %s", "%s\t\"<x>\\"}

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }

// observe makes the device's next report.
func (d *device) observe() *Report {
	now := d.run.clock.now()
	tag, rng := d.run.record.Tag, d.rng
	d.seq++
	c := Content{Seq: d.seq, Attribute: "status", ObservedAt: d.tell(now)}
	if d.duels && rng.IntN(2) == 0 {
		// The highest sources of the first two networks contradict each other.
		c.Thing = fmt.Sprintf("bridge/%s-duel-%d", tag, now.Real/time.Second)
		c.Value = "open"
		if d.api == d.run.apis[0] {
			c.Value = "closed"
		}
	} else {
		// A thing lasts two rounds, so that its reports lie on both sides of faults.
		number := fmt.Sprintf("%s-%d-%d", tag, int(now.Real/round)+rng.IntN(2), rng.IntN(6))
		c.Thing = fmt.Sprintf(pick(rng, thingNames), number)
		c.Value = pick(rng, []string{"open", "open", "open", "closed"})
		d.vary(&c)
	}
	report := &Report{Teller: d.Teller, Content: c, Top: d.top, Made: now}
	d.run.locked(func() { d.run.record.Reports = append(d.run.record.Reports, report) })
	return report
}

// vary gives a report other kinds of value, the optional fields, and lineage.
func (d *device) vary(c *Content) {
	rng := d.rng
	switch rng.IntN(12) {
	case 0, 1:
		c.Attribute, c.Value = "water_depth_cm", float64(rng.IntN(4000)-100)/8
	case 2:
		c.Attribute, c.Value = "passable", rng.IntN(2) == 0
	case 3:
		c.Value, c.Withdrawn = nil, true
	case 4:
		c.Confidence, c.Note = 1+rng.IntN(100), " two\r\nlines\u200b 🌊 "
		c.Location = map[string]any{"type": "Point", "coordinates": []float64{float64(rng.IntN(720)) / 4, -12.5}}
	case 5:
		c.Cites = fmt.Sprint("radio log ", rng.IntN(1000))
	case 6:
		c.HomeOnly = true
	case 7:
		c.Bulletin = fmt.Sprint("urn:bulletin:", rng.IntN(2))
	case 8:
		// A dispatcher retypes a report, usually another network's.
		if heard := d.run.anyRecent(rng); heard != nil && !heard.HomeOnly && !heard.Withdrawn {
			name := heard.name(heard.Seq)
			c.Thing, c.Attribute, c.Value, c.Repeats = heard.Thing, heard.Attribute, heard.Value, &name
		}
	}
}
