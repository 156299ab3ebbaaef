package rpcmux

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	netrpc "net/rpc"
	"sync"

	"example.org/entente/internal/platform/rpc"
)

// A codec is either end's framing for net/rpc, in place of gob, whose reflection was a
// tenth of a call. A frame is a call's number (8 bytes), a request's length of name or an
// answer's status (2), and the length of the rest (4): the name, if any, and the body.
// A request with no name says that the caller has given up on the call of that number.
type codec struct {
	conn io.ReadWriteCloser
	in   *bufio.Reader
	out  []byte // net/rpc writes one frame at a time

	ctx     context.Context // of the serving end
	serving sync.Map        // number -> context.CancelFunc

	// Of the frame that is being read.
	seq    uint64
	detail int
	rest   []byte
}

const headSize = 8 + 2 + 4

var errFrame = errors.New("malformed frame")

func newCodec(ctx context.Context, conn io.ReadWriteCloser) *codec {
	return &codec{ctx: ctx, conn: conn, in: bufio.NewReaderSize(conn, 1024)}
}

func appendHead(b []byte, seq uint64, detail, size int) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(b, seq), uint16(detail)), uint32(size))
}

func (c *codec) write(seq uint64, detail int, name string, parts ...[]byte) error {
	b := append(appendHead(c.out[:0], seq, detail, len(name)+rpc.Size(parts)), name...)
	for _, part := range parts {
		b = append(b, part...)
	}
	// A store has hundreds of trunks, so each keeps little.
	if cap(b) <= 8<<10 {
		c.out = b
	}
	_, err := c.conn.Write(b)
	return err
}

func (c *codec) read() (seq uint64, _ error) {
	head, err := c.in.Peek(headSize)
	if err != nil {
		return 0, err
	}
	size := binary.BigEndian.Uint32(head[10:])
	if size > maxAnswer {
		return 0, errFrame
	}
	seq, c.detail, c.rest = binary.BigEndian.Uint64(head), int(binary.BigEndian.Uint16(head[8:])), make([]byte, size)
	_, _ = c.in.Discard(headSize) // it is in the buffer
	_, err = io.ReadFull(c.in, c.rest)
	return seq, err
}

func (c *codec) WriteRequest(head *netrpc.Request, body any) error {
	req := body.(*Request)
	req.seq = head.Seq
	return c.write(head.Seq, len(req.name), req.name, req.parts...)
}

func (c *codec) ReadRequestHeader(head *netrpc.Request) (err error) {
	for {
		switch c.seq, err = c.read(); {
		case err != nil:
			c.serving.Range(func(seq, _ any) bool { c.end(seq.(uint64)); return true })
			return err
		case c.detail > len(c.rest):
			return errFrame
		case c.detail > 0:
			head.Seq = c.seq
			return nil
		}
		c.end(c.seq)
	}
}

func (c *codec) ReadRequestBody(body any) error {
	ctx, cancel := context.WithCancel(c.ctx)
	c.serving.Store(c.seq, cancel)
	*body.(*Request), c.rest = Request{c.seq, ctx, string(c.rest[:c.detail]), [][]byte{c.rest[c.detail:]}}, nil
	return nil
}

func (c *codec) end(seq uint64) {
	if cancel, serving := c.serving.LoadAndDelete(seq); serving {
		cancel.(context.CancelFunc)()
	}
}

func (c *codec) WriteResponse(head *netrpc.Response, body any) error {
	c.end(head.Seq)
	a := body.(*rpc.Answer)
	return c.write(head.Seq, a.Status, "", a.Body)
}

func (c *codec) ReadResponseHeader(head *netrpc.Response) (err error) {
	head.Seq, err = c.read()
	return err
}

func (c *codec) ReadResponseBody(body any) error {
	a, awaited := body.(*rpc.Answer)
	if !awaited {
		return errFrame
	}
	*a, c.rest = rpc.Answer{Status: c.detail, Body: c.rest}, nil
	return nil
}

func (c *codec) Close() error { return c.conn.Close() }
