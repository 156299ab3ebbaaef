package store

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/federation/tables"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/format/column"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// callFetch streams the blocks that cover some spans, at home and between
// networks alike. Each is a fetchHeader, then its body from Offset on.
const callFetch rpc.Stream[fetchRequest] = route.BacklogCall

// callFetchUrgent is callFetch for the urgent lane, which a gateway sends first.
const callFetchUrgent rpc.Stream[fetchRequest] = route.UrgentCall

// fetchStall is how long a fetch waits for its next byte.
const fetchStall = 30 * time.Second

// mostBody bounds what a fetch takes as one block or bundle.
const mostBody = 2 * column.MaxPlain

// pageBytes is the size past which no more blocks or documents are gathered to be handled together.
const pageBytes = 4 << 20

type fetchRequest struct {
	Spans  []frontier.Span
	Resume map[uint64]int `cbor:",omitempty"` // how much the caller has of the body with each hash
	// Pieces of a summary are asked for in place of spans, and come in a form of their own.
	Pieces []summarysync.Request `cbor:",omitempty"`
	// Table is one against which blocks may be recoded. Some of its parts may be asked for in place of spans.
	Table      *tables.Name `cbor:",omitempty"`
	TableParts []int        `cbor:",omitempty"`
}

type fetchHeader struct {
	_            struct{}    `cbor:",toarray"`
	Block        block.Block // without its body
	Size, Offset int
	Hash         uint64
	Bundled      bool // the body is a block.Bundle that has been deflated, and Block has only the first of its spans
}

func (s *Store) serveHomeFetch(ctx context.Context, req fetchRequest, w io.Writer) error {
	if err := peers.RequireStore(ctx); err != nil {
		return err
	}
	return s.serveFetch(ctx, req, w, false)
}

func (s *Store) servePartnerFetch(ctx context.Context, req fetchRequest, w io.Writer) error {
	if len(req.Pieces) > 0 {
		return s.servePieces(ctx, req, w)
	}
	if req.Table != nil && len(req.TableParts) > 0 {
		return s.serveTableParts(ctx, req, w)
	}
	if err := checkExportable(req.Spans); err != nil {
		return err
	}
	return s.serveFetch(ctx, req, w, true)
}

func checkExportable(spans []frontier.Span) error {
	const mostSpans = 4096
	if len(spans) > mostSpans || slices.ContainsFunc(spans, func(s frontier.Span) bool { return !s.Valid() || !isShared(s.Log) }) {
		return fmt.Errorf("%w: at most %d spans, all of shared lanes", rpc.ErrRefused, mostSpans)
	}
	return nil
}

func (s *Store) serveFetch(ctx context.Context, req fetchRequest, w io.Writer, export bool) (err error) {
	out := &fetchWriter{Writer: bufio.NewWriterSize(w, 32<<10), home: s.home, key: s.Identity, resume: req.Resume, small: map[string][]block.Block{}}
	if out.recode, err = s.recoder(ctx, req); err != nil {
		return err
	}
	for _, asked := range req.Spans {
		for _, span := range s.ledger.Split([]frontier.Span{asked}) {
			if err := ctx.Err(); err != nil {
				return err
			}
			blocks, err := s.cutOut(ctx, span, export)
			if err != nil {
				return err
			}
			for _, b := range blocks {
				if s.activity.bulk(b.Span.Len()); export {
					err = out.export(forLink(b))
				} else {
					err = out.send(b, false)
				}
				if err != nil {
					return err
				}
			}
		}
	}
	return out.finish()
}

// forLink leaves out of a block's seal what the receiver will compute anyway.
func forLink(b block.Block) block.Block {
	b.Seal = b.Seal.Bare()
	return b
}

// fetch asks for spans, and hands over their blocks a few at a time. If the
// stream breaks, whole blocks are still handed over and the rest can be resumed.
func (s *Store) fetch(ctx context.Context, from rpc.Endpoint, spans []frontier.Span, deliver func([]block.Block) error) error {
	return s.fetchBy(ctx, callFetch, from, spans, nil, nil, deliver)
}

// fetchBy is fetch by a given call. It tells count of the bytes as they come. Given a table, blocks may come recoded.
func (s *Store) fetchBy(ctx context.Context, call rpc.Stream[fetchRequest], from rpc.Endpoint, spans []frontier.Span,
	table *tables.Table, count func(bytes int), deliver func([]block.Block) error,
) error {
	// On a slow link, blocks wait no longer than gather for others to be stored with.
	const gather = 2 * time.Second
	ctx, watchdog := host.NewWatchdog(ctx, fetchStall)
	defer watchdog.Stop()
	watchdog.Count = count
	resume := s.partials.of(spans)
	req := fetchRequest{Spans: spans, Resume: resume.offsets()}
	if table != nil {
		req.Table = &table.Name
	}
	stream, err := call.Open(ctx, from, req)
	if err != nil {
		return err
	}
	defer stream.Close()
	in := bufio.NewReaderSize(watchdog.Watch(stream), 32<<10)
	var blocks []block.Block
	for records, size, since := 0, 0, time.Now(); ; {
		more, err := s.readBlocks(in, spans, resume)
		for _, b := range more {
			blocks, records, size = append(blocks, b), records+b.Span.Len(), size+len(b.Body)+len(b.Positions)
		}
		if len(blocks) > 0 && (err != nil || records >= largestJob/2 || size >= pageBytes || time.Since(since) > gather) {
			if err := deliver(blocks); err != nil {
				return err
			}
			blocks, records, size, since = nil, 0, 0, time.Now()
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// readBlocks reads one block, or one bundle.
func (s *Store) readBlocks(in io.Reader, asked []frontier.Span, resume beginnings) ([]block.Block, error) {
	var h fetchHeader
	if err := rpc.Receive(in, &h); err != nil {
		return nil, err
	}
	unwanted := func(b block.Block) bool {
		return !slices.ContainsFunc(asked, func(s frontier.Span) bool { return overlap(s, b.Span) })
	}
	b := h.Block
	if unwanted(b) {
		return nil, fmt.Errorf("%w: block %s was not asked for", rpc.ErrRefused, b.Span)
	}
	var err error
	if b.Body, err = s.partials.finish(in, b.Span, extent{Size: h.Size, Offset: h.Offset, Hash: h.Hash}, mostBody, resume); err != nil {
		return nil, fmt.Errorf("block %s: %w", b.Span, err)
	}
	if !h.Bundled {
		return []block.Block{b}, nil
	}
	bundle, err := inflate(b.Body)
	if err != nil || slices.ContainsFunc(bundle.Blocks, unwanted) {
		return nil, fmt.Errorf("%w: the bundle of %s has blocks that were not asked for", rpc.ErrRefused, b.Span)
	}
	blocks, err := bundle.Untie()
	if err != nil {
		return nil, fmt.Errorf("%w: the bundle of %s: %w", rpc.ErrRefused, b.Span, err)
	}
	return blocks, nil
}

// keep stores blocks that are known to be good.
func (s *Store) keep(blocks []block.Block) error { return s.unload(consignment{blocks: blocks}) }

func (s *Store) unload(c consignment) error {
	for _, b := range c.blocks {
		s.activity.bulk(b.Span.Len())
		defer s.judging.Arriving(b.Span)()
	}
	if c.reduction != nil {
		return s.ledger.PutReduced(c.blocks, c.reduction)
	}
	return s.ledger.Put(c.blocks...)
}
