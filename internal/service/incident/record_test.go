package incident_test

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

func must(t testing.TB, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

const kent = `{"type":"FeatureCollection","features":[{"type":"Feature","properties":{"name":"Kent"},
	"geometry":{"type":"Polygon","coordinates":[[[1,1],[3,1],[3,3],[1,3],[1,1]]]}}]}`

var inKent, elsewhere = []byte(`{"type":"Point","coordinates":[2,2]}`), []byte(`{"type":"Point","coordinates":[9,9]}`)

// A storm is what two networks reported, with the truth about each report.
type storm struct {
	labtest.Lab
	t       *testing.T
	random  *rand.Rand
	crews   map[string]*labtest.Reporter
	seq     uint64
	reports map[string]truth // by id
}

type truth struct {
	client.Observation
	network     string
	hour        int
	from, until time.Time // on norvale's timeline
}

func (s *storm) now() *client.Time {
	now, err := s.Operator("norvale").Time(s.t.Context())
	must(s.t, err)
	return now
}

// blow has each network make some reports, and then lets an hour pass.
func (s *storm) blow(hour int) {
	for _, network := range []string{"norvale", "tessaly"} {
		from := s.now().Earliest
		token, err := s.crews[network].Time(s.t.Context())
		must(s.t, err)
		batch := &client.Batch{Header: client.Header{Boot: "b", TimeToken: token.Token}}
		for range 40 {
			s.seq++
			o := client.Observation{
				Seq: s.seq, Thing: fmt.Sprint([]string{"road/", "road/", "substation/"}[s.random.IntN(3)], s.random.IntN(25)), Attribute: "status",
				Value: client.Text([]string{"open", "closed"}[s.random.IntN(2)]), HomeOnly: network == "norvale" && s.random.IntN(4) == 0, Note: fmt.Sprint("né ", s.seq),
				Location: [][]byte{inKent, elsewhere, elsewhere, nil}[min(s.random.IntN(16), 3)],
			}
			if s.random.IntN(4) == 0 {
				o.Attribute = "depth_m"
				must(s.t, json.Unmarshal([]byte([]string{"0", "0.25", "-3"}[s.random.IntN(3)]), &o.Value))
			}
			batch.Observations = append(batch.Observations, o)
		}
		for range 2 { // the second is a retry
			receipt, err := s.crews[network].Report(s.t.Context(), batch)
			must(s.t, err)
			until := s.now().Latest
			for i, r := range receipt.Results {
				if !r.Saved() {
					s.t.Fatal(r.Error)
				}
				s.reports[r.ID.String()] = truth{batch.Observations[i], network, hour, from, until}
			}
		}
	}
	s.Do("advance", "1h")
}

func (s *storm) entente(args ...string) (string, error) {
	cmd := exec.CommandContext(s.t.Context(), filepath.Join(labtest.Install(s.t), "entente"), args...)
	n := s.Networks["norvale"]
	cmd.Env = append(os.Environ(), "ENTENTE_URL="+strings.Join(n.URLs, ","), "ENTENTE_TOKEN="+n.OperatorToken)
	out, err := cmd.CombinedOutput()
	return strings.Join(strings.Fields(string(out)), " "), err
}

func (s *storm) root(network string) string {
	key, err := os.ReadFile(filepath.Join(s.Networks[network].Folder, "root.pub"))
	must(s.t, err)
	return strings.TrimSpace(string(key))
}

type read struct {
	ID, Thing, Attribute, Value, Network, Note string
	Number                                     *float64
	Hazard, InPeriod, InArea, HomeOnly         bool
	Earliest, Latest                           float64
}

// record writes and verifies one, and returns what DuckDB reads in it.
func (s *storm) record(args ...string) (path, said string, rows []read) {
	s.t.Helper()
	dir := s.t.TempDir()
	path = filepath.Join(dir, "storm.zip")
	if said, err := s.entente(append([]string{"record", path}, args...)...); err != nil || !strings.Contains(said, "32 of 32 parts") {
		s.t.Fatal(err, said)
	}
	said, err := s.entente("verify", path, "--root", s.root("norvale"))
	if err != nil {
		s.t.Fatal(err, said)
	}
	archive, err := zip.OpenReader(path)
	must(s.t, err)
	defer func() { _ = archive.Close() }()
	must(s.t, os.CopyFS(dir, archive))
	out, err := labtest.Node(s.t, "duckdb.js", fmt.Sprintf(`select id, thing, attribute, value, network, note, number, hazard, surely_in_period as InPeriod,
		surely_in_area as InArea, home_only as HomeOnly, epoch(earliest) as earliest, epoch(latest) as latest from '%s/reports/*.parquet'`, dir)).CombinedOutput()
	if err != nil || json.Unmarshal(out, &rows) != nil {
		s.t.Fatalf("%v: %s", err, out)
	}
	return path, said, rows
}

// expect checks rows against the truth. want says whether a report belongs, and whether it is surely in the area.
func (s *storm) expect(what string, rows []read, want func(truth) (belongs, inArea bool)) {
	s.t.Helper()
	seen := map[string]int{}
	for _, r := range rows {
		seen[r.ID]++
		x := s.reports[r.ID]
		from, until := float64(x.from.UnixMilli())/1000, float64(x.until.UnixMilli())/1000
		_, inArea := want(x)
		if r.Thing != x.Thing || r.Attribute != x.Attribute || r.Value != x.Value.String() || r.Network != x.network || r.Note != x.Note || r.HomeOnly != x.HomeOnly ||
			(r.Number != nil) != (x.Attribute == "depth_m") || r.Number != nil && fmt.Sprint(*r.Number) != r.Value || r.Value == "closed" && !r.Hazard || r.Value == "open" && r.Hazard ||
			r.Earliest > until || r.Latest < from || r.Earliest < from-600 || r.Latest > until+600 || !r.InPeriod || r.InArea != inArea {
			s.t.Fatalf("%s: DuckDB reads %+v, for %+v", what, r, x)
		}
	}
	for id, x := range s.reports {
		if belongs, _ := want(x); seen[id] > 1 || belongs != (seen[id] == 1) {
			s.t.Fatalf("%s has this %d times: %+v", what, seen[id], x)
		}
	}
	if len(rows) == 0 {
		s.t.Errorf("%s is empty, and so shows nothing", what)
	}
}

// placeOf says where the reports that a reader may see put a thing.
func (s *storm) placeOf(thing string, sees func(truth) bool) (located, inside bool) {
	for _, x := range s.reports {
		if x.Thing == thing && sees(x) {
			located, inside = located || x.Location != nil, inside || bytes.Equal(x.Location, inKent)
		}
	}
	return located, inside
}

func TestDuckDBReadsEachReportOfAPeriodAndAnAreaOnce(t *testing.T) {
	t.Parallel()
	s := &storm{Lab: labtest.Start(t, 3, 1, "norvale", "tessaly"), t: t, random: rand.New(rand.NewPCG(1, 0)), reports: map[string]truth{}}
	s.crews = map[string]*labtest.Reporter{"norvale": s.Reporter("norvale", "crew", "Roads"), "tessaly": s.Reporter("tessaly", "crew", "Grid")}
	_, err := s.Operator("norvale").LoadAreas(t.Context(), []byte(kent))
	must(t, err)
	for _, step := range [][]string{{"kill"}, {"skew", "-40m"}, {"start"}} { // tessaly's labels are then 40 minutes out
		for i := range 3 {
			s.Do(step[0], append([]string{fmt.Sprint("tessaly-store-", i+1)}, step[1:]...)...)
		}
	}
	s.Settle()
	s.blow(0)
	from := s.now().Latest.Add(-30 * time.Minute).Format(time.RFC3339)
	s.blow(1)
	s.Settle()
	s.Do("cut")
	s.blow(2)
	to := s.now().Latest.Add(-30 * time.Minute).Format(time.RFC3339)
	s.Do("heal")
	s.blow(3)
	s.Settle()
	must(t, s.Withhold(t.Context(), "norvale", "substation"))

	all, shareable := func(truth) bool { return true }, func(x truth) bool { return !x.HomeOnly && strings.HasPrefix(x.Thing, "road/") }
	inArea := func(sees func(truth) bool) func(truth) (bool, bool) {
		return func(x truth) (bool, bool) {
			located, inside := s.placeOf(x.Thing, sees)
			return sees(x) && (x.hour == 1 || x.hour == 2) && (inside || !located), inside
		}
	}
	_, _, rows := s.record("--from", "2020-01-01T00:00:00Z", "--home-only")
	s.expect("the whole", rows, func(truth) (bool, bool) { return true, true })
	home, _, rows := s.record("--from", from, "--to", to, "--area", "kent", "--home-only")
	s.expect("home's", rows, inArea(all))
	s.Do("kill", "norvale-store-1")
	shared, said, rows := s.record("--from", from, "--to", to, "--area", "kent")
	s.expect("the shareable one", rows, inArea(shareable))
	if !strings.Contains(said, "left out") || !strings.Contains(said, "import from tessaly") {
		t.Errorf("verify says %s", said)
	}

	// A period that ends within a report's interval has it, and says that it is not sure.
	edge := time.UnixMilli(int64(1000*rows[0].Latest) - 1).Format(time.RFC3339Nano)
	_, _, near := s.record("--from", from, "--to", edge)
	if i := slices.IndexFunc(near, func(r read) bool { return r.ID == rows[0].ID }); i < 0 || near[i].InPeriod {
		t.Errorf("%+v is at %d of a period that ends at %s", rows[0], i, edge)
	}
	for _, wrong := range [][]string{{"--from", to, "--to", from}, {"--from", from, "--area", "Kant"}} {
		if said, err := s.entente(append([]string{"record", shared}, wrong...)...); err == nil {
			t.Errorf("%q gives %s", wrong, said)
		}
	}
	s.refusesForgeries(shared, home)
}

func filesOf(t *testing.T, path string) map[string][]byte {
	archive, err := zip.OpenReader(path)
	must(t, err)
	defer func() { _ = archive.Close() }()
	files := map[string][]byte{}
	for _, f := range archive.File {
		files[f.Name], err = fs.ReadFile(archive, f.Name)
		must(t, err)
	}
	return files
}

func (s *storm) refusesForgeries(path, other string) {
	const table, seal = "reports/07.parquet", "seals/07.json"
	type files = map[string][]byte
	theirs := filesOf(s.t, other)
	for says, forge := range map[string]func(files){
		"VERIFIED":                   func(files) {},
		"not as its store signed it": func(f files) { f[table][len(f[table])/2]++ },
		"it lacks " + seal:           func(f files) { delete(f, table); delete(f, seal) },
		"no store signed":            func(f files) { f["reports/32.parquet"] = f[table] },
		"another period":             func(f files) { f[table], f[seal] = theirs[table], theirs[seal] },
		seal + " is not as a store":  func(f files) { f[table], f[seal] = f["reports/08.parquet"], f["seals/08.json"] },
		"record.json is not as a":    func(f files) { f["record.json"] = bytes.Replace(f["record.json"], []byte("Kent"), []byte("Kant"), 1) },
		"not as its store wrote it":  func(f files) { f[seal] = append([]byte(`{"contents":{},`), f[seal][1:]...) },
	} {
		all := filesOf(s.t, path)
		forge(all)
		var forged bytes.Buffer
		w := zip.NewWriter(&forged)
		for name, contents := range all {
			file, err := w.CreateHeader(&zip.FileHeader{Name: name})
			must(s.t, err)
			_, err = file.Write(contents)
			must(s.t, err)
		}
		must(s.t, errors.Join(w.Close(), os.WriteFile(other, forged.Bytes(), 0o600)))
		if said, err := s.entente("verify", other, "--root", s.root("norvale")); (err == nil) != (says == "VERIFIED") || !strings.Contains(said, says) {
			s.t.Errorf("want %q, and verify says %s", says, said)
		}
	}
	if said, err := s.entente("verify", path, "--root", s.root("tessaly")); err == nil {
		s.t.Errorf("under another root key, verify says %s", said)
	}
}
