package summarysync

import (
	"fmt"
	"slices"
	"testing"

	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/testkit/memdisk"
)

// A heavyDisk has files that each seem to take a tenth of mostRetired, and counts those that are opened.
type heavyDisk struct {
	host.Disk
	opened int
}

type heavyFile struct{ host.File }

func (heavyFile) Size() (int64, error) { return mostRetired / 10, nil }

func (d *heavyDisk) Open(name string) (host.File, error) {
	d.opened++
	f, err := d.Disk.Open(name)
	return heavyFile{f}, err
}

func TestTheNewestRetiredFilesAreKeptAndNoneIsOpenedTwice(t *testing.T) {
	const earlier, all = 5, 30
	disk := &heavyDisk{Disk: memdisk.New(1, 0).Mount()}
	fs := files{disk: disk}
	var want []string
	for i := range all {
		name := fmt.Sprintf("%s%016x", livePrefix, i)
		if want = append(want, retiredPrefix+name); i < earlier {
			name = retiredPrefix + name
		} else {
			fs.idle = []*file{{name: name, size: mostRetired / 10}}
		}
		if err := host.WriteFile(disk, name, nil); err != nil {
			t.Fatal(err)
		}
		if err := fs.tidy(); err != nil {
			t.Fatal(err)
		}
	}
	if got, err := disk.List(); err != nil || !slices.Equal(got, want[all-10:]) || disk.opened > earlier {
		t.Errorf("%d files were opened, and %q are left, %v", disk.opened, got, err)
	}
}
