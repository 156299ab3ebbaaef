package column

import (
	"fmt"

	"example.org/entente/internal/model/record"
)

// Skim yields the source of each record of a body, and the record with only its fact, value, confidence and extras.
// It makes no teller, so the body's names take no memory afterwards. It checks less than Decode does.
func Skim(body []byte, n int, yield func(source string, r *record.Record)) error {
	if err := checkBody(body, n); err != nil {
		return err
	} else if body[0] == formatRows {
		return skimRows(body[1:], n, yield)
	}
	d := decoders.Take()
	defer d.giveBack()
	if err := d.begin("", body[1:], n); err != nil {
		return err
	}
	for i := range d.pages {
		if d.readCells(i, d.nextPage(i)) {
			d.skimPage(yield)
		}
		if d.err != nil {
			return d.pageError(i)
		}
	}
	return nil
}

func (d *decoder) skimPage(yield func(string, *record.Record)) {
	var r record.Record
	start := 0
	for _, f := range d.facts {
		for _, c := range d.cells[start:f.end] {
			s := &d.sessions[c.session]
			if s.standings > 1 {
				d.count(pageStanding, int(s.standings)-1)
			}
			if r = (record.Record{Thing: f.thing, Attribute: f.attribute}); f.scaled && c.flags&asWord == 0 {
				r.Value = record.NumberValue(c.value, f.scale)
			} else {
				r.Value = d.words[c.value]
			}
			if d.rareParts(&r, c.flags); d.err != nil {
				return
			}
			yield(d.tellers[s.standing].source, &r)
		}
		start = f.end
	}
}

func skimRows(rows []byte, n int, yield func(string, *record.Record)) error {
	var r record.Record
	in := record.NewRowReader("", rows)
	for ; n > 0 && in.Pass(&r); n-- {
		yield(in.Source(), &r)
	}
	if n > 0 || in.More() {
		return fmt.Errorf("%w: %w", ErrMalformed, record.ErrBadRow)
	}
	return nil
}
