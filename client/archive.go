package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/archive"
)

// Loaded is what came of Restore or CarryIn.
type Loaded = answer.Loaded

// Backup writes an archive of all that the network had saved before the call.
// Like the other calls on archives, it needs an operator's token.
func (c *Client) Backup(ctx context.Context, w io.Writer) error {
	_, err := c.download(ctx, w, "/v1/backup", nil, archive.ReadToEnd)
	return err
}

// BackupAfter writes a backup of what an earlier one lacks, which it first reads to its end. To restore the
// two, give the earlier one to RestoreBase, and then this one to Restore.
func (c *Client) BackupAfter(ctx context.Context, w io.Writer, earlier io.Reader) error {
	ending, err := archive.Ending(earlier)
	if err != nil {
		return fmt.Errorf("read the earlier backup: %w", err)
	}
	_, err = c.copyAnswer(ctx, w, &request{method: http.MethodPost, path: "/v1/backup", contentType: archive.MediaType, body: ending}, archive.ReadToEnd)
	return err
}

// CarryOut writes an archive of what a partner was last known to lack, or with
// all of everything shareable.
func (c *Client) CarryOut(ctx context.Context, w io.Writer, partner string, all bool) error {
	_, err := c.download(ctx, w, "/v1/carry", url.Values{"partner": {partner}, "all": {strconv.FormatBool(all)}}, archive.ReadToEnd)
	return err
}

// Restore adds a backup to what the network holds. After an error, Loaded says
// how far it got, and calling again is harmless.
func (c *Client) Restore(ctx context.Context, r io.Reader) (Loaded, error) {
	return c.load(ctx, r, "/v1/restore", nil)
}

// RestoreBase is Restore for a backup that a later one adds to. It ends no loss, since more is to come.
func (c *Client) RestoreBase(ctx context.Context, r io.Reader) (Loaded, error) {
	return c.load(ctx, r, "/v1/restore", url.Values{"damaged": {"true"}})
}

// CarryIn is Restore for an archive that a partner's CarryOut wrote.
func (c *Client) CarryIn(ctx context.Context, r io.Reader) (Loaded, error) {
	return c.load(ctx, r, "/v1/carry", nil)
}

// CarryInStolen is CarryIn for a network that has lost data. It also takes back the network's own records
// that a stolen key sealed, and so any that the thief forged and the partner holds.
func (c *Client) CarryInStolen(ctx context.Context, r io.Reader) (Loaded, error) {
	return c.load(ctx, r, "/v1/carry", url.Values{"stolen": {"true"}})
}

// load sends an archive as many small ones, each of which any store can take.
func (c *Client) load(ctx context.Context, r io.Reader, path string, query url.Values) (Loaded, error) {
	const partBytes = 2 << 20
	in, err := archive.NewReader(r)
	if err != nil {
		return Loaded{}, err
	}
	u := &upload{client: c, path: path, query: query, label: in.Label}
	u.calls.SetLimit(4)
	var blocks []archive.Frame
	for start := in.Offset(); err == nil && !u.failed(); {
		var e archive.Frame
		switch e, err = in.NextFrame(); {
		case errors.Is(err, archive.ErrDamaged):
			u.note(&Loaded{Refused: []string{err.Error()}}, nil)
			err = nil
		case e.IsBlock():
			if blocks = append(blocks, e); in.Offset()-start >= partBytes {
				u.send(ctx, blocks...)
				blocks, start = nil, in.Offset()
			}
		default:
			// Documents and inventories keep their place among the blocks.
			u.send(ctx, blocks...)
			blocks, start = nil, in.Offset()
			if u.calls.Wait() == nil && err == nil {
				u.send(ctx, e)
				_ = u.calls.Wait() // failed reports it
			}
		}
	}
	if failure := u.calls.Wait(); failure != nil || errors.Is(err, io.EOF) {
		err = failure
	}
	return u.loaded, err
}

type upload struct {
	client *Client
	path   string
	query  url.Values
	label  archive.Label
	calls  errgroup.Group

	mu     sync.Mutex
	loaded Loaded
	broken bool
}

func (u *upload) send(ctx context.Context, entries ...archive.Frame) {
	if len(entries) == 0 {
		return
	}
	r := &request{method: http.MethodPost, path: u.path, query: url.Values{}, contentType: archive.MediaType}
	maps.Copy(r.query, u.query)
	u.mu.Lock()
	if len(u.loaded.Refused) > 0 {
		r.query.Set("damaged", "true")
	}
	u.mu.Unlock()
	u.calls.Go(func() error {
		r.body = archive.Part(u.label, entries)
		loaded, err := callJSON[Loaded](ctx, u.client, r)
		if refusal, ok := errors.AsType[*Error](err); ok && refusal.loaded != nil {
			loaded, err = refusal.loaded, nil // the rest of the archive is still worth loading
		}
		u.note(loaded, err)
		return err
	})
}

func (u *upload) note(loaded *Loaded, err error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if err != nil {
		u.broken = true
	} else {
		u.loaded.Add(*loaded)
	}
}

func (u *upload) failed() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.broken
}
