package budget

import (
	"errors"
	"fmt"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
)

func TestSizes(t *testing.T) {
	for text, want := range map[string]Size{"1GiB": 1 << 30, "340 MiB": 340 << 20, "2gb": 2e9, "1.5G": 1.5e9, "1024": 0, "100MiB": 0, "-1GiB": 0, "lots": 0} {
		var got Size
		if err := got.UnmarshalText([]byte(text)); got != want || (err == nil) != (want != 0) {
			t.Errorf("%q is %d, %v; want %d", text, got, err, want)
		}
	}
	if b, err := New(0); err != nil || b.limit < least || b.Room() != nil {
		t.Errorf("the default is %+v, %v", b, err)
	}
	small, _ := New(512 << 20)
	if got, plentiful := small.Scale(100<<20), (*Budget)(nil).Scale(100<<20); got != 25<<20 || plentiful != 100<<20 {
		t.Errorf("a queue of 100 MiB has %d bytes, and with no budget %d", got, plentiful)
	}
}

func TestWorkIsRefusedUntilThereIsRoomAgain(t *testing.T) {
	b, _ := New(least)
	b.Start(t.Context())
	await := func(short bool) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); errors.Is(b.Room(), rpc.ErrOverloaded) != short; time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("with %d bytes in use, Room says %v", b.used.Load(), b.Room())
			}
			if short {
				runtime.GC()
			}
		}
	}
	held := make([]byte, 180<<20)
	await(true)
	runtime.KeepAlive(held)
	await(false)
}

func TestCollectorRoom(t *testing.T) {
	for live, want := range map[int64]int{0: 800, 16 << 20: 800, 448 << 20: 100, 3 << 30: 15, 64 << 30: 15} {
		if got := gcPercent(live); got != want {
			t.Errorf("%d MiB live: got %d%%, want %d%%", live>>20, got, want)
		}
	}
}

func TestBulkWorkWaitsForRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, _ := New(least)
		time.AfterFunc(time.Second, b.Reserve(t.Context(), 1<<40))
		waitFor := func(bytes int64) time.Duration {
			start := time.Now()
			b.Reserve(t.Context(), bytes)
			return time.Since(start)
		}
		for i, want := range []time.Duration{time.Second, 0, stuck} {
			if got := waitFor(80 << 20); got != want {
				t.Errorf("job %d waited %v, want %v", i, got, want)
			}
		}
	})
}

func TestSilentNamesAreFreedWhileWorkIsRefused(t *testing.T) {
	b, _ := New(least)
	b.Start(t.Context())
	var held []*record.Teller
	for i := 0; b.Room() == nil; i++ {
		if held = append(held, record.Intern("silent", "hub", fmt.Sprintf("%0480d", i), "test", "officer")); i%20_000 == 0 {
			runtime.GC()
		}
	}
	runtime.KeepAlive(held)
	for deadline := time.Now().Add(time.Minute); b.Room() != nil; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("nothing holds the names, and yet: %v", b.Room())
		}
	}
}
