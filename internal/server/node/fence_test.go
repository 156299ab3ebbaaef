package node

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/tool/admin"
)

func TestARehearsalPostsToNoWebhookUntilItTakesOver(t *testing.T) {
	desk := httptest.NewServer(http.NotFoundHandler())
	defer desk.Close()
	n, err := admin.New("norvale", 3, admin.Spec{Name: "a", Role: trust.RoleStore, Address: "a:1", URL: "https://a:2"})
	if err != nil {
		t.Fatal(err)
	}
	outside := (&fence{self: n.Nodes["a"].Identity, state: func() *metadata.State { return n.State }}).outside(desk.Client().Transport)
	for i, step := range []struct {
		sign  func() error
		posts bool
	}{
		{func() error { return nil }, true},
		{func() error { return n.Add(n.State.NewRehearsal(n.Root)) }, false},
		{n.TakeOver, true},
		{func() error { return n.Add(n.State.NewRehearsal(n.Root)) }, false},
	} {
		if err := step.sign(); err != nil {
			t.Fatal(err)
		}
		r, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, desk.URL, nil)
		resp, err := outside.RoundTrip(r)
		if err == nil {
			resp.Body.Close()
		}
		if (err == nil) != step.posts {
			t.Errorf("step %d: the post gives %v", i, err)
		}
	}
}
