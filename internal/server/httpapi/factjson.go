package httpapi

import (
	"bytes"
	"encoding/hex"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	fast "github.com/segmentio/encoding/json"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
)

// A fact's inputs are most of what a store writes, and nearly all are plain reports. Those are spelt out here, without reflection.

var factBuffers = sync.Pool{New: func() any { return new([]byte) }}

// writeFact writes what the quick encoder would, and states its length, so that it is sent and read in one piece.
func writeFact(w io.Writer, f answer.Fact) error {
	const before, hole, after = `,"inputs":`, "null", `,"inputs_digest":`
	inputs := f.Inputs
	f.Inputs = nil
	frame, err := fast.Append(make([]byte, 0, 2<<10), &f, fast.SortMapKeys)
	if err != nil {
		return err
	}
	at := bytes.LastIndex(frame, []byte(before+hole+after)) + len(before) // no raw JSON follows it
	buffer := factBuffers.Get().(*[]byte)
	b, err := appendInputs(append((*buffer)[:0], frame[:at]...), inputs)
	if err != nil {
		return err
	}
	b = append(append(b, frame[at+len(hole):]...), '\n')
	if response, ok := w.(http.ResponseWriter); ok && len(b) <= answerChunk { // a longer one may yet be refused
		response.Header().Set("Content-Length", strconv.Itoa(len(b)))
	}
	if _, _ = w.Write(b); cap(b) <= 4*answerChunk { // it fails only if the client has gone
		*buffer = b
		factBuffers.Put(buffer)
	}
	return nil
}

func appendInputs(b []byte, inputs []answer.Input) (_ []byte, err error) {
	if inputs == nil {
		return append(b, "null"...), nil
	}
	b = append(b, '[')
	var days calendar
	for i := 0; i < len(inputs) && err == nil; i++ {
		if i > 0 {
			b = append(b, ',')
		}
		if in := &inputs[i]; isPlainReport(in) {
			b, err = appendPlainReport(b, in, &days)
		} else {
			b, err = fast.Append(b, in, fast.SortMapKeys)
		}
	}
	return append(b, ']'), err
}

func isPlainReport(in *answer.Input) bool {
	return in.ID != record.ID{} && in.Value != nil && in.Witness == "" && in.Until == nil && !in.Doubt && !in.Withdrawn && !in.HomeOnly &&
		in.Repeats == nil && in.Cites == nil && in.Ruling == nil && in.Flags == nil && !in.FromSummary
}

func appendPlainReport(b []byte, in *answer.Input, days *calendar) ([]byte, error) {
	text := func(name, s string) { b = fast.AppendEscape(append(b, name...), s, 0) }
	label := func(name string, t *time.Time) {
		if b = append(b, name...); t == nil {
			b = append(b, "null"...)
		} else {
			b = append(days.appendTime(append(b, '"'), t), '"')
		}
	}
	text(`{"thing":`, in.Thing)
	b = hex.AppendEncode(append(b, `,"id":"`...), in.ID[:])
	text(`","network":`, in.Network)
	text(`,"authority":`, in.Authority)
	text(`,"source":`, in.Source)
	text(`,"level":`, in.Level)
	text(`,"boot":`, in.Boot)
	b = strconv.AppendUint(append(b, `,"seq":`...), in.Seq, 10)
	if in.ObservedAt != nil {
		label(`,"observed_at":`, in.ObservedAt)
	}
	label(`,"earliest":`, in.Earliest)
	label(`,"latest":`, in.Latest)
	text(`,"era":`, in.Era)
	if in.Confidence != 0 {
		b = strconv.AppendUint(append(b, `,"confidence":`...), uint64(in.Confidence), 10)
	}
	if in.Bulletin != "" {
		text(`,"bulletin":`, in.Bulletin)
	}
	value, err := in.Value.MarshalJSON()
	b = append(append(b, `,"value":`...), value...)
	if in.Hazard {
		b = append(b, `,"hazard":true`...)
	}
	text(`,"class":`, in.Class)
	b = strconv.AppendInt(append(b, `,"weight":`...), in.Weight, 10)
	text(`,"role":`, in.Role)
	if in.Aligned != nil {
		label(`,"aligned":{"earliest":`, in.Aligned.Earliest)
		label(`,"latest":`, in.Aligned.Latest)
		b = append(b, '}')
	}
	return append(b, '}'), err
}

// A calendar remembers how the last day was spelt, since a fact's times are of few days.
type calendar struct {
	midnight int64 // in Unix seconds
	date     []byte
}

// appendTime spells a time as time.RFC3339Nano does.
func (c *calendar) appendTime(b []byte, t *time.Time) []byte {
	const day = 24 * 60 * 60
	seconds := t.Unix()
	if t.Location() != time.UTC || seconds < 0 {
		return t.AppendFormat(b, time.RFC3339Nano)
	}
	if midnight := seconds - seconds%day; c.date == nil || midnight != c.midnight {
		c.midnight, c.date = midnight, t.AppendFormat(c.date[:0], "2006-01-02T")
	}
	s := int(seconds % day)
	digit := func(n int) byte { return '0' + byte(n) }
	b = append(append(b, c.date...), digit(s/36000), digit(s/3600%10), ':', digit(s/600%6), digit(s/60%10), ':', digit(s/10%6), digit(s%10))
	if nanos := t.Nanosecond(); nanos > 0 {
		for b = append(b, '.'); nanos > 0; nanos = nanos % 1e8 * 10 {
			b = append(b, digit(nanos/1e8))
		}
	}
	return append(b, 'Z')
}
