package faultclock

import (
	"path/filepath"
	"testing"
	"time"
)

func files(t testing.TB) (path string, writer, reader *File) {
	path = filepath.Join(t.TempDir(), "clocks")
	writer, err := Create(path)
	if err != nil {
		t.Fatal(err)
	}
	if reader, err = Open(path); err != nil {
		t.Fatal(err)
	}
	return path, writer, reader
}

func near(t *testing.T, what string, got, want time.Duration) {
	t.Helper()
	if (got - want).Abs() > 20*time.Second {
		t.Errorf("%s is %v, want %v", what, got, want)
	}
}

func TestFaults(t *testing.T) {
	path, writer, reader := files(t)
	plain, fast, frozen, skewed := reader.Clock(0), reader.Clock(1), reader.Clock(2), reader.Clock(3)
	writer.Drift(1, 10_000)
	writer.Freeze(2, true)
	writer.Skew(3, -40*time.Minute)
	stopped := frozen.Mono()
	writer.Advance(100 * time.Hour)
	near(t, "a plain clock", plain.Mono(), 100*time.Hour)
	near(t, "a clock 1% fast", fast.Mono(), 101*time.Hour)
	near(t, "a skewed clock's counter", skewed.Mono(), 100*time.Hour)
	near(t, "a skewed clock's error", skewed.Wall().Sub(plain.Wall()), -40*time.Minute)
	if frozen.Mono() != stopped {
		t.Errorf("a frozen clock went from %v to %v", stopped, frozen.Mono())
	}
	writer.Freeze(2, false)
	writer.Advance(time.Hour)
	near(t, "a thawed clock", frozen.Mono(), time.Hour)

	again, err := Create(path)
	if err != nil {
		t.Fatal(err)
	}
	near(t, "the date after a restart", time.Until(again.Clock(0).Wall()), 101*time.Hour)
	near(t, "a fast clock's lead after a restart", again.Clock(1).Wall().Sub(again.Clock(0).Wall()), 101*time.Hour/100)
}

func TestAHeldClockIsNextReadAfterTheAdvance(t *testing.T) {
	_, writer, reader := files(t)
	c := reader.Clock(0)
	writer.Hold()
	time.AfterFunc(20*time.Millisecond, func() { writer.Advance(time.Hour) })
	near(t, "the reading", c.Mono(), time.Hour)
}

func BenchmarkMono(b *testing.B) {
	_, _, reader := files(b)
	c := reader.Clock(0)
	for b.Loop() {
		c.Mono()
	}
}
