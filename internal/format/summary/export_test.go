package summary

import (
	"math"
	"reflect"
)

// AddColumns adds up the bytes that each column of a body takes.
func (r *Rows) AddColumns(bytes map[string]float64) {
	reader, last := r.Read(), 0.0
	b := &reader.body
	b.meter = func(column string) {
		at := float64(len(r.data)-b.Left()) - math.Log2(float64(reflect.ValueOf(b.Coder).FieldByName("width").Uint()))/8
		bytes[column], last = bytes[column]+at-last, at
	}
	for t := reader.Next(); t != nil; {
		t = reader.Next()
	}
}
