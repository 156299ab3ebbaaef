package incident

import (
	"archive/zip"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/entente/internal/platform/host"
)

// CoverPart stands for the cover, where a part is asked for.
const CoverPart = Parts

// A Gathering puts a record together from the parts that stores write.
type Gathering struct {
	// Fetch writes one part, as a ZIP file. Calls that run at once have different turns, and so do the tries of one part.
	Fetch    func(ctx context.Context, w io.Writer, part, turn int) error
	Final    func(error) bool // no other try would help
	Workers  int
	Scratch  string // a folder with room for one part for each worker
	Progress func(parts int, reports int64)
}

// tries is how often a part is asked for, while no other comes.
const tries = 5

// Write writes the record.
func (g Gathering) Write(ctx context.Context, w io.Writer) error {
	out := zip.NewWriter(w)
	var mu sync.Mutex
	var parts atomic.Int64
	var reports int64
	add := func(part int, piece *zip.Reader) error {
		mu.Lock()
		defer mu.Unlock()
		r := Record{files: map[string]*zip.File{}}
		for _, f := range piece.File {
			if err := out.Copy(f); err != nil {
				return err
			}
			r.files[f.Name] = f
		}
		if part == CoverPart {
			return nil
		}
		var sealed seal
		_, err := r.read(sealName(part), &sealed)
		reports += sealed.Reports
		g.Progress(int(parts.Add(1)), reports)
		return err
	}
	next := make(chan int, Parts)
	for part := range Parts {
		next <- part
	}
	close(next)
	workers, working := errgroup.WithContext(ctx)
	for turn := range g.Workers {
		workers.Go(func() (err error) {
			for part := range next {
				if turn, err = g.fetch(working, part, turn, &parts, add); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := workers.Wait(); err != nil {
		return err
	} else if _, err := g.fetch(ctx, CoverPart, 0, &parts, add); err != nil {
		return err
	}
	return out.Close()
}

// fetch keeps a part on the disk until it is whole. It returns the turn that worked.
func (g Gathering) fetch(ctx context.Context, part, turn int, done *atomic.Int64, add func(int, *zip.Reader) error) (int, error) {
	file, err := os.CreateTemp(g.Scratch, ".record-part-")
	if err != nil {
		return turn, err
	}
	defer func() { _ = os.Remove(file.Name()) }()
	defer file.Close()
	for try := 1; ; try, turn = try+1, turn+1 {
		before := done.Load()
		piece, err := g.try(ctx, file, part, turn)
		if done.Load() > before { // the stores may only have been busy with other parts
			try = 1
		}
		if err == nil {
			return turn, add(part, piece)
		} else if _, local := errors.AsType[*os.PathError](err); local || g.Final(err) {
			return turn, err
		} else if try == tries || !host.Sleep(ctx, time.Duration(try-1)*time.Second) {
			return turn, fmt.Errorf("part %d: %w", part, err)
		}
	}
}

func (g Gathering) try(ctx context.Context, file *os.File, part, turn int) (*zip.Reader, error) {
	w := io.NewOffsetWriter(file, 0)
	if err := g.Fetch(ctx, w, part, turn); err != nil {
		return nil, err
	}
	size, _ := w.Seek(0, io.SeekCurrent) // it only reads the offset
	return zip.NewReader(file, size)
}
