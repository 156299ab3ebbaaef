package rpcmux

import (
	"context"
	"errors"
	"io"
	"sync"
)

// maxSpool bounds what waits for a peer that has stopped reading.
const maxSpool = 16 << 20

var errFull = errors.New("the peer has stopped reading")

// A spool is a connection whose writes never wait, so that a caller can always
// give up. Those made while one is being sent go together in the next.
type spool struct {
	io.ReadWriteCloser
	filled chan struct{}

	mu     sync.Mutex
	unsent []byte
}

func newSpool(conn io.ReadWriteCloser) *spool {
	return &spool{ReadWriteCloser: conn, filled: make(chan struct{}, 1)}
}

func (s *spool) Write(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.unsent) > maxSpool {
		return 0, errFull
	}
	select {
	case s.filled <- struct{}{}:
	default:
	}
	s.unsent = append(s.unsent, b...)
	return len(b), nil
}

// drain sends what is written, until ctx ends or the connection fails.
func (s *spool) drain(ctx context.Context) {
	for b := []byte(nil); ; {
		select {
		case <-s.filled:
		case <-ctx.Done():
			return
		}
		if cap(b) > 2*maxRequest {
			b = nil
		}
		s.mu.Lock()
		b, s.unsent = s.unsent, b[:0]
		s.mu.Unlock()
		if _, err := s.ReadWriteCloser.Write(b); err != nil {
			return
		}
	}
}
