// Package flood plays a member that fills its budgets of documents, for tests and drills.
package flood

import (
	"encoding/json"
	"fmt"
	"strings"

	"example.org/entente/internal/base/version"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/tool/admin"
)

// size is that of each document, nearly. It is a little under the largest.
const size = 1_000_000

// A Flooder signs large documents that say nothing, in a network's name.
type Flooder struct {
	network admin.Network
	store   *trust.Identity // which no node has
}

// New returns a Flooder of a network, as its operator holds it now.
func New(n *admin.Network) (*Flooder, error) {
	store, err := n.Root.Certify("flooder", trust.RoleStore)
	return &Flooder{*n, store}, err
}

// Kinds returns the kinds of document that have a budget, and after whose flood a network can go on.
func Kinds() []string {
	return []string{"statement", "revocation", "settled", "pause-2", "roster", "treaty", "treaty-signature", "treaty-refusal", "credential", "retirement", "site", "share"}
}

// FinalKinds returns the other kinds that have a budget. Their documents bind the signer for good: one raises its cluster version past this program's.
func FinalKinds() []string {
	return []string{"join-request", "admission", "decline", "cluster-version"}
}

// Credential returns the documents that certify the Flooder's store key.
func (f *Flooder) Credential() []metadata.Document { return f.store.Proof.Documents }

// Document returns a different document of a kind for each i.
func (f *Flooder) Document(kind string, i int) metadata.Document {
	name, state := fmt.Sprint("flood-", i), f.network.State
	var signer trust.Signer = f.network.Root
	body := map[string]any{}
	switch kind {
	case "statement", "revocation", "settled", "pause-2":
		signer, body = f.store, map[string]any{"kind": name, "names": []string{name}, "map": 1, "partner": name, "nonce": name}
	case "credential", "retirement":
		body = map[string]any{"node": name, "role": trust.RoleGateway, "key": trust.PublicKey{1}}
	case "treaty-signature", "treaty-refusal":
		body["treaty"] = name
	case "share":
		body = map[string]any{"kind": "substation", "nonce": name}
	case "join-request":
		body = joinRequest(name)
	case "admission":
		body["request"] = string(f.network.Root.Document("join-request", joinRequest(name)))
	case "decline":
		body = map[string]any{"kind": "meter", "nonce": name}
	case "cluster-version":
		body["version"] = version.Newest + 1
	case "site":
		held := state.GoverningDocuments(false)[0].ID() // every node has it, so none stands down
		body = map[string]any{"number": 1, "addresses": held[:]}
	case "treaty":
		body["text"] = string(state.Draft(state.TreatyDigest()).Text)
	case "roster":
		roster, _ := metadata.NewMap(f.network.Root, state.LatestMap())[1].Open() // it has just been signed
		_ = json.Unmarshal(roster.Body, &body)
	}
	body["padding"] = name + strings.Repeat("x", size-len(fmt.Sprint(body)))
	return signer.Document(kind, body)
}

func joinRequest(treaty string) map[string]any {
	return map[string]any{"treaty": treaty, "levels": []map[string]string{{"name": "officer"}}}
}

// Fill returns documents that take the network past its budget of a kind, each in a batch of its own
// after the Credential. If it is to recover, those of credentials and retirements stop just short: nothing voids them.
func (f *Flooder) Fill(kind string, toRecover bool) (batches [][]metadata.Document) {
	batches = append(batches, f.Credential())
	for _, budget := range f.network.State.Budgets(f.network.Name()) {
		count := budget.Limit/size + 3
		if toRecover && (kind == "credential" || kind == "retirement") {
			count = budget.Limit / size
		}
		for i := 0; budget.Kind == kind && i < count; i++ {
			batches = append(batches, []metadata.Document{f.Document(kind, i)})
		}
	}
	return batches
}

// Retirement returns the document that voids all that the Flooder's store key has signed.
func (f *Flooder) Retirement() metadata.Document {
	unaware, _ := metadata.Build(f.network.Root.Anchor()) // with no documents, it cannot fail
	return unaware.Retire(f.network.Root, f.store.PublicKey(), true)
}
