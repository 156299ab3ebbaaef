package signon

import (
	"strings"
	"testing"
)

const example = `issuer = "https://login.example.gov"
client_id = "entente"
shift = "12h"

[[group]]
name = "duty"
role = "officer"
authority = "EOC"
level = "commander"

[[group]]
name = "staff"
role = "reader"
shift = "1h"

[[rename]]
from = "ann"
to = "ann 2"

[[rename]]
from = "ann 2"
to = "ann 3"

[[rename]]
subject = "00u1"
to = "bo 2"
`

func TestTheFirstGroupOfTheTableDecides(t *testing.T) {
	table, err := Parse([]byte(example))
	if err != nil {
		t.Fatal(err)
	}
	every := func(Group) bool { return true }
	if g, _ := table.Match([]string{"staff", "duty"}, every); g != (Group{"duty", "officer", "EOC", "commander", 12 * 3600_000}) {
		t.Errorf("a member of both is %+v", g)
	}
	if g, found := table.Match([]string{"Duty", ""}, every); found {
		t.Errorf("a stranger is %+v", g)
	}
	if names := table.Renames("ann"); strings.Join(names, ", ") != "ann, ann 2, ann 3" || table.Named["00u1"] != "bo 2" {
		t.Errorf("ann is %q, and the subjects are %q", names, table.Named)
	}
}

func TestAMistakeIsNamedWithItsLine(t *testing.T) {
	for _, c := range [][3]string{
		{"https://login", "http://login", "line 1"},
		{`"12h"`, `"9000h"`, "line 3"},
		{`"officer"`, `"source"`, "line 7"},
		{`level = "commander"`, "", "level"},
		{`name = "staff"`, `name = "duty"`, "line 12"},
		{`subject = "00u1"`, "", "subject"},
		{`subject = "00u1"`, "from = 'bo'\nsubject = '00u1'", "beside subject"},
		{`shift = "12h"`, `ca = "ca.pem"`, "PEM"},
	} {
		if _, err := Parse([]byte(strings.Replace(example, c[0], c[1], 1))); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("%s gives %v, which lacks %q", c[1], err, c[2])
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(example)
	f.Fuzz(func(t *testing.T, text string) {
		if table, err := Parse([]byte(text)); err == nil && table.Check() != nil {
			t.Errorf("a store would refuse the table: %v", table.Check())
		}
	})
}
