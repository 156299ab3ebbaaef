package column

import (
	"crypto/sha256"
	"fmt"
	"os"
	"testing"

	"example.org/entente/internal/model/record"
)

// The files in testdata are bodies as stores have written them, and are never
// regenerated: the encoder is free to change, but what they mean is not. Each
// digest is the SHA-256 of the records in the row format.
func TestStoredBodiesKeepTheirMeaning(t *testing.T) {
	for _, golden := range []struct {
		file   string
		n      int
		digest string
	}{
		{"1-rows.body", 20, "ce1f32686e6ec24f03046dfe740e01fe2f4dda333609ec819b53df44bea18dce"},
		{"2-storm.body", 6000, "f4b6739525c3bff25935b20323c17198270d7e54ec0f514b92fde1fbcc43374b"},
		{"2-awkward.body", 640, "ac2958fd860fe7c70f2e3373d9193ff0c1bc189369dbbaa782191c19c9bfe762"},
		{"2-pages.body", 40000, "1713cb405270ec2242e0bb484bf7d72d5bb420c9997f96d85dfcd5b3343c0893"},
	} {
		body, err := os.ReadFile("testdata/" + golden.file)
		if err != nil {
			t.Fatal(err)
		}
		records, err := decodeAll(body, golden.n)
		if digest := fmt.Sprintf("%x", sha256.Sum256(record.AppendRows(nil, records))); err != nil || digest != golden.digest {
			t.Errorf("%s: digest %s, error %v", golden.file, digest, err)
		}
	}
}
