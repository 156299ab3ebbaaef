package judging

import (
	"context"
	"net/http"
	"slices"
	"time"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/picture"
)

// Of a partition's replicas, one asks two others for their verdicts on a backlog before it judges. It takes those on which they
// agree, and judges the rest. A replica that is asked never asks in turn. See journal/two-work-and-one-borrows.md.

const (
	// longestLoan bounds the wait for both offers. The second is awaited for as long again as the first took, and lateMargin more.
	longestLoan, lateMargin = 10 * time.Second, time.Second
	// shunLate is how long a replica that was late is not asked.
	shunLate = 5 * time.Second
)

// Lenders returns the two replicas that a store is to borrow from, or nil if it is not the one that borrows.
func Lenders(self string, p record.Partition, replicas []string) []string {
	ring := slices.Sorted(slices.Values(replicas))
	if len(ring) < 3 || ring[int(p)%len(ring)] != self {
		return nil
	}
	return []string{ring[(int(p)+1)%len(ring)], ring[(int(p)+2)%len(ring)]}
}

// callOffer has a replica judge a partition, and offer its verdicts.
const callOffer rpc.Method[offerRequest, picture.Offer] = "store/offer"

type offerRequest struct {
	Partition record.Partition
	Unjudged  int // see picture.Partition.Unjudged
}

// Register adds the call by which peers borrow.
func (s *Scheduler) Register(home *http.ServeMux) {
	callOffer.Handle(home, peers.FromStore(s.serveOffer))
}

func (s *Scheduler) serveOffer(ctx context.Context, req offerRequest) (picture.Offer, error) {
	if !s.Holds(req.Partition) {
		return picture.Offer{}, nil
	}
	// The caller may have stored the last of the backlog first.
	for s.partitions[req.Partition].arrivals.Load() > 0 && host.Sleep(ctx, 10*time.Millisecond) {
		continue
	}
	s.Policy()
	s.Prepare(req.Partition)
	s.judge(ctx, req.Partition)
	return s.Picture.Partition(req.Partition).Offer(req.Unjudged)
}

// borrowOrJudge is judge, with the help of two other replicas where that is due. It holds no core while it waits for them.
func (s *Scheduler) borrowOrJudge(ctx context.Context, p record.Partition) {
	turn := s.partitions[p].borrowing
	turn <- struct{}{}
	defer func() { <-turn }()
	part := s.Picture.Partition(p)
	offers := s.offers(ctx, offerRequest{p, part.Unjudged()})
	if offers == nil {
		s.judge(ctx, p)
		return
	}
	defer s.coreIfBehind(p, part)()
	if ctx.Err() == nil && part.Behind() {
		s.Borrowed.Add(part.SettleBeside(offers[0], offers[1]))
	}
}

// offers returns two, or none.
func (s *Scheduler) offers(ctx context.Context, req offerRequest) (offers []picture.Offer) {
	if req.Unjudged == 0 || !s.Built(req.Partition) || time.Since(*s.lateAt.Load()) < shunLate {
		return nil
	}
	lenders := s.Lenders(req.Partition)
	if len(lenders) != 2 || lenders[0].Out() || lenders[1].Out() {
		return nil
	}
	defer s.HoldMerge()()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan picture.Offer, len(lenders))
	for _, peer := range lenders {
		host.Go(func() {
			offer, _ := peers.Ask(ctx, peer, (*peers.Peer).Out, callOffer, nil, req) // one that failed is empty
			answers <- offer
		})
	}
	for began, patience := time.Now(), longestLoan; len(offers) < len(lenders); patience = min(time.Since(began)+lateMargin, longestLoan-time.Since(began)) {
		select {
		case offer := <-answers:
			if offer.Runs == nil {
				return nil
			}
			offers = append(offers, offer)
		case <-time.After(patience):
			s.lateAt.Store(new(time.Now()))
			return nil
		}
	}
	return offers
}
