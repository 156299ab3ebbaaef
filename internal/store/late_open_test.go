package store_test

import (
	"testing"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/testkit/knownissue"
)

func TestAHeldUpRequestWithNoDateUndoesNoLaterChange(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		proxy := &delayer{RoundTripper: n.clients, stuck: true}
		area := n.replaceables(proxy)[1]
		_ = area.set(1) // the proxy has it
		proxy.stuck = false
		time.Sleep(time.Minute)
		w.must(area.set(2))
		time.Sleep(time.Minute)
		proxy.kept[0].Header.Del(answer.MadeHeader)
		late, err := n.clients.RoundTrip(proxy.kept[0])
		w.must(err)
		late.Body.Close()
		knownissue.Limit(w.T, "undated-request-undoes-a-later-one", area.get() == 1, "the area is of version %d", area.get())
	})
}
