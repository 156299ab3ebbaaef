package intake

import (
	"bytes"
	"encoding/binary"
	"testing"

	"example.org/entente/internal/model/record"
)

func FuzzFrame(f *testing.F) {
	var seed bytes.Buffer
	w := FrameWriter{W: &seed}
	r := record.Record{Thing: "road/1", Attribute: "status", Teller: record.Intern("norvale", "crew", "b", "roads", "officer"), Value: record.TextValue("open"), Extra: &record.Extra{Note: "dry"}}
	if w.Write(&r) != nil || w.Flush() != nil {
		f.Fatal("no seed")
	}
	f.Add(seed.Bytes()[4:])
	f.Fuzz(func(t *testing.T, body []byte) {
		frame := append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...)
		records, err := ReadFrame(bytes.NewReader(frame))
		for i := 0; i < len(records) && err == nil; i++ {
			if records[i].Teller == nil {
				t.Errorf("record %d has no teller", i)
			}
		}
		if _, err := ReadFrame(bytes.NewReader(frame[:len(frame)-1])); err == nil {
			t.Error("a frame that is cut short is read")
		}
	})
}
