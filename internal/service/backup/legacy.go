package backup

import (
	"context"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/sharing"
)

// stateLegacy says that home could relay all of a leaver's history to a later joiner, whose facts are partial until some member has said so.
// The leaver calls it once it has made the copies. A member calls it once it holds all that the leaver has sent, and says nothing unless the leaver has.
func (s *Service) stateLegacy(ctx context.Context, leaver string) error {
	state := s.Board.State()
	rules, home := state.Sharing(), state.Home()
	word, needed := rules.Legacy(leaver, home)
	if !needed || leaver != home && (!state.HasLeft(leaver) || !rules.Relayable(leaver, leaver)) {
		return nil
	}
	return s.Board.Publish(ctx, metadata.SharingWord{CaughtUp: []sharing.Grant{word}, After: state.StatedLosses()}.Sign(s.Identity))
}
