package store

import (
	"bufio"
	"bytes"
	"compress/flate"
	"errors"
	"io"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/platform/rpc"
)

const (
	// A block of fewer records than tinyBlock crosses a link in a bundle. A larger
	// one gains too little to be worth unpacking and packing at both ends.
	tinyBlock = 512
	// One of heavyBody bytes goes alone too, and so can be resumed whatever is fetched with it.
	heavyBody = 16 << 10
	// A bundle is of no use until it is whole, and the next fetch may tie another.
	// So it is sent once its blocks have firstBundle bytes more than the answer has
	// sent, or bundleRecords. A link that drops then keeps a part of what it carried.
	firstBundle   = 16 << 10
	bundleRecords = 8192
)

// A fetchWriter writes the answer to a fetch.
type fetchWriter struct {
	*bufio.Writer
	home   string
	key    block.Signer
	resume map[uint64]int
	small  map[string][]block.Block // by origin, waiting for a bundle
	recode func(*block.Block) error // for a partner
	sent   int                      // bytes of bodies
}

// export sends a block to a partner, now or with others.
func (w *fetchWriter) export(b block.Block) error {
	if b.Span.Len() >= tinyBlock || len(b.Body) >= heavyBody {
		if err := w.recode(&b); err != nil {
			return err
		}
		return w.send(b, false)
	}
	origin, records, size := b.Span.Log.Origin, 0, 0
	w.small[origin] = append(w.small[origin], b)
	for _, waiting := range w.small[origin] {
		records, size = records+waiting.Span.Len(), size+len(waiting.Body)
	}
	if records < bundleRecords && size < firstBundle+w.sent {
		return nil
	}
	return w.sendSmall(origin)
}

func (w *fetchWriter) sendSmall(origin string) error {
	var key block.Signer
	if origin == w.home {
		key = w.key
	}
	bundle, loose, err := block.Tie(w.small[origin], key)
	if delete(w.small, origin); bundle != nil {
		err = w.send(block.Block{Span: bundle.Blocks[0].Span, Body: deflate(bundle)}, true)
	}
	for i := 0; i < len(loose) && err == nil; i++ {
		err = w.send(loose[i], false)
	}
	return err
}

func (w *fetchWriter) send(b block.Block, bundled bool) error {
	body := b.Body
	b.Body = nil
	h := fetchHeader{Block: b, Size: len(body), Hash: xxh3.Hash(body), Bundled: bundled}
	h.Offset = min(max(w.resume[h.Hash], 0), h.Size)
	if err := rpc.Send(w, h); err != nil {
		return err
	}
	n, err := w.Write(body[h.Offset:])
	w.sent += n
	return err
}

func (w *fetchWriter) finish() error {
	for _, origin := range slices.Sorted(maps.Keys(w.small)) {
		if err := w.sendSmall(origin); err != nil {
			return err
		}
	}
	return w.Flush()
}

// deflate packs a bundle, whose spans repeat one another, as do the seals that a relay passes on.
func deflate(bundle *block.Bundle) []byte {
	var packed bytes.Buffer
	w, _ := flate.NewWriter(&packed, flate.BestSpeed) // neither a good level nor a buffer can fail
	_, _ = w.Write(wire.MustMarshal(bundle))
	_ = w.Close()
	return packed.Bytes()
}

func inflate(packed []byte) (bundle block.Bundle, _ error) {
	plain, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(packed)), mostBody))
	err = errors.Join(err, wire.Unmarshal(plain, &bundle))
	return bundle, err
}
