package admin

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/platform/trust"
)

func TestACommandReadsFromAMajorityOrKnowsThatItDidNot(t *testing.T) {
	t.Parallel()
	for _, cutOff := range []bool{false, true} {
		var stale atomic.Bool
		store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Query().Get("stale") == "true" {
				stale.Store(true)
			} else if cutOff {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			w.Header().Set("Content-Type", "application/json")
			_, _ = w.Write([]byte(`{"documents": []}`))
		}))
		defer store.Close()
		n, err := New("norvale", 3, Spec{Name: "store-1", Role: trust.RoleStore, Address: "127.0.0.1:7401", URL: store.URL})
		if err != nil {
			t.Fatal(err)
		}
		s := &Session{Network: n, dir: t.TempDir()}
		if err := s.Fetch(t.Context(), nil, false); err != nil || stale.Load() != cutOff || s.FromOneStore != cutOff {
			t.Errorf("cut off %t: read stale %t, and knows %t: %v", cutOff, stale.Load(), s.FromOneStore, err)
		}
	}
}

func TestNoUpgradeIsFinishedBesideANodeThatGivesNoAnswer(t *testing.T) {
	status := &client.Upgrade{ClusterVersion: 5}
	status.Nodes = append(status.Nodes, make([]client.NodeVersions, 2)...)
	status.Nodes[0].Newest, status.Nodes[1].Error = 5, "refused"
	if next, err := NextVersion(status); err == nil {
		t.Errorf("the next version is %d", next)
	}
}
