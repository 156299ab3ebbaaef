package repository

import (
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const answerPackage = modulePath + "/internal/format/answer"

// A fact's clear is derived from its answer.Clearance, in one file. Any other clear in an answer is a copy of that.
func TestOnlyOneFileDecidesWhatIsClear(t *testing.T) {
	t.Parallel()
	const format = "{{.ImportPath}}\t{{.Export}}\t{{.Dir}}{{range .GoFiles}}\t{{.}}{{end}}"
	out, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "-export", "-f", format, modulePath+"/cmd/entente").Output()
	if err != nil {
		t.Fatal(err)
	}
	set, exports, derived := token.NewFileSet(), map[string]string{}, 0
	config := types.Config{Importer: importer.ForCompiler(set, "gc", func(path string) (io.ReadCloser, error) { return os.Open(exports[path]) })}
	for line := range strings.Lines(string(out)) { // each package comes after those that it imports
		fields := strings.Split(strings.TrimSpace(line), "\t")
		path := fields[0]
		if exports[path] = fields[1]; !strings.HasPrefix(path, modulePath) || strings.Contains(path, "/testkit/") {
			continue
		}
		var files []*ast.File
		var writes []fieldWrite
		for _, name := range fields[3:] {
			file, err := parser.ParseFile(set, filepath.Join(fields[2], name), nil, parser.SkipObjectResolution)
			if err != nil {
				t.Fatal(err)
			}
			files, writes = append(files, file), append(writes, writesOfClear(file)...)
		}
		if len(writes) == 0 {
			continue
		}
		info := types.Info{Uses: map[*ast.Ident]types.Object{}}
		if _, err := config.Check(path, set, files, &info); err != nil {
			t.Fatal(err)
		}
		for _, w := range writes {
			field, at := info.Uses[w.field], set.Position(w.field.Pos())
			switch owner := ownerOf(field); {
			case path == answerPackage && filepath.Base(at.Filename) == "clear.go":
				derived++
			case owner == "answer.Summary":
				t.Errorf("%s sets a fact's %s: give it a caveat with Qualify instead", at, w.field.Name)
			case owner == "answer.Caution": // it is the verdict's, before any caveat
			case (strings.HasPrefix(owner, "answer.") || strings.HasPrefix(owner, "apitypes.")) && w.field.Name == "Clear" && !isCopyOfClear(w.value):
				t.Errorf("%s works out the Clear of %s: take it from a Summary or a Clearance instead", at, owner)
			}
		}
	}
	if derived == 0 {
		t.Error("nothing was found that derives clear")
	}
}

type fieldWrite struct {
	field *ast.Ident
	value ast.Expr // nil if it is not one expression
}

// writesOfClear returns the assignments to, literals of and pointers to anything named Clear or Clearance, or a part of that.
func writesOfClear(file *ast.File) (writes []fieldWrite) {
	note := func(target, value ast.Expr) {
		for target != nil {
			name, _ := target.(*ast.Ident)
			if selected, ok := target.(*ast.SelectorExpr); ok {
				name, target = selected.Sel, selected.X
			} else {
				target = nil
			}
			if name != nil && slices.Contains([]string{"Clear", "Clearance"}, name.Name) {
				writes = append(writes, fieldWrite{name, value})
			}
		}
	}
	ast.Inspect(file, func(node ast.Node) bool {
		switch n := node.(type) {
		case *ast.AssignStmt:
			for i, target := range n.Lhs {
				if len(n.Lhs) == len(n.Rhs) {
					note(target, n.Rhs[i])
				} else {
					note(target, nil)
				}
			}
		case *ast.KeyValueExpr:
			note(n.Key, n.Value)
		case *ast.UnaryExpr:
			if n.Op == token.AND {
				note(n.X, nil)
			}
		}
		return true
	})
	return writes
}

// ownerOf names the struct of which an object is a field, such as answer.Summary, or returns "".
func ownerOf(field types.Object) string {
	if field == nil || field.Pkg() == nil {
		return ""
	}
	scope := field.Pkg().Scope()
	for _, name := range scope.Names() {
		kind, named := scope.Lookup(name).(*types.TypeName)
		if !named {
			continue
		}
		if fields, ok := kind.Type().Underlying().(*types.Struct); ok && slices.ContainsFunc(slices.Collect(fields.Fields()), func(f *types.Var) bool { return f == field }) {
			return field.Pkg().Name() + "." + name
		}
	}
	return ""
}

func isCopyOfClear(value ast.Expr) bool {
	if call, ok := value.(*ast.CallExpr); ok {
		value = call.Fun
	}
	selected, ok := value.(*ast.SelectorExpr)
	return ok && selected.Sel.Name == "Clear"
}
