package main

import (
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/knownissue"
)

func TestAnEndCountsFromWhenTheThingWasSeenByTheNetworksDate(t *testing.T) {
	t.Parallel()
	at := func(hour, minute int) time.Time { return time.Date(2027, 1, 2, hour, minute, 0, 0, time.Local) }
	for _, c := range []struct {
		until      string
		ago, ahead time.Duration
		slip       int64
		seen, want time.Time
	}{
		{until: "30m", want: at(11, 10)},
		{until: "11:00", want: at(11, 0)},
		{until: "09:40", want: at(24+9, 40)},
		{until: "09:40", seen: at(7, 40), want: at(9, 40)},
		{until: "09:40", ago: 3 * time.Hour, want: at(9, 40)},
		{until: "2h", ago: 3 * time.Hour, want: at(9, 40)},
		{until: "30m", seen: at(11, 20), want: at(11, 10)},
		{until: "10:20", ahead: -40 * time.Minute, want: at(10, 20)},
		{until: "11:00", ahead: 40 * time.Minute, want: at(11, 0)},
		{until: "30m", ahead: -40 * time.Minute, want: at(11, 10)},
		{until: "30m", ahead: 40 * time.Minute, want: at(11, 10)},
		{until: "1h", ahead: 2 * time.Hour, slip: 7200, want: at(13, 40)},
		{until: "1h", ahead: 3 * time.Hour, slip: 7200, want: at(13, 40)},
		{until: "1h", slip: 7200, want: at(11, 40)},
		{},
	} {
		o, args := client.Observation{ObservedAt: c.seen}, observationArgs{Until: c.until, Ago: c.ago}
		if typed := args.placeEnd(&o, &client.Time{Earliest: at(10, 40).UTC(), Slip: c.slip}, at(10, 40).Add(c.ahead)); typed != c.until || !o.Until.Equal(c.want) {
			t.Errorf("%+v ends at %v, and is keyed by %q", c, o.Until, typed)
		}
	}
}

func TestADurationThatIsTypedOutOfReachDoesNotEndEarly(t *testing.T) {
	t.Parallel()
	const slip = 2 * time.Hour
	labelled := time.Date(2027, 1, 2, 10, 40, 0, 0, time.UTC)
	end := func(known client.Time) time.Time {
		o, args := client.Observation{}, observationArgs{Until: "1h"}
		args.placeEnd(&o, &known, labelled.Add(slip))
		return o.Until
	}
	// Out of reach, the agent has the network's labels from its last token, and no slip.
	inReach, outOfReach := end(client.Time{Earliest: labelled, Slip: int64(slip.Seconds())}), end(client.Time{Earliest: labelled})
	knownissue.Shows(t, "slow-labels-end-a-duration-early", outOfReach.Before(inReach), "it ends at %v, and not %v", outOfReach, inReach)
}
