package incident

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/trust"
)

type nobody struct{}

func (nobody) KeyID() trust.KeyID         { return trust.KeyID{} }
func (nobody) Sign(string, []byte) []byte { return nil }

// One store has room for one part at a time, and breaks off each part's first try.
func TestAGatheringOutlastsABusyStoreButNotADeadOne(t *testing.T) {
	for _, dies := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var busy atomic.Bool
			var tried [Parts + 1]atomic.Bool
			var reports int64
			failed, scratch := errors.New("no answer"), t.TempDir()
			g := Gathering{Workers: 2, Scratch: scratch, Final: func(error) bool { return false }, Progress: func(_ int, n int64) { reports = n }}
			g.Fetch = func(ctx context.Context, w io.Writer, part, _ int) error {
				if dies && part > 9 || busy.Swap(true) {
					host.Sleep(ctx, 2*time.Minute)
					return failed
				}
				defer busy.Store(false)
				if time.Sleep(31 * time.Second); !tried[part].Swap(true) {
					_, _ = w.Write(make([]byte, 9000))
					return failed
				}
				piece := zip.NewWriter(w)
				return errors.Join(writeSigned(piece, sealName(part), seal{Counts: Counts{Reports: 1}}, nobody{}), piece.Close())
			}
			var file bytes.Buffer
			err := g.Write(t.Context(), &file)
			if left, _ := os.ReadDir(scratch); len(left) > 0 || errors.Is(err, failed) != dies {
				t.Fatalf("it ends with %v, and leaves %v", err, left)
			}
			if whole, err := zip.NewReader(bytes.NewReader(file.Bytes()), int64(file.Len())); !dies && (err != nil || len(whole.File) != Parts+1 || reports != Parts) {
				t.Errorf("it has %d reports: %v", reports, err)
			}
		})
	}
}

func FuzzOpen(f *testing.F) {
	f.Add([]byte(`{"exporter":"norvale+aa5e5cda+AeYiurAgddwRMyqm60gKplhht78iNuoDnjipmrEt7pGJ","documents":["x"],"scope":{"from":"2027-01-01T00:00:00Z"}}`))
	f.Fuzz(func(t *testing.T, cover []byte) {
		var file bytes.Buffer
		w := zip.NewWriter(&file)
		_ = errors.Join(writeSigned(w, coverName, json.RawMessage(cover), nobody{}), w.Close()) // what is no JSON leaves it empty
		for _, text := range [][]byte{cover, file.Bytes()} {
			if _, err := Open(bytes.NewReader(text), int64(len(text))); err == nil {
				t.Error("a record that nobody signed was opened")
			}
		}
	})
}
