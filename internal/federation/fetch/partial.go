package fetch

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/platform/rpc"
)

// partials are the beginnings of bodies whose streams broke. With them even a
// link that never stays up for one whole block makes progress.
type partials struct {
	limit int // of them all, in bytes

	mu   sync.Mutex
	list []partial // oldest first
}

// partialBytes is their limit if memory is plentiful.
const partialBytes = 128 << 20

type partial struct {
	span frontier.Span
	hash uint64
	body []byte
}

// set keeps the beginning of a body, or with none forgets it.
func (p *partials) set(span frontier.Span, hash uint64, body []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.list = slices.DeleteFunc(p.list, func(old partial) bool { return old.span == span })
	if len(body) > 0 {
		p.list = append(p.list, partial{span, hash, body})
	}
	// The newest is kept whatever its size, or a large block would never cross.
	for i, size := len(p.list)-1, 0; i >= 0; i-- {
		if size += cap(p.list[i].body); size > p.limit && i < len(p.list)-1 {
			p.list = slices.Delete(p.list, 0, i+1)
			break
		}
	}
}

func (p *partials) of(spans []frontier.Span) beginnings {
	p.mu.Lock()
	defer p.mu.Unlock()
	bodies := beginnings{}
	for _, old := range p.list {
		if slices.ContainsFunc(spans, func(span frontier.Span) bool { return span.Log == old.span.Log }) {
			bodies[old.hash] = old.body
		}
	}
	return bodies
}

// beginnings are those of some bodies, by the hash of each whole.
type beginnings map[uint64][]byte

func (b beginnings) offsets() map[uint64]int {
	offsets := map[uint64]int{}
	for hash, body := range b {
		offsets[hash] = len(body)
	}
	return offsets
}

// An extent says which bytes of a body follow: those from Offset on.
type extent struct {
	_            struct{} `cbor:",toarray"`
	Size, Offset int
	Hash         uint64
}

// finish reads the rest of a body of at most so many bytes. If the stream breaks, it keeps what has come.
func (p *partials) finish(in io.Reader, span frontier.Span, e extent, most int, resume beginnings) ([]byte, error) {
	const trustedSize = 4 << 20
	start := resume[e.Hash]
	if e.Offset != len(start) || e.Offset > e.Size || e.Size > most {
		return nil, fmt.Errorf("%w: it has an impossible size", rpc.ErrRefused)
	}
	body := bytes.NewBuffer(append(make([]byte, 0, min(e.Size, trustedSize)+bytes.MinRead), start...))
	if _, err := body.ReadFrom(io.LimitReader(in, int64(e.Size-e.Offset))); body.Len() < e.Size {
		p.set(span, e.Hash, body.Bytes())
		return nil, errors.Join(io.ErrUnexpectedEOF, err)
	}
	p.set(span, e.Hash, nil)
	return body.Bytes(), nil
}
