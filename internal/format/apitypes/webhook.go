package apitypes

// SecretPrefix starts a webhook's secret.
const SecretPrefix = "whsec_"

// What a webhook can tell of.
const (
	OnQueue   = "queue"
	OnHazard  = "hazard"
	OnOverdue = "overdue"
)

// The formats of messages that are for people. A mailto: address gets e-mail.
const (
	FormatSlack = "slack"
	FormatTeams = "teams"
)

// A Webhook is where a network sends news of escalated facts.
type Webhook struct {
	Name         string `json:"name"`
	URL          string `json:"url" doc:"https, http to a loopback address, or mailto: and some addresses with commas between."`
	Secret       string `json:"secret" required:"false" doc:"whsec_ and then 24 to 64 random bytes in base64. It signs messages, and is never shown again. A chat or e-mail needs none."`
	EverySeconds int    `json:"every_seconds,omitempty" doc:"The least time between messages. The default is 30."`
	HomeOnly     bool   `json:"home_only,omitempty" doc:"Name cases that rest on home-only reports too. The receiver must then be inside this network."`
	On           string `json:"on,omitempty" doc:"queue, which is the default; hazard, for hazards that begin or end; or overdue."`
	Kind         string `json:"kind,omitempty" doc:"With hazard or overdue: only things of these kinds, with commas between."`
	Area         string `json:"area,omitempty" doc:"With hazard or overdue: only things that touch these areas, or have no place."`
	Format       string `json:"format,omitempty" doc:"slack or teams, for a chat. The default is JSON for a program."`
	Console      string `json:"console,omitempty" doc:"For a chat or e-mail: the console's address, for links. The default is the sending store's."`
	SMTP         string `json:"smtp,omitempty" doc:"For e-mail: smtp://USER:PASSWORD@HOST:587, which must offer STARTTLS, or smtps://. It is never shown again."`
	From         string `json:"from,omitempty" doc:"For e-mail: the sender's address."`
	Nonce        string `json:"nonce,omitempty" doc:"Any fresh text. A call that is repeated with it, however late, takes effect once."`
}

// A WebhookAdded is the answer to adding a webhook.
type WebhookAdded struct {
	Name     string   `json:"name"`
	Warnings []string `json:"warnings,omitempty" doc:"Each of its kinds that no thing is of, and that may be misspelt."`
}

// A WebhookName names a webhook to remove.
type WebhookName struct {
	Name  string `json:"name"`
	Nonce string `json:"nonce,omitempty" doc:"As in a webhook."`
}

// A WebhookState is a webhook without its secret, and how sending is going.
type WebhookState struct {
	Name         string          `json:"name"`
	URL          string          `json:"url"`
	EverySeconds int             `json:"every_seconds"`
	HomeOnly     bool            `json:"home_only,omitempty"`
	On           string          `json:"on"`
	Format       string          `json:"format,omitempty"`
	Kind         string          `json:"kind,omitempty"`
	Area         string          `json:"area,omitempty"`
	Unconfirmed  bool            `json:"unconfirmed,omitempty" doc:"It is from before a loss of data, and gets nothing home-only or restricted until it is confirmed."`
	Warnings     []string        `json:"warnings,omitempty" doc:"What it does about areas that it names, and that have gone."`
	Senders      []WebhookSender `json:"senders" doc:"The stores that may send. The first in good health does."`
}

// A WebhookSender is one store's account of one webhook.
type WebhookSender struct {
	Store          string `json:"store"`
	Sent           uint64 `json:"sent" doc:"Messages delivered by any store, when this one last had the turn."`
	FailingSeconds int    `json:"failing_seconds,omitempty"`
	Error          string `json:"error,omitempty"`
}

// Webhooks is a network's webhooks, by name.
type Webhooks struct {
	Webhooks []WebhookState `json:"webhooks"`
}
