package upgrade_test

import (
	"bytes"
	"encoding/json"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

const internal = "example.org/entente/internal/"

// A source is one type-checked package of those that a node runs.
type source struct {
	path  string // under internal
	files []*ast.File
	info  *types.Info
}

type listed struct {
	ImportPath, Dir, Export string
	GoFiles                 []string
}

type program struct {
	*testing.T
	set      *token.FileSet
	listed   map[string]listed
	importer types.Importer
	sources  map[string]source
}

func loadProgram(t *testing.T) *program {
	t.Helper()
	out := must(exec.CommandContext(t.Context(), "go", "list", "-export", "-deps", "-json=ImportPath,Dir,Export,GoFiles", internal+"server/node").Output())(t)
	p := &program{T: t, set: token.NewFileSet(), listed: map[string]listed{}, sources: map[string]source{}}
	for all := json.NewDecoder(bytes.NewReader(out)); all.More(); {
		var l listed
		check(t, all.Decode(&l))
		p.listed[l.ImportPath] = l
	}
	p.importer = importer.ForCompiler(p.set, "gc", func(path string) (io.ReadCloser, error) { return os.Open(p.listed[path].Export) })
	for path := range p.listed {
		if path, ours := strings.CutPrefix(path, internal); ours {
			p.read(path, strings.NewReplacer())
		}
	}
	return p
}

// read takes in a package, with some changes to its text.
func (p *program) read(path string, changes *strings.Replacer) {
	l := p.listed[internal+path]
	s := source{path: path, info: &types.Info{
		Types: map[ast.Expr]types.TypeAndValue{}, Defs: map[*ast.Ident]types.Object{}, Uses: map[*ast.Ident]types.Object{}, Instances: map[*ast.Ident]types.Instance{},
	}}
	for _, name := range l.GoFiles {
		text := changes.Replace(string(must(os.ReadFile(filepath.Join(l.Dir, name)))(p.T)))
		s.files = append(s.files, must(parser.ParseFile(p.set, name, text, parser.SkipObjectResolution))(p.T))
	}
	must((&types.Config{Importer: p.importer}).Check(l.ImportPath, p.set, s.files, s.info))(p.T)
	p.sources[path] = s
}
