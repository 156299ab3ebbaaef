package main

import (
	"bytes"
	"errors"
	"io"
	"math"
	"strconv"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress/zstd"
	"github.com/parquet-go/parquet-go/encoding"

	"example.org/entente/internal/model/record"
	"example.org/entente/journal/experiments/trial"
)

// A row has the fields that the storm fills. A number is in Double, or in Mant and Exp.
type row struct {
	Thing, Attribute, Source, Boot, Authority, Level, Word, Note, Bulletin string

	Seq, DeviceMS, Era, Latest, Width, Confidence int64

	Mant, Exp *int64
	Double    *float64
}

// A parquetFormat is a schema, and the way it spells numbers.
type parquetFormat struct {
	schema  *parquet.Schema
	doubles bool
}

// tuneParquet gives each column the encoding under which it is smallest, and
// numbers the smaller of their two spellings. A pipeline would do no better.
func tuneParquet(records []record.Record) (best parquetFormat) {
	records = records[:min(len(records), 500_000)]
	texts := [...]encoding.Encoding{&parquet.RLEDictionary, &parquet.Plain, &parquet.DeltaByteArray, &parquet.DeltaLengthByteArray}
	integers := [...]encoding.Encoding{&parquet.RLEDictionary, &parquet.Plain, &parquet.DeltaBinaryPacked, &parquet.ByteStreamSplit}
	floats := [...]encoding.Encoding{&parquet.RLEDictionary, &parquet.Plain, &parquet.ByteStreamSplit, &parquet.ByteStreamSplit}
	least := math.MaxInt
	for _, doubles := range []bool{false, true} {
		chosen, sizes := parquet.Group{}, map[string]int64{}
		for i := range texts {
			tried := parquet.Group{}
			for _, f := range parquet.SchemaOf(row{}).Fields() {
				e := map[parquet.Kind]encoding.Encoding{parquet.ByteArray: texts[i], parquet.Int64: integers[i], parquet.Double: floats[i]}
				tried[f.Name()] = parquet.Encoded(f, e[f.Type().Kind()])
			}
			body := parquetFormat{parquet.NewSchema("row", tried), doubles}.encode(records)
			for _, c := range trial.Must(parquet.OpenFile(bytes.NewReader(body), int64(len(body)))).Metadata().RowGroups[0].Columns {
				if name, size := c.MetaData.PathInSchema[0], c.MetaData.TotalCompressedSize; i == 0 || size < sizes[name] {
					chosen[name], sizes[name] = tried[name], size
				}
			}
		}
		p := parquetFormat{parquet.NewSchema("row", chosen), doubles}
		if size := len(p.encode(records)); size < least {
			best, least = p, size
		}
	}
	return best
}

var parquetZstd = &zstd.Codec{Level: zstd.SpeedBetterCompression}

func (p parquetFormat) encode(records []record.Record) []byte {
	rows := make([]row, len(records))
	for i, r := range records {
		t := r.Teller
		rows[i] = row{
			Thing: r.Thing, Attribute: r.Attribute, Source: t.Source, Boot: t.Boot, Authority: t.Authority, Level: t.Level,
			Word: r.Value.Text, Seq: int64(r.Seq), DeviceMS: r.ObservedAt / 1000, Confidence: int64(r.Confidence),
			Era: int64(r.Stamp.Era), Latest: int64(r.Stamp.Latest), Width: int64(r.Stamp.Latest - r.Stamp.Earliest),
		}
		if r.Value.Kind == record.Number && p.doubles {
			rows[i].Double = new(trial.Must(strconv.ParseFloat(r.Value.String(), 64)))
		} else if r.Value.Kind == record.Number {
			rows[i].Mant, rows[i].Exp = new(r.Value.Mant), new(int64(r.Value.Exp))
		}
		if r.Extra != nil {
			rows[i].Note, rows[i].Bulletin = r.Extra.Note, r.Extra.Bulletin
		}
	}
	var out bytes.Buffer
	trial.Check(parquet.Write(&out, rows, p.schema, parquet.Compression(parquetZstd), parquet.PageBufferSize(4<<20)))
	return out.Bytes()
}

func (p parquetFormat) decode(network string, body []byte, _ int, yield func([]record.Record)) {
	reader := parquet.NewGenericReader[row](bytes.NewReader(body))
	rows, records := make([]row, 1024), make([]record.Record, 1024)
	for t := record.Nobody; ; {
		n, err := reader.Read(rows)
		for i, w := range rows[:n] {
			if w.Source != t.Source || w.Boot != t.Boot || w.Authority != t.Authority || w.Level != t.Level {
				t = record.Intern(network, w.Source, w.Boot, w.Authority, w.Level)
			}
			records[i] = record.Record{
				Thing: w.Thing, Attribute: w.Attribute, Teller: t, Seq: uint64(w.Seq), Value: record.TextValue(w.Word),
				ObservedAt: w.DeviceMS * 1000, Confidence: uint8(w.Confidence),
				Stamp: record.Stamp{Era: record.Era(w.Era), Earliest: int32(w.Latest - w.Width), Latest: int32(w.Latest)},
			}
			if w.Double != nil {
				records[i].Value = trial.Must(record.ParseNumber(strconv.FormatFloat(*w.Double, 'g', -1, 64)))
			} else if w.Mant != nil {
				records[i].Value = record.NumberValue(*w.Mant, int16(*w.Exp))
			}
			if w.Note != "" || w.Bulletin != "" {
				records[i].Extra = &record.Extra{Note: w.Note, Bulletin: w.Bulletin}
			}
		}
		if yield(records[:n]); errors.Is(err, io.EOF) {
			return
		}
		trial.Check(err)
	}
}
