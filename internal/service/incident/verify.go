package incident

import (
	"archive/zip"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/parquet-go/parquet-go"
	"golang.org/x/sync/errgroup"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/trust"
)

// A Record is one whose signatures have been checked. They lead back to its Anchor, which is for its reader to trust or not.
type Record struct {
	Cover
	Counts
	Anchor    trust.Anchor     `json:"-"`
	Stores    []string         `json:"stores"`    // that signed it
	Freshness answer.Freshness `json:"freshness"` // that all its parts bear out

	file  io.ReaderAt
	files map[string]*zip.File
	seals [Parts]seal
}

// mostSigned bounds a cover or a seal, in bytes.
const mostSigned = 256 << 20

// Open checks that a record has its cover and every part and nothing else, and that its network's stores signed them for one scope.
func Open(file io.ReaderAt, size int64) (*Record, error) {
	archive, err := zip.NewReader(file, size)
	if err != nil {
		return nil, fmt.Errorf("not a whole record: %w", err)
	}
	r := &Record{file: file, files: map[string]*zip.File{}}
	for _, f := range archive.File {
		r.files[f.Name] = f
	}
	cover, err := r.read(coverName, &r.Cover)
	if err != nil {
		return nil, err
	}
	state, err := r.state()
	if err == nil {
		err = r.checkSignature(state, coverName, cover)
	}
	for part := 0; part < Parts && err == nil; part++ {
		err = r.openPart(state, part)
	}
	if extra := len(archive.File) - 1 - 2*Parts; err == nil && extra != 0 {
		err = fmt.Errorf("it has %d files that no store signed", extra)
	}
	if err != nil {
		return nil, err
	}
	r.Documents, r.Stores = nil, slices.Compact(slices.Sorted(slices.Values(r.Stores)))
	r.Freshness.Stale = r.Freshness.Stale || r.Stale
	return r, nil
}

func (r *Record) read(name string, contents any) (s signed, _ error) {
	if r.files[name] == nil {
		return s, fmt.Errorf("not a whole record: it lacks %s", name)
	}
	file, err := r.files[name].Open()
	if err != nil {
		return s, fmt.Errorf("read %s: %w", name, err)
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, mostSigned))
	if err == nil {
		err = json.Unmarshal(text, &s)
	}
	if err == nil && s.Format != format {
		err = fmt.Errorf("its format is %.40q, and this program reads %q", s.Format, format)
	}
	// Readers of JSON differ on a field that is given twice, so only the store's own bytes will do.
	if again, _ := json.Marshal(s); err == nil && string(again)+"\n" != string(text) {
		err = errors.New("it is not as its store wrote it")
	}
	if err == nil {
		err = json.Unmarshal(s.Contents, contents)
	}
	if err != nil {
		return s, fmt.Errorf("read %s: %w", name, err)
	}
	return s, nil
}

func (r *Record) state() (state *metadata.State, err error) {
	if r.Anchor, err = trust.ParseKey(r.Exporter); err != nil {
		return nil, fmt.Errorf("read exporter: %w", err)
	}
	documents := make([]metadata.Document, len(r.Documents))
	for i, d := range r.Documents {
		documents[i] = metadata.Document(d)
	}
	if state, err = metadata.Build(r.Anchor, documents...); err != nil {
		return nil, fmt.Errorf("check documents: %w", err)
	}
	return state, nil
}

func (r *Record) checkSignature(state *metadata.State, name string, s signed) error {
	var id trust.KeyID
	copy(id[:], s.Key)
	if err := state.Verify(r.Anchor.Network, id, format, digestOf(name, s.Contents), s.Signature); err != nil {
		return fmt.Errorf("%s is not as a store of %s signed it: %w", name, r.Anchor.Network, err)
	}
	key, _ := state.Key(r.Anchor.Network, id)
	if key.Stolen {
		return fmt.Errorf("the key of %s, which signed %s, was stolen", key.Node, name)
	}
	r.Stores = append(r.Stores, key.Node)
	return nil
}

func (r *Record) openPart(state *metadata.State, part int) error {
	sealed := &r.seals[part]
	s, err := r.read(sealName(part), sealed)
	if err == nil {
		err = r.checkSignature(state, sealName(part), s)
	}
	switch {
	case err != nil:
		return err
	case !reflect.DeepEqual(sealed.Scope, r.Scope):
		return fmt.Errorf("part %d is of another period, area or audience", part)
	case r.files[tableName(part)] == nil:
		return fmt.Errorf("not a whole record: it lacks %s", tableName(part))
	case part == 0:
		r.Freshness = sealed.Freshness
	default:
		r.Freshness = weakest(r.Freshness, sealed.Freshness)
	}
	r.add(sealed.Counts)
	return nil
}

// weakest returns a label with the earlier import points of two, and the caveats of both.
func weakest(a, b answer.Freshness) answer.Freshness {
	union := func(x, y []string) []string { return slices.Compact(slices.Sorted(slices.Values(slices.Concat(x, y)))) }
	imports := map[string]answer.Import{}
	for _, all := range []map[string]answer.Import{a.Imports, b.Imports} {
		for network := range all {
			x, y := a.Imports[network], b.Imports[network]
			if y.AsOf == nil || x.AsOf != nil && y.AsOf.Before(*x.AsOf) {
				x, y = y, x
			}
			x.Partial, x.Carried, x.Summary = union(x.Partial, y.Partial), x.Carried || y.Carried, x.Summary || y.Summary
			imports[network] = x
		}
	}
	a.Imports, a.Stale, a.Unconfirmed, a.NotHeld = imports, a.Stale || b.Stale, a.Unconfirmed || b.Unconfirmed, union(a.NotHeld, b.NotHeld)
	if b.Loss != nil {
		a.Loss = b.Loss
	}
	return a
}

// CheckReports reads every part. It must be as it was signed, and have each of its reports once, and none that the scope leaves out.
func (r *Record) CheckReports() error {
	var parts errgroup.Group
	parts.SetLimit(runtime.GOMAXPROCS(0))
	for part := range Parts {
		parts.Go(func() error {
			if err := host.Contain(func() error { return r.checkPart(part) }); err != nil {
				return fmt.Errorf("%s: %w", tableName(part), err)
			}
			return nil
		})
	}
	return parts.Wait()
}

// checked are the columns that CheckReports reads.
type checked struct {
	ID             string `parquet:"id"`
	Thing          string `parquet:"thing"`
	Earliest       int64  `parquet:"earliest,optional,timestamp(millisecond)"`
	Latest         int64  `parquet:"latest,optional,timestamp(millisecond)"`
	SurelyInPeriod bool   `parquet:"surely_in_period"`
	SurelyInArea   bool   `parquet:"surely_in_area"`
	HomeOnly       bool   `parquet:"home_only"`
}

func (r *Record) checkPart(part int) error {
	entry, sum := r.files[tableName(part)], sha256.New()
	start, err := entry.DataOffset()
	if err != nil {
		return err
	} else if entry.Method != zip.Store {
		return errors.New("it has been compressed again since it was written")
	}
	bytes := io.NewSectionReader(r.file, start, int64(entry.CompressedSize64))
	if _, err := io.Copy(sum, bytes); err != nil {
		return err
	} else if hex.EncodeToString(sum.Sum(nil)) != r.seals[part].SHA256 {
		return errors.New("it is not as its store signed it")
	}
	file, err := parquet.OpenFile(bytes, bytes.Size(), parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true))
	if err != nil {
		return err
	}
	reader, rows, seen := parquet.NewGenericReader[checked](file), make([]checked, batchRows), roll{scope: &r.Scope, part: part}
	defer func() { _ = reader.Close() }()
	for n := 0; err == nil; {
		n, err = reader.Read(rows)
		for i := range n {
			if err := seen.take(&rows[i]); err != nil {
				return fmt.Errorf("report %.40s of %.100q %w", rows[i].ID, rows[i].Thing, err)
			}
		}
	}
	if !errors.Is(err, io.EOF) {
		return err
	} else if seen.Counts != r.seals[part].Counts {
		return fmt.Errorf("it has %+v, and its seal says %+v", seen.Counts, r.seals[part].Counts)
	}
	return nil
}

// A roll is a part's rows so far. They are by partition and thing, so a report that came twice would do so among one thing's.
type roll struct {
	Counts
	scope     *Scope
	part      int
	thing     string
	partition record.Partition
	ids       map[string]bool
}

func (s *roll) take(x *checked) error {
	if x.Thing != s.thing && !strings.ContainsRune(x.Thing, utf8.RuneError) { // a name that was mended has lost its place
		p := record.PartitionOf(x.Thing)
		if partOf(p) != s.part || p < s.partition || p == s.partition && x.Thing < s.thing {
			return errors.New("is out of order")
		}
		s.thing, s.partition, s.ids = x.Thing, p, nil
	}
	switch may, surely := s.scope.holds(x.Earliest, x.Latest); {
	case s.ids[x.ID]:
		return errors.New("is there twice")
	case !may || surely != x.SurelyInPeriod:
		return errors.New("is not in the period as it says")
	case x.HomeOnly && !s.scope.HomeOnly:
		return errors.New("is home-only")
	case s.ids == nil:
		s.ids = map[string]bool{}
	}
	s.ids[x.ID] = true
	s.count(x.SurelyInPeriod, x.SurelyInArea)
	return nil
}
