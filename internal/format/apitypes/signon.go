package apitypes

import "time"

// SignOn says whether people can sign in through their agency's provider.
type SignOn struct {
	Provider string `json:"provider,omitempty" doc:"Its host. Absent if the network has none."`
}

// A SignInStart asks where to send a browser.
type SignInStart struct {
	Redirect string `json:"redirect_uri" doc:"Where the provider sends the browser back. It must be registered there."`
}

// A SignInStarted is the answer. Keep state and verifier until the browser is back.
type SignInStarted struct {
	URL      string `json:"url"`
	State    string `json:"state" doc:"Go on only if the browser comes back with the same."`
	Verifier string `json:"verifier"`
}

// A SignInEnd trades the provider's code for a token.
type SignInEnd struct {
	SignInStart
	Code     string `json:"code"`
	Verifier string `json:"verifier"`
	Use      string `json:"use,omitempty" enum:"read,report" doc:"Pass over the person's groups that may not do this."`
}

// SignedOut is the answer to a sign-out.
type SignedOut struct {
	Ended bool `json:"ended" doc:"False for a token that an operator issued, which goes on working."`
}

// A ClientSecret is the one by which the provider knows the network. No route gives it back.
type ClientSecret struct {
	Secret string `json:"secret" minLength:"1" maxLength:"1000"`
}

// A SecretName stands for a ClientSecret in the signed table.
type SecretName struct {
	Name string `json:"name"`
}

// An AuditEntry is one line of a store's audit log.
type AuditEntry struct {
	Time     time.Time         `json:"time" doc:"By the store's wall clock."`
	Store    string            `json:"store"`
	Kind     string            `json:"kind" enum:"act,export,refusal,read"`
	Name     string            `json:"name,omitempty" doc:"The caller, if its token was genuine."`
	Role     string            `json:"role,omitempty"`
	Address  string            `json:"address,omitempty" doc:"Where the connection came from."`
	Via      string            `json:"forwarded_for,omitempty" doc:"X-Forwarded-For, which only your own proxy makes true."`
	Route    string            `json:"route"`
	Query    map[string]string `json:"query,omitempty"`
	Subjects []string          `json:"subjects,omitempty" doc:"What an act was done to."`
	Status   int               `json:"status"`
	Reason   string            `json:"reason,omitempty" doc:"Why it was refused."`
	Repeats  int               `json:"repeats,omitempty" doc:"The line stands for so many calls since the last like it."`
}
