package record

import "slices"

// AlertKind is the kind of thing that a public alert is imported as.
const AlertKind = "alert"

// The status of a public alert that is over. None says that the danger has gone, so no treaty lists them as clear.
const (
	AlertSuperseded = "superseded"
	AlertCancelled  = "cancelled"
	AlertExpired    = "expired"
	AlertEnded      = "ended"
)

// EndsAlert reports whether a value says that a public alert is over.
func EndsAlert(thing, attribute string, v Value) bool {
	return attribute == "status" && v.Kind == Text && KindOf(thing) == AlertKind && slices.Contains([]string{AlertSuperseded, AlertCancelled, AlertExpired, AlertEnded}, v.Text)
}
