package httpapi

import (
	"context"
	"slices"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/verdict"
)

// RecordsParam is for a reader who needs a partner's reports themselves, while a summary stands in for them.
type RecordsParam struct {
	Records bool `query:"records" doc:"If the answer would rest on a summary, first fetch the records behind it, for up to 20 s. Do so before ruling."`
}

func (s *Server) awaitRecords(ctx context.Context, p RecordsParam, thing string) {
	if p.Records {
		s.Store.Puller.AwaitRecords(ctx, thing)
	}
}

// awaitsHistory reports whether a summary leaves a verdict in doubt. No picture point vouches for that one.
func awaitsHistory(v answer.Verdict) bool {
	return slices.Contains(v.Reasons, verdict.ReasonIncompleteSummary.Names()[0])
}
