package picture

import (
	"example.org/entente/internal/format/summary"
	"example.org/entente/internal/model/record"
)

// LayOut decodes a body that patches nothing. It returns a run of the rows, for Expect.
func LayOut(rows *summary.Rows) ([]byte, summary.Contents, error) {
	w, reader := rowWriter{Writer: writers.Take()}, rows.Read()
	defer writers.GiveBack(w.Writer)
	err := w.take(reader)
	return w.Close(), reader.Contents(), err
}

// Expect spares StandIn the decoding of a body that has been laid out here, until forget is called.
func (p *Partition) Expect(origin string, rows *summary.Rows, run []byte) (forget func()) {
	name := bodyName{origin, p.number, rows.Sum()}
	p.picture.layouts.Store(name, run)
	return func() { p.picture.layouts.Delete(name) }
}

// A bodyName tells one body of a summary from all others.
type bodyName struct {
	origin    string
	partition record.Partition
	sum       uint64
}

// expected returns the layer of a body, or nil if it has to be decoded.
func (p *partition) expected(origin string, rows *summary.Rows) *layer {
	v, ok := p.picture.layouts.LoadAndDelete(bodyName{origin, p.number, rows.Sum()})
	if !ok {
		return nil
	}
	r, err := p.picture.dir.Load(v.([]byte))
	if err != nil {
		return nil
	}
	return &layer{p.spill(r), contents{Origin: origin}}
}
