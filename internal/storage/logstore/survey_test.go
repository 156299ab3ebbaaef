package logstore

import (
	"encoding/binary"
	"testing"
)

func TestASurveyReadsNumbersOfEveryLength(t *testing.T) {
	var s survey
	for shift := range 65 {
		s = binary.AppendUvarint(s, 0xd5aa_f00f_9c63_817e>>shift)
	}
	for shift, at := 0, 0; shift < 65 || at < len(s); shift++ {
		var n uint64
		if n, at = s.number(at); n != 0xd5aa_f00f_9c63_817e>>shift {
			t.Fatalf("read %x for the number of %d bits", n, 64-shift)
		}
	}
}
