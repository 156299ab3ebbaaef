package answer

// An Escalation is the body of a webhook message: how the contested queue has
// changed since the message before.
type Escalation struct {
	Type    string `json:"type"` // EscalationType
	Network string `json:"network"`
	Hook    string `json:"hook"`
	Number  uint64 `json:"number"` // of this hook's messages, from 1
	Text    string `json:"text"`   // one sentence, made of nothing that a source wrote

	Open   int `json:"open"`   // cases in the queue now
	Raised int `json:"raised"` // cases that are new, or have become more urgent
	Closed int `json:"closed"`

	Cases       []Summary `json:"cases"`        // the most urgent of those raised
	ClosedCases []string  `json:"closed_cases"` // those closed that an earlier message had in Cases
	Freshness
}

// EscalationType names the format of an Escalation.
const EscalationType = "entente.escalation.v1"
