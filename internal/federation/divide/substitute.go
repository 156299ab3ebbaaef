package divide

import (
	"cmp"
	"context"
	"time"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sharing"
)

// A Request asks for the records of some spans of one partition, in logs that are not mixed for a reader.
type Request struct {
	Reader string
	Wanted []frontier.Span
	Listed []frontier.Span // no record beyond these may go with them
	Anew   bool            // the listed spans will not do, since others may hold them under the seal of a stolen key
}

// Unfit returns the test of whether a span needs copies.
func (r Request) Unfit(rules *sharing.Rules) func(frontier.Span) bool {
	listed := frontier.Of(r.Listed)
	return func(span frontier.Span) bool {
		access := rules.Access(span.Log, r.Reader)
		return access == sharing.Mixed || access == sharing.Given && r.Anew && len(listed.Lacks(span)) == 0
	}
}

// A Substitution is the result of sharing.Substitute.
type Substitution struct {
	Found, Uncopied []frontier.Span
	Done            bool // what is uncopied has been lost, or cannot be cut from records that are not listed
}

// Substitute copies what a request needs, and begins no further block after a deadline.
func (c *Copier) Substitute(ctx context.Context, p record.Partition, req Request, deadline time.Time) (s Substitution, err error) {
	listed := frontier.Of(req.Listed)
	var unread error
	look := func() []frontier.Span {
		copies, why := c.copies(p)
		if unread = cmp.Or(unread, why); unread != nil {
			return nil
		}
		s.Found, s.Uncopied = sharing.Substitute(req.Wanted, listed, c.own(p), copies, req.Unfit(c.State().Sharing()))
		return s.Uncopied
	}
	s.Done, err = (&job{Copier: c, partition: p, only: listed}).run(ctx, look, deadline)
	look()
	return s, cmp.Or(err, unread)
}
