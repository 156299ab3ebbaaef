package gateway

import (
	"bytes"
	"slices"
	"testing"
	"time"
)

// FuzzControl gives each end of a link some signals that its partner never sent. The link must carry calls afterwards.
func FuzzControl(f *testing.F) {
	f.Add([]byte{byte(signalReady), byte(signalWant), byte(signalWant), byte(signalReady)})
	f.Add(echo{Sent: time.Second, Given: 1}.appendAs(echo{Sent: -1}.appendAs(nil, signalSounding), signalEcho))
	f.Fuzz(func(t *testing.T, signals []byte) {
		withPair(t, near, nil, func(p pair) {
			calls := func(s *side) func() bool {
				return func() bool { got, _ := who.Call(p.Context(), s.across(), nil); return got == s.name }
			}
			for _, s := range p.sides() {
				p.within(time.Minute, "a call before", calls(s))
				s.gateway.mu.Lock()
				links := slices.Clone(s.gateway.partners[s.partner.name].links)
				s.gateway.mu.Unlock()
				for _, l := range links {
					if l.listen(bytes.NewReader(signals), func() {}) == nil {
						t.Error("it listens past the end")
					}
				}
				p.within(time.Minute, "a call afterwards", calls(s))
			}
		})
	})
}
