package fieldagent

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"testing"
)

// Each page of a database is damaged in turn, in each way, and so is its length. The spare is lost too.
func TestDamageLosesOnlyTheReportsThatItTouches(t *testing.T) {
	const page, reports = 4096, 150
	store := newStore(t)
	dir := store.enrol(t)
	a := mustOpen(t, dir)
	must(t, accept(a, "sent/1", "sent/2"), a.Send(t.Context()))
	var things []string
	for i := range reports {
		things = append(things, fmt.Sprintf("road/%04d", i))
	}
	must(t, accept(a, things[:reports-1]...), accept(a, things[reports-1]))
	files := map[string][]byte{}
	for _, name := range []string{databaseName, lockName} {
		var err error
		files[name], err = os.ReadFile(filepath.Join(dir, name))
		must(t, err)
	}
	stored := map[string][]byte{"bridge/after": []byte("in neither file")}
	for _, e := range findEnvelopes(files[databaseName])[outboxTable] {
		entry, err := readEntry(e.value)
		must(t, err)
		stored[entry.Thing] = e.encode()
	}
	random := rand.NewChaCha8([32]byte{})
	for at := 0; at < len(bytes.TrimRight(files[databaseName], "\x00")); at += page {
		for how, damage := range map[string]func(file []byte) []byte{
			"zeroed":        func(file []byte) []byte { clear(file[at : at+page]); return file },
			"scrambled":     func(file []byte) []byte { _, _ = random.Read(file[at : at+page]); return file },
			"with no count": func(file []byte) []byte { clear(file[at+10 : at+12]); return file },
			"cut off":       func(file []byte) []byte { return file[:at] },
		} {
			file := damage(bytes.Clone(files[databaseName]))
			must(t, os.WriteFile(filepath.Join(dir, databaseName), file, 0o600), os.WriteFile(filepath.Join(dir, lockName), files[lockName], 0o600))
			must(t, os.Remove(filepath.Join(dir, spareName)))
			store.forget()
			a := mustOpen(t, dir)
			must(t, accept(a, "bridge/after"), a.Send(t.Context()))
			saved := map[string]int{}
			for _, s := range store.all() {
				saved[s.Thing]++
			}
			for _, thing := range append(things, "bridge/after") {
				if whole := bytes.Count(file, stored[thing]) == bytes.Count(files[databaseName], stored[thing]); saved[thing] > 1 || whole && saved[thing] == 0 {
					t.Fatalf("with page %d %s, %s was saved %d times", at/page, how, thing, saved[thing])
				}
			}
			if status, err := a.Status(); err != nil || status.Waiting != 0 || saved[things[0]]*saved[things[reports-1]] == 0 && len(status.Notices) == 0 {
				t.Fatalf("with page %d %s, the status is %+v, %v", at/page, how, status, err)
			}
		}
	}
}

func (s *pretendStore) forget() {
	s.mu.Lock()
	defer s.mu.Unlock()
	clear(s.ids)
	s.saved = nil
}

// A kill or a power cut can leave the note behind a commit, whose root is then damaged.
func TestADamagedRootLosesNothingThoughTheNoteIsBehind(t *testing.T) {
	for root := range 2 {
		store := newStore(t)
		dir := store.enrol(t)
		a, roads := mustOpen(t, dir), keyedRoads(20)
		mustAccept(t, a, roads[:10]...)
		behind, err := os.ReadFile(filepath.Join(dir, lockName))
		mustAccept(t, a, roads[10:]...)
		must(t, err, os.WriteFile(filepath.Join(dir, lockName), behind, 0o600))
		spoil(t, dir, databaseName, func(file []byte) []byte { clear(file[root*os.Getpagesize():][:os.Getpagesize()]); return file })
		if must(t, mustOpen(t, dir).Send(t.Context())); len(store.all()) != len(roads) {
			t.Errorf("with root %d damaged, %d of %d were saved", root, len(store.all()), len(roads))
		}
	}
}

// A process that was killed in a commit may not have synced it, and the note is written only after a sync.
func TestAReportIsAcceptedAgainOnlyOnceItsCommitIsNoted(t *testing.T) {
	dir := newStore(t).enrol(t)
	a, roads := mustOpen(t, dir), keyedRoads(1)
	behind, err := os.ReadFile(filepath.Join(dir, lockName))
	mustAccept(t, a, roads...)
	want := a.outbox.readNote()
	must(t, err, os.WriteFile(filepath.Join(dir, lockName), behind, 0o600))
	mustAccept(t, a, roads...)
	if got := a.outbox.readNote(); !reflect.DeepEqual(got, want) {
		t.Errorf("the note is of commit %d, want %d", got.commit, want.commit)
	}
}

// The salvage fails as it would on a full disk, which only sending can make room on.
func TestADamagedRootThatHidesNoReportStopsNoSending(t *testing.T) {
	sent := 0
	for root := range 2 {
		store := newStore(t)
		dir := store.enrol(t)
		roads := keyedRoads(10)
		mustAccept(t, mustOpen(t, dir), roads...)
		spoil(t, dir, databaseName, func(file []byte) []byte { clear(file[root*os.Getpagesize():][:os.Getpagesize()]); return file })
		must(t, os.MkdirAll(filepath.Join(dir, damagedName, "in the way"), 0o700))
		if a, err := Open(dir, quiet); err == nil {
			must(t, a.Send(t.Context()))
			a.Close()
			sent += len(store.all())
		}
		must(t, os.RemoveAll(filepath.Join(dir, damagedName)), mustOpen(t, dir).Send(t.Context()))
		if len(store.all()) != len(roads) {
			t.Errorf("with root %d damaged, %d of %d were saved", root, len(store.all()), len(roads))
		}
	}
	if sent != 10 {
		t.Errorf("%d were sent with no salvage, want those behind the older root", sent)
	}
}

// A page whose count of values is lowered hides the last of them, and is sound otherwise.
func TestDamageThatHidesTheEnrolmentOrTheMemoryLosesNothing(t *testing.T) {
	for _, hidden := range []string{membershipKey, memoryKey} {
		store := newStore(t)
		dir := store.enrol(t)
		must(t, accept(mustOpen(t, dir), "bridge/1", "bridge/2"))
		spoil(t, dir, databaseName, func(file []byte) []byte {
			return bytes.ReplaceAll(file, []byte(hidden+envelopeMark), []byte(hidden[:len(hidden)-1]+"z"+envelopeMark))
		})
		a := mustOpen(t, dir)
		if must(t, accept(a, "bridge/3"), a.Send(t.Context())); len(store.all()) != 3 {
			t.Errorf("with the %s hidden, %d of 3 were saved", hidden, len(store.all()))
		}
	}
}
