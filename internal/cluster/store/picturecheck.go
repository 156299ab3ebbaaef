package store

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/picture"
)

// A picture is a cache of the logs and the policy, so replicas with the same of both must have the same picture.
// They check that. Neither of two that differ can tell which is wrong, so both rebuild, unless the first then agrees.

// callPrints asks for the print of each of some partitions.
const callPrints rpc.Method[printsRequest, []picturePrint] = "store/prints"

type printsRequest struct {
	Partitions []record.Partition
	Settle     bool `cbor:",omitempty"` // first judge what is due
	Disputed   bool `cbor:",omitempty"` // first rebuild them, as the caller has, and still differs
}

// A picturePrint has the sum of the records too, since two histories of one log are no fault of the picture's.
type picturePrint struct {
	picture.Print
	Records uint64
}

// against reports whether two prints are of the same records and policy, and then whether they differ.
func (a picturePrint) against(b picturePrint) (alike, differ bool) {
	alike = a.Basis != 0 && a.Basis == b.Basis && a.Records == b.Records
	return alike, alike && a.Verdicts != b.Verdicts
}

func (s *Store) picturePrint(p record.Partition, settle bool) picturePrint {
	part := s.picture.Partition(p)
	if settle && !s.activity.merging() {
		part.Settle()
	}
	return picturePrint{part.Print(), s.fingerprint(p).Records}
}

func (s *Store) servePrints(ctx context.Context, req printsRequest) (all []picturePrint, _ error) {
	for _, p := range req.Partitions {
		if req.Disputed {
			s.discardPicture(p, rpc.Caller(ctx).Node)
		}
		all = append(all, s.picturePrint(p, req.Settle))
	}
	return all, nil
}

// prints returns a peer's prints and this store's, taken at about one moment, or none.
func (s *Store) prints(with *peer, req printsRequest) (theirs, ours []picturePrint) {
	ctx, cancel := context.WithTimeout(s.ctx, time.Minute)
	defer cancel()
	own := make(chan []picturePrint, 1)
	go func() {
		all, _ := s.servePrints(ctx, printsRequest{Partitions: req.Partitions, Settle: req.Settle})
		own <- all
	}()
	theirs, err := callPrints.Call(ctx, with.Endpoint(), req)
	if ours = <-own; err != nil || len(theirs) != len(ours) {
		return nil, nil // the next turn asks again
	}
	return theirs, ours
}

// checkPictures compares the pictures of some partitions with a peer's. Those that are being written to have
// seldom been judged at one point in both, so a few of them are judged for the purpose.
func (s *Store) checkPictures(with *peer, parts []record.Partition, rebuilt *[record.Partitions]time.Time) {
	const mostBusy, rest = 8, time.Hour
	if s.activity.merging() {
		return
	}
	parts = slices.DeleteFunc(slices.Clone(parts), func(p record.Partition) bool { return time.Since(rebuilt[p]) < rest })
	theirs, ours := s.prints(with, printsRequest{Partitions: parts})
	busy := 0
	for _, i := range rand.Perm(len(ours)) {
		alike, differ := ours[i].against(theirs[i])
		if !alike {
			busy++
		}
		if (differ || !alike && busy <= mostBusy) && s.lastsDiffering(with, parts[i]) {
			rebuilt[parts[i]] = time.Now()
			s.discardPicture(parts[i], with.Name)
			if s.picturesDiffer(with, parts[i]) {
				s.prints(with, printsRequest{Partitions: parts[i : i+1], Disputed: true})
			}
		}
	}
}

// picturesDiffer reports whether a peer is seen to have other verdicts on the same records and policy.
func (s *Store) picturesDiffer(with *peer, p record.Partition) bool {
	const tries = 3
	for range tries {
		theirs, ours := s.prints(with, printsRequest{Partitions: []record.Partition{p}, Settle: true})
		if len(ours) == 0 {
			break
		}
		if alike, differ := ours[0].against(theirs[0]); alike {
			return differ
		}
	}
	return false
}

func (s *Store) lastsDiffering(with *peer, p record.Partition) bool {
	return s.picturesDiffer(with, p) && host.Sleep(s.ctx, time.Second) && s.picturesDiffer(with, p)
}

func (s *Store) discardPicture(p record.Partition, peer string) {
	defer s.busy()()
	s.picture.Partition(p).Discard(fmt.Sprintf("here or at %s, which has other verdicts on the same records and policy; the files are kept as %s*", peer, picture.WrongPrefix))
}
