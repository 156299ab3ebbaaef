package intake

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"example.org/entente/internal/model/record"
)

// RowsType is the media type of exported observations in the stores' row format.
const RowsType = "application/vnd.entente.rows"

const frameVersion = 1

// maxFrame is far above any frame that a FrameWriter makes.
const (
	fullFrame = 256 << 10
	maxFrame  = 16 << 20
)

// A FrameWriter writes records as frames. A frame is its length in four bytes,
// then the version, an origin network, a count, and that many rows.
type FrameWriter struct {
	W    io.Writer
	open []*frame // one for each origin
}

type frame struct {
	last  record.Record
	count uint64
	rows  []byte
}

// Write adds a record to its origin's frame.
func (w *FrameWriter) Write(r *record.Record) error {
	for _, f := range w.open {
		if f.last.Teller.Network != r.Teller.Network {
			continue
		}
		prev := &f.last
		if f.count == 0 {
			prev = nil
		}
		f.rows = record.AppendRow(f.rows, prev, r)
		f.last, f.count = *r, f.count+1
		if len(f.rows) >= fullFrame {
			return f.flush(w.W)
		}
		return nil
	}
	w.open = append(w.open, &frame{last: *r})
	return w.Write(r)
}

// Flush writes the frames that are not yet full.
func (w *FrameWriter) Flush() (err error) {
	for _, f := range w.open {
		if f.count > 0 {
			err = errors.Join(err, f.flush(w.W))
		}
	}
	return err
}

func (f *frame) flush(w io.Writer) error {
	const lengthSize = 4
	b := append(make([]byte, lengthSize, len(f.rows)+MaxName), frameVersion)
	b = append(binary.AppendUvarint(appendText(b, f.last.Teller.Network), f.count), f.rows...)
	binary.BigEndian.PutUint32(b, uint32(len(b)-lengthSize))
	f.rows, f.count = f.rows[:0], 0
	_, err := w.Write(b)
	return err
}

// ReadFrame reads one frame. It returns io.EOF only between frames.
func ReadFrame(r io.Reader) ([]record.Record, error) {
	var size uint32
	if err := binary.Read(r, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	if size > maxFrame {
		return nil, errCompact
	}
	body := make([]byte, size)
	if n, err := io.ReadFull(r, body); err != nil {
		return nil, fmt.Errorf("frame ends after %d of %d bytes: %w", n, size, io.ErrUnexpectedEOF)
	}
	c, err := openCursor(body, frameVersion)
	if err != nil {
		return nil, err
	}
	network, count := c.text(), c.count(1)
	if err := c.end(false); err != nil {
		return nil, err
	}
	return record.ReadRows(network, body[len(body)-len(c.rest):], count)
}
