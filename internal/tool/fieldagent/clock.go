package fieldagent

import (
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/platform/uptime"
)

// A clock is the agent's steady clock, which outlives processes and reboots. It
// follows the machine's uptime, and stands still across a reboot: a steady clock
// may freeze, because only "at least this long passed" is ever read from it.
type clock struct {
	Uptime uptime.Reading `json:"uptime"`
	Reads  time.Time      `json:"reads"` // at that uptime
}

// clockSlack is how far the clock may be from the date and still be left alone.
const clockSlack = time.Second

// advance brings the clock up to now. While no report is waiting, no reading will
// be compared with a later one except the token's. Then the clock is set to the
// date, for people to read, and the token's reading moves with it.
func (c *clock) advance(now uptime.Reading, wall time.Time, idle bool, token *client.TimeToken) {
	if now.Boot == c.Uptime.Boot && now.Elapsed > c.Uptime.Elapsed {
		c.Reads = c.Reads.Add(now.Elapsed - c.Uptime.Elapsed)
	}
	c.Uptime = now
	if wall = wall.UTC(); idle && wall.Sub(c.Reads).Abs() > clockSlack {
		if token.Text != "" {
			token.At = wall.Add(token.At.Sub(c.Reads))
		}
		c.Reads = wall
	}
}
