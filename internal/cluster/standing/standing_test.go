package standing

import (
	"io"
	"log/slog"
	"testing"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/quorum"
	"example.org/entente/internal/cluster/replica"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/storage/logstore"
	"example.org/entente/internal/testkit/knownissue"
	"example.org/entente/internal/tool/admin"
)

// A disk is the Board and the Ledger of one store.
type disk struct {
	network *admin.Network
	notes   []byte
}

func (d *disk) State() *metadata.State             { return d.network.State }
func (d *disk) Saved() *metadata.State             { return d.network.State }
func (d *disk) Save(notes func() []byte) error     { d.notes = notes(); return nil }
func (*disk) Regained(record.Partition) bool       { return false }
func (*disk) BeganSinceArrival(frontier.Life) bool { return false }
func (*disk) Broken(record.Partition) bool         { return false }
func (*disk) Mark() logstore.Mark                  { return logstore.Mark{Life: 1, End: 10} }
func (*disk) Reached(m logstore.Mark) bool         { return m.End <= 10 }

func provision(t *testing.T) *disk {
	t.Parallel()
	var specs []admin.Spec
	for _, name := range []string{"a", "b", "c"} {
		specs = append(specs, admin.Spec{Name: name, Role: trust.RoleStore, Address: name + ":1", URL: "https://" + name + ":2"})
	}
	n, err := admin.New("norvale", 3, specs...)
	if err != nil {
		t.Fatal(err)
	}
	return &disk{n, Provisioned()}
}

func (d *disk) start(t *testing.T) *Standing {
	st := New(Config{
		Identity: d.network.Nodes["a"].Identity, Life: 1, Board: d, Alarms: alarm.New("a", slog.New(slog.DiscardHandler)),
		Dead: func(string) bool { return false }, Order: func() *timeline.Order { return new(timeline.Order) },
	})
	if err := st.Load(d, logstore.Found{Notes: d.notes}, false); err != nil {
		t.Fatal(err)
	}
	st.Start(true, true)
	return st
}

func TestNothingFromBeforeADoubtCountsAfterIt(t *testing.T) {
	d := provision(t)
	st, at := d.start(t), watermark.Point{Era: 1, MS: 5}
	l, before := st.layout(), st.LossCounts()[0]
	st.Advance("tessaly", 0, before, at, true)
	if got, _ := st.ImportPoint("tessaly", 0); got != at {
		t.Fatalf("the import point is %v", got)
	}
	st.Lose(0, io.ErrUnexpectedEOF)
	st.Advance("tessaly", 0, before, at, true)
	st.Hear(l, 0, before, "b", replica.Source{Map: l.ID()})
	st.Hear(l, 0, before+1, "c", replica.Source{Map: l.ID()})
	if got, _ := st.ImportPoint("tessaly", 0); got != (watermark.Point{}) || st.Ready(l, 0) || !st.Ready(l, 1) {
		t.Errorf("the import point is %v, and %v are not ready", got, st.Unready(l))
	}
	if st.Save(); d.start(t).Ready(l, 0) {
		t.Error("a restart forgets the doubt")
	}
	if st.Hear(l, 0, before+1, "b", replica.Source{Map: l.ID()}); !st.Ready(l, 0) || st.MendsSaved() {
		t.Error("two sound peers must make it ready, though not yet on disk")
	}
}

func TestAReplicaWhoseMajorityIsLostWaitsUntilThatIsDeclared(t *testing.T) {
	d := provision(t)
	st := d.start(t)
	l := st.layout()
	st.Lose(0, io.ErrUnexpectedEOF)
	st.Hear(l, 0, 1, "b", replica.Source{Map: l.ID()})
	st.Hear(l, 0, 1, "c", replica.Source{Map: l.ID(), Recovering: true, Disk: DiskName("c", quorum.Incarnation{Disk: 2})})
	losses := st.TakeUndeclared()
	if len(losses) != 1 || len(losses[0].Disks) != 2 || st.Ready(l, 0) {
		t.Fatalf("the losses are %v, and %v are not ready", losses, st.Unready(l))
	}
	losses[0].At = time.Now().UTC().Truncate(time.Second)
	if err := d.network.Add(metadata.NewLoss(st.Identity, losses[0])); err != nil {
		t.Fatal(err)
	}
	if st.Hear(l, 0, 1, "", replica.Source{}); !st.Ready(l, 0) {
		t.Error("it still waits")
	}
}

func TestAnOldDiskShowsNoMarkUntilItsDoubtIsSaved(t *testing.T) {
	st := provision(t).start(t)
	if st.Confront("b", Memory{Marks: []logstore.Mark{{Life: 1, End: 10}}}); !st.Refilled() {
		t.Fatal("a mark that the disk has reached put it in doubt")
	}
	further := Memory{Marks: []logstore.Mark{{Life: 1, End: 11}}}
	if st.Confront("b", further); st.Refilled() || st.Mark() != (quorum.Mark{}) {
		t.Fatal("the disk is believed")
	}
	st.Save()
	if st.Confront("c", further); st.Mark().Doubts != 1 {
		t.Errorf("after the same news from another peer, the mark is %v", st.Mark())
	}
}

func TestAMemoryOfAnEarlierDiskIsNoNewsToAnEmptiedOne(t *testing.T) {
	d := provision(t)
	emptiedAt := func(second int64) *Standing {
		c := d.start(t).Config
		c.Life = frontier.NewLife(time.Unix(second, 0), 1)
		st := New(c)
		if err := st.Load(d, logstore.Found{Damage: []string{"it is empty"}}, false); err != nil {
			t.Fatal(err)
		}
		return st
	}
	away := Memory{Doubts: emptiedAt(1000).Doubts, Marks: []logstore.Mark{{Life: 1, End: 11}}}
	st := emptiedAt(2000)
	doubts := st.LossCounts()
	if st.Confront("b", away); st.LossCounts() != doubts {
		t.Error("the disk is put in doubt again for what its predecessor held")
	}
	slow := emptiedAt(500)
	doubts = slow.LossCounts()
	slow.Confront("b", away)
	knownissue.Shows(t, "slow-clock-reopens-a-loss", slow.LossCounts() != doubts, "a disk that was emptied under a slow clock has had %d doubts", slow.LossCounts()[0])
}
