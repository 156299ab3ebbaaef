package watch

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/zstd"

	"example.org/entente/internal/platform/rpc"
)

func TestAWatchersOwnStopIsNotHeldAgainstTheLink(t *testing.T) {
	for _, c := range []struct {
		wait, stopped time.Duration
		heldUp        bool
	}{{time.Second, 0, false}, {3 * time.Second, 0, true}, {3 * time.Second, 3 * time.Second, false}, {4 * time.Second, time.Second, true}, {time.Minute, time.Minute, true}} {
		synctest.Test(t, func(t *testing.T) {
			in, out := io.Pipe()
			defer func() { _ = out.Close() }()
			inbox, failure := Read(t.Context(), in, MostRoom, time.Hour, time.NewTimer(time.Hour), func(time.Time) time.Duration { return c.stopped })
			packed, _ := zstd.NewWriter(out, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(window)) // the options are valid
			var last Delivery
			for _, wait := range []time.Duration{0, c.wait} {
				time.Sleep(wait)
				if rpc.Send(packed, Bulletin{}) != nil || packed.Flush() != nil {
					t.Fatal("a bulletin was not sent")
				}
				var open bool
				if last, open = <-inbox; !open {
					t.Fatal(*failure)
				}
			}
			if last.HeldUp.IsZero() == c.heldUp {
				t.Errorf("after %+v, it is held up since %v", c, last.HeldUp)
			}
		})
	}
}
