package table

import (
	"archive/zip"
	"bytes"
	"compress/flate"
	"errors"
	"hash/crc32"
	"io"
	"runtime"
	"strings"
	"testing"

	"github.com/xuri/excelize/v2"
)

const sheetPart = "xl/worksheets/sheet1.xml"

// alteredWorkbook has a text of one part replaced. Its directory has the part's old length and checksum, unless it is told.
func alteredWorkbook(t *testing.T, part, old, with string, told bool) []byte {
	t.Helper()
	book := excelize.NewFile()
	err := errors.Join(book.SetSheetRow("Sheet1", "A1", &[]any{"id", "depth"}), book.SetSheetRow("Sheet1", "A2", &[]any{"ford-7", 95}), book.Write(io.Discard))
	var zipped bytes.Buffer
	archive := zip.NewWriter(&zipped)
	for name, stored := range book.Pkg.Range {
		listed := stored.([]byte)
		content := listed
		if name == part {
			if content = bytes.Replace(content, []byte(old), []byte(with), 1); told {
				listed = content
			}
		}
		var packed bytes.Buffer
		packer, _ := flate.NewWriter(&packed, flate.BestSpeed) // the level is valid
		_, bad := packer.Write(content)
		err = errors.Join(err, bad, packer.Close())
		w, bad := archive.CreateRaw(&zip.FileHeader{
			Name: name.(string), Method: zip.Deflate,
			CRC32: crc32.ChecksumIEEE(listed), UncompressedSize64: uint64(len(listed)), CompressedSize64: uint64(packed.Len()),
		})
		if bad == nil {
			_, bad = packed.WriteTo(w)
		}
		err = errors.Join(err, bad)
	}
	if err = errors.Join(err, archive.Close()); err != nil {
		t.Fatal(err)
	}
	return zipped.Bytes()
}

func TestADamagedOrOversizeWorkbookIsRefusedCheaply(t *testing.T) {
	padding := strings.Repeat(" ", maxUnzipped) + "<sheetData>"
	for name, c := range map[string]struct {
		zipped []byte
		want   string
	}{
		"whole":                 {alteredWorkbook(t, sheetPart, ">95<", ">96<", true), "ford-7 96"},
		"a bit of a number":     {alteredWorkbook(t, sheetPart, ">95<", ">15<", false), "is damaged"},
		"a bit of a text":       {alteredWorkbook(t, "xl/sharedStrings.xml", "ford-7", "ford-6", false), "is damaged"},
		"too large":             {alteredWorkbook(t, sheetPart, "<sheetData>", padding, true), "up to 64 MiB"},
		"larger than it admits": {alteredWorkbook(t, sheetPart, "<sheetData>", padding, false), "is damaged"},
	} {
		var got string
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := ReadFrom(bytes.NewReader(c.zipped), "a.xlsx", Options{}, []Shape{{{Name: "id"}, {Name: "depth"}}}, func(r *Row) error {
			got += r.Cells[0].Text + " " + r.Cells[1].Text
			return r.Err
		})
		runtime.ReadMemStats(&after)
		if got == "" && err != nil {
			got = err.Error()
		}
		if used := (after.TotalAlloc - before.TotalAlloc) >> 20; used > 16 || !strings.Contains(got, c.want) {
			t.Errorf("%s took %d MiB and gave %q, want %q", name, used, got, c.want)
		}
	}
}
