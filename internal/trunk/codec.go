package trunk

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	netrpc "net/rpc"

	"entente/internal/rpc"
)

// A codec is either end's framing for net/rpc, in place of gob, whose reflection was a
// tenth of a call. A frame is a call's number (8 bytes), a request's length of name or an
// answer's status (2), and the length of the rest (4): the name, if any, and the body.
type codec struct {
	conn io.ReadWriteCloser
	in   *bufio.Reader
	out  []byte // net/rpc writes one frame at a time

	// Of the frame that is being read.
	detail int
	rest   []byte
}

const headSize = 8 + 2 + 4

var errFrame = errors.New("malformed frame")

func newCodec(conn io.ReadWriteCloser) *codec {
	return &codec{conn: conn, in: bufio.NewReaderSize(conn, 1024)}
}

func (c *codec) write(seq uint64, detail int, name string, parts ...[]byte) error {
	b := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(c.out[:0], seq), uint16(detail))
	b = append(binary.BigEndian.AppendUint32(b, uint32(len(name)+rpc.Size(parts))), name...)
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
	return c.write(head.Seq, len(req.name), req.name, req.parts...)
}

func (c *codec) ReadRequestHeader(head *netrpc.Request) (err error) {
	head.ServiceMethod = method
	if head.Seq, err = c.read(); err == nil && c.detail > len(c.rest) {
		return errFrame
	}
	return err
}

func (c *codec) ReadRequestBody(body any) error {
	*body.(*Request), c.rest = Request{string(c.rest[:c.detail]), [][]byte{c.rest[c.detail:]}}, nil
	return nil
}

func (c *codec) WriteResponse(head *netrpc.Response, body any) error {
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
