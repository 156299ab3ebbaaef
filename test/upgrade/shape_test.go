package upgrade_test

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/constant"
	"go/types"
	"reflect"
	"regexp"
	"slices"
	"strings"
)

// shapes are those of all that nodes send and store, by name: "call store/append", "type logstore.state" or "const logstore.StateFormat".
type shapes map[string]string

// A finder follows values back from the encoders, through the functions and generic types that pass them on.
type finder struct {
	found    shapes
	encoders map[string]int  // functions, and which argument each encodes or decodes
	carriers map[string]bool // generic types and functions that do so with their type arguments
}

var (
	// The picture's files are private to a store, which rebuilds them.
	private = regexp.MustCompile(`^storage/(picture|run)$`)
	// Elsewhere JSON is of the public API, or a partner's file.
	storesJSON = regexp.MustCompile(`^(cluster|service|store|platform/trust)`)
	// These constants stand for the formats that are written by hand.
	numbersFormat = regexp.MustCompile(`^format$|(Format|Version|Protocol)$`)
)

func (p *program) shapes() shapes {
	f := finder{found: shapes{}, carriers: map[string]bool{}, encoders: map[string]int{
		"base/wire.Marshal": 0, "base/wire.MustMarshal": 0, "base/wire.MustAppend": 1, "base/wire.Unmarshal": 1, "base/wire.UnmarshalFirst": 1,
		"encoding/json.Unmarshal": 1, "platform/trust.Document": 1,
	}}
	for known := -1; known != len(f.encoders)+len(f.carriers); {
		known = len(f.encoders) + len(f.carriers)
		for _, s := range p.sources {
			for _, file := range s.files {
				for _, decl := range file.Decls {
					within, _ := decl.(*ast.FuncDecl)
					ast.Inspect(decl, func(n ast.Node) bool { place{&f, s, within}.visit(n); return true })
				}
			}
		}
	}
	return f.found
}

// A place is a declaration in which a finder looks.
type place struct {
	*finder
	source
	within *ast.FuncDecl // or nil
}

// nameOf leaves out a method's receiver, so that an interface's method is one with those that implement it.
func nameOf(o types.Object) string {
	if o == nil || o.Pkg() == nil {
		return ""
	}
	return strings.TrimPrefix(o.Pkg().Path(), internal) + "." + o.Name()
}

func (at place) visit(n ast.Node) {
	switch n := n.(type) {
	case *ast.Ident:
		if c, is := at.info.Defs[n].(*types.Const); is {
			at.constant(c)
		} else if instance, is := at.info.Instances[n]; is && at.carries(at.info.Uses[n]) {
			for t := range instance.TypeArgs.Types() {
				at.add(t)
			}
		}
	case *ast.CompositeLit:
		if named, is := at.info.TypeOf(n).(*types.Named); is && nameOf(named.Obj()) == "store.Query" {
			for _, e := range n.Elts {
				if pair, is := e.(*ast.KeyValueExpr); is && types.ExprString(pair.Key) == "Name" {
					at.call("query/", at.info.Types[pair.Value].Value, named)
				}
			}
		}
	case *ast.CallExpr:
		at.encoded(n)
	}
}

func isCall(o types.Object) bool {
	return nameOf(o) == "platform/rpc.Method" || nameOf(o) == "platform/rpc.Stream"
}

func (at place) carries(o types.Object) bool {
	return isCall(o) || at.carriers[nameOf(o)] || nameOf(o) == "cluster/metadata.fresh"
}

func (at place) constant(c *types.Const) {
	if named, is := c.Type().(*types.Named); is && isCall(named.Obj()) {
		at.call("", c.Val(), named)
	} else if c.Parent() == c.Pkg().Scope() && numbersFormat.MatchString(c.Name()) && !private.MatchString(at.path) {
		at.found["const "+nameOf(c)] = c.Val().String()
	}
}

func (at place) call(prefix string, name constant.Value, of *types.Named) {
	if name == nil {
		return // its types are found as any others
	}
	var parts []string
	for t := range of.TypeArgs().Types() {
		parts = append(parts, at.describe(t, nil))
	}
	at.found["call "+prefix+constant.StringVal(name)] = strings.Join(parts, " -> ")
}

func (at place) encoded(call *ast.CallExpr) {
	callee := call.Fun
	if selector, is := callee.(*ast.SelectorExpr); is {
		callee = selector.Sel
	}
	id, _ := callee.(*ast.Ident)
	name := nameOf(at.info.Uses[id])
	which, encodes := at.encoders[name]
	if !encodes || which >= len(call.Args) || name == "encoding/json.Unmarshal" && !storesJSON.MatchString(at.path) || private.MatchString(at.path) {
		return
	}
	arg := call.Args[which]
	if list, is := arg.(*ast.CompositeLit); is && types.ExprString(list.Type) == "[]any" {
		for _, e := range list.Elts {
			at.add(at.info.TypeOf(e))
		}
	}
	at.add(at.info.TypeOf(arg))
	if id, is := arg.(*ast.Ident); is && at.within != nil && types.IsInterface(at.info.TypeOf(arg)) {
		outer := at.info.Defs[at.within.Name].(*types.Func)
		for i := range outer.Signature().Params().Len() {
			if outer.Signature().Params().At(i) == at.info.Uses[id] {
				at.encoders[nameOf(outer)] = i
			}
		}
	}
}

func (at place) add(t types.Type) {
	if pointer, is := t.(*types.Pointer); is {
		t = pointer.Elem()
	}
	if shape := at.describe(t, nil); strings.Contains(shape, "{") {
		at.found["type "+types.TypeString(t, func(p *types.Package) string { return strings.TrimPrefix(p.Path(), internal) })] = shape
	}
}

// describe spells out a type as an encoder sees it, with no name of Go's but those of fields.
func (at place) describe(t types.Type, inside []types.Type) string {
	switch t := types.Unalias(t).(type) {
	case *types.TypeParam:
		at.noteCarrier()
		return "T"
	case *types.Named:
		if !strings.HasPrefix(cmp.Or(t.Obj().Pkg(), types.Unsafe).Path(), internal) {
			return t.String()
		} else if slices.ContainsFunc(inside, func(outer types.Type) bool { return types.Identical(outer, t) }) {
			return "itself"
		}
		return at.describe(t.Underlying(), append(slices.Clip(inside), t))
	case *types.Pointer:
		return "*" + at.describe(t.Elem(), inside)
	case *types.Slice:
		return "[]" + at.describe(t.Elem(), inside)
	case *types.Array:
		return fmt.Sprintf("[%d]%s", t.Len(), at.describe(t.Elem(), inside))
	case *types.Map:
		return fmt.Sprintf("map[%s]%s", at.describe(t.Key(), inside), at.describe(t.Elem(), inside))
	case *types.Struct:
		return at.describeFields(t, inside)
	case *types.Basic:
		return types.Typ[t.Kind()].Name() // a byte is a uint8
	}
	return "any"
}

func (at place) describeFields(t *types.Struct, inside []types.Type) string {
	var fields []string
	inOrder := false
	for i := range t.NumFields() {
		field, tags := t.Field(i), reflect.StructTag(t.Tag(i))
		tag := cmp.Or(tags.Get("cbor"), tags.Get("json"))
		name, options, _ := strings.Cut(tag, ",")
		if inOrder = inOrder || options == "toarray"; tag == "-" || !field.Exported() && !field.Embedded() {
			continue
		}
		if name == "" && !field.Embedded() {
			name = field.Name()
		}
		fields = append(fields, name+" "+at.describe(field.Type(), inside))
	}
	if inOrder {
		return "array{" + strings.Join(fields, "; ") + "}"
	}
	return "{" + strings.Join(slices.Sorted(slices.Values(fields)), "; ") + "}"
}

// noteCarrier notes that the function in hand, or the type whose method it is, encodes a type argument.
func (at place) noteCarrier() {
	if at.within == nil {
		return
	}
	f := at.info.Defs[at.within.Name].(*types.Func)
	owner := types.Object(f)
	if receiver := f.Signature().Recv(); receiver != nil {
		t := receiver.Type()
		if pointer, is := t.(*types.Pointer); is {
			t = pointer.Elem()
		}
		owner = types.Unalias(t).(*types.Named).Obj()
	}
	at.carriers[nameOf(owner)] = true
}
