package archive

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"strings"

	"entente/internal/wire"
)

// ErrDamaged means that one entry is spoiled. The next may still be read.
var ErrDamaged = errors.New("damaged")

// A Reader reads an archive.
type Reader struct {
	Label Label

	r                *bufio.Reader
	offset           int64
	entries, damaged int
}

// NewReader reads the start of an archive.
func NewReader(r io.Reader) (*Reader, error) {
	a := &Reader{r: bufio.NewReader(r), offset: int64(len(FirstLine))}
	line, err := a.r.ReadSlice('\n')
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, bufio.ErrBufferFull) {
		return nil, fmt.Errorf("read archive: %w", err)
	}
	if format, marked := strings.CutPrefix(string(line), Mark); !marked {
		return nil, errors.New("not an archive: want a file that 'entente backup' or 'entente carry export' wrote")
	} else if string(line) != FirstLine {
		return nil, fmt.Errorf("the archive is in format %.20q, and this release reads format 1", strings.TrimSpace(format))
	}
	f, err := a.frame()
	if err != nil {
		return nil, err
	}
	if f.Label == nil {
		return nil, errors.New("the archive has no label")
	}
	a.Label = *f.Label
	return a, nil
}

// Offset returns the number of bytes read so far.
func (a *Reader) Offset() int64 { return a.offset }

// Next returns the next entry, or io.EOF once the archive has ended as it should.
func (a *Reader) Next() (Entry, error) {
	// A spoiled length makes nonsense of all that follows.
	const mostDamaged = 100
	f, err := a.frame()
	if errors.Is(err, ErrDamaged) {
		if a.damaged++; a.damaged > mostDamaged {
			return Entry{}, fmt.Errorf("the archive has over %d damaged entries before byte %d", mostDamaged, a.offset)
		}
	}
	if err != nil || f.End == nil {
		a.entries++
		return f.Entry, err
	}
	if *f.End != a.entries {
		return Entry{}, fmt.Errorf("the archive was written with %d entries, and has %d", *f.End, a.entries)
	}
	if _, err := a.r.Peek(1); err == nil {
		return Entry{}, fmt.Errorf("the archive ends at byte %d, and the file goes on", a.offset)
	}
	return Entry{}, io.EOF
}

func (a *Reader) frame() (f frame, err error) {
	start := a.offset
	header, err := a.read(headerSize)
	if err != nil {
		return f, err
	}
	size := binary.BigEndian.Uint32(header)
	if size > maxEntry {
		return f, fmt.Errorf("the archive cannot be read past byte %d: an entry claims over %d MiB", start, maxEntry>>20)
	}
	payload, err := a.read(int64(size))
	if err != nil {
		return f, err
	}
	if crc32.Checksum(payload, castagnoli) != binary.BigEndian.Uint32(header[4:]) || wire.Unmarshal(payload, &f) != nil {
		return frame{}, fmt.Errorf("the archive's entry at byte %d is %w", start, ErrDamaged)
	}
	return f, nil
}

// read takes memory only as bytes arrive.
func (a *Reader) read(size int64) ([]byte, error) {
	const trustedSize = 1 << 20
	buf := bytes.NewBuffer(make([]byte, 0, min(size, trustedSize)+bytes.MinRead))
	n, err := buf.ReadFrom(io.LimitReader(a.r, size))
	if a.offset += n; err != nil {
		return nil, fmt.Errorf("read archive at byte %d: %w", a.offset, err)
	} else if n < size {
		return nil, fmt.Errorf("the archive is cut short at byte %d", a.offset)
	}
	return buf.Bytes(), nil
}
