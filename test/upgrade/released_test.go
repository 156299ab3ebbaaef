package upgrade_test

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"example.org/entente/internal/base/version"
)

var record = flag.Bool("record", false, "write the shapes of the changelog's last release, which must have none yet")

// versionKey is the entry of a release's shapes that has its newest cluster version.
const versionKey = "cluster version"

// Nodes of the last release run beside this program, and go back to its directories. So what that release sends and stores must keep its shape.
func TestCallsAndStoredTypesKeepTheirReleasedShapes(t *testing.T) {
	if testing.Short() {
		t.Skip("checks the types of the whole program")
	}
	t.Parallel()
	p := loadProgram(t)
	now := p.shapes()
	now[versionKey] = fmt.Sprint(version.Newest)
	t.Run("the last release", func(t *testing.T) { compareWithRelease(t, now) })
	t.Run("made-up changes", func(t *testing.T) { noticesChanges(t, p, now) })
}

func compareWithRelease(t *testing.T, now shapes) {
	release := regexp.MustCompile(`(?m)^## v?(\d+\.\d+\.\d+)`).FindStringSubmatch(string(must(os.ReadFile("../../CHANGELOG.md"))(t)))[1]
	if release == "0.4.0" {
		return // the last with no cluster version, beside which no later node runs
	}
	path := "testdata/" + release + ".shapes"
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) && *record {
		check(t, os.WriteFile(path, []byte(now.String()), 0o600))
		return
	} else if err != nil {
		t.Fatalf("%v; on the release's commit, run: go test ./test/upgrade -run ReleasedShapes -record", err)
	}
	accounted, _ := os.ReadFile("testdata/" + release + ".changes") // there may be none
	released := parseShapes(string(text))
	if was := must(strconv.Atoi(released[versionKey]))(t); version.Oldest > was || version.Newest > was+1 {
		t.Errorf("release %s has cluster version %d, so this program must serve that, and at most the next", release, was)
	}
	for _, problem := range breaches(released, now, parseShapes(string(accounted))) {
		t.Errorf("since release %s, %s; see docs/cluster-versions.md", release, problem)
	}
}

// breaches lists what has gone or changed, and unless there is a new cluster version, what has come. accounted gives the reasons for some.
func breaches(released, now, accounted shapes) (found []string) {
	// A type may be renamed or moved.
	has := func(all shapes, name, shape string) bool {
		return all[name] == shape || strings.HasPrefix(name, "type ") && all[name] == "" && slices.Contains(slices.Collect(maps.Values(all)), shape)
	}
	for name, shape := range released {
		if name != versionKey && !has(now, name, shape) && accounted[name] == "" {
			found = append(found, name+" "+difference(shape, now[name]))
		}
	}
	for name, shape := range now {
		if released[name] == "" && !has(released, name, shape) && accounted[name] == "" && now[versionKey] == released[versionKey] {
			found = append(found, name+" is new, and the cluster version is not")
		}
	}
	slices.Sort(found)
	return found
}

func difference(was, now string) string {
	if now == "" {
		return "has gone"
	}
	same := 0
	for same < min(len(was), len(now)) && was[same] == now[same] {
		same++
	}
	from := max(0, same-40)
	return fmt.Sprintf("has changed from %.120q to %.120q", was[from:], now[from:])
}

// String gives a line for each, with a tab after its name.
func (s shapes) String() string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(s)) {
		fmt.Fprintf(&text, "%s\t%s\n", name, s[name])
	}
	return text.String()
}

func parseShapes(text string) shapes {
	s := shapes{}
	for line := range strings.Lines(text) {
		name, shape, _ := strings.Cut(strings.TrimSpace(line), "\t")
		s[name] = shape
	}
	return s
}

// noticesChanges takes today's shapes for released ones, and changes the source in memory.
func noticesChanges(t *testing.T, p *program, released shapes) {
	released = parseShapes(released.String())
	const newCall = `const callMore rpc.Method[int, int] = "store/more"` + "\n"
	for _, c := range []struct {
		path, old, new string
		raised         bool
		want           string // the start of a breach; none if empty
	}{
		{"store", "type start struct{ Built, Confirmed bool }", "type start struct{ Built bool; Confirmed bool `cbor:\"Sure\"` }", false, "call store/start has changed"},
		{"store", `"store/start"`, `"store/begin"`, true, "call store/start has gone"},
		{"store", "const callStart ", newCall + "const callStart ", false, "call store/more is new"},
		{"store", "const callStart ", newCall + "const callStart ", true, ""},
		{"store", "type queryRequest[Req any] struct {", "type queryRequest[Req any] struct { More int;", true, "type store.queryRequest[Req] has changed"},
		{"cluster/metadata", "type Restoration struct {", "type Restoration struct { More int;", false, "type cluster/metadata.Restoration has changed"},
		{"cluster/metadata", "Restoration", "Recovered", false, ""},
		{"storage/logstore", "type state struct {", "type state struct { More int;", false, "type storage/logstore.state has changed"},
		{"storage/logstore", "const StateFormat = ", "const StateFormat = 1 + ", false, "const storage/logstore.StateFormat has changed"},
	} {
		before := p.sources[c.path]
		p.read(c.path, strings.NewReplacer(c.old, c.new))
		now := p.shapes()
		if p.sources[c.path], now[versionKey] = before, released[versionKey]; c.raised {
			now[versionKey] = "next"
		}
		found := breaches(released, now, nil)
		if c.want == "" && len(found) > 0 || c.want != "" && !slices.ContainsFunc(found, func(b string) bool { return strings.HasPrefix(b, c.want) }) {
			t.Errorf("with %q for %q, the breaches are %q", c.new, c.old, found)
		}
	}
}
