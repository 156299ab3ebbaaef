package backup

import (
	"context"
	"errors"
	"fmt"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
)

// callDecrypt answers with nothing if the store is no recipient.
const callDecrypt rpc.Method[[]byte, []byte] = "decrypt"

func (s *Service) serveDecrypt(_ context.Context, encrypted []byte) ([]byte, error) {
	message, err := s.Identity.Keyring().Decrypt(encrypted)
	if err != nil && !errors.Is(err, trust.ErrNotRecipient) {
		return nil, fmt.Errorf("%w: %w", rpc.ErrRefused, err)
	}
	return message, nil
}

// decrypt returns an archive's key. A store that is newer than the archive asks the others.
func (s *Service) decrypt(ctx context.Context, encrypted []byte) ([]byte, error) {
	if key, err := s.serveDecrypt(ctx, encrypted); err != nil || len(key) > 0 {
		return key, err
	}
	m := s.Peers.Layout().Now
	if m == nil {
		return nil, peers.NotReady(s.Identity.Node)
	}
	for _, node := range m.Stores {
		if key, _ := peers.Ask(ctx, s.Peers.Get(node.Name), (*peers.Peer).Dead, callDecrypt, s.serveDecrypt, encrypted); len(key) > 0 {
			return key, nil
		}
	}
	return nil, fmt.Errorf("%w: no store in reach has a key to it; load it with 'entente restore' or 'entente carry import', and give the network's folder with --keys", rpc.ErrRefused)
}
