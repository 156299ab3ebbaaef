package judging

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/picture"
)

// A Comparer checks one store's picture against its peers'. One goroutine at a time may Compare.
//
// A picture is a cache of the logs and the policy, so replicas with the same of both must have the same picture.
// They check that. Neither of two that differ can tell which is wrong, so both rebuild, unless the first then agrees.
type Comparer struct {
	Picture *picture.Picture
	// Records returns a sum of the records that a partition's shared logs hold.
	Records func(record.Partition) uint64
	Merging func() bool
	// ToRebuild waits for a core.
	ToRebuild func() (done func())

	rebuilt [record.Partitions]time.Time
	audited [record.Partitions]map[string]uint64 // by peer, the last difference of labels that led to an audit
}

// A Peer is another replica of some partitions.
type Peer struct {
	Name     string
	Endpoint rpc.Endpoint
}

// Register adds the call by which peers compare.
func (c *Comparer) Register(home *http.ServeMux) {
	callPrints.Handle(home, peers.FromStore(c.servePrints))
}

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
	return alike, alike && a.Differs(b.Print)
}

func (c *Comparer) print(p record.Partition, settle bool) picturePrint {
	part := c.Picture.Partition(p)
	if settle && !c.Merging() {
		part.Settle()
	}
	return picturePrint{part.Print(), c.Records(p)}
}

func (c *Comparer) servePrints(ctx context.Context, req printsRequest) (all []picturePrint, _ error) {
	for _, p := range req.Partitions {
		if req.Disputed {
			c.discard(p, rpc.Caller(ctx).Node)
		}
		all = append(all, c.print(p, req.Settle))
	}
	return all, nil
}

// prints returns a peer's prints and this store's, taken at about one moment, or none.
func (c *Comparer) prints(ctx context.Context, with Peer, req printsRequest) (theirs, ours []picturePrint) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	own := make(chan []picturePrint, 1)
	go func() {
		all, _ := c.servePrints(ctx, printsRequest{Partitions: req.Partitions, Settle: req.Settle})
		own <- all
	}()
	theirs, err := callPrints.Call(ctx, with.Endpoint, req)
	if ours = <-own; err != nil || len(theirs) != len(ours) {
		return nil, nil // the next turn asks again
	}
	return theirs, ours
}

// Compare compares the pictures of some partitions with a peer's. Those that are being written to have
// seldom been judged at one point in both, so a few of them are judged for the purpose.
func (c *Comparer) Compare(ctx context.Context, with Peer, parts []record.Partition) {
	const mostBusy, rest = 8, time.Hour
	if c.Merging() {
		return
	}
	parts = slices.DeleteFunc(slices.Clone(parts), func(p record.Partition) bool { return time.Since(c.rebuilt[p]) < rest })
	theirs, ours := c.prints(ctx, with, printsRequest{Partitions: parts})
	busy := 0
	for _, i := range rand.Perm(len(ours)) {
		alike, differ := ours[i].against(theirs[i])
		if !alike {
			busy++
		} else if !differ {
			c.auditIfLabelsDiffer(parts[i], with, ours[i], theirs[i])
		}
		if (differ || !alike && busy <= mostBusy) && c.lastsDiffering(ctx, with, parts[i]) {
			c.rebuilt[parts[i]] = time.Now()
			c.discard(parts[i], with.Name)
			if c.differs(ctx, with, parts[i]) {
				c.prints(ctx, with, printsRequest{Partitions: parts[i : i+1], Disputed: true})
			}
		}
	}
}

// differs reports whether a peer is seen to have other verdicts on the same records and policy.
func (c *Comparer) differs(ctx context.Context, with Peer, p record.Partition) bool {
	const tries = 3
	for range tries {
		theirs, ours := c.prints(ctx, with, printsRequest{Partitions: []record.Partition{p}, Settle: true})
		if len(ours) == 0 {
			break
		}
		if alike, differ := ours[0].against(theirs[0]); alike {
			if !differ {
				c.auditIfLabelsDiffer(p, with, ours[0], theirs[0])
			}
			return differ
		}
	}
	return false
}

// auditIfLabelsDiffer checks a partition's claims against this store's own logs, as the peer will in its turn.
// Blocks that overlap leave a difference that later records do not change, so each is audited once.
func (c *Comparer) auditIfLabelsDiffer(p record.Partition, with Peer, ours, theirs picturePrint) {
	difference := ours.Labels - theirs.Labels
	if difference == 0 || difference == c.audited[p][with.Name] {
		return
	}
	defer c.ToRebuild()()
	if c.Picture.Partition(p).AuditAll() != nil {
		return // the next turn tries again
	}
	if c.audited[p] == nil {
		c.audited[p] = map[string]uint64{}
	}
	c.audited[p][with.Name] = difference
}

func (c *Comparer) lastsDiffering(ctx context.Context, with Peer, p record.Partition) bool {
	return c.differs(ctx, with, p) && host.Sleep(ctx, time.Second) && c.differs(ctx, with, p)
}

func (c *Comparer) discard(p record.Partition, peer string) {
	defer c.ToRebuild()()
	c.Picture.Partition(p).Discard(fmt.Sprintf("here or at %s, which has other verdicts on the same records and policy; the files are kept as %s*", peer, picture.WrongPrefix))
}
