package fieldagent

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gofrs/flock"

	"example.org/entente/client"
	"example.org/entente/internal/platform/uptime"
)

func keyedRoads(n int) (all []Message) {
	for i := range n {
		o := client.Observation{Thing: fmt.Sprintf("road/%04d", i), Attribute: "status", Value: client.Text("closed")}
		all = append(all, Message{Observation: o, Key: fmt.Sprint(i)})
	}
	return all
}

func mustAccept(t *testing.T, a *Agent, messages ...Message) (again int) {
	t.Helper()
	all, err := a.Accept(messages...)
	must(t, err)
	for _, accepted := range all {
		if accepted.Again {
			again++
		}
	}
	return again
}

func spoil(t *testing.T, dir, name string, damage func(file []byte) []byte) {
	file, err := os.ReadFile(filepath.Join(dir, name))
	must(t, err, os.WriteFile(filepath.Join(dir, name), damage(file), 0o600))
}

// spoilCopies changes a byte of a thing's name wherever some files have it.
func spoilCopies(t *testing.T, dir, thing string, names ...string) {
	for _, name := range names {
		spoil(t, dir, name, func(file []byte) []byte { return bytes.ReplaceAll(file, []byte(thing), []byte("?"+thing[1:])) })
	}
}

func statusOf(t *testing.T, a *Agent) Status {
	s, err := a.Status()
	must(t, err)
	return s
}

func TestAKeyIsSpentOnlyByAReportThatWaitsOrIsSaved(t *testing.T) {
	store := newStore(t)
	dir := store.enrol(t)
	a, roads := mustOpen(t, dir), keyedRoads(4)
	roads[1].Note = "unwelcome"
	mustAccept(t, a, roads[:2]...)
	if err := a.Send(t.Context()); !errors.Is(err, ErrRefused) {
		t.Fatal(err)
	}
	mustAccept(t, a, roads[2:]...)
	spoilCopies(t, dir, "road/0002", databaseName, spareName)
	_ = a.Send(t.Context())
	for i, fate := range []string{"saved", "refused", "lost", "salvaged"} {
		if again := mustAccept(t, a, roads[i]) == 1; again != (i == 0 || i == 3) {
			t.Errorf("the key of a report that was %s gave again = %v", fate, again)
		}
	}
	_ = a.Send(t.Context())
	_, err := Enrol(t.Context(), dir, client.Config{URLs: []string{store.url}, Token: "another name"}, "")
	if must(t, err); mustAccept(t, a, roads[0]) != 0 {
		t.Error("a key of the former name is still spent")
	}
}

func TestALossIsCountedTrulyAndStaysOnShow(t *testing.T) {
	for emptied, want := range map[string]string{databaseName: "about 300 were lost", databaseName + " " + lockName: "cannot tell how many were lost, nor find any session"} {
		dir := newStore(t).enrol(t)
		a := mustOpen(t, dir)
		session := func() (s string) {
			must(t, a.outbox.look(func(t *txn) error { s = t.Session; return nil }))
			return s
		}
		mustAccept(t, a, keyedRoads(300)...)
		before := session()
		for _, name := range append(strings.Fields(emptied), spareName) {
			spoil(t, dir, name, func([]byte) []byte { return nil })
		}
		must(t, a.outbox.change(func(t *txn) error {
			for range 2 * warningsKept {
				t.warn("the time token is unusable")
			}
			return nil
		}))
		if notices := statusOf(t, a).Notices; !strings.Contains(notices[len(notices)-1].Text, want) || (session() == before) != (emptied == databaseName) {
			t.Errorf("with %s emptied, the session is %q of %q, and the last notice is %v", emptied, session(), before, notices[len(notices)-1])
		}
	}
}

func TestADamagedListOfFreePagesLosesNothing(t *testing.T) {
	for _, bit := range []int{0, 1, 2, 3, 31, 40} {
		store := newStore(t)
		dir := store.enrol(t)
		a := mustOpen(t, dir)
		mustAccept(t, a, keyedRoads(300)...)
		spoil(t, dir, databaseName, func(file []byte) []byte {
			page, word := os.Getpagesize(), binary.NativeEndian.Uint64
			root := file[page*int(a.outbox.readNote().commit%2):]
			file[int(word(root[48:]))*page+16+bit/8] ^= 1 << (bit % 8)
			return file
		})
		if len(statusOf(t, a).Notices) != 1 {
			t.Errorf("with bit %d flipped, the outbox was not rebuilt before it was next written", bit)
		}
		must(t, accept(a, "bridge/1"), accept(a, "bridge/2"), a.Send(t.Context()))
		if len(store.all()) != 302 || statusOf(t, a).Lost != 0 {
			t.Errorf("with bit %d flipped, %d of 302 were saved", bit, len(store.all()))
		}
	}
}

func TestASalvageThatFailsCanBeTriedAgain(t *testing.T) {
	dir := newStore(t).enrol(t)
	a := mustOpen(t, dir)
	spoil(t, dir, databaseName, func(file []byte) []byte { clear(file[2*os.Getpagesize():]); return file })
	spoil(t, dir, lockName, func([]byte) []byte { return nil }) // so that it is bbolt that meets the damage
	obstacle := filepath.Join(dir, damagedName+".new")
	if must(t, os.Mkdir(obstacle, 0o700)); accept(a, "bridge/1") == nil {
		t.Fatal("the salvage did not fail")
	}
	must(t, os.Remove(obstacle), accept(a, "bridge/1"))
}

func TestAFullDiskStopsNoSending(t *testing.T) {
	store := newStore(t)
	d := store.device(t)
	mustAccept(t, d.open(), keyedRoads(5000)...)
	d.boot = "second" // which there is no room to note
	a := d.openOn(func(box *outbox) { box.failure = errors.New("no space left on device") })
	if err := a.Send(t.Context()); err == nil || len(store.all()) != 5000 {
		t.Fatalf("%d of 5000 were saved, with %v", len(store.all()), err)
	}
	store.forget()
	a.outbox.failure = nil
	if must(t, a.Send(t.Context())); len(store.all()) != 0 || statusOf(t, a).Waiting != 0 {
		t.Errorf("with room again, it sent %d twice", len(store.all()))
	}
}

func TestASuspendedSenderIsNotWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "send.lock")
		take := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err := (&turn{path: path, beat: time.Second}).take(ctx)
			return err
		}
		end, err := (&turn{path: path, beat: time.Second}).take(t.Context())
		must(t, err)
		if take() == nil {
			t.Error("it did not wait for a sender that is running")
		}
		end()
		suspended := flock.New(path)
		must(t, suspended.Lock())
		defer unlock(suspended)
		must(t, take())
	})
}

func TestACommandLearnsOfARefusalThatAnotherProcessMet(t *testing.T) {
	dir := newStore(t).enrol(t)
	refused, lucky := mustOpen(t, dir), mustOpen(t, dir)
	must(t, accept(lucky, "bridge/1"), accept(refused, "unwelcome"), accept(lucky, "bridge/2"))
	_ = mustOpen(t, dir).Send(t.Context())
	if must(t, refused.Send(t.Context()), lucky.Refused()); !errors.Is(refused.Refused(), ErrRefused) {
		t.Error("it did not")
	}
}

// A stall is a reader that lets time pass before each of its pieces.
type stall struct {
	pieces []string
	pass   func()
}

func (s *stall) Read(p []byte) (int, error) {
	if len(s.pieces) == 0 {
		return 0, io.EOF
	}
	s.pass()
	n := copy(p, s.pieces[0])
	s.pieces = s.pieces[1:]
	return n, nil
}

func TestALineIsDatedFromWhenTheInputWasLastEmpty(t *testing.T) {
	f := newFeed(t)
	var clock sync.Mutex
	read := f.outbox.uptime
	f.outbox.uptime = func() uptime.Reading { clock.Lock(); defer clock.Unlock(); return read() }
	f.elapsed = time.Minute
	in := &stall{[]string{reading("gauge/1", 1)}, func() { clock.Lock(); defer clock.Unlock(); f.elapsed += time.Hour }}
	must(t, f.ReadLines(t.Context(), in, func(Ack) error { return nil }))
	f.expect(func(s saved) string { return fmt.Sprint(s.ObservedAt.Sub(s.TimeTokenAt) <= time.Minute) }, "true")

	// A mark counts only once a read has outlasted the next one too, for the process may just have been resumed.
	start, before, resumed := &mark{uptime: 1}, &mark{uptime: 2}, &mark{uptime: 3}
	marked := &input{latest: start, empty: start}
	marked.Reader = &stall{[]string{"line"}, func() { marked.note(before); marked.note(resumed) }}
	if _, err := marked.Read(make([]byte, 100)); err != nil || marked.written != before {
		t.Errorf("the line is dated from %+v", marked.written)
	}
}

func TestAListenerOutlastsAFullDisk(t *testing.T) {
	d := newStore(t).device(t)
	d.boot = "second"
	a := d.openOn(func(box *outbox) { box.failure = errors.New("no space left on device") })
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	// The command would end with it, and so would its sending.
	must(t, a.Listen(ctx, Broker{URL: &url.URL{Scheme: "mqtt", Host: "127.0.0.1:1"}, Topics: []Topic{{Filter: "#"}}}))
}
