package fieldagent

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"example.org/entente/internal/format/intake"
)

// An Ack says what became of one line: it is on the disk, or it has an Error.
type Ack struct {
	Line int    `json:"line"`
	Key  string `json:"key,omitempty"`
	Accepted
	Error string `json:"error,omitempty"`
}

// groupSize bounds the messages that share one sync.
const groupSize = 1000

// gather waits for one item and takes those that are ready behind it. It returns
// none once the channel is closed or ctx has ended.
func gather[T any](ctx context.Context, items <-chan T) (group []T) {
	select {
	case first, ok := <-items:
		if !ok {
			return nil
		}
		group = append(group, first)
	case <-ctx.Done():
		return nil
	}
	for len(items) > 0 && len(group) < groupSize {
		group = append(group, <-items)
	}
	return group
}

type line struct {
	Ack
	message Message
	timing
}

// ReadLines accepts one observation in JSON from each line of r, until r or ctx
// ends. It calls ack for each line that is not blank, in order, once the line is safe.
func (a *Agent) ReadLines(ctx context.Context, r io.Reader, ack func(Ack) error) error {
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	in, err := a.watch(ctx, r, &watching)
	if err != nil {
		return err
	}
	lines, ended := make(chan line, groupSize), make(chan error, 1)
	go func() {
		defer close(lines)
		ended <- a.scan(ctx, in, lines)
	}()
	for group := gather(ctx, lines); group != nil; group = gather(ctx, lines) {
		var messages []Message
		var times []timing
		for _, l := range group {
			if l.Error == "" {
				messages, times = append(messages, l.message), append(times, l.timing)
			}
		}
		accepted, err := a.acceptAll(messages, times)
		if err != nil {
			return fmt.Errorf("accept line %d: %w", group[0].Line, err)
		}
		for _, l := range group {
			if l.Error == "" {
				l.Accepted, accepted = accepted[0], accepted[1:]
			}
			if err := ack(l.Ack); err != nil {
				return err
			}
		}
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return <-ended
}

func (a *Agent) scan(ctx context.Context, r *input, lines chan<- line) error {
	in := bufio.NewReader(r)
	for n := 1; ; n++ {
		text, err := readLine(in)
		if err != nil && !errors.Is(err, io.EOF) {
			return fmt.Errorf("read line %d: %w", n, err)
		}
		if len(bytes.TrimSpace(text)) > 0 {
			l := line{Ack: Ack{Line: n}, timing: timing{r.written, a.outbox.uptime().Elapsed}}
			var bad error
			if l.message.Observation, l.Key, bad = intake.ReadMessage(text); bad != nil {
				l.Error = bad.Error()
			}
			l.message.Key = l.Key
			select {
			case lines <- l:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		if err != nil {
			return nil //nolint:nilerr // the end of the input
		}
	}
}

// readLine keeps just enough of an endless line for it to be refused as too long.
func readLine(in *bufio.Reader) (text []byte, err error) {
	for {
		part, err := in.ReadSlice('\n')
		if len(text) <= intake.MaxRow {
			text = append(text, part...)
		}
		if !errors.Is(err, bufio.ErrBufferFull) {
			return text, err
		}
	}
}
