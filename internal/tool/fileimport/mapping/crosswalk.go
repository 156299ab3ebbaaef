package mapping

import (
	"errors"
	"fmt"

	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/tool/fileimport/table"
)

// readCrosswalk reads a table of an organisation's ids, and the shared names of their things.
func readCrosswalk(path string) (map[string]string, error) {
	things := map[string]string{}
	_, err := table.Read(path, table.Options{}, []table.Shape{{{Name: "id"}, {Name: "thing"}}}, func(row *table.Row) error {
		id, thing := plain(row.Cells[0]), row.Cells[1].Text
		other, listed := things[id]
		err := row.Err
		switch {
		case err != nil:
		case id == "":
			err = errors.New("id: is required")
		case listed && other != thing:
			err = fmt.Errorf("%.40q is both %.40q and %.40q", id, other, thing)
		default:
			err = intake.CheckThing(thing)
		}
		if things[id] = thing; err != nil {
			return fmt.Errorf("row %d: %w", row.Number, err)
		}
		return nil
	})
	if err == nil && len(things) == 0 {
		err = errors.New("it has no rows")
	}
	return things, err
}

// Crosswalked returns the crosswalk's things, by the names that their ids would have without it and without leading zeros.
func (m *Mapping) Crosswalked() map[string][]string {
	things := make(map[string][]string, len(m.crosswalk))
	for id, thing := range m.crosswalk {
		bare := m.Unpadded(m.prefix + id)
		things[bare] = append(things[bare], thing)
	}
	return things
}
