package incident

import (
	"archive/zip"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"io"
	"slices"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress/zstd"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/service/query"
)

// A Writer writes parts of a record, as one store. Each is read after all that was saved before it began.
type Writer struct {
	Scope  Scope
	Atlas  *geometry.Atlas // of the scope's areas, or nil
	Stale  bool
	Reader *query.Reader
	Policy func() *verdict.Policy
	Home   string
	Signer block.Signer
}

// WriteCover adds the cover. It comes last, so that it has the key of each store that has signed a part.
func (w *Writer) WriteCover(ctx context.Context, to *zip.Writer, state *metadata.State) error {
	merges, fresh, err := w.Reader.Past.Merges(ctx, w.Stale)
	if err != nil {
		return err
	}
	cover := Cover{Scope: w.Scope, Exporter: state.Anchor().String(), Cuts: []answer.Merge{}, Stale: fresh.Stale || fresh.Unconfirmed}
	for _, merge := range merges {
		if m := merge.Answer(); !m.Began.After(w.Scope.To) && (m.Ended == nil || !m.Ended.Before(w.Scope.From)) {
			cover.Cuts = append(cover.Cuts, m)
		}
	}
	for _, d := range state.GoverningDocuments(false) {
		cover.Documents = append(cover.Documents, string(d))
	}
	return writeSigned(to, coverName, cover, w.Signer)
}

// A row group ends at whichever of these it reaches first. So do the rows that wait to learn their thing's place.
const (
	groupRows  = 128 << 10
	groupBytes = 16 << 20
	batchRows  = 256
)

var codec = &zstd.Codec{Level: zstd.SpeedFastest}

// WritePart adds one part and its seal.
func (w *Writer) WritePart(ctx context.Context, to *zip.Writer, part int) error {
	file, err := to.CreateHeader(&zip.FileHeader{Name: tableName(part), Modified: time.Now()})
	if err != nil {
		return err
	}
	sum, sealed := sha256.New(), seal{Scope: w.Scope, Part: part}
	t := table{Writer: w, file: parquet.NewGenericWriter[row](io.MultiWriter(file, sum), parquet.Compression(codec))}
	err = w.Reader.Records(ctx, query.ObservationsRequest{Partitions: PartitionsOf(part), Stale: w.Stale},
		func(f answer.Freshness) { sealed.Freshness, t.calendar = f, newCalendar(w.Policy().Order, w.Home) },
		func(run []record.Record) error { return t.add(ctx, run) })
	if err == nil {
		err = t.close()
	}
	if err != nil {
		return err
	}
	sealed.Counts, sealed.SHA256 = t.counts, hex.EncodeToString(sum.Sum(nil))
	return writeSigned(to, sealName(part), sealed, w.Signer)
}

// A table is one part on its way into Parquet. It is given each thing's records together.
type table struct {
	*Writer
	calendar *calendar
	file     *parquet.GenericWriter[row]
	counts   Counts
	batch    []row
	group    load

	numbered []record.Record // the last that were no twins, all of one fact and number

	thing   string
	place   whereabouts
	waiting []row // of the thing, until its place is known
	held    load
}

type load struct{ rows, bytes int }

// take reports whether the load is now full.
func (l *load) take(x *row) (full bool) {
	l.rows, l.bytes = l.rows+1, l.bytes+len(x.Thing)+len(x.Note)+len(x.Location)+len(x.Repeats)+len(x.Cites)+len(x.Ruling)
	if x.Value != nil {
		l.bytes += len(*x.Value)
	}
	return l.rows >= groupRows || l.bytes >= groupBytes
}

// A whereabouts is what a thing's reports have shown so far. It is in the area if any of them puts it there, at any time.
type whereabouts struct {
	located, inside bool
	final           bool // all its reports have been seen
}

func (at *whereabouts) see(r *record.Record, atlas *geometry.Atlas) {
	if !at.inside && r.Extra != nil && r.Extra.Location != "" {
		if p := geometry.PlaceOf(r.Extra.Location); p.Known() {
			at.located, at.inside = true, atlas.Touches(p)
		}
	}
}

// shows reports whether the record may have a report, or go by its place.
func (t *table) shows(r *record.Record, policy *verdict.Policy) bool {
	return !r.IsNotice() && (t.Scope.HomeOnly || !r.HomeOnly && !policy.Sharing.Of(r.Thing).Guarded)
}

// isTwin reports whether the first of some records is one form of a report that was held at home and released, and the other has the row.
// The two have one number, and so come together. The released one has the row, unless an earlier run has given it to the other.
func (t *table) isTwin(rest []record.Record) bool {
	r := &rest[0]
	isNear := func(o *record.Record) bool {
		return o.Seq == r.Seq && o.Teller.Session == r.Teller.Session && o.Thing == r.Thing && o.Attribute == r.Attribute
	}
	isOther := func(o record.Record) bool { return o.HomeOnly != r.HomeOnly && o.ShareableID() == r.ShareableID() }
	near := 1
	for r.HomeOnly && near < len(rest) && isNear(&rest[near]) {
		near++
	}
	if len(t.numbered) > 0 && !isNear(&t.numbered[0]) {
		t.numbered = t.numbered[:0]
	}
	if slices.ContainsFunc(rest[1:near], isOther) || slices.ContainsFunc(t.numbered, isOther) {
		return true
	}
	t.numbered = append(t.numbered, *r)
	return false
}

func (t *table) add(ctx context.Context, run []record.Record) (err error) {
	policy := t.Policy()
	for i := 0; i < len(run) && err == nil; i++ {
		r := &run[i]
		if !t.shows(r, policy) || t.Scope.HomeOnly && t.isTwin(run[i:]) {
			continue
		}
		if r.Thing != t.thing {
			if err := t.release(); err != nil {
				return err
			}
			t.thing, t.place = r.Thing, whereabouts{inside: t.Atlas == nil}
		}
		if !t.place.final {
			t.place.see(r, t.Atlas)
		}
		earliest, latest := t.calendar.place(r)
		if may, surely := t.Scope.holds(earliest, latest); may {
			x := rowOf(r, policy.Rule(r.Thing, r.Attribute))
			x.Earliest, x.Latest, x.SurelyInPeriod = earliest, latest, surely
			err = t.hold(ctx, x, policy)
		}
	}
	return err
}

// hold keeps a row until its thing's place is known. A thing with too many is read again, for that alone.
func (t *table) hold(ctx context.Context, x row, policy *verdict.Policy) error {
	t.waiting = append(t.waiting, x)
	if !t.place.inside && !t.place.final {
		if !t.held.take(&x) {
			return nil
		}
		t.place.final = true
		if err := t.Reader.Records(ctx, query.ObservationsRequest{Thing: t.thing, Stale: t.Stale}, func(answer.Freshness) {}, func(run []record.Record) error {
			for i := range run {
				if run[i].Thing == t.thing && t.shows(&run[i], policy) {
					t.place.see(&run[i], t.Atlas)
				}
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return t.release()
}

// release writes the rows that wait, unless their thing is elsewhere.
func (t *table) release() (err error) {
	for i := 0; i < len(t.waiting) && err == nil && (t.place.inside || !t.place.located); i++ {
		x := &t.waiting[i]
		x.SurelyInArea = t.place.inside
		t.counts.count(x.SurelyInPeriod, x.SurelyInArea)
		t.batch = append(t.batch, *x)
		full := t.group.take(x)
		if full || len(t.batch) == batchRows {
			err = t.writeBatch()
		}
		if full && err == nil {
			t.group, err = load{}, t.file.Flush()
		}
	}
	t.waiting, t.held = slices.Delete(t.waiting, 0, len(t.waiting)), load{}
	return err
}

func (t *table) writeBatch() error {
	_, err := t.file.Write(t.batch)
	t.batch = t.batch[:0]
	return err
}

func (t *table) close() error {
	if err := t.release(); err != nil {
		return err
	} else if err := t.writeBatch(); err != nil {
		return err
	}
	return t.file.Close()
}
