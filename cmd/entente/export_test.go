package main

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"example.org/entente/internal/testkit/lab/labtest"
)

func TestTakingDataOutFromATerminal(t *testing.T) {
	t.Parallel()
	const roots = `--root "$(cat "$NORVALE"/root.pub)" --root "$(cat "$TESSALY"/root.pub)"`
	l := labtest.Start(t, 3, 1, "norvale", "tessaly")
	receiver := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer receiver.Close()
	operators, _ := newOperators(t, "norvale")
	person := operators["norvale"]
	person.env = append(person.env, "ENTENTE_DIR="+l.Dir, "RECEIVER="+receiver.URL,
		"NORVALE="+l.Networks["norvale"].Folder, "TESSALY="+l.Networks["tessaly"].Folder)
	person.must(`entente report bridge/1 status open --at=-77.04,38.91 && entente report --network tessaly bridge/1 status closed`)
	l.Settle()
	for _, step := range [][2]string{
		{`entente export --kind bridge --bbox=-78,38,-77,39`, "bridge/1,bridge,status,closed,text,,contested"},
		{`entente export --value flooded 2>&1`, "import from tessaly"},
		{`! entente why bridge/2`, "import from tessaly"},
		{`! entente why bridge/2 --json`, `"imports":{"tessaly"`},
		{`entente export -o picture.geojson && cat picture.geojson`, `"coordinates":[-77.04,38.91]`},
		{`! entente export --status fine -o picture.geojson && grep -c Feature picture.geojson`, "is not one of"},
		{`entente webhook add desk "$RECEIVER"`, "whsec_"},
		{`entente webhook list`, receiver.URL},
		{`entente webhook remove desk && ! entente webhook remove desk`, "there is no webhook"},
		{`entente evidence bridge/1 --prov`, "wasDerivedFrom"},
		{`entente evidence bridge/1 -o bundle && ! entente verify bundle`, "--root"},
		{`entente verify bundle ` + roots, "closed (CONTESTED"},
		{`entente verify bundle --json ` + roots, `"status":"contested"`},
		{`! entente verify bundle --root "$(cat "$NORVALE"/root.pub)"`, "root key of tessaly"},
		{`sed 's/"contested"/"settled"/' bundle > forged && ! entente verify forged ` + roots, "not as its store signed it"},
	} {
		if out := person.must(step[0]); !strings.Contains(out, step[1]) {
			t.Errorf("%s\nprinted %q, want %q", step[0], out, step[1])
		}
	}
}

func TestAnExportIsWhatItsNameSays(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]string{
		"": "csv", "-": "csv", "a.CSV": "csv", "v1.x/picture": "csv", "picture.2027-01-02": "csv", "a.geojson": "geojson", "a.json": "geojson",
		"a.xlsx": "", "a.parquet": "", "a.kml": "", "a.gpkg": "", "a.csv.gz": "", "a.ndjson": "", "a.topojson": "", "a.tsv": "",
	} {
		c := exportCmd{fileFlags: fileFlags{Out: name}}
		if got, err := c.format(); got != want || (err != nil) != (want == "") {
			t.Errorf("%q gave %q, %v; want %q", name, got, err, want)
		}
		c.Format = "geojson"
		if got, err := c.format(); got != "geojson" || err != nil {
			t.Errorf("with --format, %q gave %q, %v", name, got, err)
		}
	}
}

func TestATerminalIsShownALastLineWithNoEnd(t *testing.T) {
	var screen strings.Builder
	e := &escaper{w: &screen}
	_, err := e.Write([]byte("one\ntwo"))
	if err = errors.Join(err, e.Close()); err != nil || screen.String() != "one\ntwo\n" {
		t.Errorf("it shows %q (%v)", screen.String(), err)
	}
}
