package evidence_test

import (
	"os"
	"testing"

	"example.org/entente/internal/service/evidence"
)

func FuzzVerify(f *testing.F) {
	for _, name := range []string{"testdata/1.json", "testdata/2.json"} {
		bundle, err := os.ReadFile(name)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(bundle)
	}
	f.Fuzz(func(t *testing.T, bundle []byte) {
		if c, err := evidence.Verify(bundle); err == nil && len(c.Findings()) == 0 {
			t.Fatal("it is verified, and has no finding")
		}
	})
}
