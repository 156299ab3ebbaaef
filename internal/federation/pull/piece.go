package pull

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/federation/fetch"
	"example.org/entente/internal/federation/schedule"
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/federation/verify"
	"example.org/entente/internal/format/summary"
	"example.org/entente/internal/platform/rpc"
)

// A fetched is a piece that has crossed, and the summary request that it is for.
type fetched struct {
	checked        verify.Piece
	summaryRequest *summaryRequest
}

// flySummaryRequests fetches a job of pieces. They are checked and stored while the link moves on.
func (im *importer) flySummaryRequests(ctx context.Context, f *schedule.Flight) {
	pl := im.puller
	from := pl.Routes.Endpoint(f.Link, im.partner, f.Job[0].From)
	arrivals := make(chan fetched, len(f.Job))
	var storing errgroup.Group
	storing.Go(func() (err error) {
		for first := range arrivals {
			some := []fetched{first}
			for room := im.roomFor(first.checked.Piece); len(arrivals) > 0 && room < fetch.PageBytes; room += im.roomFor(some[len(some)-1].checked.Piece) {
				some = append(some, <-arrivals)
			}
			err = errors.Join(err, im.admitPieces(from, some))
		}
		return err
	})
	err := im.fetchPieces(ctx, f, from, arrivals)
	close(arrivals)
	recalled := ctx.Err() != nil
	im.land(f, err, recalled)

	unstored := storing.Wait()
	im.mu.Lock()
	defer im.wake.Raise()
	defer im.mu.Unlock()
	for _, w := range f.Job {
		const fruitless, steady = 3, 5 * time.Second
		c := w.Tag.(*summaryRequest)
		if !im.wants(w) || c.missing&c.tiersOf(w.Kind) == 0 {
			continue
		}
		// A link that keeps dropping says nothing against a summary, and would carry its history no better.
		if time.Since(im.flipped) < steady {
			w.Mishaps = 0
		} else if !recalled && f.Bytes() == 0 {
			w.Mishaps++
		}
		if unstored != nil || errors.Is(err, rpc.ErrRefused) || w.Mishaps > fruitless {
			im.decline(c, errors.Join(err, unstored))
		} else {
			im.scheduler.Put(w)
		}
	}
	im.flights[f]()
	delete(im.flights, f)
	im.summarise()
}

// requests returns what a job's summary requests ask for. A patch that would change nothing needs no call.
func (im *importer) requests(job schedule.Job) (wants []schedule.Want, requests []summarysync.Request) {
	pl := im.puller
	var asking errgroup.Group
	asking.SetLimit(pl.Cores)
	unasked := make([]error, len(job))
	for i, w := range job {
		asking.Go(func() error { unasked[i] = pl.fillAsks(w.Tag.(*summaryRequest)); return nil })
	}
	_ = asking.Wait()
	for i, w := range job {
		c := w.Tag.(*summaryRequest)
		req := summarysync.Request{Scope: c.piece.Scope, Tiers: c.tiersOf(w.Kind), Basis: c.basis, Most: c.most}
		idle := len(req.Scope.New)+len(req.Scope.Asks) == 0
		if idle && unasked[i] == nil {
			pl.Summaries.Renew(req.Scope.Key, c.piece.Follows, c.piece.At)
		}
		im.mu.Lock()
		switch err := errors.Join(unasked[i], req.Check()); {
		case err != nil:
			im.decline(c, err)
		case idle:
			im.finish(c, req.Tiers)
		case im.wants(w):
			wants, requests = append(wants, w), append(requests, req)
		}
		im.mu.Unlock()
	}
	return wants, requests
}

func (pl *Puller) fillAsks(c *summaryRequest) (err error) {
	c.asking <- struct{}{}
	defer func() { <-c.asking }()
	if scope := &c.piece.Scope; !c.asked {
		c.asked = true
		err = pl.setAsks(scope, c.most, scope.Key.Origin)
	}
	return err
}

// setAsks gives a scope its asks. They come of every network's rulings and repeats, but for those that withhold theirs from any who may read the request.
func (pl *Puller) setAsks(scope *summarysync.Scope, most int64, readers ...string) error {
	state := pl.Board.State()
	secret := slices.DeleteFunc(append(slices.Clone(state.Others()), pl.home), func(network string) bool {
		return network == scope.Key.Origin || !slices.ContainsFunc(readers, func(reader string) bool { return reader != network && state.Withholds(network, reader) })
	})
	asks, err := pl.Picture.Partition(scope.Key.Partition).Wanting(scope.Key.Origin, secret...)
	readers = append(slices.Clip(readers), pl.home)
	asks = slices.DeleteFunc(asks, func(a summary.Ask) bool { return state.Sharing().Secret(a.Thing, readers...) })
	scope.SetAsks(asks, most)
	return err
}

func (im *importer) fetchPieces(ctx context.Context, f *schedule.Flight, from rpc.Endpoint, arrivals chan<- fetched) error {
	pl := im.puller
	wants, requests := im.requests(f.Job)
	if len(wants) == 0 {
		return nil
	}
	if f.Job[0].Kind == schedule.Patch {
		defer func() {
			im.mu.Lock()
			defer im.mu.Unlock()
			im.patching.bytes += f.Bytes() + int64(len(wire.MustMarshal(requests)))
		}()
	}
	return pl.Fetcher.Pieces(ctx, from, requests, f.Received, func(i int, signed summarysync.Signed, declined error) error {
		c := wants[i].Tag.(*summaryRequest)
		if declined != nil {
			im.mu.Lock()
			defer im.mu.Unlock()
			im.decline(c, declined)
			return nil
		}
		p := c.piece
		p.Tiers, p.Signed, p.By = requests[i].Tiers, signed, pl.name
		if err := im.room.Acquire(pl.ctx, im.roomFor(&p)); err != nil {
			return err
		}
		arrivals <- fetched{verify.Piece{Piece: &p}, c}
		return nil
	})
}

// roomFor returns about what a piece takes with its run.
func (im *importer) roomFor(p *summarysync.Piece) int64 {
	return min(5*int64(len(p.Signed.Body)), im.puller.importRoom())
}

// admitPieces checks pieces from the partner, and stores the good ones on a majority.
func (im *importer) admitPieces(from rpc.Endpoint, some []fetched) error {
	pl := im.puller
	var vetting errgroup.Group
	for i, p := range some {
		defer im.room.Release(im.roomFor(p.checked.Piece))
		vetting.Go(func() error {
			if err := pl.Verifier.VetPiece(from, &some[i].checked); err != nil {
				im.mu.Lock()
				defer im.mu.Unlock()
				im.decline(p.summaryRequest, err)
				some[i].checked.Piece = nil
			}
			return nil
		})
	}
	_ = vetting.Wait()
	some = slices.DeleteFunc(some, func(p fetched) bool { return p.checked.Piece == nil })
	var pieces []verify.Piece
	for _, p := range some {
		pieces = append(pieces, p.checked)
	}
	if err := pl.Verifier.KeepPieces(im.partner, pieces...); err != nil {
		return err
	}
	im.mu.Lock()
	defer im.mu.Unlock()
	for _, p := range some {
		im.finish(p.summaryRequest, p.checked.Tiers)
	}
	return nil
}
