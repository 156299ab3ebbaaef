package sim

import (
	"strings"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
)

// hide notes that what a network has saved since some time may be only on a store that is away, until the function returned is called.
func (h *history) hide(away *machine, since time.Duration) (show func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	var hidden []*report
	for _, r := range h.reports {
		if r.network == away.network.name && r.saved >= since {
			r.hiddenUntil, hidden = never, append(hidden, r)
		}
	}
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		for _, r := range hidden {
			r.hiddenUntil = h.w.now()
		}
	}
}

// mayLack reports whether an answer may lack a hidden report. At home it must say so, and abroad no import point may pass it. The caller holds h.mu.
func (n *network) mayLack(r *report, began time.Duration, unconfirmed bool) bool {
	return began < r.hiddenUntil && r.network == n.name && unconfirmed
}

// confirmed checks that an unconfirmed fact is not clear. It returns the verdict as it would
// be in a confirmed answer, for comparing with others. The caller holds h.mu.
func (h *history) confirmed(what string, fact *client.Fact) answer.Verdict {
	v := fact.Verdict
	if fact.Unconfirmed {
		if v.Clear {
			h.breach("P1", "%s: is clear, though unconfirmed", what)
		}
		before, after, wasClear := strings.Cut(v.Sentence, " It is unconfirmed: "+answer.UnconfirmedNote+".")
		v.Sentence, v.Clear = before+after, wasClear
	}
	return v
}
