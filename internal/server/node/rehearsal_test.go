package node

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"example.org/entente/internal/cluster/gossip"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/tool/admin"
)

func TestARehearsalPostsToNoWebhook(t *testing.T) {
	desk := httptest.NewServer(http.NotFoundHandler())
	defer desk.Close()
	network, err := admin.New("norvale", 3, admin.Spec{Name: "a", Role: trust.RoleStore, Address: "a:1", URL: "https://a:2"})
	if err != nil {
		t.Fatal(err)
	}
	for _, word := range [][]trust.Document{nil, {network.State.NewRehearsal(network.Root)}} {
		n := new(Node)
		if n.Board, err = gossip.Open(gossip.Config{
			Identity: network.Nodes["a"].Identity, Documents: append(network.State.Documents(), word...), Log: slog.New(slog.DiscardHandler),
		}); err != nil {
			t.Fatal(err)
		}
		r, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, desk.URL, nil)
		resp, err := n.fence(Config{Outside: desk.Client().Transport}).Outside.RoundTrip(r)
		if err == nil {
			resp.Body.Close()
		}
		if rehearses := word != nil; (err != nil) != rehearses {
			t.Errorf("rehearsal: %v; the post gives %v", rehearses, err)
		}
	}
}
