package intake

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"reflect"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"example.org/entente/internal/model/record"
)

var (
	// A misspelt "home_only" must not send a report abroad, so unknown fields are refused.
	strict = json.RejectUnknownMembers(true)
	// What is wrong inside one observation is for that observation's result to say.
	envelope = json.JoinOptions(strict, jsontext.AllowInvalidUTF8(true), jsontext.AllowDuplicateNames(true))
	// Tools on Windows start UTF-8 with this mark, which RFC 8259 lets a parser skip.
	byteOrderMark = []byte("\xef\xbb\xbf")
)

// ReadJSON opens a batch in JSON. The Reader keeps body.
func ReadJSON(body []byte) (*Reader, error) {
	body = bytes.TrimPrefix(body, byteOrderMark)
	in := struct {
		Header
		Boot         jsontext.Value `json:"boot"`
		SentAt       clockText      `json:"sent_at"`
		TimeTokenAt  clockText      `json:"time_token_at"`
		Observations rawRows        `json:"observations"`
	}{Observations: rawRows{body: body}}
	if err := json.Unmarshal(body, &in, envelope); errors.Is(err, ErrTooManyRows) {
		return nil, ErrTooManyRows
	} else if err != nil {
		return nil, explain("", err)
	}
	// The envelope's options would mend broken UTF-8, and a boot is kept byte for byte.
	if in.Boot != nil {
		if err := json.Unmarshal(in.Boot, &in.Header.Boot); err != nil {
			return nil, explain("boot", err)
		}
	}
	in.Header.SentAt, in.Header.TimeTokenAt = time.Time(in.SentAt), time.Time(in.TimeTokenAt)
	rows := in.Observations.rows
	if rows == nil {
		return nil, bad("observations", "is required")
	}
	var row jsonRow
	return &Reader{Header: in.Header, Count: len(rows), Rewind: func() { rows = in.Observations.rows }, Next: func(o *Observation) error {
		raw := rows[0]
		rows = rows[1:]
		err := row.read(raw, &row, o)
		if err == nil && row.Seq == nil {
			err = bad("seq", "is required")
		}
		return err
	}}, nil
}

// ReadMessage reads and checks one observation in JSON, for a device to number. In
// place of a seq it may have a key, by which the device knows it if it comes again.
func ReadMessage(raw []byte) (o Observation, key string, err error) {
	var m struct {
		jsonRow
		Key string `json:"key"`
	}
	if err = m.read(bytes.TrimPrefix(raw, byteOrderMark), &m, &o); err == nil && m.Seq != nil {
		err = bad("seq", "must be left out, because the device numbers its reports; use key to mark a report")
	}
	if err == nil && (m.Follows != nil || m.Unanswered != nil) {
		err = bad("follows", "must be left out, because the device numbers its reports")
	}
	return o, m.Key, cmp.Or(err, checkText("key", m.Key, MaxName), o.Check())
}

// rawRows finds where each observation lies in body, without reading any.
type rawRows struct {
	body []byte
	rows [][]byte
}

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (r *rawRows) UnmarshalJSONFrom(d *jsontext.Decoder) error {
	if open, err := d.ReadToken(); err != nil {
		return err
	} else if open.Kind() != '[' || r.rows != nil {
		return errors.New("must be one list")
	}
	r.rows = [][]byte{}
	for d.PeekKind() != ']' {
		row, err := d.ReadValue()
		if err != nil {
			return err
		}
		if len(r.rows) == MaxRows {
			return ErrTooManyRows
		}
		end := int(d.InputOffset())
		r.rows = append(r.rows, r.body[end-len(row):end])
	}
	_, err := d.ReadToken()
	return err
}

// A jsonRow hides the fields whose absence differs from their zero.
type jsonRow struct {
	Observation
	Seq        *uint64        `json:"seq"`
	Value      jsontext.Value `json:"value"`
	Confidence jsontext.Value `json:"confidence"`
	ObservedAt clockText      `json:"observed_at"`
}

// MaxRow bounds one observation in JSON. It leaves room for every field at its limit, indented.
const MaxRow = 8 << 20

// read decodes raw into outer, which is r or embeds it, and then fills in o.
func (r *jsonRow) read(raw []byte, outer any, o *Observation) error {
	if len(raw) > MaxRow {
		return tooLong("observation", len(raw), MaxRow)
	}
	*r = jsonRow{Value: r.Value[:0]}
	if err := json.Unmarshal(raw, outer, strict); err != nil {
		mended := mendNote(raw)
		if mended == nil {
			return explain("", err)
		}
		err = r.read(mended, outer, o)
		o.cutNote = true
		return err
	}
	*o = r.Observation
	if o.ObservedAt = time.Time(r.ObservedAt); r.Seq != nil {
		o.Seq = *r.Seq
	}
	if err := o.readConfidence(r.Confidence); err != nil {
		return err
	} else if len(o.Unanswered) > MaxOwn {
		return bad("unanswered", "may name at most %d reports", MaxOwn)
	}
	switch r.Value.Kind() {
	case 0, 'n':
		if !o.Withdrawn {
			return errValue
		}
	case '"':
		var buf [64]byte
		text, _ := jsontext.AppendUnquote(buf[:0], r.Value) // Unmarshal has checked it
		o.Value = record.TextValue(string(text))
	default:
		if err := o.Value.UnmarshalJSON(r.Value); err != nil {
			return bad("value", "%v", err)
		}
	}
	return nil
}

// mendNote returns a row in which each broken character of the note is replaced, or nil if it has
// none. A phone that shortens a note can cut an emoji in two, which is no reason to lose a closure.
func mendNote(raw []byte) []byte {
	var row struct {
		Note jsontext.Value `json:"note"`
	}
	if json.Unmarshal(raw, &row, jsontext.AllowInvalidUTF8(true)) != nil || row.Note.Kind() != '"' || row.Note.IsValid() {
		return nil
	}
	// Only the note may be mended, and another field may hold the same bytes.
	if bytes.Count(raw, row.Note) != 1 {
		return nil
	}
	text, _ := jsontext.AppendUnquote(nil, row.Note) // it fails for just what it has replaced
	mended, _ := jsontext.AppendQuote(nil, text)
	return bytes.Replace(raw, row.Note, mended, 1)
}

// readConfidence reads a percentage, or a fraction that is written as one.
func (o *Observation) readConfidence(raw jsontext.Value) error {
	if kind := raw.Kind(); kind == 0 || kind == 'n' {
		return nil
	}
	percent, err := strconv.ParseFloat(string(raw), 64)
	if err != nil || percent <= 0 || percent > 100 {
		return errConfidence
	}
	if o.share = percent <= 1 && string(raw) != "1"; o.share {
		percent *= 100
	}
	o.Confidence = max(1, int(math.Round(percent)))
	return nil
}

// explain rewords a decoder's error in the terms of the API, without Go's types.
func explain(within string, err error) error {
	if e, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return bad(fieldAt(within, e.JSONPointer), "malformed at byte %d: %v", e.ByteOffset, e.Err)
	}
	e, ok := errors.AsType[*json.SemanticError](err)
	if !ok {
		return bad(fieldAt(within, ""), "%v", err)
	}
	if errors.Is(e.Err, json.ErrUnknownName) {
		return bad(fieldAt(within, e.JSONPointer), "is not a known field")
	}
	return bad(fieldAt(within, e.JSONPointer), "must be %s", spell(e.GoType))
}

func spell(t reflect.Type) string {
	switch t {
	case nil:
		return "of another type"
	case reflect.TypeFor[time.Time](), reflect.TypeFor[clockText]():
		return "an RFC 3339 time, such as 2027-01-02T03:10:07Z"
	case reflect.TypeFor[record.ID]():
		return "an observation's id, of 32 hexadecimal digits"
	case reflect.TypeFor[rawRows]():
		return "one list"
	}
	switch t.Kind() {
	case reflect.Pointer:
		return spell(t.Elem())
	case reflect.String:
		return "a string"
	case reflect.Bool:
		return "true or false"
	case reflect.Int, reflect.Uint64:
		return "a whole number, not below 0"
	case reflect.Float64:
		return "a number"
	case reflect.Slice:
		return "a list"
	default:
		return "an object"
	}
}

// Decode reads a request other than a batch, as strictly. Its error is a *FieldError.
func Decode(body []byte, into any) error {
	if err := checkItems(body); err != nil {
		return err
	}
	if err := json.Unmarshal(body, into, strict); err != nil {
		return explain("", err)
	}
	return nil
}

// An empty item takes three bytes to send and hundreds to hold. No route takes nearly as many as these.
const mostInList, mostInRequest = 100_000, 500_000

// checkItems refuses a request that has too many items to decode. It leaves malformed JSON to the decoder.
func checkItems(body []byte) error {
	if len(body) < 2*mostInList {
		return nil
	}
	d := jsontext.NewDecoder(bytes.NewBuffer(body), envelope)
	for range mostInRequest {
		if _, err := d.ReadToken(); err != nil {
			return nil //nolint:nilerr // see above
		}
		if _, items := d.StackIndex(d.StackDepth()); items > mostInList {
			return bad(fieldAt("", d.StackPointer().Parent()), "has too many items; send fewer at a time")
		}
	}
	return bad("JSON", "has too many items; send fewer at a time")
}

func fieldAt(within string, p jsontext.Pointer) string {
	return fmt.Sprintf("%.80s", cmp.Or(strings.Trim(within+strings.ReplaceAll(string(p), "/", "."), "."), "JSON"))
}
