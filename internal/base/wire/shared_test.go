package wire

import (
	"bytes"
	"testing"
)

func TestSharedBytesDecodeAsOthersDo(t *testing.T) {
	for _, sent := range [][]byte{nil, {}, make([]byte, 23), bytes.Repeat([]byte("ab"), 12), bytes.Repeat([]byte("ab"), 128), bytes.Repeat([]byte("ab"), 1<<15)} {
		var got []Shared
		if err := Unmarshal(MustMarshal([]Shared{sent, {7}}), &got); err != nil || !bytes.Equal(got[0], sent) || (got[0] == nil) != (sent == nil) || cap(got[0]) != len(sent) {
			t.Errorf("%d bytes gave %.20q, %v", len(sent), got, err)
		}
	}
	if Unmarshal(MustMarshal("text"), new(Shared)) == nil {
		t.Error("a text passed for bytes")
	}
}
