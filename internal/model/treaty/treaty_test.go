package treaty_test

import (
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf16"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

var example = string(treaty.Example([]treaty.Member{{Name: "norvale", RootKey: "key-n"}, {Name: "tessaly", RootKey: "key-t"}}))

func parse(t *testing.T, text string) *treaty.Treaty {
	t.Helper()
	parsed, err := treaty.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return parsed
}

func TestExampleMapsEveryGradeOfEveryNetwork(t *testing.T) {
	var members []treaty.Member
	for _, name := range []string{"norvale", "tessaly", `an "odd" <名前>\`} {
		members = append(members, treaty.Member{Name: name, RootKey: "key of " + name})
		m := parse(t, string(treaty.Example(members))).Member(name)
		levels := treaty.ExampleLevels(name)
		if m.RootKey != "key of "+name || !slices.Equal(m.LevelNames(), levels) || levels[len(levels)-1] != treaty.ExampleLevel(name, 4) {
			t.Errorf("member %+v, levels %q", m, levels)
		}
		for grade := range 5 {
			if class, ok := m.Class(treaty.ExampleLevel(name, grade)); !ok || class != grade {
				t.Errorf("%s: grade %d has class %d", name, grade, class)
			}
		}
	}
	if len(treaty.ExampleLevels("norvale")) == len(treaty.ExampleLevels("tessaly")) {
		t.Error("the example networks have equally many levels")
	}
}

func TestLookups(t *testing.T) {
	tr := parse(t, example+"[[issuer]]\nprefix = 'urn:bulletin:met:'\nclass = 'trained'\n[[attribute]]\nname = 'status'\nwindow = '1s'\n")
	issuerOf := func(bulletin string) treaty.Issuer { body, _ := tr.IssuerOf(bulletin); return body }
	for _, c := range []struct{ got, want any }{
		{tr.Urgent("bridge"), true},
		{tr.Urgent("road"), false},
		{tr.Rule("line", "status").Hazards, []record.Value{record.TextValue("down"), record.TextValue("energized")}},
		{tr.Rule("line", "status").Window, 10 * time.Minute},
		{tr.Rule("ferry", "status").Window, time.Second},
		{tr.Rule("road", "colour") == &tr.Default, true},
		{tr.Rule("bridge", "load_limit_t").Tolerance, record.NumberValue(5, -1)},
		{tr.Default.Margin, treaty.Hundredths(175)},
		{issuerOf("urn:bulletin:met:4"), treaty.Issuer{Prefix: "urn:bulletin:met:", Class: 2}},
		{issuerOf("urn:bulletin:4"), treaty.Issuer{Prefix: "urn:bulletin:", Class: 1}},
		{issuerOf("https://a.example/b/4"), treaty.Issuer{Prefix: "https://a.example/b/"}},
		{issuerOf("urn:bulletin:county:2027/4"), treaty.Issuer{Prefix: "urn:bulletin:county:", Class: 1}},
		{issuerOf("county 4"), treaty.Issuer{Prefix: "county 4"}},
		{tr.Grain, 64 * time.Second},
		{tr.MayRule("road", "norvale", "officer"), true},
		{tr.MayRule("road", "norvale", "responder"), false},
		{tr.MayRule("road", "tessaly", "chief-engineer"), false},
		{tr.MayRule("ferry", "tessaly", "chief-engineer"), true},
		{(*treaty.Treaty)(nil).MayRule("road", "norvale", "officer"), false},
	} {
		if !reflect.DeepEqual(c.got, c.want) {
			t.Errorf("got %v, want %v", c.got, c.want)
		}
	}
}

func TestErrorsNameTheLine(t *testing.T) {
	// In each new text, ^ marks the line that the error must name.
	for _, c := range []struct{ old, new, problem string }{
		{"format = 3", "^format = 4\nnovelty = 1", "reads only up to format 3"},
		{"version = 1\n", "^version = 0\n", "version must be a whole number from 1"},
		{"version = 1\nparent", "version = 2\n^parent", "64 hexadecimal digits"},
		{`parent = ""`, `^parent = "abc"`, `must be "" in version 1`},
		{`"shelter"]`, "\n^\"shelter/1\"]", "before the slash"},
		{"weight = 3", "^weight = 1", "lowest first"},
		{"weight = 3", "^weight = 3.5", "whole number from 1 to 10000"},
		{`name = "trained"`, `^name = "routine"`, `"routine" is listed twice`},
		{"\nmargin = 1.75", "\n^margin = 1", "from 1.01 to 100"},
		{"\nmargin = 1.75", "\n^margin = 1.755", "two decimal places"},
		{"\nmargin = 1.75", "\n^margin = 1e300", "from 1.01 to 100"},
		{"\nmargin = 1.75", "\n^margin = nan", "must be a number"},
		{"\nmargin = 1.75", "\n^margin = 1,75", ""},
		{"\nmargin = 1.75", "\n^Margin = 2", `"Margin" is not a setting of default`},
		{"\nmargin = 1.75", "\nmargin = 2\n^margin = 3", "already"},
		{"[default]", "^[defaults]", "not a setting of the treaty"},
		{`window = "10m"`, `^window = 10`, `such as "90s"`},
		{`window = "10m"`, `^window = “10m”`, ""},
		{`half_life = "1h"`, `^half_life = "0s"`, "at least 1s"},
		{`hazards = ["closed"]`, `^hazards = "down"`, "must be a list"},
		{`hazards = ["closed"]`, `^hazards = [30]`, "use hazard_at"},
		{`hazards = ["closed"]`, `^hazards = ["closed "]`, "stray space"},
		{`hazards = ["closed"]`, `^hazards = ["closed\u200b"]`, "does not print"},
		{`hazards = ["closed"]`, `^hazards = ["closed, flooded"]`, "looks like a list"},
		{`hazards = ["closed"]`, `^hazards = ["'closed'"]`, "looks like a list"},
		{`kinds = ["bridge"]`, `^kinds = ["Bridge"]`, "without capitals"},
		{`kinds = ["bridge"]`, `^kinds = ["bridge; ferry"]`, "looks like a list"},
		{`prefix = "urn:bulletin:"`, `^prefix = " urn:bulletin:"`, "stray space"},
		{`name = "load_amps"`, `^name = "Load_amps"`, "start with a capital"},
		{`name = "load_amps"`, `^name = "water-depth-cm"`, `another spelling of "water_depth_cm"`},
		{"# The rest are", "^[[attribute]]\nname = \"x\"\nhazards = [\"Open\"]\n#", "are one value"},
		{"max = 5000", "^max = -1", "below min"},
		{"hazard_at = 30", "^hazard_at = 9000", "outside min and max"},
		{"type = \"number\"\nunit", "type = \"text\"\n^unit", "needs type"},
		{"tolerance = 5", "^tolerance = -5", "0 or more"},
		{`cautious = "low"`, `^cautious = "down"`, `one of ["high" "low"]`},
		{`kinds = ["bridge"]`, `^kinds = ["road"]`, `"road" is listed twice`},
		{"[[attribute]]\nname = \"load_amps\"", "^[[attribute]]", "name is missing"},
		{"[[attribute]]\nname = \"load_amps\"", "^[[attribute]]\nname = \"water_depth_cm\"", "same things as an earlier one"},
		{"# The rest are", "^[[attribute]]\nname = \"x\"\nhazards = [\"open\"]\n#", "in both hazards and clear"},
		{`by = ["tessaly"]`, `^by = ["tesaly"]`, `is "tesaly", but must be one of ["norvale" "tessaly"]`},
		{"together = true", `^together = "yes"`, "true or false"},
		{`"lineworker", class = "trained"`, `^"lineworker", class = "skilled"`, `is "skilled"`},
		{`"lineworker", class = "trained"`, `^"lineworker"`, "class is missing"},
		{`"lineworker", class = "trained"`, `^"lineworker", class = "unverified"`, "list levels lowest first"},
		{`name = "tessaly"`, `^name = "norvale"`, "listed twice"},
		{`name = "tessaly"`, `^name = "tess\u001baly"`, "on one line"},
		{`"key-t"`, `^"key-n"`, "listed twice"},
		{"# The members.", "^# The m\xe9mbers.", "not UTF-8"},
	} {
		marked := strings.Replace(example, c.old, c.new, 1)
		before, after, found := strings.Cut(marked, "^")
		if !found {
			t.Fatalf("the example has no %q", c.old)
		}
		line := 1 + strings.Count(before, "\n")
		for _, text := range []string{before + after, "\uFEFF" + strings.ReplaceAll(before+after, "\n", "\r\n")} {
			_, err := treaty.Parse([]byte(text))
			if e, ok := errors.AsType[*treaty.Error](err); !ok || e.Line != line || !strings.Contains(e.Problem, c.problem) {
				t.Errorf("%q: got %v, want line %d and %q", c.new, err, line, c.problem)
			}
		}
	}
}

func TestFilesAsPeopleSaveThem(t *testing.T) {
	want, digest := parse(t, example), treaty.Digest([]byte(example))
	for name, text := range map[string]string{
		"byte order mark":  "\uFEFF" + example,
		"CRLF":             strings.ReplaceAll(example, "\n", "\r\n"),
		"some CRLF":        strings.Replace(example, "\n", "\r\n", 9),
		"no final newline": strings.TrimSuffix(example, "\n"),
		"blank last lines": example + "\r\n\n",
	} {
		if !reflect.DeepEqual(parse(t, text), want) || treaty.Digest([]byte(text)) != digest {
			t.Errorf("%s changed the treaty or its digest", name)
		}
	}
	if treaty.Digest([]byte(example+"# a remark\n")) == digest {
		t.Error("a comment left the digest unchanged")
	}
	wide := []byte{0xff, 0xfe}
	for _, unit := range utf16.Encode([]rune(example)) {
		wide = append(wide, byte(unit), byte(unit>>8))
	}
	if _, err := treaty.Parse(wide); err == nil || !strings.Contains(err.Error(), "save it as plain text with the encoding UTF-8") {
		t.Errorf("UTF-16: %v", err)
	}
}

func TestDigestIsPinned(t *testing.T) {
	if got := treaty.Digest([]byte("format = 1\n")); got != "7b308d211d1a0c4f57b6176d449c53eeb2b3b6e49b25f97130a8950eac902e75" || treaty.Format != 3 {
		t.Errorf("digest %s: signatures on existing treaties would no longer verify", got)
	}
}

func TestDigestLeavesItsInputAlone(t *testing.T) {
	text := []byte("a = 1 and more")
	if treaty.Digest(text[:5]); string(text) != "a = 1 and more" {
		t.Errorf("input is now %q", text)
	}
}

func TestSuccessorAdmitsAThirdNetwork(t *testing.T) {
	text, err := treaty.Successor([]byte(example))
	if err != nil {
		t.Fatal(err)
	}
	next := parse(t, string(text)+treaty.ExampleEntry(treaty.Member{Name: "ostmark", RootKey: "key-o"}))
	if next.Version != 2 || next.Parent != treaty.Digest([]byte(example)) || !next.MayRule("bridge", "ostmark", "tier-5") {
		t.Errorf("successor %+v", next)
	}
	if strings.Count(string(text), "#") != strings.Count(example, "#") {
		t.Error("the successor lost comments")
	}
}

func TestEnormousTextsAreRefused(t *testing.T) {
	for _, text := range []string{
		example + strings.Repeat("#", treaty.MaxBytes),
		"format = " + strings.Repeat("[", 100_000) + strings.Repeat("]", 100_000),
		"format = " + strings.Repeat("{a=", 50_000) + "1" + strings.Repeat("}", 50_000),
		"[" + strings.Repeat("a.", 100_000) + "a]",
		strings.Repeat("[[member]]\n", 20_000),
	} {
		if _, err := treaty.Parse([]byte(text)); err == nil || len(err.Error()) > 300 {
			t.Errorf("%.20q: %.400v", text, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	var bare strings.Builder
	for line := range strings.Lines(example) {
		if !strings.HasPrefix(line, "#") {
			bare.WriteString(line)
		}
	}
	f.Add([]byte(bare.String()))
	f.Add([]byte("format = 1\n'version' = +1\nparent = ''''''\n[[member.levels]]\na.b = [[1], {c = 2}]"))
	f.Fuzz(func(t *testing.T, text []byte) {
		parsed, err := treaty.Parse(text)
		if err != nil {
			if e, ok := errors.AsType[*treaty.Error](err); !ok || e.Line < 1 || e.Line > 2+strings.Count(string(text), "\n") {
				t.Fatalf("error names no line of the text: %v", err)
			}
			return
		}
		next, err := treaty.Successor(text)
		if err != nil {
			t.Fatal(err)
		}
		parsed.Version, parsed.Parent = parsed.Version+1, treaty.Digest(text)
		if got := parse(t, string(next)); !reflect.DeepEqual(got, parsed) {
			t.Fatalf("successor is %+v, want %+v", got, parsed)
		}
	})
}
