package api

import (
	"context"
	"fmt"

	"entente/internal/answer"
	"entente/internal/service/spelling"
)

// ExactParam is for a reader whose reports are sent with exact_names.
type ExactParam struct {
	Exact bool `query:"exact_names" doc:"Read only the very bytes given, even if the network holds the name in another spelling."`
}

// landing returns where a report on a key would be saved, so that a reader finds it there.
// If the stores that know cannot be asked, that is the key as it is.
func (s *Server) landing(ctx context.Context, key answer.Key, exact bool) spelling.Landing {
	terms := s.Board.State().Treaty()
	if screen := s.speller.Screen(terms); screen.Doubtful(key) {
		if landings, err := s.speller.Land(ctx, terms, []answer.Key{key}, exact); err == nil {
			return landings[key]
		}
	}
	return spelling.Landing{Key: key}
}

// tellOfTwins adds to a verdict's sentence, which is what every screen shows.
func tellOfTwins(v *answer.Verdict, twins []answer.Key) {
	for _, twin := range twins {
		name := twin.Thing
		if name == v.Thing {
			name = twin.Attribute
		}
		v.Sentence += fmt.Sprintf(" Also read %+.200q, which differs only in spelling: its reports do not count here.", name)
	}
}
