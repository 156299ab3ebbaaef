package answer

import "time"

// A Loss says that a network lost its disks, or was rolled back.
type Loss struct {
	At         time.Time `json:"at" doc:"When it was found, by a store's wall clock. Reports saved before then may be missing."`
	RolledBack bool      `json:"rolled_back,omitempty"`
	Suspected  bool      `json:"suspected,omitempty" doc:"A store that is away may still hold what the others lack. Default reads go on."`
	Ended      string    `json:"ended,omitempty" doc:"restored or accepted. Absent while the loss is open."`
}
