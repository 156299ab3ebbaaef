package gossip

import (
	"context"
	"errors"
	"io"
	"net/http"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
)

// Machines whose keys were retired while they were off may come back together, and make a majority.
// So a node that is refused can ask for the retirements, which the root has signed, and which partners see too.

const retirementsPath = "/retirements"

// MayAsk is for the trust.Gate of a home listener's handshakes. It also admits a retired key, which every call then refuses but Retirements.
func (b *Board) MayAsk(p *trust.Proof) error {
	if err := b.AdmitHome(p); !errors.Is(err, metadata.ErrKeyRetired) {
		return err
	}
	return nil
}

// Retirements serves them, and leaves every other request to gated.
func (b *Board) Retirements(gated http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != retirementsPath {
			gated.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Connection", "close")
		_, _ = w.Write(trust.Join(b.State().Retirements())) // the caller asks again
	})
}

// askRetirements takes those of a home node that has refused this one.
func (b *Board) askRetirements(ctx context.Context, of rpc.Endpoint) error {
	ctx, cancel := context.WithTimeout(ctx, homeTimeout)
	defer cancel()
	r, err := http.NewRequestWithContext(ctx, http.MethodGet, of.URL+retirementsPath, nil)
	if err != nil {
		return err
	}
	resp, err := of.Transport.RoundTrip(r)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return rpc.ReadError(resp)
	}
	text, err := io.ReadAll(io.LimitReader(resp.Body, maxHomeBatch))
	if err != nil {
		return err
	}
	in := b.take(trust.Split(text), (*metadata.State).Admit)
	if why := b.AdmitHome(b.c.Identity.Proof); why != nil && len(in.added) > 0 {
		b.c.Log.Error("this node is shut out of its network", "error", why)
	}
	return in.refused
}
