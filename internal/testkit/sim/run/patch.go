package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"strings"
)

// A patch replaces one piece of text in the compiler's view of a file. No source file changes.
type patch struct {
	file     string // a package's import path, then the file's name
	old, new string
}

// pattern matches old, whatever spaces gofmt has added or removed where it has one.
func (p patch) pattern() *regexp.Regexp {
	return regexp.MustCompile(strings.ReplaceAll(regexp.QuoteMeta(p.old), " ", " *"))
}

// exactRuntime takes chance and real time out of a Go program that runs on one
// thread with no collector. Inside a synctest bubble, select, the order of
// simultaneous timers, maps, math/rand and the scheduler all draw from one fixed sequence.
var exactRuntime = []patch{
	{"runtime/rand.go", "\tglobalRand.state.Init(*seed)\n", "\tclear(seed[:])\n\tglobalRand.state.Init(*seed)\n"},
	{"runtime/rand.go", "\tmp := getg().m\n\tc := &mp.chacha8\n", `
	stream := &simStreams[0]
	if getg().bubble != nil {
		stream = &simStreams[1]
	}
	if *stream += 0xa0761d6478bd642f; *stream != 0 {
		hi, lo := math.Mul64(*stream, *stream^0xe7037ed1a0b428db)
		return hi ^ lo
	}
	mp := getg().m
	c := &mp.chacha8
`},
	{"runtime/rand.go", "// mrandinit initializes", "var simStreams [2]uint64\n\n// mrandinit initializes"},
	{"runtime/select.go", "cheaprandn(uint32(norder + 1))", "randn(uint32(norder + 1))"},
	{"runtime/time.go", "t.rand = cheaprand()", "t.rand = uint32(rand())"},
	{"runtime/proc.go", "const forcePreemptNS = 10 * 1000 * 1000", "const forcePreemptNS = 1 << 60"},
	{"runtime/proc.go", "pp.schedtick%61 == 0 && !sched.runq.empty()", "false"},
	// A woken goroutine runs next, or after the others, by the toss of a coin.
	{"runtime/proc.go", "if randomizeScheduler && next && randn(2) == 0 {", "if next && (gp.bubble == nil || simToss()) {"},
	{"runtime/proc.go", "// forcePreemptNS is the time slice", `var simTosses uint64

func simToss() bool {
	simTosses = simTosses*6364136223846793005 + 1442695040888963407
	return simTosses>>63 == 0
}

// forcePreemptNS is the time slice`},
	// A context's children are in a map by their addresses, which differ from run to run. So it cancels the oldest first.
	{"context/context.go", "\t\"sync\"\n", "\t\"slices\"\n\t\"sync\"\n"},
	{"context/context.go", "children map[canceler]struct{} //", "born int\n\tchildren map[canceler]int //"},
	{"context/context.go", "make(map[canceler]struct{})", "make(map[canceler]int)"},
	{"context/context.go", "p.children[child] = struct{}{}", "p.born++\n\t\t\tp.children[child] = p.born"},
	{"context/context.go", "\tfor child := range c.children {\n", `	var children []canceler
	for child := range c.children {
		children = append(children, child)
	}
	slices.SortFunc(children, func(a, b canceler) int { return c.children[a] - c.children[b] })
	for _, child := range children {
`},
}

// writeOverlay writes the patched files under names that start with prefix, and returns the file that lists them.
func writeOverlay(ctx context.Context, prefix string, patches []patch) (string, error) {
	overlay := struct{ Replace map[string]string }{map[string]string{}}
	for i, p := range patches {
		dir, err := exec.CommandContext(ctx, "go", "list", "-f", "{{.Dir}}", path.Dir(p.file)).Output()
		if err != nil {
			return "", fmt.Errorf("find %s: %w", p.file, err)
		}
		source := filepath.Join(strings.TrimSpace(string(dir)), path.Base(p.file))
		current, patched := overlay.Replace[source]
		if !patched {
			current = source
		}
		text, err := os.ReadFile(current)
		if err != nil {
			return "", err
		}
		old := p.pattern()
		if n := len(old.FindAll(text, -1)); n != 1 {
			return "", fmt.Errorf("patch %s: %q occurs %d times, not once", source, p.old, n)
		}
		overlay.Replace[source] = fmt.Sprintf("%s.%d.go", prefix, i)
		if err := os.WriteFile(overlay.Replace[source], old.ReplaceAllLiteral(text, []byte(p.new)), 0o600); err != nil {
			return "", err
		}
	}
	text, _ := json.Marshal(overlay) // only strings
	return prefix + ".json", os.WriteFile(prefix+".json", text, 0o600)
}

// build compiles the simulation's tests with the build tags and the patches.
func build(ctx context.Context, binary, tags string, patches []patch) error {
	overlay, err := writeOverlay(ctx, binary, patches)
	if err != nil {
		return err
	}
	out, err := exec.CommandContext(ctx, "go", "test", "-c", "-vet=off", "-tags", tags, "-overlay", overlay, "-o", binary, "example.org/entente/internal/testkit/sim").CombinedOutput()
	if err != nil {
		return fmt.Errorf("build the simulation: %w\n%s", err, out)
	}
	return nil
}
