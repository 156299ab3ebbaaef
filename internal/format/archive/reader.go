package archive

import (
	"bufio"
	"bytes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"slices"
	"strings"

	"example.org/entente/internal/base/wire"
)

// ErrDamaged means that one entry is spoiled. The next may still be read.
var ErrDamaged = errors.New("damaged")

// ErrNotArchive means that a file is something else.
var ErrNotArchive = errors.New("not an archive: want a file that 'entente backup' or 'entente carry export' wrote")

// A Reader reads an archive.
type Reader struct {
	Label Label

	r                *bufio.Reader
	offset           int64
	entries, damaged int
	cipher           cipher.AEAD
	signed           hash.Hash
	signature        *signature
}

// NewReader reads the start of an archive.
func NewReader(r io.Reader) (*Reader, error) {
	a := &Reader{r: bufio.NewReader(r), offset: int64(len(FirstLine))}
	line, err := a.r.ReadSlice('\n')
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, bufio.ErrBufferFull) {
		return nil, fmt.Errorf("read archive: %w", err)
	}
	if format, marked := strings.CutPrefix(string(line), Mark); !marked {
		return nil, ErrNotArchive
	} else if string(line) != FirstLine && string(line) != firstLineOf1 {
		return nil, fmt.Errorf("the archive is in format %.20q, and this release reads formats 1 and 2", strings.TrimSpace(format))
	}
	f, err := a.frame()
	if err != nil {
		return nil, err
	}
	if f.Label == nil {
		return nil, errors.New("the archive has no label")
	}
	a.Label, a.signed = *f.Label, f.Label.startHash()
	return a, nil
}

// ReadToEnd says why an archive is not whole, and as its maker signed it. It needs no key.
func ReadToEnd(r io.Reader) error {
	a, err := NewReader(r)
	for err == nil {
		_, err = a.NextFrame()
	}
	if !errors.Is(err, io.EOF) {
		return err
	}
	if a.Label.Key == nil {
		return nil // format 1 has no signature
	}
	_, err = a.Maker()
	return err
}

// Offset returns the number of bytes read so far.
func (a *Reader) Offset() int64 { return a.offset }

// Next returns the next entry, or io.EOF once the archive has ended as it should.
func (a *Reader) Next() (e Entry, err error) {
	f, err := a.NextFrame()
	switch {
	case err != nil:
		return e, err
	case a.Label.Key == nil:
		return f.Entry, nil
	case a.cipher == nil:
		return e, errors.New("the archive is encrypted")
	case f.Encrypted != nil:
		if plain, err := a.cipher.Open(nil, nil, f.Encrypted.Entry, nil); err == nil && wire.Unmarshal(plain, &e) == nil {
			return e, nil
		}
	}
	return Entry{}, damagedAt(f.offset)
}

func damagedAt(offset int64) error {
	return fmt.Errorf("the archive's entry at byte %d is %w", offset, ErrDamaged)
}

// NextFrame is Next for a reader that has no key.
func (a *Reader) NextFrame() (Frame, error) {
	// Each may have claimed much of the file, which is then read again.
	const mostDamaged = 100
	f, err := a.frame()
	if errors.Is(err, ErrDamaged) {
		if a.damaged++; a.damaged > mostDamaged {
			return Frame{}, fmt.Errorf("the archive has over %d damaged entries before byte %d", mostDamaged, a.offset)
		}
	}
	if err != nil || f.End == nil {
		a.entries++
		a.signed.Write(f.payload)
		return f, err
	}
	if *f.End != a.entries && a.damaged == 0 { // one stretch of damage may cover many
		return Frame{}, fmt.Errorf("the archive was written with %d entries, and has %d", *f.End, a.entries)
	}
	if _, err := a.r.Peek(1); err == nil {
		return Frame{}, fmt.Errorf("the archive ends at byte %d, and the file goes on", a.offset)
	}
	a.signature = f.Signature
	return Frame{}, io.EOF
}

func (a *Reader) frame() (f Frame, err error) {
	f.offset = a.offset
	header, err := a.read(headerSize)
	if err != nil {
		return f, err
	}
	size := binary.BigEndian.Uint32(header)
	if size <= maxEntry {
		f.payload, err = a.read(int64(size))
		if err == nil && crc32.Checksum(f.payload, castagnoli) == binary.BigEndian.Uint32(header[4:]) && wire.Unmarshal(f.payload, &f.frame) == nil {
			return f, nil
		}
	}
	if err != nil && !errors.Is(err, errCutShort) {
		return Frame{}, err
	}
	// The length may be what is damaged, so the next frame may begin anywhere.
	a.r, a.offset = bufio.NewReader(io.MultiReader(bytes.NewReader(header[1:]), bytes.NewReader(f.payload), a.r)), f.offset+1
	if found, failure := a.findFrame(); failure != nil {
		return Frame{}, failure
	} else if !found && err != nil {
		return Frame{}, err
	}
	return Frame{}, damagedAt(f.offset)
}

// firstKeys are those with which the CBOR map of a frame after the label can begin, each after the byte that gives its length.
var firstKeys = []string{"\x69Encrypted", "\x63End", "\x69Documents", "\x65Block", "\x69Inventory"}

// findFrame passes over bytes until what follows looks like a frame.
func (a *Reader) findFrame() (found bool, _ error) {
	const mapOfOne, mapOfTwo, longestKey = 0xa1, 0xa2, 10
	for ; ; a.offset++ {
		ahead, err := a.r.Peek(headerSize + 1 + longestKey)
		if err != nil && !errors.Is(err, io.EOF) {
			return false, fmt.Errorf("read archive at byte %d: %w", a.offset, err)
		} else if len(ahead) == 0 {
			return false, nil
		}
		if payload := ahead[min(headerSize, len(ahead)):]; len(payload) > 0 && (payload[0] == mapOfOne || payload[0] == mapOfTwo) &&
			slices.ContainsFunc(firstKeys, func(key string) bool { return strings.HasPrefix(string(payload[1:]), key) }) {
			return true, nil
		}
		_, _ = a.r.Discard(1) // it has been peeked
	}
}

var errCutShort = errors.New("the archive is cut short")

// read takes memory only as bytes arrive.
func (a *Reader) read(size int64) ([]byte, error) {
	const trustedSize = 1 << 20
	buf := bytes.NewBuffer(make([]byte, 0, min(size, trustedSize)+bytes.MinRead))
	n, err := buf.ReadFrom(io.LimitReader(a.r, size))
	if a.offset += n; err != nil {
		return nil, fmt.Errorf("read archive at byte %d: %w", a.offset, err)
	} else if n < size {
		return buf.Bytes(), fmt.Errorf("%w at byte %d", errCutShort, a.offset)
	}
	return buf.Bytes(), nil
}
