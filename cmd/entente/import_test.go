package main

import (
	"path/filepath"
	"strings"
	"testing"

	"example.org/entente/internal/testkit/lab/labtest"
)

func TestImportingFromATerminal(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 3, 1, "norvale")
	operators, _ := newOperators(t, "norvale")
	example, err := filepath.Abs("../../examples/mappings/own-shelters")
	if err != nil {
		t.Fatal(err)
	}
	person := operators["norvale"]
	person.env = append(person.env, "ENTENTE_DIR="+l.Dir, "M="+example+".toml", "F="+example+".csv")
	for _, step := range [][2]string{
		{`entente import -n -m "$M" "$F"`, "would report 5"},
		{`sed s/Full/Ful/ "$F" > bad.csv; ! entente import -m "$M" bad.csv`, `bad.csv row 3: Status: "Ful" is not one of`},
		{`head -1 "$F" > none.csv; ! entente import -m "$M" none.csv`, "it has no rows"},
		{`entente status --json`, `"norvale":0`},
		{`entente import -m "$M" --skip-bad-rows bad.csv`, "reported 3"},
		{`entente import -m "$M" "$F" --json`, `"reports":2`},
		{`entente import -m "$M" "$F"`, "reported 0"},
		{`sed s/unchanged/gone/ "$M" | grep -v ^crosswalk > gone.toml; head -2 "$F" > cut.csv; ! entente import -m gone.toml --as-of now cut.csv`, "give --replace"},
		{`sed s/unchanged/gone/ "$M" > kept.toml; cp "${M%.toml}-crosswalk.csv" .; ! entente import -m kept.toml --as-of now cut.csv`, "--whole takes"},
		{`entente import -m gone.toml --as-of now --replace -n cut.csv`, "gone 5"},
		{`entente why shelter/14 free_beds --json`, `#row=3","id=012"]`},
		{`entente why shelter/14 free_beds --json | grep -q own-shelters.csv || echo unnamed`, "unnamed"},
		{`sed s/Remarks/Comments/ "$F" > other.csv; entente import -n -m "$M" other.csv`, `places are left out: ["Remarks"]`},
	} {
		if out := person.must(step[0]); !strings.Contains(out, step[1]) {
			t.Errorf("%s\nprinted %q, want %q", step[0], out, step[1])
		}
	}
}
