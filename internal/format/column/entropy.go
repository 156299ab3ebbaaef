package column

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/klauspost/compress/fse"
	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/zstd"

	"example.org/entente/internal/base/freelist"
)

// The ways to pack a stream.
const (
	packPlain = iota
	packRepeat
	packHuffman
	packFSE
	packZstd
	packBits = 3
)

// The range of stream lengths for Huffman coding: under it the
// jump table costs too much, and over it the format cannot count.
const minHuffmanBytes, maxHuffmanBytes = 256, 1 << 17

var errStream = errors.New("stream does not unpack to its stated length")

// A packer entropy-codes streams. It is not safe for concurrent use.
type packer struct {
	huffman huff0.Scratch
	fse     fse.Scratch
	zstd    *zstd.Encoder
	frame   bytes.Buffer
}

// packers are kept, since an encoder's tables take megabytes, and new reports are packed many times a second.
var packers freelist.List[packer]

func takePacker() *packer {
	p := packers.Take()
	if p.zstd != nil {
		return p
	}
	z, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false),
		zstd.WithEncoderLevel(zstd.SpeedBetterCompression), zstd.WithWindowSize(1<<21))
	if err != nil {
		panic(err) // the options are constants
	}
	// Small FSE tables are quicker to build, and a page has dozens.
	p.zstd, p.fse.TableLog, p.huffman.Reuse = z, 9, huff0.ReusePolicyNone
	return p
}

// pack appends a stream in its shortest packing. Only text is offered to zstd,
// because tokens rarely repeat in sequence.
func (p *packer) pack(dst, data []byte, text bool) []byte {
	method, best := packPlain, data
	if bytes.Count(data, data[:1]) == len(data) {
		method, best = packRepeat, data[:1]
	} else {
		// The libraries report data that they cannot shrink as an error.
		if out, err := fse.Compress(data, &p.fse); err == nil && len(out)+1 < len(best) {
			method, best = packFSE, out
		}
		if minHuffmanBytes <= len(data) && len(data) <= maxHuffmanBytes {
			// Huffman codes unpack several times as fast, which is worth a quarter of a bit each.
			if out, _, err := huff0.Compress4X(data, &p.huffman); err == nil && len(out) < min(len(best)+len(data)/32, len(data)) {
				method, best = packHuffman, out
			}
		}
		if text {
			if frame := p.compress(data); len(frame)+1 < len(best) {
				method, best = packZstd, frame
			}
		}
	}
	dst = binary.AppendUvarint(dst, uint64(len(data)<<packBits|method))
	if method > packRepeat {
		dst = binary.AppendUvarint(dst, uint64(len(best)))
	}
	return append(dst, best...)
}

// compress uses the encoder as a stream. EncodeAll would make it a channel, which
// could not then pass through the pool from one simulation to the next.
func (p *packer) compress(data []byte) []byte {
	p.frame.Reset()
	p.zstd.ResetContentSize(&p.frame, int64(len(data)))
	_, err := p.zstd.Write(data)
	if err = errors.Join(err, p.zstd.Close()); err != nil {
		panic(err) // a buffer takes all that it is given
	}
	return p.frame.Bytes()
}

// An unpacker undoes a packer. It is not safe for concurrent use.
type unpacker struct {
	huffman huff0.Scratch
	fse     fse.Scratch
}

var zstdDecoder = func() *zstd.Decoder {
	z, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true),
		zstd.WithDecoderMaxMemory(MaxPlain))
	if err != nil {
		panic(err) // the options are constants
	}
	return z
}()

// unpack fills dst, which is not empty, and writes nothing beyond it.
func (u *unpacker) unpack(dst, packed []byte, method int) error {
	var out []byte
	var err error
	switch method {
	case packPlain:
		out = packed
	case packRepeat:
		dst[0] = packed[0]
		for n := 1; n < len(dst); n *= 2 {
			copy(dst[n:], dst[:n])
		}
		return nil
	case packHuffman:
		if len(dst) < minHuffmanBytes || len(dst) > maxHuffmanBytes {
			return errStream
		}
		if _, packed, err = huff0.ReadTable(packed, &u.huffman); err == nil {
			out, err = u.huffman.Decoder().Decompress4X(dst[:0:len(dst)], packed)
		}
	case packFSE:
		u.fse.Out, u.fse.DecompressLimit = dst[:0:len(dst)], len(dst)+1
		out, err = fse.Decompress(packed, &u.fse)
	case packZstd:
		out, err = zstdDecoder.DecodeAll(packed, dst[:0:len(dst)])
	}
	if err != nil || len(out) != len(dst) {
		return errors.Join(errStream, err)
	}
	if &out[0] != &dst[0] {
		copy(dst, out)
	}
	return nil
}
