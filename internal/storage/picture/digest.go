package picture

import (
	"math/bits"
	"unsafe"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// A textHash remembers the hash of a text by where it lies, since the claims of a run share theirs. That of "" is zero.
type textHash struct {
	text string
	hash uint64
}

func (t *textHash) is(text string) bool {
	return unsafe.StringData(text) == unsafe.StringData(t.text) && len(text) == len(t.text)
}

func (t *textHash) of(text string) uint64 {
	if !t.is(text) {
		t.set(text)
	}
	return t.hash
}

//go:noinline
func (t *textHash) set(text string) {
	if t.text, t.hash = text, 0; text != "" {
		t.hash = xxh3.HashString(text)
	}
}

// textHashes are some of those, each for the texts that lie at certain places.
type textHashes [64]textHash

func (all *textHashes) near(text string) *textHash {
	return &all[uint32(uintptr(unsafe.Pointer(unsafe.StringData(text))))*0x9e3779b1>>26]
}

func (b *workspace) hashOf(c *run.Claim, in *verdict.Input) uint64 {
	return hashInput(c, in, b.texts.near(c.Value.Text).of(c.Value.Text))
}

// mix takes a word into a hash, which fold must finish. Laying an input out as bytes for xxh3 took three times as long.
func mix(h, word uint64) uint64 { return (bits.RotateLeft64(h, 29) ^ word) * 0x9e3779b97f4a7c15 }

func fold(h uint64) uint64 {
	high, low := bits.Mul64(h, 0xbf58476d1ce4e5b9)
	return high ^ low
}

// hashInput covers a stamped observation, whose value's text has a hash, and the part that it played.
func hashInput(c *run.Claim, in *verdict.Input, text uint64) uint64 {
	if c.Extra != nil {
		text = mix(text, hashExtra(c.Extra))
	}
	h := hashValue(hashStamp(hashTelling(c, text), &c.Stamp), c, in.Weight)
	if c.HomeOnly || c.Marks != 0 {
		h = mix(h, uint64(mark(c.HomeOnly, 1)|mark(c.Marks != 0, 2)))
	}
	return hashPart(h, in)
}

// These are the steps of hashInput, each small enough to be inlined.

func hashTelling(c *run.Claim, text uint64) uint64 {
	return mix(mix(mix(c.Teller.Hash, c.Seq), uint64(c.Reading)), text^uint64(c.Value.Mant))
}

func hashStamp(h uint64, s *record.Stamp) uint64 {
	return mix(mix(h, uint64(s.Era)), uint64(uint32(s.Earliest))|uint64(uint32(s.Latest))<<32)
}

func hashValue(h uint64, c *run.Claim, weight int64) uint64 {
	return mix(h, uint64(uint16(c.Value.Exp))|uint64(c.Value.Kind)<<16|uint64(c.Confidence)<<24|uint64(weight)<<32)
}

func hashPart(h uint64, in *verdict.Input) uint64 {
	return fold(mix(h, uint64(in.Role)|uint64(uint8(in.Class))<<8|uint64(in.Flags)<<16))
}

func hashExtra(e *run.Extra) uint64 {
	h := xxh3.Hash(e.Digest[:])
	for _, text := range [...]string{e.Bulletin, e.Repeats, e.Ruling, e.Cites} {
		if h = mix(h, uint64(len(text))); text != "" {
			h = mix(h, xxh3.HashString(text))
		}
	}
	return h
}

// hashVerdict is never zero.
func hashVerdict(key answer.Key, v *verdict.Verdict, inputs uint64) uint64 {
	h := mix(mix(inputs, xxh3.HashString(key.Thing)), xxh3.HashString(key.Attribute))
	h = mix(mix(mix(h, xxh3.HashString(v.Value.Text)), uint64(v.Value.Mant)), uint64(v.Reasons))
	h = mix(h, uint64(v.Concern)<<8|uint64(mark(v.Hazard, 1))) // a treaty can change these alone
	return fold(mix(h, uint64(uint16(v.Value.Exp))<<40|uint64(v.Rank)<<24|uint64(v.Value.Kind)<<16|uint64(v.Status)<<8|uint64(v.Rule))) | 1
}
