package fileimport_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"example.org/entente/internal/testkit/lab/labtest"
	"example.org/entente/internal/tool/fileimport"
)

const benchRows = 1_000_000

func benchFile(b *testing.B) string {
	var text strings.Builder
	text.WriteString("id,free beds,updated,lat,lon\n")
	r := rand.New(rand.NewPCG(1, 1))
	for _, id := range r.Perm(benchRows) {
		fmt.Fprintf(&text, "%07d,%d,2026-10-02 %02d:%02d,%.5f,%.5f\n", id, r.IntN(500), r.IntN(24), r.IntN(60), 38+r.Float64(), -77-r.Float64())
	}
	return write(b, "million.csv", text.String())
}

// BenchmarkOpen reads and checks a million rows.
func BenchmarkOpen(b *testing.B) {
	path, o := benchFile(b), fileimport.Options{Mapping: load(b, sheltersMapping)}
	for b.Loop() {
		open(b, path, o).Close()
	}
}

// BenchmarkImport loads a million rows into three stores, and then again. Run it with -benchtime 1x.
func BenchmarkImport(b *testing.B) {
	path, o := benchFile(b), fileimport.Options{Mapping: load(b, sheltersMapping)}
	l := labtest.Start(b, 3, 1, "norvale")
	source := enrol(b, l, "norvale", "clerk")
	for i, name := range []string{"first", "again"} {
		b.Run(name, func(b *testing.B) {
			s, err := open(b, path, o).Send(b.Context(), source)
			if err != nil || s.Reports() != (1-i)*benchRows {
				b.Fatal(s, err)
			}
		})
	}
}
