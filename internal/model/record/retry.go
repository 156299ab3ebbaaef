package record

// A FirstCopy is a held record of which another is a retry.
type FirstCopy struct {
	Stamp Stamp
	Form  Form
}

// A Form is how a release stored a report. The zero Form is today's.
type Form uint8

// The earlier forms, newest first.
const (
	Unsalted Form = iota + 1 // see [Record.Unsalted]
	AsTold                   // that, and see [Record.AsTold]
	forms
)

// In returns the record in some form. It returns r itself if that makes no difference.
func (r *Record) In(form Form) *Record {
	if form >= Unsalted && r.IsSalted() {
		r = new(r.Unsalted())
	}
	if form >= AsTold {
		r = r.AsTold()
	}
	return r
}

// eachForm visits the forms of a record that differ, newest first.
func (r *Record) eachForm(visit func(Form, *Record)) {
	visit(0, r)
	for form := Unsalted; form < forms; form++ {
		if earlier := r.In(form); earlier != r {
			r = earlier
			visit(form, r)
		}
	}
}

// Retries says which of some records are retries, by id. One is if its id is held, or an id that an earlier release gave it.
// Every part of a store that must know asks here. stamps returns the stamp of each of some records whose very id is held.
func Retries(records []Record, stamps func([]Record) (map[ID]Stamp, error)) (map[ID]FirstCopy, error) {
	if len(records) == 0 {
		return nil, nil
	}
	sought := records[:len(records):len(records)]
	for i := range records {
		records[i].eachForm(func(form Form, r *Record) {
			if form != 0 {
				sought = append(sought, *r)
			}
		})
	}
	held, err := stamps(sought)
	if len(held) == 0 {
		return nil, err
	}
	retries := make(map[ID]FirstCopy, len(held))
	for i := range records {
		id, found := records[i].ID(), false
		records[i].eachForm(func(form Form, r *Record) {
			if found {
				return
			}
			heldAs := id
			if form != 0 {
				heldAs = r.ID()
			}
			var stamp Stamp
			if stamp, found = held[heldAs]; found {
				retries[id] = FirstCopy{stamp, form}
			}
		})
	}
	return retries, err
}
