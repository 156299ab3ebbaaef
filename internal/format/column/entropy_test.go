package column

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

// An FSE stream does not store its length: it ends when its bits do, and a very
// common byte takes no whole bits. Streams of nearly one byte try that hardest.
func TestLopsidedStreamsRoundTrip(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	p, r := takePacker(), new(reader)
	used := map[int]bool{}
	for range 4000 {
		data := bytes.Repeat([]byte{byte(random.IntN(256))}, 1+random.IntN(1<<random.IntN(16)))
		symbols := 1 + random.IntN(1<<random.IntN(9))
		for range random.IntN(1 + len(data)*4>>random.IntN(16)) {
			data[random.IntN(len(data))] = byte(random.IntN(symbols))
		}
		r.budget = len(data)
		length, method, packed, rest := r.stream(p.pack(nil, data, random.IntN(8) == 0))
		got := make([]byte, length)
		if err := r.unpacker.unpack(got, packed, method); err != nil || len(rest) > 0 || !bytes.Equal(got, data) {
			t.Fatalf("%d bytes by method %d did not come back: %v", len(data), method, err)
		}
		used[method] = true
	}
	if len(used) != packZstd+1 {
		t.Errorf("only these methods were tried: %v", used)
	}
}
