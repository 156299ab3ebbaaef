package admin

import (
	"net/http"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/nodefolder"
	"example.org/entente/internal/platform/trust"
)

func TestATokenIsTriedAgainWhileARotationSpreads(t *testing.T) {
	n, err := New("norvale", 3, Spec{Name: "store-1", Role: trust.RoleStore, Address: "127.0.0.1:7401", URL: "http://127.0.0.1:7400"})
	if err != nil {
		t.Fatal(err)
	}
	s := &Session{Network: n, dir: t.TempDir(), urls: n.URLs()}
	if err := nodefolder.WriteFiles(s.dir, nodefolder.File{Name: formerTokensFile, Bytes: []byte(commandToken(n.Root))}); err != nil {
		t.Fatal(err)
	}
	// The old token meets a store that has the rotation, and the new one a store that lacks it.
	calls := 0
	err = s.call(func(*client.Client) error {
		if calls++; calls <= 2 {
			return &client.Error{Status: http.StatusUnauthorized}
		}
		return nil
	})
	if err != nil {
		t.Error(err)
	}
}

func TestAFolderTakesNoLossFromAMachineThatHasNotHeardOfAMove(t *testing.T) {
	n, err := New("norvale", 3, Spec{Name: "store-1", Role: trust.RoleStore, Address: "127.0.0.1:7401", URL: "http://127.0.0.1:7400"})
	if err != nil {
		t.Fatal(err)
	}
	s, before := &Session{Network: n, dir: t.TempDir()}, n.State.Documents()
	loss := metadata.NewLoss(n.Nodes["store-1"].Identity, metadata.Loss{Disks: []string{"store-1/1/0"}})
	if err := n.Move(Spec{Name: "store-1", Role: trust.RoleStore, Address: "127.0.0.2:7401", URL: "http://127.0.0.2:7400"}); err != nil {
		t.Fatal(err)
	}
	for want, held := range [][]trust.Document{before, n.State.Documents()} {
		if err := s.TakeIn(append(held, loss)); err != nil || len(s.State.Losses()) != want {
			t.Errorf("the folder has %d losses, want %d: %v", len(s.State.Losses()), want, err)
		}
	}
}
