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
	"example.org/entente/internal/model/treaty"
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

// A pushed inventory is an Update for the Request's at first, and from then on a Change from the one before.
type pushed struct {
	_       struct{} `cbor:",toarray"`
	Request int
	Update  *inventory.Update
	Change  *inventory.Change
}

func (p pushed) applyTo(base *inventory.Inventory) (*inventory.Inventory, error) {
	if p.Change != nil {
		return base.Changed(p.Change)
	}
	return base.Apply(p.Update)
}

// pollGap is how often another network is asked for one inventory.
const pollGap = 2 * watch.Heartbeat

func (c *Catalog) serveFollow(ctx context.Context, reqs []Request, w io.Writer) error {
	const shortestGap, mostSubjects = 250 * time.Millisecond, 8 * treaty.MaxMembers
	caller := rpc.Caller(ctx).Network
	if len(reqs) > mostSubjects {
		return fmt.Errorf("%w: too many subjects", rpc.ErrRefused)
	}
	given := make([]*inventory.Inventory, len(reqs))
	for sent, signed := (time.Time{}), (time.Time{}); ; {
		due := time.Since(signed) >= pollGap
		if due {
			signed = time.Now()
		}
		noted := c.noted.Wait()
		news, pressing := map[int]*inventory.Inventory{}, false
		for i, req := range reqs {
			if !c.Board.State().EverMember(req.Subject.Network) { // the caller may have had partners under another treaty
				continue
			} else if err := c.mayAsk(caller, req); err != nil {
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
				next := pushed{Request: i}
				if given[i] == nil {
					next.Update = c.encodings.beyond(v, reqs[i].Summary)
				} else {
					next.Change = c.encodings.since(v, given[i])
				}
				p.Updates, reqs[i].Have, given[i] = append(p.Updates, next), v.Head.Point(), v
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

// encodings keep the last update and change of each subject, which every neighbour that is up to date asks for.
type encodings struct{ updates, changes sync.Map } // by inventory.Subject

type encodedUpdate struct {
	of     *inventory.Inventory
	base   frontier.Summary
	encode func() *inventory.Update
}

type encodedChange struct {
	of, base *inventory.Inventory
	encode   func() *inventory.Change
}

// beyond is v.Beyond.
func (e *encodings) beyond(v *inventory.Inventory, base frontier.Summary) *inventory.Update {
	if last, ok := e.updates.Load(v.Subject); ok && last.(*encodedUpdate).of == v && slices.Equal(last.(*encodedUpdate).base, base) {
		return last.(*encodedUpdate).encode()
	}
	encode := sync.OnceValue(func() *inventory.Update { return v.Beyond(base) })
	e.updates.Store(v.Subject, &encodedUpdate{v, base, encode})
	return encode()
}

// since is v.Since.
func (e *encodings) since(v, base *inventory.Inventory) *inventory.Change {
	if last, ok := e.changes.Load(v.Subject); ok && last.(*encodedChange).of == v && last.(*encodedChange).base == base {
		return last.(*encodedChange).encode()
	}
	encode := sync.OnceValue(func() *inventory.Change { return v.Since(base) })
	e.changes.Store(v.Subject, &encodedChange{v, base, encode})
	return encode()
}
