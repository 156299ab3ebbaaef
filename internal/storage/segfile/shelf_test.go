package segfile

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/testkit/memdisk"
)

func open(t *testing.T, disk host.Disk, known Manifest) (*Shelf, map[string]bool, []string) {
	t.Helper()
	found := map[string]bool{}
	s, damage, err := Open(disk, "wal", known, func(_ Place, payload []byte) error {
		found[string(payload)] = true
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return s, found, damage
}

func TestAPowerCutLosesNothingAcknowledgedAndIsNotDamage(t *testing.T) {
	for seed := range uint64(100) {
		synctest.Test(t, func(t *testing.T) {
			disk := memdisk.New(seed, time.Millisecond)
			s, _, _ := open(t, disk.Mount(), Manifest{})
			var acknowledged sync.Map
			var wg sync.WaitGroup
			for writer := range 4 {
				wg.Go(func() {
					for i := 0; ; i++ {
						payload := fmt.Sprint(writer, "-", i)
						if _, err := s.Append([]byte(payload)); err != nil {
							return
						}
						acknowledged.Store(payload, true)
					}
				})
			}
			time.Sleep(time.Duration(seed) * 137 * time.Microsecond)
			disk.CutPower()
			wg.Wait()
			_, found, damage := open(t, disk.Mount(), s.Manifest(nil))
			if len(damage) > 0 {
				t.Errorf("seed %d: %v", seed, damage)
			}
			for payload := range acknowledged.Range {
				if !found[payload.(string)] {
					t.Errorf("seed %d: lost %s", seed, payload)
				}
			}
		})
	}
}

func TestDamageIsProvedByLaterFramesAndQuotedFramesAreIgnored(t *testing.T) {
	dir := host.Dir(t.TempDir())
	s, _, _ := open(t, dir, Manifest{})
	quoted := appendFrame([]byte("note: "), Place{Segment: 1}, 0, []byte("forged"))
	for _, payload := range [][]byte{quoted, []byte("second")} {
		if _, err := s.Append(payload); err != nil {
			t.Fatal(err)
		}
	}
	s.Close()
	b, err := host.ReadFile(dir, s.name(1))
	if err == nil {
		err = host.WriteFile(dir, s.name(1), bytes.Replace(b, []byte("note"), []byte("nose"), 1))
	}
	if err != nil {
		t.Fatal(err)
	}
	s, found, damage := open(t, dir, Manifest{})
	defer s.Close()
	if len(found) != 1 || !found["second"] || len(damage) != 1 {
		t.Fatalf("found %v with damage %v", found, damage)
	}
}

func TestWritesGoOnAfterAFullDisk(t *testing.T) {
	disk := memdisk.New(1, 0)
	s, _, _ := open(t, disk.Mount(), Manifest{})
	disk.SetRoom(10)
	if _, err := s.Append(make([]byte, 100)); err == nil {
		t.Fatal("a full disk took a write")
	}
	disk.SetRoom(-1)
	if _, err := s.Append([]byte("after")); err != nil {
		t.Fatal(err)
	}
	if _, found, damage := open(t, disk.Mount(), s.Manifest(nil)); !found["after"] || len(damage) > 0 {
		t.Fatalf("found %v with damage %v", found, damage)
	}
}

func TestAHungDiskRefusesWritesUntilItIsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := memdisk.New(1, time.Millisecond)
		s, _, _ := open(t, disk.Mount(), Manifest{})
		disk.Pause(true)
		first := make(chan error)
		go func() { _, err := s.Append([]byte("first")); first <- err }()
		if time.Sleep(hungAfter / 2); s.Failing() {
			t.Error("a slow disk is taken to be failing")
		}
		time.Sleep(hungAfter)
		if _, err := s.Append([]byte("second")); !errors.Is(err, errHung) || !s.Failing() {
			t.Errorf("a write to a hung disk gave %v, and Failing is %v", err, s.Failing())
		}
		disk.Pause(false)
		if err := <-first; err != nil || s.Failing() {
			t.Errorf("the held write gave %v, and Failing is %v", err, s.Failing())
		}
	})
}

func FuzzScan(f *testing.F) {
	f.Add(appendFrame(nil, Place{Segment: 1}, 0, []byte("payload")))
	f.Fuzz(func(t *testing.T, b []byte) {
		unbroken, _, _ := scan(1, 0, b, func(at Place, payload []byte) error {
			if !bytes.Equal(b[at.Offset+headerSize:at.Offset+at.Size], payload) {
				t.Fatalf("%v is not where its payload is", at)
			}
			return nil
		})
		if int(unbroken) > len(b) {
			t.Fatalf("%d of %d bytes are unbroken", unbroken, len(b))
		}
	})
}

func TestBytesThatAFailedSyncLeftInTheCacheAreNotHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := memdisk.New(1, time.Millisecond)
		s, _, _ := open(t, disk.Mount(), Manifest{})
		_, first := s.Append([]byte("synced"))
		disk.FailSyncs(true)
		if _, second := s.Append([]byte("only cached")); first != nil || second == nil {
			t.Fatalf("the appends gave %v and %v", first, second)
		}
		disk.FailSyncs(false)
		if _, found, damage := open(t, disk.Mount(), s.Manifest(nil)); len(found) != 1 || !found["synced"] || len(damage) > 0 {
			t.Errorf("a restart with no reboot holds %v, and finds the damage %q", found, damage)
		}
	})
}
