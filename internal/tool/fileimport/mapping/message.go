package mapping

import (
	"time"

	"example.org/entente/internal/tool/fileimport/table"
)

// DropBadTime blanks a row's time if it cannot be read. A sensor that has lost its date still sees its flood.
func (m *Mapping) DropBadTime(cells []table.Cell, now time.Time) {
	c, err := m.tidy(at(cells, m.time))
	if err == nil && c.Text != "" {
		_, err = m.When(c, now)
	}
	if err != nil {
		cells[m.time] = table.Cell{}
	}
}
