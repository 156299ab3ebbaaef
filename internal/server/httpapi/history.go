package httpapi

import (
	"cmp"
	"context"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/service/query"
)

func (s *Server) routeHistory() {
	route(s, "GET /v1/history", Readers, "Read the newest observations of a fact", s.history)
}

type historyQuery struct {
	Thing     string   `query:"thing" required:"true"`
	Attribute string   `query:"attribute" required:"true"`
	Limit     int      `query:"limit" minimum:"0" doc:"The default is 100, and the most 10,000."`
	NotesOf   []string `query:"notes_of" maxItems:"300" doc:"Ids of observations whose notes are wanted, however old they are."`
	StaleParam
}

func (s *Server) history(ctx context.Context, in *historyQuery) (answer.History, error) {
	if err := cmp.Or(intake.CheckThing(in.Thing), intake.CheckName("attribute", in.Attribute, intake.MaxName)); err != nil {
		return answer.History{}, err
	}
	at, err := s.landing(ctx, answer.Key{Thing: in.Thing, Attribute: in.Attribute}, false)
	if err != nil {
		return answer.History{}, err
	}
	return s.reader.Newest(ctx, query.NewestRequest{Key: at.Key, Limit: in.Limit, NotesOf: in.NotesOf, Stale: in.Stale})
}
