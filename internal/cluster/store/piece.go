package store

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/federation/schedule"
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// callFetchSummary is callFetch at the rank of a summary. Any of the three fetches
// may ask for pieces in place of spans. Each then comes as a pieceHeader and its body.
const callFetchSummary rpc.Stream[fetchRequest] = route.SummaryCall

type pieceHeader struct {
	_        struct{}           `cbor:",toarray"`
	Declined string             // why nothing follows
	Signed   summarysync.Signed // without its body
	Extent   extent
}

// why returns nil unless the piece was declined.
func (h *pieceHeader) why() error {
	if h.Declined == "" {
		return nil
	}
	for _, known := range []error{summarysync.ErrBulky, errNoWay, errNotYet} {
		if h.Declined == known.Error() {
			return known
		}
	}
	return fmt.Errorf("it is declined: %.200q", h.Declined)
}

// coreFor waits for a core on which to make or check a piece. A link waits for the first
// pieces, so they go ahead of judging, of which a link's return brings a great deal.
func (s *Store) coreFor(scope *summarysync.Scope) (done func()) {
	if scope.IsPatch() {
		return s.busy()
	}
	return s.cores.take(frontier.Urgent)
}

// servePieces makes pieces a few ahead of the one that it is sending.
func (s *Store) servePieces(ctx context.Context, req fetchRequest, w io.Writer) error {
	const mostPieces = 1024
	for i := range req.Pieces {
		if err := req.Pieces[i].Check(); err != nil || i == mostPieces {
			return errors.Join(err, fmt.Errorf("%w: at most %d pieces", rpc.ErrRefused, mostPieces))
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	made := make(chan chan pieceHeader, s.bulkCores()/2)
	go func() {
		defer close(made)
		for i := range req.Pieces {
			one := make(chan pieceHeader, 1)
			select {
			case made <- one:
				go func() { one <- s.answerPiece(ctx, &req.Pieces[i]) }()
			case <-ctx.Done():
				return
			}
		}
	}()
	out := bufio.NewWriterSize(w, 32<<10)
	for one := range made {
		if len(one) == 0 && out.Flush() != nil {
			break
		}
		h := <-one
		if err := s.unlessPaused(rpc.Caller(ctx).Network); err != nil {
			return err
		}
		body := h.Signed.Body
		h.Signed.Body, h.Extent = nil, extent{Size: len(body), Hash: xxh3.Hash(body)}
		h.Extent.Offset = min(max(req.Resume[h.Extent.Hash], 0), len(body))
		if err := rpc.Send(out, h); err != nil {
			return err
		}
		if _, err := out.Write(body[h.Extent.Offset:]); err != nil {
			return err
		}
	}
	return errors.Join(out.Flush(), ctx.Err())
}

func (s *Store) answerPiece(ctx context.Context, req *summarysync.Request) pieceHeader {
	get := s.makePiece
	if req.Scope.Key.Origin != s.home {
		get = s.relayPiece
	}
	signed, err := get(ctx, req)
	if err != nil {
		return pieceHeader{Declined: err.Error()}
	}
	return pieceHeader{Signed: signed}
}

func (s *Store) makePiece(ctx context.Context, req *summarysync.Request) (summarysync.Signed, error) {
	// The urgent tier is a small part of the work, and must not wait among the pieces of other tiers.
	turns, core := s.rationOf(ctx).packers, func() func() { return s.reserve(streamBytes) }
	if req.Tiers != summarysync.Urgent {
		turns, core = s.rationOf(ctx).authors, func() func() { return s.coreFor(&req.Scope) }
	}
	turns <- struct{}{}
	defer func() { <-turns }()
	defer core()()
	if ctx.Err() != nil {
		return summarysync.Signed{}, ctx.Err()
	}
	s.activity.bulk(frontier.Count(req.Scope.New))
	return s.author.Make(s.Policy(), req)
}

// A fetched is a piece that has crossed, and the commission that it is for.
type fetched struct {
	laidOut
	commission *commission
}

// flyCommissions fetches a job of pieces. They are checked and stored while the link moves on.
func (im *importer) flyCommissions(ctx context.Context, f *schedule.Flight) {
	s := im.store
	from := s.Routes.Endpoint(f.Link, im.partner, f.Job[0].From)
	arrivals := make(chan fetched, len(f.Job))
	var storing errgroup.Group
	storing.Go(func() (err error) {
		for first := range arrivals {
			some := []fetched{first}
			for room := im.roomFor(first.Piece); len(arrivals) > 0 && room < pageBytes; room += im.roomFor(some[len(some)-1].Piece) {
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
		c := w.Commission.(*commission)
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

// requests returns what a job's commissions ask for. A patch that would change nothing needs no call.
func (im *importer) requests(job schedule.Job) (wants []schedule.Want, requests []summarysync.Request) {
	s := im.store
	var asking errgroup.Group
	asking.SetLimit(s.bulkCores())
	unasked := make([]error, len(job))
	for i, w := range job {
		asking.Go(func() error { unasked[i] = s.fillAsks(w.Commission.(*commission)); return nil })
	}
	_ = asking.Wait()
	for i, w := range job {
		c := w.Commission.(*commission)
		req := summarysync.Request{Scope: c.piece.Scope, Tiers: c.tiersOf(w.Kind), Basis: c.basis, Most: c.most}
		idle := len(req.Scope.New)+len(req.Scope.Asks) == 0
		if idle && unasked[i] == nil {
			s.summaries.Renew(req.Scope.Key, c.piece.Follows, c.piece.At)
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

func (s *Store) fillAsks(c *commission) (err error) {
	c.asking <- struct{}{}
	defer func() { <-c.asking }()
	if scope := &c.piece.Scope; !c.asked {
		c.asked = true
		err = s.setAsks(scope, c.most, scope.Key.Origin)
	}
	return err
}

// setAsks gives a scope its asks. They come of every network's rulings and repeats, but for those that withhold theirs from any who may read the request.
func (s *Store) setAsks(scope *summarysync.Scope, most int64, readers ...string) error {
	state := s.Board.State()
	secret := slices.DeleteFunc(append(slices.Clone(state.Others()), s.home), func(network string) bool {
		return network == scope.Key.Origin || !slices.ContainsFunc(readers, func(reader string) bool { return reader != network && state.Withholds(network, reader) })
	})
	asks, err := s.picture.Partition(scope.Key.Partition).Wanting(scope.Key.Origin, secret...)
	scope.SetAsks(asks, most)
	return err
}

func (im *importer) fetchPieces(ctx context.Context, f *schedule.Flight, from rpc.Endpoint, arrivals chan<- fetched) error {
	s := im.store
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
	return s.askPieces(ctx, from, requests, f.Received, func(i int, signed summarysync.Signed, declined error) error {
		c := wants[i].Commission.(*commission)
		if declined != nil {
			im.mu.Lock()
			defer im.mu.Unlock()
			im.decline(c, declined)
			return nil
		}
		p := c.piece
		p.Tiers, p.Signed, p.By = requests[i].Tiers, signed, s.name
		if err := im.room.Acquire(s.ctx, im.roomFor(&p)); err != nil {
			return err
		}
		arrivals <- fetched{laidOut{Piece: &p}, c}
		return nil
	})
}

// askPieces fetches some pieces of one tier, and yields each or why it was declined. It tells count of the bytes as they come.
func (s *Store) askPieces(ctx context.Context, from rpc.Endpoint, requests []summarysync.Request, count func(bytes int),
	yield func(i int, signed summarysync.Signed, declined error) error,
) error {
	call := callFetchSummary
	switch requests[0].Tiers {
	case summarysync.Urgent:
		call = callFetchUrgent
	case summarysync.All:
		call = callFetch // a patch is long in the making and light, so no history should wait for it
	}
	ctx, watchdog := host.NewWatchdog(ctx, fetchStall)
	defer watchdog.Stop()
	watchdog.Count = func(n int) {
		if s.activity.summaryBytes.Add(int64(n)); count != nil {
			count(n)
		}
	}
	var names []frontier.Span
	for _, req := range requests {
		names = append(names, pieceName(req.Scope.Key, req.Tiers))
	}
	resume := s.partials.of(names)
	stream, err := call.Open(ctx, from, fetchRequest{Pieces: requests, Resume: resume.offsets()})
	if err != nil {
		return err
	}
	defer stream.Close()
	in := bufio.NewReaderSize(watchdog.Watch(stream), 32<<10)
	for i, req := range requests {
		var h pieceHeader
		if err = rpc.Receive(in, &h); errors.Is(err, io.EOF) {
			return fmt.Errorf("%w: %w", rpc.ErrRefused, errWithheld)
		} else if err == nil && h.Declined == "" {
			h.Signed.Body, err = s.partials.finish(in, names[i], h.Extent, int(min(req.Most, summarysync.MostBody)), resume)
		}
		if err == nil {
			err = yield(i, h.Signed, h.why())
		}
		if err != nil {
			return err
		}
	}
	_, err = io.CopyN(io.Discard, in, 1) // so that the connection is used again
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// pieceName is the span under which a piece is queued, and a broken one kept. No log has a life so low.
func pieceName(key summarysync.Key, tiers summarysync.Tiers) frontier.Span {
	return frontier.Span{Log: frontier.Log{Origin: key.Origin, Life: frontier.Life(tiers), Partition: key.Partition}, Range: frontier.Range{To: 1}}
}

// roomFor returns about what a piece takes with its run.
func (im *importer) roomFor(p *summarysync.Piece) int64 {
	return min(5*int64(len(p.Signed.Body)), im.store.importRoom())
}

// admitPieces checks pieces from the partner, and stores the good ones on a majority.
func (im *importer) admitPieces(from rpc.Endpoint, some []fetched) error {
	s := im.store
	var vetting errgroup.Group
	for i, p := range some {
		defer im.room.Release(im.roomFor(p.Piece))
		vetting.Go(func() error {
			if err := s.vetPiece(from, &some[i].laidOut); err != nil {
				im.mu.Lock()
				defer im.mu.Unlock()
				im.decline(p.commission, err)
				some[i].Piece = nil
			}
			return nil
		})
	}
	_ = vetting.Wait()
	some = slices.DeleteFunc(some, func(p fetched) bool { return p.Piece == nil })
	var pieces piecesRequest
	for _, p := range some {
		pieces.add(p.laidOut)
	}
	if err := s.linkOpen(im.partner); err != nil {
		return err
	}
	if err := s.putPieces(pieces); err != nil {
		return err
	}
	im.mu.Lock()
	defer im.mu.Unlock()
	for _, p := range some {
		im.finish(p.commission, p.Tiers)
	}
	return nil
}

// A body of up to lightPiece bytes is read in a few milliseconds, so it waits for no core.
const lightPiece = 16 << 10

// vetPiece checks that a piece is what its origin signed, can be read, and is not post-dated. It fills in the run.
func (s *Store) vetPiece(from rpc.Endpoint, p *laidOut) error {
	ctx, cancel := context.WithTimeout(s.ctx, time.Minute)
	defer cancel()
	origin := p.Scope.Key.Origin
	if err := s.accountOpen(origin); err != nil {
		return err
	}
	if err := p.Verify(func(purpose string, msg, sig []byte) error {
		return s.verifyPartner(ctx, from, origin, p.Signed.Signer, purpose, msg, sig)
	}); err != nil {
		return err
	}
	if s.isStolen(origin, p.Signed.Signer) {
		return errors.New("it is signed by a stolen key")
	}
	done := func() {}
	if len(p.Signed.Body) > lightPiece {
		done = s.coreFor(&p.Scope)
	}
	run, contents, err := p.Check()
	if len(run) <= importRoom { // or else each replica makes its own
		p.run = run
	}
	if done(); err != nil {
		s.notePartnerFault(origin, fmt.Errorf("the summary of partition %d cannot be read: %w", p.Scope.Key.Partition, err))
		return err
	}
	// With no records to show, a stamp that is ahead gets a ceiling.
	if err := s.Keeper.Admit(ctx, &block.Block{Span: frontier.Span{Log: frontier.Log{Origin: origin}}}, contents.Newest); err != nil {
		return err
	}
	return pointAll(ctx, s.Spellings, contents.Odd)
}
