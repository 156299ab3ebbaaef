package answer

import "example.org/entente/internal/model/record"

// A Notice is what every webhook message begins with. For an Alert, the queue is the hazards or the overdue facts.
type Notice struct {
	Type    string `json:"type"` // EscalationType or AlertType
	Network string `json:"network"`
	Hook    string `json:"hook"`
	Number  uint64 `json:"number"` // of this hook's messages, from 1
	Text    string `json:"text"`   // for a chat channel; it holds nothing that one would take for markup

	Open     int `json:"open"`               // cases in the queue now
	Raised   int `json:"raised"`             // cases that are new, or have become more urgent
	Closed   int `json:"closed"`             // cases that have left the queue, whatever their facts now say
	Withheld int `json:"withheld,omitempty"` // those raised that rest on home-only reports, and so are only counted

	// AfterLoss says that the network has lost data since the last message, and may have forgotten cases that it named.
	AfterLoss bool `json:"after_loss,omitempty"`
}

// An Alert is the body of a webhook message on hazards, or on overdue facts: which have begun and ended since the message before.
type Alert struct {
	Notice
	On    string    `json:"on"`
	Began []Summary `json:"began"` // some of those raised
	Ended []Summary `json:"ended"` // what some of those closed now say
	// These still stand, and are no longer counted as open.
	Linked   int       `json:"linked,omitempty"`   // how many now count under another id
	Moved    int       `json:"moved,omitempty"`    // how many are no longer in the hook's areas
	Outside  []Summary `json:"outside,omitempty"`  // some of those, of which no more will be said
	Warnings []string  `json:"warnings,omitempty"` // of areas that the hook names, and that have gone
	Freshness
}

// AlertType names the format of an Alert.
const AlertType = "entente.alert.v1"

// An Escalation is the body of a webhook message: how the contested queue has
// changed since the message before.
type Escalation struct {
	Notice
	Cases       []Summary    `json:"cases"`        // the most urgent of those raised
	ClosedCases []string     `json:"closed_cases"` // those closed that an earlier message had in Cases
	Resolved    []Resolution `json:"resolved"`     // what became of closed cases, hazards first
	Freshness
}

// A Resolution is what a fact says, now that its case has left the queue.
type Resolution struct {
	Case string `json:"case"`
	Key
	Status   string       `json:"status"`
	Value    record.Value `json:"value"`
	Hazard   bool         `json:"hazard,omitempty"`
	Partial  bool         `json:"partial,omitempty"`
	Overdue  bool         `json:"overdue,omitempty"`
	HomeOnly bool         `json:"home_only,omitempty"`

	FromSummary bool `json:"from_summary,omitempty"`
}

// EscalationType names the format of an Escalation.
const EscalationType = "entente.escalation.v1"
