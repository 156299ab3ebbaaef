package host_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/testkit/memdisk"
)

// A countingDisk counts the files that are open for reading.
type countingDisk struct {
	host.Disk
	open, opened atomic.Int64
}

type countedFile struct {
	host.File
	disk *countingDisk
}

func (d *countingDisk) Open(name string) (host.File, error) {
	f, err := d.Disk.Open(name)
	if err != nil {
		return nil, err
	}
	d.open.Add(1)
	d.opened.Add(1)
	return countedFile{f, d}, nil
}

func (f countedFile) Close() error {
	f.disk.open.Add(-1)
	return f.File.Close()
}

// openMany returns files that each hold their own number, which is their name.
func openMany(t testing.TB, disk host.Disk, n int) (files []host.File) {
	for i := range n {
		if err := host.WriteFile(disk, fmt.Sprint(i), fmt.Append(nil, i)); err != nil {
			t.Fatal(err)
		}
		f, err := disk.Open(fmt.Sprint(i))
		if err != nil {
			t.Fatal(err)
		}
		files = append(files, f)
	}
	return files
}

func readOwn(t *testing.T, files []host.File, i int) {
	if b, err := host.ReadAll(files[i]); err != nil || string(b) != fmt.Sprint(i) {
		t.Errorf("file %d reads %q, %v", i, b, err)
	}
}

func TestAPoolKeepsFewFilesOpenAndTheBusyOneAmongThem(t *testing.T) {
	const most, all = 8, 200
	under := &countingDisk{Disk: memdisk.New(1, 0).Mount()}
	files := openMany(t, host.Pooled(under, most), all)
	for i := range files {
		readOwn(t, files, 0)
		if readOwn(t, files, i); under.open.Load() > most {
			t.Fatalf("%d files are open", under.open.Load())
		}
	}
	if under.opened.Load() > 2*all+most {
		t.Errorf("files were opened %d times", under.opened.Load())
	}
}

func TestAPooledFileKeepsItsBytesWhateverBecomesOfItsName(t *testing.T) {
	const all, readers = 120, 4
	under := &countingDisk{Disk: memdisk.New(1, 0).Mount()}
	disk := host.Pooled(under, 4)
	files := openMany(t, disk, all)
	var reading sync.WaitGroup
	for seed := range uint64(readers) {
		reading.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 2000 {
				readOwn(t, files, random.IntN(all))
			}
		})
	}
	for i := range all / 2 {
		name := fmt.Sprint(i)
		change := []func() error{
			func() error { return disk.Remove(name) },
			func() error { return disk.Rename(name, "other") },
			func() error { return host.WriteFile(disk, name, []byte("new")) },
		}[i%3]
		if err := change(); err != nil {
			t.Error(err)
		}
	}
	reading.Wait()
	for i, f := range files {
		readOwn(t, files, i)
		if err := f.Close(); err != nil {
			t.Error(err)
		}
	}
	if _, err := host.ReadAll(files[all-1]); err == nil || under.open.Load() != 0 {
		t.Errorf("a closed file reads with %v, and %d are open", err, under.open.Load())
	}
}

func BenchmarkPooledRead(b *testing.B) {
	for _, most := range []int{0, 1000, 10} {
		b.Run(fmt.Sprint(most), func(b *testing.B) {
			var disk host.Disk = host.Dir(b.TempDir())
			if most > 0 {
				disk = host.Pooled(disk, most)
			}
			files, one := openMany(b, disk, 100), make([]byte, 1)
			for i := 0; b.Loop(); i++ {
				_, _ = files[i%len(files)].ReadAt(one, 0)
			}
			for _, f := range files {
				_ = f.Close()
			}
		})
	}
}
