package past

import (
	"context"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/service/past/checkpoints"

	"github.com/zeebo/xxh3"
)

// The retirement of a stolen key, or a rotation, voids the documents that its signer had not seen, and stores then drop them.
// They had counted until then, so the journal keeps them for the past.

const voidedFormat = "voided 1"

var voidedThing = checkpoints.ThingIn(journalPartition, "voided")

// mostVoided is how many bytes are kept of what is voided at once, since a thief may have signed it all.
const mostVoided = 512 << 10

func (s *Service) keepVoided(ctx context.Context, voided []metadata.Document) error {
	var kept []metadata.Document
	room := mostVoided
	for _, doc := range voided {
		if len(doc) <= room {
			kept, room = append(kept, doc), room-len(doc)
		}
	}
	if len(kept) == 0 {
		return nil
	}
	now, err := s.now(ctx)
	if err != nil {
		return err
	}
	value := wire.MustMarshal(kept)
	return s.save(ctx, s.entry(voidedThing, voidedFormat, xxh3.Hash(value)>>1, value, now, now))
}
