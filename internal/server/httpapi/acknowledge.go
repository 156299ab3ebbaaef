package httpapi

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/service/query"
)

// acknowledge needs no mandate, since it changes no value, and an officer may have to answer for a thing that only a partner rules on.
func (s *Server) acknowledge(ctx context.Context, in *body[apitypes.Acknowledgement]) (out answer.Fact, _ error) {
	a, author := &in.Body, ctx.Value(claimsKey{}).(trust.Claims)
	if treaty.Fold(a.Reason) == "" {
		return out, problem(http.StatusBadRequest, "reason: is required")
	}
	o := intake.Observation{Thing: a.Thing, Attribute: a.Attribute, Withdrawn: true}
	if err := cmp.Or(o.Check(), intake.CheckName("reason", a.Reason, intake.MaxText), intake.CheckName("seen", a.Seen, intake.MaxName)); err != nil {
		return out, err
	}
	header := intake.Header{Boot: record.AcknowledgementBoot, TimeToken: s.Keeper.Token()}
	at, err := s.landing(ctx, answer.Key{Thing: a.Thing, Attribute: a.Attribute}, false)
	if err != nil {
		return out, err
	}
	read := query.FactRequest{Thing: at.Thing, Attribute: at.Attribute, Limit: 1}
	fact, err := s.reader.Fact(ctx, read)
	switch {
	case err != nil || fact.Withheld == nil: // as in a retry
		return fact, err
	case fact.InputsDigest != a.Seen:
		return out, problem(http.StatusConflict, "seen: the fact has changed since you read it; read it again")
	}
	stamped, err := s.stampNow(ctx, author, &header, fact.Withheld.Mark)
	if err != nil {
		return out, err
	}
	if _, counts := s.Store.Policy().Counts(stamped.Teller); !counts {
		return out, problem(http.StatusForbidden, "the treaty does not map level %q", author.Level)
	}
	cites, _ := json.Marshal(map[string]any{"abroad": fact.Withheld.Abroad}) // a value always encodes
	if err := cmp.Or(s.Store.Save(ctx, []record.Record{s.Board.State().SaltKey().Salted(record.Record{
		Thing: at.Thing, Attribute: at.Attribute, Teller: stamped.Teller, Seq: 1, Value: record.Value{Kind: record.Withdrawn}, ObservedAt: record.NoReading,
		Stamp: stamped.Stamp, HomeOnly: true, Extra: &record.Extra{Note: a.Reason, Cites: string(cites), Ruling: record.NewTimedRuling(nil, 0)},
	})})...); err != nil {
		return out, err
	}
	return s.reader.Fact(ctx, read)
}
