package fieldagent

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"example.org/entente/client"
	"example.org/entente/internal/tool/fileimport/table"
)

// ReadEnrolments reads a list of sources: any file that can be imported, with the
// columns name, authority and level, and perhaps role.
func ReadEnrolments(r io.Reader) (all []client.Enrolment, err error) {
	shape, rowOf := table.Shape{{Name: "name"}, {Name: "authority"}, {Name: "level"}, {Name: "role", Optional: true}}, map[string]int{}
	_, err = table.ReadFrom(r, "", table.Options{}, []table.Shape{shape}, func(row *table.Row) error {
		if row.Err != nil {
			return fmt.Errorf("row %d: %w", row.Number, row.Err)
		}
		e := client.Enrolment{Name: row.Cells[0].Text, Authority: row.Cells[1].Text, Level: row.Cells[2].Text, Role: strings.ToLower(row.Cells[3].Text)}
		if other := rowOf[e.Name]; other != 0 {
			return fmt.Errorf("row %d: %q is on row %d too, and each device needs a name of its own", row.Number, e.Name, other)
		}
		all, rowOf[e.Name] = append(all, e), row.Number
		return nil
	})
	if err == nil && len(all) == 0 {
		err = errors.New("it lists no sources")
	}
	return all, err
}
