package fieldagent

import (
	"bytes"
	"io"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

type failingUntil struct {
	io.ReaderAt
	end time.Time
}

func (f failingUntil) ReadAt(p []byte, at int64) (int, error) {
	if time.Now().Before(f.end) {
		return 0, syscall.EIO
	}
	return f.ReaderAt.ReadAt(p, at)
}

func TestASalvageOutlastsAPassingReadError(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		file := bytes.Repeat([]byte("report"), 2000)
		for lasts, passes := range map[time.Duration]bool{10 * time.Second: true, time.Hour: false} {
			read, holes, err := readPatiently(failingUntil{bytes.NewReader(file), time.Now().Add(lasts)}, int64(len(file)))
			if err != nil || holes == passes || bytes.Equal(read, file) != passes {
				t.Errorf("errors for %s leave holes %t, with %v", lasts, holes, err)
			}
		}
	})
}
