package record

// A FirstCopy is a held record of which another is a retry.
type FirstCopy struct {
	Stamp  Stamp
	AsTold bool // an earlier release saved it, in the form of [Record.AsTold]
}

// Retries says which of some records are retries, by id. One is if its id is held, or the id that an earlier release gave it.
// Every part of a store that must know asks here. stamps returns the stamp of each of some records whose very id is held.
func Retries(records []Record, stamps func([]Record) (map[ID]Stamp, error)) (map[ID]FirstCopy, error) {
	if len(records) == 0 {
		return nil, nil
	}
	sought := records[:len(records):len(records)]
	for i := range records {
		if told := records[i].AsTold(); told != &records[i] {
			sought = append(sought, *told)
		}
	}
	held, err := stamps(sought)
	if len(held) == 0 {
		return nil, err
	}
	retries := make(map[ID]FirstCopy, len(held))
	for i := range records {
		r, id := &records[i], records[i].ID()
		if stamp, is := held[id]; is {
			retries[id] = FirstCopy{Stamp: stamp}
		} else if told := r.AsTold(); told != r {
			if stamp, is := held[told.ID()]; is {
				retries[id] = FirstCopy{stamp, true}
			}
		}
	}
	return retries, err
}
