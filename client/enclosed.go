package client

import (
	"bufio"
	"io"
	"net/http"

	"example.org/entente/internal/format/answer"
)

// acceptEnclosed has a store say so while its work on a slow list moves on.
var acceptEnclosed = []string{"*/*, " + answer.EnclosedType}

// awaitEnclosed returns the answer that a response encloses, if it is such a one, and counts the empty lines before that as progress.
func awaitEnclosed(outer *http.Response, p *progress) (*http.Response, error) {
	if outer.StatusCode != http.StatusAccepted || outer.Header.Get("Content-Type") != answer.EnclosedType {
		return outer, nil
	}
	body := bufio.NewReader(outer.Body)
	for line, _ := body.Peek(2); string(line) == "\r\n"; line, _ = body.Peek(2) { // ReadResponse meets any failure again
		_, _ = body.Discard(2)
		p.move()
	}
	inner, err := http.ReadResponse(body, nil)
	if err != nil {
		outer.Body.Close()
		return nil, err
	}
	inner.Body = struct {
		io.Reader
		io.Closer
	}{inner.Body, outer.Body}
	return inner, nil
}
