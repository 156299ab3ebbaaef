package store_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/testkit/knownissue"
)

func TestAReceiptDoesNotConfirmAGuessAtAHomeOnlyReport(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 1)
		w.boot()
		secret := n.report("plant", 2, "substation/4", "unsafe")
		secret.HomeOnly = true
		n.save(secret)
		guess := fmt.Sprintf(`{"boot":"b1","observations":[{"seq":1,"thing":"road/1","attribute":"status","value":"open","cites":"%s"}]}`, secret.ID())
		a := walk{network: n, at: n.stores[0]}.call(routeEntry{method: http.MethodPost, path: "/v1/observations"}, n.enrol(n.source("guesser")), "", guess)
		knownissue.Shows(w.T, "receipt-confirms-a-guess", strings.Contains(a.body, intake.KeptHome[:20]), "the receipt is %s", a.body)
	})
}
