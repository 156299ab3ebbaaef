package divide

import (
	"cmp"
	"context"
	"time"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// A Request asks for the records of some spans of one partition, in logs that are not mixed for a reader.
type Request struct {
	Reader string
	Wanted []frontier.Span
	Listed []frontier.Span // no record beyond these may go with them
}

// A Substitution is the result of sharing.Rules.Substitute.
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
		s.Found, s.Uncopied = c.State().Sharing().Substitute(req.Wanted, listed, c.own(p), copies, req.Reader)
		return s.Uncopied
	}
	s.Done, err = (&job{Copier: c, partition: p, only: listed}).run(ctx, look, deadline)
	look()
	return s, cmp.Or(err, unread)
}
