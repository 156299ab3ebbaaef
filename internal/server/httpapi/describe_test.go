package httpapi

import (
	"bytes"
	"errors"
	"math/rand"
	"reflect"
	"testing"
	"testing/quick"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
)

// fill sets about half of all that v holds, to text and numbers of every sort.
func fill(v reflect.Value, r *rand.Rand) {
	switch p := v.Addr().Interface().(type) {
	case *time.Time:
		*p = time.UnixMicro(r.Int63n(1 << 52)).UTC()
		return
	case *geometry.Shape:
		*p = geometry.PlaceOf([]string{"", `{"type":"LineString","coordinates":[[1,2],[3,4.5]]}`}[r.Intn(2)]).Shape
		return
	case *record.Value:
		*p = []record.Value{record.TextValue("open"), record.TextValue("<\"é\x00\xff\u2028"), record.NumberValue(-15, -1), {Kind: record.Withdrawn}}[r.Intn(4)]
		return
	}
	switch {
	case v.Kind() == reflect.Struct:
		for _, field := range v.Fields() {
			fill(field, r)
		}
	case r.Intn(3) == 0:
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), r)
	case v.Kind() == reflect.Slice && v.Type().Elem().Kind() == reflect.Uint8:
		v.SetBytes([]byte(`{"a":["<",1]}`))
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		fill(v.Index(0), r)
	case v.Kind() == reflect.Map:
		v.Set(reflect.MakeMap(v.Type()))
		for _, key := range []string{"b", "a"} {
			element := reflect.New(v.Type().Elem()).Elem()
			fill(element, r)
			v.SetMapIndex(reflect.ValueOf(key), element)
		}
	default:
		random, _ := quick.Value(v.Type(), r)
		v.Set(random)
	}
}

func TestTheQuickEncoderWritesWhatTheUsualOneDoes(t *testing.T) {
	r := rand.New(rand.NewSource(1))
	for range 200 {
		for _, kind := range []reflect.Type{reflect.TypeFor[answer.Fact](), reflect.TypeFor[answer.Thing]()} {
			v := reflect.New(kind).Elem()
			fill(v, r)
			var got, want bytes.Buffer
			if err := huma.DefaultJSONFormat.Marshal(&want, v.Interface()); err != nil {
				t.Fatal(err)
			}
			if err := writeJSON(&got, v.Interface()); err != nil || got.String() != want.String() {
				t.Fatalf("%v\n got %s\nwant %s", err, &got, &want)
			}
		}
	}
}

// Each input has a few random fields, so that most are plain reports, and a field that those leave out is missed.
func TestInputsAreSpeltAsTheUsualEncoderDoes(t *testing.T) {
	r := rand.New(rand.NewSource(1))
	fields, plain := reflect.VisibleFields(reflect.TypeFor[answer.Input]()), 0
	for range 2000 {
		in := answer.Input{Provenance: answer.Provenance{ID: record.ID{1}}, Value: new(record.TextValue("<open>"))}
		for range r.Intn(4) {
			fill(reflect.ValueOf(&in).Elem().FieldByIndex(fields[r.Intn(len(fields))].Index), r)
		}
		if isPlainReport(&in) {
			plain++
		}
		var got, want bytes.Buffer
		fact := answer.Fact{Verdict: answer.Verdict{Inputs: []answer.Input{in, in}[:r.Intn(3)]}}
		if err := errors.Join(huma.DefaultJSONFormat.Marshal(&want, fact), writeJSON(&got, fact)); err != nil || got.String() != want.String() {
			t.Fatalf("%v\n got %s\nwant %s", err, &got, &want)
		}
	}
	if plain < 500 {
		t.Errorf("only %d were plain reports", plain)
	}
}
