package fetch

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"example.org/entente/internal/federation/tables"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// Blocks asks for spans, and hands over their blocks a few at a time. If the
// stream breaks, whole blocks are still handed over and the rest can be resumed.
func (c *Client) Blocks(ctx context.Context, from rpc.Endpoint, spans []frontier.Span, deliver func([]block.Block) error) error {
	return c.BlocksBy(ctx, Call, from, spans, nil, nil, deliver)
}

// BlocksBy is Blocks by a given call. It tells count of the bytes as they come. Given a table, blocks may come recoded.
func (c *Client) BlocksBy(ctx context.Context, call rpc.Stream[Request], from rpc.Endpoint, spans []frontier.Span,
	table *tables.Table, count func(bytes int), deliver func([]block.Block) error,
) error {
	// On a slow link, blocks wait no longer than gather for others to be stored with.
	const gather = 2 * time.Second
	ctx, watchdog := host.NewWatchdog(ctx, Stall)
	defer watchdog.Stop()
	watchdog.Count = count
	resume := c.partials.of(spans)
	req := Request{Spans: spans, Resume: resume.offsets()}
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
		more, err := c.ReadBlocks(in, spans, resume)
		for _, b := range more {
			blocks, records, size = append(blocks, b), records+b.Span.Len(), size+len(b.Body)+len(b.Positions)
		}
		if len(blocks) > 0 && (err != nil || records >= LargestJob/2 || size >= PageBytes || time.Since(since) > gather) {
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

// ReadBlocks reads one block, or one bundle.
func (c *Client) ReadBlocks(in io.Reader, asked []frontier.Span, resume beginnings) ([]block.Block, error) {
	var h Header
	if err := rpc.Receive(in, &h); err != nil {
		return nil, err
	}
	unwanted := func(b block.Block) bool {
		return !slices.ContainsFunc(asked, func(span frontier.Span) bool { return span.Overlaps(b.Span) })
	}
	b := h.Block
	if unwanted(b) {
		return nil, fmt.Errorf("%w: block %s was not asked for", rpc.ErrRefused, b.Span)
	}
	var err error
	if b.Body, err = c.partials.finish(in, b.Span, extent{Size: h.Size, Offset: h.Offset, Hash: h.Hash}, mostBody, resume); err != nil {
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
