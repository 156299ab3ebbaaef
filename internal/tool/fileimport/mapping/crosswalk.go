package mapping

import (
	"cmp"
	"errors"
	"fmt"

	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/tool/fileimport/table"
)

// readCrosswalk reads a table of an organisation's ids, and the shared names of their things.
func (m *Mapping) readCrosswalk(path string) (map[string]string, error) {
	things := map[string]string{}
	_, err := table.Read(path, table.Options{}, []table.Shape{{{Name: "id"}, {Name: "thing"}}}, func(row *table.Row) error {
		if err := cmp.Or(row.Err, m.addName(things, row.Cells[0], row.Cells[1])); err != nil {
			return fmt.Errorf("row %d: %w", row.Number, err)
		}
		return nil
	})
	if err == nil && len(things) == 0 {
		err = errors.New("it has no rows")
	}
	return things, err
}

// addName takes one row of a crosswalk. One whose thing is surely a word for none is as good as no row.
func (m *Mapping) addName(things map[string]string, own, shared table.Cell) error {
	id := table.Cell{Text: plain(own), Date: own.Date}
	named, damage := shared.Name()
	if damage = cmp.Or(own.Fault(), own.RoundedID(), damage); damage == nil && m.idPattern == nil {
		damage = id.RewrittenID()
	}
	switch other, listed := things[id.Text]; {
	case id.Text == "":
		return errors.New("id: is required")
	case damage != nil:
		return damage
	case shared.Text != "" && (shared.IsPlaceholder() || m.isBlank(shared)):
		return nil
	case shared.Text != "" && !named:
		return fmt.Errorf("%.40q may be a name, or say that there is none: remove the row, and if it is a name, link it with entente same add", shared.Text)
	case listed && other != shared.Text:
		return fmt.Errorf("%.40q is both %.40q and %.40q", id.Text, other, shared.Text)
	}
	things[id.Text] = shared.Text
	return intake.CheckThing(shared.Text)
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
