package main

import (
	"cmp"
	"context"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"os/exec"
	"path"
	"slices"
	"strings"
)

// mutationVariable, in the environment, names the mutation that a binary is to run under.
const mutationVariable = "ENTENTE_MUTATION"

// switchesFor returns the patches that put all the mutations into one build. Each function that
// a mutation changes begins with a changed copy of its body, which runs only under that mutation.
func switchesFor(ctx context.Context, all map[string]mutation) (patches []patch, _ error) {
	sources, err := nodeSource(ctx)
	if err != nil {
		return nil, err
	}
	copies := map[patch]string{} // by the file and the text of the function
	for _, name := range slices.Sorted(maps.Keys(all)) {
		p, changed, err := all[name].copyIn(sources)
		if err != nil {
			return nil, fmt.Errorf("mutation %s: %w", name, err)
		}
		copies[p] += fmt.Sprintf("\nif mutationInForce == %q {\n%s\n}", name, changed)
	}
	declared := map[string]bool{}
	for _, p := range slices.SortedFunc(maps.Keys(copies), func(a, b patch) int { return cmp.Compare(a.file+a.old, b.file+b.old) }) {
		patches = append(patches, patch{p.file, p.old, p.old + copies[p] + "\n"})
		if dir := path.Dir(p.file); !declared[dir] {
			declared[dir] = true
			clause := "package " + path.Base(dir) + "\n"
			patches = append(patches, patch{p.file, clause, clause + `import mutationOS "os"` + "\n"},
				patch{p.file, "\n" + p.old, fmt.Sprintf("\nvar mutationInForce = mutationOS.Getenv(%q)\n%s", mutationVariable, p.old)})
		}
	}
	return patches, nil
}

// copyIn returns the head of the function that the mutation changes, and statements that do what it then would.
func (m mutation) copyIn(sources map[string]string) (head patch, changed string, _ error) {
	old := patch{old: m.old}.pattern()
	var found []string
	for file, text := range sources {
		for range old.FindAllStringIndex(text, -1) {
			found = append(found, file)
		}
	}
	if len(found) != 1 {
		return head, "", fmt.Errorf("its text %q must occur once, and is in %v", m.old, found)
	}
	text, positions := sources[found[0]], token.NewFileSet()
	file, err := parser.ParseFile(positions, found[0], text, parser.SkipObjectResolution)
	if err != nil {
		return head, "", err
	}
	between := func(from, to token.Pos) string { return text[from-file.FileStart : to-file.FileStart] }
	for _, declaration := range file.Decls {
		f, ok := declaration.(*ast.FuncDecl)
		if !ok || f.Body == nil || !old.MatchString(between(f.Body.Pos(), f.Body.End())) {
			continue
		}
		call := "func()" + between(f.Type.Params.End(), f.Body.Pos()) + old.ReplaceAllLiteralString(between(f.Body.Pos(), f.Body.End()), m.new) + "()"
		if changed = "return " + call; f.Type.Results == nil {
			changed = call + "\nreturn"
		}
		return patch{file: found[0], old: between(f.Pos(), f.Body.Lbrace+1)}, changed, nil
	}
	return head, "", fmt.Errorf("its text %q is in no function", m.old)
}

// nodeSource returns the text of each of this module's files that a node or a device runs, by import path and name.
func nodeSource(ctx context.Context) (map[string]string, error) {
	const files = `{{if and .Module .Module.Main}}{{range .GoFiles}}{{printf "%s/%s %s/%s\n" $.ImportPath . $.Dir .}}{{end}}{{end}}`
	out, err := exec.CommandContext(ctx, "go", "list", "-deps", "-f", files, "example.org/entente/internal/server/node", "example.org/entente/client").Output()
	if err != nil {
		return nil, fmt.Errorf("list a node's source: %w", err)
	}
	sources := map[string]string{}
	for line := range strings.Lines(string(out)) {
		name, source, _ := strings.Cut(strings.TrimSpace(line), " ")
		text, err := os.ReadFile(source)
		if err != nil {
			return nil, err
		}
		sources[name] = string(text)
	}
	return sources, nil
}
