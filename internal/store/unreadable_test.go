package store_test

import (
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/gossip"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/server/node"
	"example.org/entente/internal/testkit/knownissue"
	"example.org/entente/internal/testkit/memdisk"
)

// hasHistory is a check that each store gives a thing's one report.
func (n *network) hasHistory(thing string) func() error {
	return func() error {
		for _, m := range n.stores {
			reports := 0
			if err := n.at(m).Observations(n.Context(), func(*client.Saved) error { reports++; return nil }, client.About(thing)); err != nil {
				return err
			}
			if reports != 1 {
				return fmt.Errorf("%s gives %d reports", m.name, reports)
			}
		}
		return nil
	}
}

func TestReadsThatFailOnEveryDiskLoseNothing(t *testing.T) {
	for _, stores := range []int{1, 3} {
		for story, fault := range map[string]struct {
			files    string
			lasts    time.Duration
			declared bool
		}{"briefly": {".pack", 3 * time.Second, false}, "for long": {"", 3 * time.Minute, false}, "as if for good": {".pack", 2 * time.Minute, true}} {
			t.Run(fmt.Sprint(stores, " ", story), func(t *testing.T) {
				inWorld(t, func(w *world) {
					n := w.found("norvale", stores)
					w.boot()
					n.populate(20)
					time.Sleep(15 * time.Second)
					for _, m := range n.stores {
						m.disk.FailReads(memdisk.Ending(fault.files))
					}
					if n.hasHistory("bridge/7")() == nil {
						w.Fatal("no disk was read")
					}
					w.must(n.alarmed("fails to give reports")())
					time.Sleep(fault.lasts)
					for _, m := range n.stores {
						m.disk.FailReads(nil)
					}
					if n.rollBack(n.snapshot()); fault.declared {
						time.Sleep(time.Minute)
						_, err := n.api().Status(w.Context())
						knownissue.Shows(w.T, "read-errors-leave-a-loss-open", err != nil && n.raised("data_lost", true)() == nil, "with every disk whole again, the status gives %v", err)
						w.must(n.api().AcceptLoss(w.Context()))
					} else {
						n.isWhole(20)
					}
					w.await(time.Minute, n.holds(counts{n.name: 20}))
					w.must(n.hasHistory("bridge/7")())
				})
			})
		}
	}
}

func TestBadSectorsOnAMajorityAreNoLossIfAPeerHasTheirReports(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		n.populate(20)
		time.Sleep(15 * time.Second)
		for _, m := range n.stores[:2] { // a start scrubs
			n.restart(m, func(d *memdisk.Disk) { d.FailReads(memdisk.Ending("00000001.pack")) })
		}
		w.await(2*time.Minute, n.alarmed("is refilling"))
		time.Sleep(20 * time.Second)
		n.isWhole(20)
		n.stores[2].stop()
		n.stores = n.stores[:2]
		w.await(time.Minute, n.hasHistory("bridge/7"))
	})
}

func TestAStartThatCannotReadItsDocumentsChangesNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 1)
		m := n.stores[0]
		m.folder = memdisk.New(1, 0)
		w.boot()
		n.dismiss()
		time.Sleep(time.Second)
		n.halt()
		for name, disk := range map[string]*memdisk.Disk{gossip.FileName: m.disk, gossip.ExtentFile: m.disk, node.MapsFile: m.folder} {
			before := disk.Copy()
			disk.FailReads(memdisk.Ending(name))
			_, err := node.New(node.Config{Identity: n.identity(), Disk: m.disk.Mount(), Folder: m.folder.Mount(), Clock: host.SystemClock(), Log: slog.New(slog.DiscardHandler)})
			if disk.FailReads(nil); !errors.Is(err, syscall.EIO) || !reflect.DeepEqual(before, disk.Copy()) {
				w.Errorf("without %s a start gives %v, or changes the disk", name, err)
			}
			if name == gossip.FileName {
				knownissue.Shows(w.T, "unreadable-documents-stop-a-start", err != nil, "a start gives %v", err)
			}
		}
	})
}

func TestASoleStoreNoticesThatItsWriteAheadFileIsCutShort(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 1)
		w.boot()
		time.Sleep(10 * time.Second)
		for range 20 {
			n.populate(1)
			time.Sleep(200 * time.Millisecond)
		}
		image := n.stores[0].disk.Copy()
		for name := range image {
			if strings.HasSuffix(name, ".wal") {
				image[name] = nil
			}
		}
		n.restart(n.stores[0], backTo(image))
		n.refusesAsLost("may have lost")
	})
}
