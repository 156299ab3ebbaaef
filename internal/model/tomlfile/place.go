package tomlfile

import (
	"bytes"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2/unstable"
)

// places says where in a text each setting stands. The TOML decoder reports
// positions only for its own errors, and a wrong choice is not one of them.
type places struct {
	text   []byte
	ranges map[string]unstable.Range // by path
}

const (
	pathSeparator = "\x00"
	// maxPath is far longer than the path of any setting. It keeps a text with
	// enormous keys or nesting from costing the square of its length.
	maxPath = 128
)

func childPath(path, key string) string {
	if len(path) > maxPath {
		return path
	}
	return path + pathSeparator + key[:min(len(key), maxPath)]
}

// locate indexes a text that is known to be valid TOML.
func locate(text []byte) places {
	p := places{text, map[string]unstable.Range{}}
	entries := map[string]int{} // how many each [[list]] has so far
	var parser unstable.Parser
	parser.Reset(text)
	for table := ""; parser.NextExpression(); {
		node := parser.Expression()
		if node.Kind == unstable.KeyValue {
			p.add(table, node)
			continue
		}
		table = ""
		for key := node.Key(); key.Next(); {
			table = childPath(table, string(key.Node().Data))
			p.note(table, key.Node())
			if key.IsLast() && node.Kind == unstable.ArrayTable {
				entries[table]++
			}
			if n := entries[table]; n > 0 {
				table = childPath(table, strconv.Itoa(n-1))
				p.note(table, key.Node())
			}
		}
	}
	return p
}

func (p places) note(path string, node *unstable.Node) {
	if _, ok := p.ranges[path]; !ok && node.Raw.Length > 0 {
		p.ranges[path] = node.Raw
	}
}

func (p places) add(path string, node *unstable.Node) {
	switch node.Kind {
	case unstable.KeyValue:
		var last *unstable.Node
		for key := node.Key(); key.Next(); {
			if last != nil {
				p.note(path, last)
			}
			last = key.Node()
			path = childPath(path, string(last.Data))
		}
		p.add(path, node.Value())
		p.note(path, last)
	case unstable.Array:
		for i, it := 0, node.Children(); it.Next(); i++ {
			p.add(childPath(path, strconv.Itoa(i)), it.Node())
		}
	case unstable.InlineTable:
		p.note(path, node)
		for it := node.Children(); it.Next(); {
			p.add(path, it.Node())
		}
	default:
		p.note(path, node)
	}
}

// line returns the line of a setting, or of the nearest table around it.
func (p places) line(path string) int {
	for ; path != ""; path = path[:strings.LastIndex(path, pathSeparator)] {
		if r, ok := p.ranges[path]; ok {
			return lineAt(p.text, int(r.Offset))
		}
	}
	return 1
}

func lineAt(text []byte, offset int) int { return 1 + bytes.Count(text[:offset], []byte("\n")) }

// Replace returns a valid text with another value for a top-level setting.
func Replace(text []byte, key, value string) []byte {
	r := locate(text).ranges[childPath("", key)]
	return bytes.Join([][]byte{text[:r.Offset], text[r.Offset+r.Length:]}, []byte(value))
}
