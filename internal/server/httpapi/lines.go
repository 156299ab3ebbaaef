package httpapi

import (
	"bytes"
	"encoding/json"
	"io"
	"runtime"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/column"
	"example.org/entente/internal/format/tabular"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/service/query"
)

// A lineWriter writes runs of records as NDJSON, in order. Encoding is most of
// what an export costs, so it is done a chunk at a time on several cores.
type lineWriter struct {
	w       io.Writer
	runs    [][]record.Record
	records int
	size    int                 // of those runs, in bytes
	pending []chan encodedLines // oldest first
}

type encodedLines struct {
	text []byte
	err  error
}

// add takes a run, which must not change afterwards.
func (l *lineWriter) add(run []record.Record) error {
	const chunkRecords, chunkBytes = 2048, 1 << 20
	for i := range run {
		l.size += column.Size(&run[i])
	}
	if l.runs, l.records = append(l.runs, run), l.records+len(run); l.records < chunkRecords && l.size < chunkBytes {
		return nil
	}
	return l.flush(min(runtime.GOMAXPROCS(0)/2, 8))
}

// flush starts on what has been added, and writes until so many chunks are left.
func (l *lineWriter) flush(left int) error {
	if len(l.runs) > 0 {
		done := make(chan encodedLines, 1)
		go func(runs [][]record.Record, records int) {
			if err := host.Contain(func() error { done <- encodeLines(runs, records); return nil }); err != nil {
				done <- encodedLines{err: err}
			}
		}(l.runs, l.records)
		l.runs, l.records, l.size, l.pending = nil, 0, 0, append(l.pending, done)
	}
	for ; len(l.pending) > left; l.pending = l.pending[1:] {
		lines := <-l.pending[0]
		if lines.err != nil {
			return lines.err
		}
		if _, err := l.w.Write(lines.text); err != nil {
			return err
		}
	}
	return nil
}

func encodeLines(runs [][]record.Record, records int) encodedLines {
	const usualLine = 400
	text := bytes.NewBuffer(make([]byte, 0, usualLine*records))
	lines := json.NewEncoder(text)
	lines.SetEscapeHTML(false)
	var line struct {
		*answer.Observation
		Check string `json:"row_check"` // by which an import tells an edited line
	}
	encode := func(o *answer.Observation) error {
		value := record.Value{Kind: record.Withdrawn}
		if o.Value != nil {
			value = *o.Value
		}
		line.Observation, line.Check = o, tabular.Check(o.Thing, o.Attribute, value)
		return lines.Encode(&line)
	}
	for _, run := range runs {
		if err := query.EachObservation(run, encode); err != nil {
			return encodedLines{err: err}
		}
	}
	return encodedLines{text: text.Bytes()}
}
