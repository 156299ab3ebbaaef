package logstore

import (
	"strings"
	"sync/atomic"
	"testing"

	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
)

// A meteredDisk counts the bytes that are read from packs.
type meteredDisk struct {
	host.Disk
	read *atomic.Int64
}

type meteredFile struct {
	host.File
	read *atomic.Int64
}

func (d meteredDisk) Open(name string) (host.File, error) { return d.meter(name, d.Disk.Open) }

func (d meteredDisk) Create(name string) (host.File, error) { return d.meter(name, d.Disk.Create) }

func (d meteredDisk) meter(name string, open func(string) (host.File, error)) (host.File, error) {
	f, err := open(name)
	if err != nil || !strings.HasSuffix(name, ".pack") {
		return f, err
	}
	return meteredFile{f, d.read}, nil
}

func (f meteredFile) ReadAt(b []byte, at int64) (int, error) {
	f.read.Add(int64(len(b)))
	return f.File.ReadAt(b, at)
}

func (f *fixture) counted() int64 {
	counts, _, err := f.Tally(0)
	f.must(err)
	return counts["a"]
}

func (w *world) listed(t *testing.T) *fixture {
	f := newFixture(t, "a", 1)
	for range 4 {
		f.must(f.Append(w.batch(500)))
		f.must(f.Flush())
	}
	f.counted()
	f.must(f.Checkpoint())
	return f
}

func TestAStartReadsNoPackThatTheManifestLists(t *testing.T) {
	w := newWorld(1)
	f := w.listed(t)
	want := f.counted()
	f.disk.CutPower()
	f.read.Store(0)
	if f.reopen(); f.counted() != want || f.read.Load() != 0 {
		t.Errorf("it counts %d of %d, and read %d bytes of packs", f.counted(), want, f.read.Load())
	}
	for _, p := range f.allPieces() {
		if p.survey.Load().bytes != nil {
			t.Errorf("the survey of %s is in memory", p.span)
		}
	}
	w.check(f)
}

func TestAManifestThatIsOldOrSpoiledLosesNothing(t *testing.T) {
	for name, spoil := range map[string]func(d host.Disk, was []byte) error{
		"old":     func(d host.Disk, was []byte) error { return host.WriteFile(d, ManifestFile, was) },
		"short":   func(d host.Disk, was []byte) error { return host.WriteFile(d, ManifestFile, was[:len(was)/2]) },
		"missing": func(d host.Disk, _ []byte) error { return d.Remove(ManifestFile) },
	} {
		w := newWorld(1)
		f := w.listed(t)
		was, err := host.ReadFile(f.Disk, ManifestFile)
		f.must(err)
		f.must(f.Append(w.batch(3 * SmallBlock)))
		f.tidy()
		f.must(f.Checkpoint())
		f.must(f.Append(w.batch(10)))
		f.must(spoil(f.Disk, was))
		if f.reopen(); len(f.found.Damage) > 0 {
			t.Errorf("%s: %v", name, f.found.Damage)
		}
		w.check(f)
	}
}

func TestDamageToAListedPackIsNoticed(t *testing.T) {
	for name, spoil := range map[string]func(pack []byte) []byte{
		"cut short": func(pack []byte) []byte { return pack[:len(pack)/3] },
		"flipped":   func(pack []byte) []byte { pack[100]++; return pack },
	} {
		w := newWorld(1)
		sound, hurt := newWorld(1).listed(t), w.listed(t)
		pack, err := host.ReadFile(hurt.Disk, "00000001.pack")
		hurt.must(err)
		hurt.must(host.WriteFile(hurt.Disk, "00000001.pack", spoil(pack)))
		hurt.reopen()
		if hurt.Scrub(0); len(hurt.found.Damage) == 0 && hurt.lost == 0 {
			t.Errorf("%s: it went unnoticed", name)
		}
		hurt.must(hurt.Mend())
		hurt.pull(w.r, sound)
		w.check(hurt)
	}
}

// importAll has a partner with a follower import all of an origin's logs.
func importAll(t *testing.T, origin *fixture) (partner *fixture) {
	partner = newFixture(t, "b", 2)
	partner.follower = newFixture(t, "b", 3)
	for _, span := range origin.Frontier(0).Minus(nil) {
		blocks, err := origin.Serve(span, true)
		origin.must(err)
		partner.importOnce(blocks)
	}
	return partner
}

func TestAReplicaThatHasMadeAReductionUnpacksNothingAgain(t *testing.T) {
	w := newWorld(2)
	origin := w.listed(t)
	follower := importAll(t, origin).follower
	follower.read.Store(0)
	if follower.counted() != origin.counted() || follower.read.Load() != 0 {
		t.Errorf("it counts %d of %d, and read %d bytes of packs", follower.counted(), origin.counted(), follower.read.Load())
	}
	w.check(follower)
}

func TestAnAuditCorrectsAnAdoptedTally(t *testing.T) {
	w := newWorld(2)
	origin, replica := newFixture(t, "a", 1), newFixture(t, "b", 2)
	batch := w.batch(100)
	origin.must(origin.Append(batch))
	blocks, err := origin.Serve(batch.Spans[0], true)
	origin.must(err)
	r, err := replica.Reduce([]*block.Check{blocks[0].Check()})
	origin.must(err)
	r.Tally.Adopted, r.Tally.Count = true, 7
	replica.must(replica.PutReduced(blocks, r))
	if before := replica.counted(); before != 7 || replica.Audit(0) != nil || replica.counted() != origin.counted() {
		t.Errorf("it counted %d and then %d, of %d", before, replica.counted(), origin.counted())
	}
}

func TestNewNumbersAreCountedWithoutUnpackingOldOnes(t *testing.T) {
	w := newWorld(3)
	f := w.listed(t)
	var surveys int64
	for _, p := range f.allPieces() {
		surveys += int64(p.survey.Load().place.Size)
	}
	before, r := f.counted(), w.written[0]
	r.Seq = w.seq + 100
	span := frontier.Span{Log: frontier.Log{Origin: "a", Life: 7}, Range: frontier.Range{To: 1}}
	f.read.Store(0)
	if f.must(f.Append(NewBatch([]frontier.Span{span}, []record.Record{r}))); f.read.Load() != 0 {
		t.Error("a write read a pack")
	}
	if f.counted() != before+1 || f.read.Load() > surveys {
		t.Errorf("it counts %d after %d, and read %d bytes where the surveys have %d", f.counted(), before, f.read.Load(), surveys)
	}
}

// FuzzManifest overwrites some of a manifest's bytes. That may cost time, and nothing else.
func FuzzManifest(f *testing.F) {
	f.Add(uint16(0), []byte{0})
	f.Add(uint16(40), []byte{0xff, 0xff})
	f.Fuzz(func(t *testing.T, at uint16, edit []byte) {
		w := newWorld(1)
		l := w.listed(t)
		b, err := host.ReadFile(l.Disk, ManifestFile)
		l.must(err)
		copy(b[int(at)%len(b):], edit)
		l.must(host.WriteFile(l.Disk, ManifestFile, b))
		l.reopen()
		w.check(l)
	})
}
