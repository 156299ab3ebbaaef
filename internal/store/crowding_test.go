package store

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"entente/internal/block"
	"entente/internal/frontier"
)

func TestNewReportsAreGatheredOnlyWhileTheyCrowdASummary(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c crowding
		var m summaryMeter
		b := &bulletin{Blocks: []block.Block{{Span: frontier.Span{Range: frontier.Range{To: 170}}}}}
		after := func(w io.Writer, bytesASecond int) (crowds bool) {
			for range 10 {
				time.Sleep(time.Second)
				_, _ = w.Write(make([]byte, bytesASecond))
				crowds = c.note(b, &m)
			}
			return crowds
		}
		before := after(io.Discard, 0)
		w, done := m.metered(io.Discard)
		satellite, thin := after(w, 500_000), after(w, 25_000)
		done()
		if ended := after(io.Discard, 0); before || satellite || !thin || ended {
			t.Error(before, satellite, thin, ended)
		}
	})
}
