package uptime

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestTheCounterIgnoresSlewAndCountsSuspend(t *testing.T) {
	var awake, asleep time.Duration
	c := counter{read: func(clock int32, into *unix.Timespec) error {
		awake += time.Microsecond
		slewed := awake + awake*8/100
		*into = unix.NsecToTimespec(int64(map[int32]time.Duration{
			unix.CLOCK_MONOTONIC_RAW: awake, unix.CLOCK_MONOTONIC: slewed, unix.CLOCK_BOOTTIME: slewed + asleep,
		}[clock]))
		return nil
	}}
	for _, step := range [][2]time.Duration{{5 * time.Hour, 0}, {0, 9 * time.Hour}, {time.Hour, 0}} {
		awake, asleep = awake+step[0], asleep+step[1]
		if got, err := c.elapsed(); err != nil || (got-awake-asleep).Abs() > time.Millisecond {
			t.Errorf("after %v awake and %v asleep it reads %v, %v", awake, asleep, got, err)
		}
	}
}

func BenchmarkClock(b *testing.B) {
	for clock := Clock(); b.Loop(); {
		clock.Mono()
	}
}
