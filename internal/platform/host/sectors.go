package host

import (
	"errors"
	"io"
)

// PastBadSectors reads as r does, except that a sector which cannot be read gives zeros, and
// is told to bad. It is for the last copy of a file whose own checksums will show what is lost.
func PastBadSectors(r io.ReaderAt, bad func(error)) io.ReaderAt { return sectors{r, bad} }

type sectors struct {
	io.ReaderAt
	bad func(error)
}

func (s sectors) ReadAt(p []byte, at int64) (int, error) {
	const sector = 512
	done, err := s.ReaderAt.ReadAt(p, at)
	if err == nil || errors.Is(err, io.EOF) {
		return done, err
	}
	for done < len(p) {
		from := at + int64(done)
		piece := p[done:min(len(p), done+sector-int(from%sector))]
		if n, err := s.ReaderAt.ReadAt(piece, from); errors.Is(err, io.EOF) {
			return done + n, err
		} else if err != nil {
			clear(piece)
			s.bad(err)
		}
		done += len(piece)
	}
	return done, nil
}
