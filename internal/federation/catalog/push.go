package catalog

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/federation/watch"
	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// callFollow is Call for many subjects, and for as long as the caller listens. So a link carries one message for
// the neighbour and all the origins beyond it, and no question. Release 0.4.0 does not have it.
const callFollow rpc.Stream[[]Request] = "store/inventories"

// A push is one message of that answer. It is sent at least once in a pollGap.
type push struct {
	_          struct{} `cbor:",toarray"`
	Governance uint64   // the digest of the sender's documents
	Updates    []pushed
}

// A pushed update is for the inventory that the last one gave, or else for the Request's.
type pushed struct {
	_       struct{} `cbor:",toarray"`
	Request int
	Update  *inventory.Update
}

// pollGap is how often another network is asked for one inventory.
const pollGap = 2 * watch.Heartbeat

func (c *Catalog) serveFollow(ctx context.Context, reqs []Request, w io.Writer) error {
	const shortestGap = 250 * time.Millisecond
	caller := rpc.Caller(ctx).Network
	if len(reqs) > 2*len(c.Board.State().Others()) {
		return fmt.Errorf("%w: more subjects than there are", rpc.ErrRefused)
	}
	for sent, signed := (time.Time{}), (time.Time{}); ; {
		due := time.Since(signed) >= pollGap
		if due {
			signed = time.Now()
		}
		noted := c.noted.Wait()
		news, pressing := map[int]*inventory.Inventory{}, false
		for i, req := range reqs {
			if err := c.mayAsk(caller, req); err != nil {
				return err
			}
			own := req.Subject.Network == c.Identity.Network
			if !own || due || req.Have == (watermark.Point{}) {
				c.Refresh(req.Subject)
			}
			if v := c.Known(req.Subject); c.isNews(v, req.Have, caller) {
				// The next of a steady series can wait for the others. One that ends a silence cannot, nor home's own, which has further to go.
				news[i], pressing = v, pressing || own || v.Head.Era != req.Have.Era || v.Head.MS-req.Have.MS > 2*pollGap.Milliseconds()
			}
		}
		if pressing || time.Since(sent) >= pollGap || len(news) > 0 && time.Since(sent) >= pollGap/2 {
			// The digest comes second, so that it covers the documents that came with those inventories.
			p := push{Governance: c.Board.GovernanceFor(caller)}
			for i, v := range news {
				update, summary := c.encodings.beyond(v, reqs[i].Summary)
				p.Updates, reqs[i].Have, reqs[i].Summary = append(p.Updates, pushed{Request: i, Update: update}), v.Head.Point(), summary
			}
			if err := rpc.Send(w, p); err != nil {
				return err
			}
			sent = time.Now()
		}
		if !host.Sleep(ctx, shortestGap) || !host.Pause(ctx, shortestGap, noted) {
			return ctx.Err()
		}
	}
}

// isNews reports whether an inventory is to be given to a caller that has one of some time.
func (c *Catalog) isNews(v *inventory.Inventory, have watermark.Point, caller string) bool {
	origin := v.Subject.Network
	if v.Head.Point() == have || !c.Later(origin, v.Head.Point(), have) {
		return false
	}
	// A point that this network holds back would be given away.
	return caller == c.Identity.Network || !c.HoldsPoint(origin) && v.MayPass(c.Board.State().Sharing(), caller)
}

// encodings keep the last update of each subject, which every neighbour that is up to date asks for.
type encodings struct{ last sync.Map } // inventory.Subject -> *encoding

type encoding struct {
	of     *inventory.Inventory
	base   frontier.Summary
	encode func() (*inventory.Update, frontier.Summary)
}

// beyond is v.Beyond, and v.Summary.
func (e *encodings) beyond(v *inventory.Inventory, base frontier.Summary) (*inventory.Update, frontier.Summary) {
	if last, ok := e.last.Load(v.Subject); ok && last.(*encoding).of == v && slices.Equal(last.(*encoding).base, base) {
		return last.(*encoding).encode()
	}
	encode := sync.OnceValues(func() (*inventory.Update, frontier.Summary) { return v.Beyond(base), v.Summary() })
	e.last.Store(v.Subject, &encoding{v, base, encode})
	return encode()
}
