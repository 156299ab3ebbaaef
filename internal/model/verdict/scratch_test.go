package verdict_test

import (
	"fmt"
	"reflect"
	"testing"
	"unsafe"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

// remembered are the fields of a Judge that are meant to outlast a fact: caches, and tables that are cleared by a list of their used entries.
var remembered = map[string]bool{
	"eras": true, "rules": true, "readings": true, "seen": true, "claimsSeen": true, "scale": true, "later": true, "undisputed": true,
}

// poison overwrites every number and truth value that a value holds, in the spare room of its slices too.
func poison(w *world, v reflect.Value) {
	switch v = reflect.NewAt(v.Type(), unsafe.Pointer(v.UnsafeAddr())).Elem(); {
	case v.CanInt():
		v.SetInt(w.Int64() >> w.IntN(64))
	case v.CanUint():
		v.SetUint(w.Uint64() >> w.IntN(64))
	case v.Kind() == reflect.Bool:
		v.SetBool(w.IntN(2) == 0)
	case v.Kind() == reflect.Slice:
		for i := range v.Cap() {
			poison(w, v.Slice(0, v.Cap()).Index(i))
		}
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			if !remembered[v.Type().Field(i).Name] {
				poison(w, v.Field(i))
			}
		}
	}
}

func TestNothingThatAJudgeKeepsReachesTheNextVerdict(t *testing.T) {
	t.Parallel()
	eachWorld(t, func(w *world, records []record.Record) error {
		if w.seed%8 != 0 {
			return nil // a new judge is dear
		}
		want := decide(new(verdict.Judge), w.policy, records)
		if w.decide(records[len(records)/2:]); w.seed%16 == 0 {
			poison(w, reflect.ValueOf(w.judge()).Elem())
		}
		if got := w.decide(records); !reflect.DeepEqual(got, want) {
			return fmt.Errorf("a used judge gives %+v, and a new one %+v", got, want)
		}
		return nil
	})
}
