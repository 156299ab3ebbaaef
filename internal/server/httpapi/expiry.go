package httpapi

import (
	"context"
	"errors"
	"strings"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/service/enrolment"
)

var (
	errExpired   = errors.New("token has expired; sign in again, or ask an operator for another")
	errSignedOut = errors.New("token was ended by signing out; sign in again")
)

// checkToken is Board.CheckToken, for a token that may also have expired.
func (s *Server) checkToken(token string) (trust.Claims, error) {
	c, err := s.Board.CheckToken(token)
	if err != nil || c.Ends == (trust.Deadline{}) {
		return c, err
	} else if s.timeLeft(token, c.Ends) <= 0 {
		return trust.Claims{}, errExpired
	}
	// An operator who has signed on is enrolled, and is shut out as any other. Its deputy ends with it.
	holder, _, _ := strings.Cut(c.Name, deputyMark)
	state := s.Board.State()
	if metadata.SignedOut(state, trust.Claims{Name: holder, Ends: c.Ends}) {
		return trust.Claims{}, errSignedOut
	}
	return c, state.TokenEnded(trust.Claims{Role: trust.RoleOfficer, Name: holder})
}

// timeLeft needs no majority. It counts no time while every store was off, so a power cut signs nobody out.
// It goes by wall clocks where the network's time cannot be related to the deadline. After a loss it
// takes the sooner of the two, since the network's time then goes on from that of a backup or a snapshot.
func (s *Server) timeLeft(token string, d trust.Deadline) time.Duration {
	issuer := timeline.EraKey{Network: s.Identity.Network, Era: record.Era(d.Era)}
	ends := issuer.Era.Label(time.Duration(d.MS) * time.Millisecond)
	if now, known := s.Keeper.ExactEstimate(); known {
		if reached, related := s.Keeper.Order().Floor(now.EraKey, now.MS, issuer); related {
			left := time.Duration(d.MS-reached) * time.Millisecond
			if losses := s.Board.State().Losses(); now.EraKey != issuer && len(losses) > 0 {
				if lag, older := enrolment.IssuedBefore(token, losses); older {
					return min(left, time.Until(ends.Add(lag)))
				}
			}
			return left
		}
	}
	return time.Until(ends)
}

// deadline returns the moment at which so long will have passed.
func (s *Server) deadline(ctx context.Context, after time.Duration) (trust.Deadline, error) {
	now, err := s.Keeper.Now(ctx)
	return trust.Deadline{Era: uint64(now.Era), MS: now.Latest + after.Milliseconds()}, err
}

// secondsLeft returns nil for a token that never expires.
func (s *Server) secondsLeft(ctx context.Context, c trust.Claims) *int64 {
	if c.Ends == (trust.Deadline{}) {
		return nil
	}
	return new(int64(s.timeLeft(ctx.Value(tokenKey{}).(string), c.Ends) / time.Second))
}

// limit gives each of some enrolments its deadline. An operator's deputy ends with the operator's own token.
func (s *Server) limit(ctx context.Context, claims []trust.Claims, seconds func(int) int64) error {
	var now trust.Deadline
	for i := range claims {
		if isDeputy(claims[i]) {
			claims[i].Ends = ctx.Value(claimsKey{}).(trust.Claims).Ends
		} else if seconds(i) > 0 {
			var err error
			if now == (trust.Deadline{}) {
				if now, err = s.deadline(ctx, 0); err != nil {
					return err
				}
			}
			claims[i].Ends = trust.Deadline{Era: now.Era, MS: now.MS + 1000*seconds(i)}
		}
	}
	return nil
}
