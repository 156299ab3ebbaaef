package picture

import (
	"entente/internal/format/summary"
	"entente/internal/frontier"
	"entente/internal/record"
)

// LayOut decodes a body that patches nothing. It returns a run of the rows, for Expect at any replica.
func LayOut(rows *summary.Rows) ([]byte, summary.Contents, error) {
	w, reader := rowWriter{Writer: writers.Take()}, rows.Read()
	defer writers.GiveBack(w.Writer)
	err := w.take(reader)
	return w.Close(), reader.Contents(), err
}

// A layout is what LayOut made of a body.
type layout struct {
	run     []byte
	adopted bool
}

// Expect spares StandIn the decoding of a body, until forget is called. A run that another
// replica laid out is adopted: that one is asked for its verdicts too, and Audit checks both.
func (p *Partition) Expect(origin string, rows *summary.Rows, run []byte, adopted bool) (forget func()) {
	name := nameOf(origin, p.number, rows)
	p.picture.layouts.Store(name, layout{run, adopted})
	return func() { p.picture.layouts.Delete(name) }
}

// nameOf returns the span by which replicas speak of a body's verdicts. No private log is ever imported.
func nameOf(origin string, p record.Partition, rows *summary.Rows) frontier.Span {
	return frontier.Span{Log: frontier.Log{Origin: origin, Life: frontier.Life(rows.Sum()), Partition: p, Lane: frontier.Private}, Range: frontier.Range{To: 1}}
}

// expected returns the layer of a body, or nil if it has to be decoded.
func (p *partition) expected(origin string, rows *summary.Rows) *layer {
	name := nameOf(origin, p.number, rows)
	v, ok := p.picture.layouts.LoadAndDelete(name)
	if !ok {
		return nil
	}
	r, err := p.picture.dir.Load(v.(layout).run)
	if err != nil {
		return nil
	}
	return &layer{p.spill(r), contents{Origin: origin, Spans: []frontier.Span{name}, Unchecked: v.(layout).adopted}}
}

// Awaits reports whether the picture, or its logs, have yet to get some spans that another replica has consulted it on.
func (p *Partition) Awaits(spans []frontier.Span) bool {
	p.mu.Lock()
	standing := coverageOf(layersOf(p.overlays))
	p.mu.Unlock()
	return len(p.picture.Logs.Frontier(p.number).Lacks(standing.lacks(spans...)...)) > 0
}
