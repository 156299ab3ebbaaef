package pull

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/federation/fetch"
	"example.org/entente/internal/federation/schedule"
	"example.org/entente/internal/federation/tables"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// callNeedTable tells the store that orders a network's tables that a peer needs one, and asks how that stands.
const callNeedTable rpc.Method[tableNeed, tableProgress] = "store/need-table"

type tableNeed struct {
	Partner, From string      // From is one of the partner's stores that answers
	Unlike        tables.Name // one that has failed the caller
}

type tableProgress struct {
	Crossing bool        // so history should wait
	Name     tables.Name // once it has crossed
}

// callUntabled asks a store what it lacks of a partner's own logs, unless it has a table for that.
const callUntabled rpc.Method[string, []frontier.Span] = "store/untabled"

// An order is a table that this store is getting for its network. im.mu guards it.
type order struct {
	from    string
	name    tables.Name // once it is made
	packed  []byte      // while it crosses
	begun   bool        // its parts have had their turn, after the summary's
	missing int         // parts
	ended   chan struct{}
	err     error
	endedAt time.Time // once the table is kept, or given up
}

func (im *importer) tableKey(name tables.Name) tables.Key {
	return tables.Key{Origin: im.partner, Importer: im.puller.home, Name: name}
}

func (pl *Puller) serveNeedTable(_ context.Context, need tableNeed) (progress tableProgress, _ error) {
	// A table is handed out for fresh after it has crossed. A later caller has another backlog.
	const fresh, rest, mostDoublings = time.Minute, 5 * time.Second, 7
	v, ok := pl.importers.Load(need.Partner)
	if !ok {
		return progress, fmt.Errorf("%w: %s imports nothing from %s", rpc.ErrUnavailable, pl.name, need.Partner)
	}
	im := v.(*importer)
	im.mu.Lock()
	defer im.mu.Unlock()
	switch o := im.order; {
	case o == nil:
	case o.endedAt.IsZero():
		_, trickles := im.scheduler.Trickle()
		return tableProgress{Crossing: o.packed != nil && im.linked && !trickles}, nil
	case o.err == nil && o.name != need.Unlike && time.Since(o.endedAt) < fresh:
		return tableProgress{Name: o.name}, nil
	case time.Since(o.endedAt) < rest<<min(im.orders, mostDoublings):
		return progress, nil
	case time.Since(o.endedAt) > 2*rest<<min(im.orders, mostDoublings):
		im.orders = 0
	}
	im.order, im.orders = &order{from: need.From, ended: make(chan struct{})}, im.orders+1
	im.ordered.Raise()
	return progress, nil
}

func (pl *Puller) serveUntabled(_ context.Context, partner string) ([]frontier.Span, error) {
	if v, ok := pl.importers.Load(partner); ok {
		if im := v.(*importer); im.table() == nil {
			return im.owed(), nil
		}
	}
	return nil, nil
}

// fillOrders gets each table that is ordered from this store.
func (im *importer) fillOrders(ctx context.Context) {
	for {
		ordered := im.ordered.Wait()
		im.mu.Lock()
		o := im.order
		due := o != nil && o.endedAt.IsZero()
		im.mu.Unlock()
		if due {
			err := im.fill(ctx, o)
			im.puller.Log.Info("table of sources", "partner", im.partner, "bytes", o.name.Size, "error", err)
			im.mu.Lock()
			o.packed, o.err, o.endedAt = nil, err, time.Now()
			im.recall(im.scheduler.Drop(func(w schedule.Want) bool { return w.Tag == o }))
			im.mu.Unlock()
		}
		if !host.Pause(ctx, time.Hour, ordered) {
			return
		}
	}
}

func (im *importer) fill(ctx context.Context, o *order) error {
	pl, began := im.puller, time.Now()
	req := fetch.TableRequest{Spans: pl.survey(ctx, im.partner), Memory: pl.Tables.Limit}
	news, err := im.awaitMaking(ctx, o.from, req)
	if err != nil {
		return err
	}
	if left := frontier.Count(pl.survey(ctx, im.partner)); left < news.PaysFrom {
		return fmt.Errorf("%w: only %d records are left to cross", tables.ErrNoGain, left)
	}
	name := news.Name
	pl.Log.Info("table of sources made", "partner", im.partner, "by", o.from, "took", time.Since(began))
	if name.Size <= 0 || name.Size > req.Memory/4 {
		return fmt.Errorf("%w: it has %d bytes", tables.ErrNoRoom, name.Size)
	}
	im.mu.Lock()
	o.name, o.packed, o.missing = name, make([]byte, name.Size), name.Parts()
	for i := range uint64(name.Parts()) {
		part := frontier.Span{Range: frontier.Range{From: i, To: i + 1}}
		im.scheduler.Put(schedule.Want{Span: part, From: o.from, Bytes: tables.PartSize, After: time.Now(), Kind: schedule.TablePart, Tag: o})
	}
	im.mu.Unlock()
	im.wake.Raise()
	select {
	case <-o.ended:
	case <-ctx.Done():
		return ctx.Err()
	}
	if o.err != nil {
		return o.err
	}
	_, err = pl.Tables.Keep(im.tableKey(name), o.packed)
	return err
}

// survey returns what this network's stores lack of a partner's logs, or the most of that.
func (pl *Puller) survey(ctx context.Context, partner string) []frontier.Span {
	ctx, cancel := context.WithTimeout(ctx, peers.CallTimeout)
	defer cancel()
	stores := pl.Peers.Layout().Now.Stores
	lists := make([][]frontier.Span, len(stores))
	var wg sync.WaitGroup
	for i, node := range stores {
		wg.Go(func() {
			lists[i], _ = peers.Ask(ctx, pl.Peers.Get(node.Name), (*peers.Peer).Dead, callUntabled, pl.serveUntabled, partner)
		})
	}
	wg.Wait()
	spans := frontier.Of(lists...).Spans()
	slices.SortStableFunc(spans, func(a, b frontier.Span) int { return b.Len() - a.Len() })
	return spans[:min(len(spans), fetch.MostTableSpans)]
}

// awaitMaking asks for a table to be made, over one link after another while they break.
func (im *importer) awaitMaking(ctx context.Context, from string, req fetch.TableRequest) (news fetch.TableNews, err error) {
	const tries = 6
	for try := 0; try < tries && host.Sleep(ctx, min(time.Duration(try)*time.Second, time.Second)); {
		changed := im.puller.Routes.Changed()
		im.mu.Lock()
		gateways := im.scheduler.Fast(im.puller.Routes.Gateways(im.partner))
		im.mu.Unlock()
		if len(gateways) == 0 {
			host.Pause(ctx, time.Minute, changed)
			continue
		}
		to := im.puller.Routes.Endpoint(gateways[try%len(gateways)], im.partner, from)
		if news, err = fetch.MakeTable(ctx, to, req); err == nil || errors.Is(err, rpc.ErrRefused) {
			break
		}
		try++
	}
	return news, errors.Join(err, ctx.Err())
}
