package store_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/platform/budget"
)

func TestAStoreThatIsShortOfMemoryRefusesWarningsLast(t *testing.T) {
	inWorld(t, func(w *world) {
		var err error
		w.budget, err = budget.New(256 << 20)
		w.must(err)
		n := w.found("norvale", 3)
		w.boot()
		crew, seq := n.sender(w, "crew"), uint64(0)
		saves := func(value, note string, rows int) bool {
			batch := make([]client.Observation, rows)
			for i := range batch {
				seq++
				batch[i] = client.Observation{Seq: seq, Thing: fmt.Sprint("bridge/", seq), Attribute: "status", Value: client.Text(value), Note: note}
			}
			results, err := crew("b", batch...)
			return err == nil && results[rows-1].Saved()
		}
		_, err = n.api().AddWebhook(w.Context(), client.Webhook{Name: "alerts", URL: "https://receiver.example", Secret: "whsec_" + strings.Repeat("QUFB", 10)})
		w.must(err)

		type served struct{ upload, allClear, export, closure, closures, longClosure bool }
		for _, c := range []struct {
			usedMiB int64
			want    served
		}{
			{100, served{true, true, true, true, true, true}},
			{160, served{export: true, closure: true, closures: true, longClosure: true}},
			{190, served{closure: true, closures: true, longClosure: true}},
			{250, served{}},
		} {
			w.budget.NoteUsed(c.usedMiB << 20)
			status, _ := n.get(n.stores[0], "/v1/export")
			got := served{
				saves("closed", "", 2000), saves("open", "", 1), status == http.StatusOK,
				saves("closed", "", 1), saves("closed", "", 20), saves("closed", strings.Repeat("n", 20_000), 1),
			}
			if got != c.want {
				w.Errorf("with %d MiB in use it serves %+v, want %+v", c.usedMiB, got, c.want)
			}
			if got.closure && !n.fact(fmt.Sprint("bridge/", seq)).Hazard {
				w.Errorf("with %d MiB in use a saved closure is not shown", c.usedMiB)
			}
		}
		w.must(n.api().RemoveWebhook(w.Context(), "alerts"))
	})
}
