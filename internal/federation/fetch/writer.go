package fetch

import (
	"bufio"
	"io"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/format/block"
	"example.org/entente/internal/format/deflated"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
)

const (
	// TinyBlock is the number of records below which a block crosses a link in a bundle. A larger
	// one gains too little to be worth unpacking and packing at both ends.
	TinyBlock = 512
	// One of heavyBody bytes goes alone too, and so can be resumed whatever is fetched with it.
	heavyBody = 16 << 10
	// A bundle is of no use until it is whole, and the next fetch may tie another.
	// So it is sent once its blocks have firstBundle bytes more than the answer has
	// sent, or bundleRecords. A link that drops then keeps a part of what it carried.
	firstBundle   = 16 << 10
	bundleRecords = 8192
	// A fetch is sized by its link's rate. One of largeFetch bytes is no thin link's, so its relayed bundles are full from the first.
	largeFetch = 128 << 10
)

// A Writer writes the answer to a fetch.
type Writer struct {
	*bufio.Writer
	// Asked is about how many bytes of other networks' blocks the answer has.
	Asked int64

	home   string
	key    block.Signer
	resume map[uint64]int
	small  map[string][]block.Block // by origin, waiting for a bundle
	recode func(*block.Block) error // for a partner
	sent   int                      // bytes of bodies
}

// NewWriter returns a Writer for a store, to a caller that can resume some bodies. It calls recode for each large block that it exports.
func NewWriter(w io.Writer, store *trust.Identity, resume map[uint64]int, recode func(*block.Block) error) *Writer {
	return &Writer{Writer: bufio.NewWriterSize(w, 32<<10), home: store.Network, key: store, resume: resume, small: map[string][]block.Block{}, recode: recode}
}

// Send sends a block to a home store, as it is.
func (w *Writer) Send(b block.Block) error { return w.send(b, false) }

// Export sends a block to a partner, now or with others. It leaves out of the seal what the receiver will compute anyway.
func (w *Writer) Export(b block.Block) error {
	b.Seal = b.Seal.Bare()
	if b.Span.Len() >= TinyBlock || len(b.Body) >= heavyBody {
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
	if records < bundleRecords && (size < firstBundle+w.sent || origin != w.home && w.Asked >= largeFetch) {
		return nil
	}
	return w.sendSmall(origin)
}

func (w *Writer) sendSmall(origin string) error {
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

func (w *Writer) send(b block.Block, bundled bool) error {
	body := b.Body
	b.Body = nil
	h := Header{Block: b, Size: len(body), Hash: xxh3.Hash(body), Bundled: bundled}
	h.Offset = min(max(w.resume[h.Hash], 0), h.Size)
	if err := rpc.Send(w, h); err != nil {
		return err
	}
	n, err := w.Write(body[h.Offset:])
	w.sent += n
	return err
}

// Finish sends what is still waiting.
func (w *Writer) Finish() error {
	for _, origin := range slices.Sorted(maps.Keys(w.small)) {
		if err := w.sendSmall(origin); err != nil {
			return err
		}
	}
	return w.Flush()
}

// deflate packs a bundle, whose spans repeat one another, as do the seals that a relay passes on.
func deflate(bundle *block.Bundle) []byte { return deflated.Fast.Marshal(bundle) }

func inflate(packed []byte) (bundle block.Bundle, _ error) {
	err := deflated.Unmarshal(packed, mostBody, &bundle)
	return bundle, err
}
