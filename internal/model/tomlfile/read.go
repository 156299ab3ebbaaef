package tomlfile

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
)

// Read decodes a text of at most maxBytes, and returns what read makes of its top
// table, or the first mistake as an *Error. file is the kind of file, for messages.
func Read[T any](file string, text []byte, maxBytes int, read func(top Setting) *T) (*T, error) {
	if len(text) > maxBytes {
		return nil, &Error{File: file, Line: lineAt(text, maxBytes), Problem: fmt.Sprintf("the file is longer than %d KiB", maxBytes>>10)}
	}
	text = Plain(text)
	for at := 0; at < len(text); {
		r, size := utf8.DecodeRune(text[at:])
		if r == 0 || r == utf8.RuneError && size == 1 {
			return nil, &Error{File: file, Line: lineAt(text, at), Problem: "the file is not UTF-8 text: save it as plain text with the encoding UTF-8"}
		}
		at += size
	}
	var top map[string]any
	if err := toml.Unmarshal(text, &top); err != nil {
		line := 1
		if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
			line, _ = bad.Position()
		}
		return nil, &Error{File: file, Line: line, Problem: strings.TrimPrefix(err.Error(), "toml: ")}
	}
	r := &reading{file: file, places: locate(text)}
	out := read(Setting{reading: r, name: "the " + file, Value: top})
	if r.err != nil {
		r.err.Missing = r.missing
		return nil, r.err
	}
	return out, nil
}

// Plain returns a text without the byte order mark and line ends that Windows editors add.
func Plain(text []byte) []byte {
	return bytes.ReplaceAll(bytes.TrimPrefix(text, []byte("\uFEFF")), []byte("\r\n"), []byte("\n"))
}
