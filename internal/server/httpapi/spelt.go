package httpapi

import (
	"context"
	"errors"
	"fmt"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/service/query"
	"example.org/entente/internal/service/spelling"
)

// ExactParam is for a reader whose reports are sent with exact_names.
type ExactParam struct {
	Exact bool `query:"exact_names" doc:"Read only the very bytes given, even if the network holds the name in another spelling."`
}

// landing returns where a report on a key would be saved, so that a reader finds it there.
func (s *Server) landing(ctx context.Context, key answer.Key, exact bool) (spelling.Landing, error) {
	landings, err := s.speller.Land(ctx, s.Board.State().Treaty(), []answer.Key{key}, exact)
	if err != nil {
		return spelling.Landing{Key: key}, err
	}
	return landings[key], nil
}

// readLanded reads a key where it has landed. It says that nothing has been
// reported only once it has looked for every spelling, and then names those that are held.
func (s *Server) readLanded(ctx context.Context, key answer.Key, exact, stale bool, read func(answer.Key) error) error {
	err := read(key) // if the key is held as it is, it landed there
	if !errors.Is(err, query.ErrNotFound) {
		return err
	}
	now, unknown := s.landing(ctx, key, exact)
	if unknown != nil {
		return unknown
	}
	if now.Key != key {
		err = read(now.Key)
	}
	for _, twin := range now.Twins {
		if !errors.Is(err, query.ErrNotFound) {
			break
		}
		// A store that may not show the twin may not name it either.
		if _, withheld := s.reader.Thing(ctx, query.ThingRequest{Thing: twin.Thing, Limit: 1, Stale: stale}); withheld != nil && !errors.Is(withheld, query.ErrNotFound) {
			return withheld
		}
		err = fmt.Errorf("%w; also read %+.200q, which differs only in spelling", err, nameOfTwin(twin, now.Thing))
	}
	return err
}

// nameOfTwin returns the part of a twin's key that differs from that of a thing's fact.
func nameOfTwin(twin answer.Key, thing string) string {
	if twin.Thing == thing {
		return twin.Attribute
	}
	return twin.Thing
}

// tellOfTwins adds to a verdict's sentence, which is what every screen shows.
func tellOfTwins(v *answer.Verdict, twins []answer.Key) {
	for _, twin := range twins {
		v.Sentence += fmt.Sprintf(" Also read %+.200q, which differs only in spelling: its reports do not count here.", nameOfTwin(twin, v.Thing))
	}
}
