package httpapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/service/linking"
	"example.org/entente/internal/service/query"
)

func (s *Server) routeSame() {
	route(s, "POST /v1/same", Sources, "Say whether pairs of ids are one thing, or a part and its whole", s.say)
	route(s, "GET /v1/same", Readers, "List the pairs of ids of which some network has spoken", s.pairs)
}

func (s *Server) say(ctx context.Context, in *body[apitypes.Statement]) (out apitypes.Stated, _ error) {
	st, author, terms := &in.Body, ctx.Value(claimsKey{}).(trust.Claims), s.Board.State().Treaty()
	says, _ := sameas.ParseSay(st.Say)
	switch {
	case says == 0:
		return out, problem(http.StatusBadRequest, "say: must be same, part, apart or undo")
	case len(st.Pairs) == 0 || len(st.Pairs) > apitypes.MaxPairs:
		return out, problem(http.StatusBadRequest, "pairs: give from 1 to %d", apitypes.MaxPairs)
	case st.Seen != "" && !mayRead(author):
		return out, problem(http.StatusForbidden, "seen: reads the facts, so it needs the token of an officer")
	case st.DryRun && !mayRead(author):
		return out, problem(http.StatusForbidden, "dry_run: reads the facts, so it needs the token of an officer")
	}
	header := intake.Header{Boot: sameas.Boot, TimeToken: s.Keeper.Token()}
	saying := linking.Saying{Word: st.Say, DryRun: st.DryRun, Seen: st.Seen, Stamp: func() (r record.Record, _ error) {
		stamper, err := s.newStamper(ctx, &header)
		if err == nil {
			err = s.turnTo(stamper, author, "", nil)
		}
		if err == nil {
			stamper.stamp(&r, new(intake.Observation))
		}
		return r, err
	}}
	out.Results = make([]apitypes.PairResult, len(st.Pairs))
	var sound []*apitypes.PairResult
	var powerless error
	for i, pair := range st.Pairs {
		if err := checkPair(pair); err != nil {
			out.Results[i].Error = err.Error()
		} else if err := mayLink(terms, record.KindOf(pair[0]), s.Identity.Network, author.Level); err != nil {
			out.Results[i].Error, powerless = err.Error(), err
		} else {
			saying.Pairs, sound = append(saying.Pairs, [2]string(pair)), append(sound, &out.Results[i])
		}
	}
	if sound == nil && powerless != nil {
		return out, problem(http.StatusForbidden, "%v", powerless)
	}
	outcomes, seen, err := s.reader.Links.Say(ctx, saying)
	if errors.Is(err, linking.ErrUnseen) {
		return out, problem(http.StatusConflict, "seen: %v", err)
	}
	out.Seen = seen
	for i, o := range outcomes {
		*sound[i] = s.resultOf(o, mayRead(author), says)
	}
	return out, err
}

// resultOf tells a source that may not read only that its word is saved.
func (s *Server) resultOf(o linking.Outcome, reads bool, says sameas.Say) (r apitypes.PairResult) {
	if o.Err != nil {
		return apitypes.PairResult{Error: s.problemOf(o.Err).Detail, Retry: true}
	}
	if !reads {
		return r
	}
	r.State, r.Opens, r.Seen = o.State.String(), o.Opens, o.Seen
	for _, id := range o.Unreported {
		if says == sameas.Same || says == sameas.Part {
			r.Warnings = append(r.Warnings, fmt.Sprintf("nothing has been reported under %+.200q", id))
		}
	}
	return r
}

func checkPair(pair []string) error {
	if len(pair) != 2 {
		return errors.New("a pair is two ids")
	}
	return cmp.Or(intake.CheckThing(pair[0]), intake.CheckThing(pair[1]), sameas.Check(pair[0], pair[1]))
}

// mayLink says why a statement would have no effect.
func mayLink(t *treaty.Treaty, kind, network, level string) error {
	least, anyone := sameas.LeastClass(t, kind)
	if !anyone {
		return fmt.Errorf("no treaty empowers anyone to rule on things of kind %q, and so to link them", kind)
	}
	if class, mapped := t.Member(network).Class(level); !mapped || class < least {
		return fmt.Errorf("linking things of kind %q needs class %q or higher, which level %q does not have", kind, t.Classes[least].Name, level)
	}
	return nil
}

type pairsQuery struct {
	Thing    string `query:"thing" doc:"Only the pairs of this id."`
	Kind     string `query:"kind"`
	State    string `query:"state" enum:"agreed,proposed,disputed,apart,ambiguous,part"`
	Awaiting bool   `query:"awaiting" doc:"Only the pairs that wait for an officer: the proposals that this network has not answered, the ambiguous, and those that it calls the same and another a part."`
	PageParams
	StaleParam
}

func (s *Server) pairs(ctx context.Context, in *pairsQuery) (answer.Pairs, error) {
	return s.reader.Pairs(ctx, query.PairsRequest{Thing: in.Thing, Kind: in.Kind, State: in.State, Awaiting: in.Awaiting, Cursor: in.Cursor, Limit: in.Limit, Stale: in.Stale})
}
