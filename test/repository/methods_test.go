package repository

import (
	"go/ast"
	"go/doc"
	"go/parser"
	"go/token"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestNoTypeHasOver150Methods(t *testing.T) {
	out, err := exec.CommandContext(t.Context(), "go", "list", "-f", "{{.Dir}}{{range .GoFiles}}\t{{.}}{{end}}", modulePath+"/...").Output()
	if err != nil {
		t.Fatal(err)
	}
	most := 0
	for line := range strings.Lines(string(out)) {
		names := strings.Split(strings.TrimSpace(line), "\t")
		set := token.NewFileSet()
		var files []*ast.File
		for _, name := range names[1:] {
			file, err := parser.ParseFile(set, filepath.Join(names[0], name), nil, parser.SkipObjectResolution)
			if err != nil {
				t.Fatal(err)
			}
			files = append(files, file)
		}
		p, err := doc.NewFromFiles(set, files, names[0], doc.AllDecls)
		if err != nil {
			t.Fatal(err)
		}
		for _, kind := range p.Types {
			own := 0
			for _, method := range kind.Methods {
				if method.Level == 0 {
					own++
				}
			}
			if most = max(most, own); own > 150 {
				t.Errorf("%s.%s has %d methods", p.Name, kind.Name, own)
			}
		}
	}
	if most == 0 {
		t.Error("no method was found")
	}
}
