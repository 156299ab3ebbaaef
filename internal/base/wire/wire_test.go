package wire_test

import (
	"bytes"
	"maps"
	"testing"

	"example.org/entente/internal/base/wire"
)

func TestAMapHasOneSpellingAndKeepsItsBytes(t *testing.T) {
	t.Parallel()
	sent, want := map[string]int{"aa": 3, "\xff": 2, "b": 1}, "\xa3\x61b\x01\x61\xff\x02\x62aa\x03"
	if got := wire.MustAppend(bytes.NewBufferString("before"), sent); string(got) != want {
		t.Errorf("it is spelt %x, want %x", got, want)
	}
	var got map[string]int
	if rest, err := wire.UnmarshalFirst([]byte(want+"after"), &got); err != nil || string(rest) != "after" || !maps.Equal(got, sent) {
		t.Errorf("it reads as %v before %q, %v", got, rest, err)
	}
}

func TestUnboundedItemsAreRefused(t *testing.T) {
	t.Parallel()
	for name, b := range map[string][]byte{
		"too deep":       append(bytes.Repeat([]byte{0x81}, 17), 0),
		"too long":       append([]byte{0x9a, 0, 0x20, 0, 1}, make([]byte, 1<<21+1)...),
		"with no length": {0x9f, 1, 0xff},
	} {
		if wire.Unmarshal(b, new(any)) == nil {
			t.Errorf("a list %s was read", name)
		}
	}
}
