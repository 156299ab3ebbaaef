package mapping

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"example.org/entente/internal/tool/fileimport/table"
)

// ReadMessage is Read for a sensor's message, which nobody will mend and send again. It reads the row without any wrong cell
// but an id, and returns the first fault all the same. A value whose end cannot be read is due at once.
func (m *Mapping) ReadMessage(r *Reading, cells []table.Cell, now time.Time) (fault error) {
	m.dropBadTime(cells, now) // no write is refused for its clock
	lenient, dropped := *m, []int(nil)
	lenient.place.lenient = true
	for {
		err := lenient.Read(r, slices.Clone(cells), now)
		if fault = cmp.Or(fault, err); err == nil {
			break
		}
		bad, inCell := errors.AsType[cellError](err)
		if !inCell || slices.Contains(m.id, bad.column) || slices.Contains(dropped, bad.column) {
			r.Observations, r.Skips = nil, m.SkipsOf(cells, now)
			if len(dropped) > 0 {
				r.Skips = Skips{m.skipOf(cells, now)}
			}
			return err
		}
		cells[bad.column], dropped = table.Cell{}, append(dropped, bad.column)
	}
	for i, o := range r.Observations {
		if slices.ContainsFunc(m.attributes, func(a attribute) bool { return a.name == o.Attribute && slices.Contains(dropped, a.until) }) {
			r.Observations[i].Until = time.Unix(1, 0) // no end is earlier
		}
	}
	for _, a := range m.attributes {
		if slices.Contains(dropped, a.column) {
			s := m.skipOf(cells, now)
			s.Attribute = a.name
			r.Skips.Add(s)
		}
	}
	if !m.place.lenient {
		fault = cmp.Or(fault, r.Unplaced)
	}
	return fault
}

// dropBadTime blanks a row's time if it cannot be read. A sensor that has lost its date still sees its flood.
func (m *Mapping) dropBadTime(cells []table.Cell, now time.Time) {
	c, err := m.tidy(at(cells, m.time))
	if err == nil && c.Text != "" {
		_, err = m.When(c, now)
	}
	if err != nil {
		cells[m.time] = table.Cell{}
	}
}
