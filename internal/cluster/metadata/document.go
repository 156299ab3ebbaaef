// Package metadata turns a set of signed documents into the State by which a
// network is governed: whose keys count, which treaty is in force, where
// partitions live and which sources are revoked. It is pure.
package metadata

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"example.org/entente/internal/platform/trust"
)

// A Document is a signed note. It proves itself, whoever carried it.
type Document = trust.Document

// The kinds of document, besides trust.KindRotation and trust.KindCredential.
const (
	kindRetirement       = "retirement"
	kindRotationEnd      = "rotation-end"
	kindTreaty           = "treaty"
	kindSignature        = "treaty-signature"
	kindRefusal          = "treaty-refusal"
	kindJoinRequest      = "join-request"
	kindAdmission        = "admission"
	kindMap              = "map"
	kindRoster           = "roster"
	kindSettled          = "settled"
	kindRepair           = "repair"
	kindRepairStep       = "repair-step"
	kindAddresses        = "addresses"
	kindSite             = "site"
	kindLoss             = "loss"
	kindLossEnd          = "loss-end"
	kindLossClaim        = "loss-claim"
	kindRestoration      = "restoration"
	kindRevocation       = "revocation"
	kindHomeRevocation   = "home-revocation"
	kindTokenRevocation  = "token-revocation"
	kindSourceRetirement = "source-retirement"
	kindFirstPause       = "pause"
	kindFirstCap         = "cap"
	kindPause            = "pause-2"
	kindCap              = "cap-2"
	kindLimits           = "limits"
	kindShare            = "share"
	kindSignOn           = "sign-on"
	kindSignOut          = "sign-out"
	kindClusterVersion   = "cluster-version"
	kindDecline          = "decline"
	kindStatement        = "statement"
	kindMemo             = "memo"
)

// A body is the JSON of one kind of document.
type body interface {
	// check says why the body is malformed, and prepares what is derived from it.
	check() error
}

// A kind is the rules for one kind of document.
type kind struct {
	name            string
	newBody         func() body
	byRoot, byStore bool // who may sign it
	homeOnly        bool // it never crosses a link
	founding        bool // it decides which other documents count
	lasting         bool // once it is held, no rotation voids it, but see rotationEnd
	places          bool // it says where nodes and partitions are, and is lasting if the rotation SparesMaps

	// budgetMiB is the most of this kind that is admitted for one network. What stays home has
	// none, and rotations have a bound of their own.
	budgetMiB int
	overdraws bool // a network that is over the budget is overdrawn
	vital     bool // home's own are outside the budget
}

// kinds is ordered so that a document comes after those that it depends on.
var kinds = []kind{
	{name: trust.KindRotation, newBody: fresh[rotation], byRoot: true, founding: true},
	{name: trust.KindCredential, newBody: fresh[credential], byRoot: true, founding: true, lasting: true, budgetMiB: 4, overdraws: true},
	{name: kindRetirement, newBody: fresh[retirement], byRoot: true, founding: true, lasting: true, budgetMiB: 4, overdraws: true},
	{name: kindRotationEnd, newBody: fresh[rotationEnd], byStore: true, founding: true, homeOnly: true},
	{name: kindTreaty, newBody: fresh[treatyText], byRoot: true, founding: true, lasting: true, budgetMiB: 8, vital: true},
	{name: kindSignature, newBody: fresh[vote], byRoot: true, founding: true, lasting: true, budgetMiB: 1, vital: true},
	{name: kindRefusal, newBody: fresh[vote], byRoot: true, founding: true, lasting: true, budgetMiB: 1, vital: true},
	{name: kindJoinRequest, newBody: fresh[joinRequest], byRoot: true, founding: true, lasting: true, budgetMiB: 1, vital: true},
	{name: kindAdmission, newBody: fresh[admission], byRoot: true, founding: true, lasting: true, budgetMiB: 1, vital: true},
	{name: kindMap, newBody: fresh[layout], byRoot: true, places: true, homeOnly: true},
	{name: kindRoster, newBody: fresh[layout], byRoot: true, places: true, budgetMiB: 8, vital: true},
	{name: kindSettled, newBody: fresh[settled], byStore: true, budgetMiB: 4, vital: true},
	{name: kindRepair, newBody: fresh[repair], byStore: true, homeOnly: true},
	{name: kindRepairStep, newBody: fresh[repairStep], byStore: true, homeOnly: true},
	{name: kindAddresses, newBody: fresh[addresses], byRoot: true, places: true, homeOnly: true},
	{name: kindSite, newBody: fresh[site], byRoot: true, places: true, budgetMiB: 1, vital: true},
	{name: kindLoss, newBody: fresh[Loss], byStore: true, homeOnly: true},
	{name: kindLossEnd, newBody: fresh[lossEnd], byStore: true, homeOnly: true},
	{name: kindLossClaim, newBody: fresh[lossClaim], byRoot: true, homeOnly: true},
	{name: kindRestoration, newBody: fresh[Restoration], byStore: true, homeOnly: true},
	{name: kindHomeRevocation, newBody: fresh[homeRevocation], byRoot: true, byStore: true, homeOnly: true},
	{name: kindRevocation, newBody: fresh[revocation], byRoot: true, byStore: true, budgetMiB: 32, overdraws: true},
	{name: kindTokenRevocation, newBody: fresh[revocation], byRoot: true, byStore: true, homeOnly: true},
	{name: kindSourceRetirement, newBody: fresh[revocation], byRoot: true, byStore: true, homeOnly: true},
	{name: kindSignOut, newBody: fresh[revocation], byStore: true, homeOnly: true},
	{name: kindFirstPause, newBody: fresh[control], byRoot: true, byStore: true, homeOnly: true},
	{name: kindFirstCap, newBody: fresh[control], byRoot: true, byStore: true, homeOnly: true},
	{name: kindPause, newBody: fresh[control], byRoot: true, byStore: true, budgetMiB: 4, vital: true},
	{name: kindCap, newBody: fresh[control], byRoot: true, byStore: true, homeOnly: true},
	{name: kindLimits, newBody: fresh[control], byRoot: true, byStore: true, homeOnly: true},
	{name: kindShare, newBody: fresh[shareRule], byRoot: true, lasting: true, budgetMiB: 1, vital: true},
	{name: kindSignOn, newBody: fresh[signOn], byRoot: true, homeOnly: true},
	{name: kindClusterVersion, newBody: fresh[clusterVersion], byRoot: true, lasting: true, budgetMiB: 1, vital: true},
	{name: kindDecline, newBody: fresh[decline], byRoot: true, lasting: true, budgetMiB: 1, vital: true},
	{name: kindStatement, newBody: fresh[statement], byStore: true, budgetMiB: 32, overdraws: true},
	{name: kindMemo, newBody: fresh[statement], byStore: true, homeOnly: true},
}

func rankOf(name string) int {
	return slices.IndexFunc(kinds, func(k kind) bool { return k.name == name })
}

func fresh[T any, P interface {
	*T
	body
}]() body {
	return P(new(T))
}

// Errors that a caller acts on.
var (
	// ErrUnknownKey means that no certified key fits, as far as this State knows.
	// Fetch newer documents and try again.
	ErrUnknownKey = errors.New("unknown key")
	// ErrRevoked means that a token was genuine, but has been revoked.
	ErrRevoked = errors.New("token has been revoked")
	// ErrRetired means that a token was genuine, but its source has been retired.
	ErrRetired = errors.New("token has been retired")
)

// An entry is a document whose form and signature have been checked.
type entry struct {
	Held
	signer trust.PublicKey
	rank   int // its kind's place in kinds
	body   body
	way    way // by which it came
}

// Held describes a document that a State holds.
type Held struct {
	Document Document
	ID       trust.DocumentID
	Anchor   trust.Anchor // whose it is
	Kind     string
	Shared   bool   // it may cross a link
	About    string // the network that made its author publish it, if it is a Statement
}

// Revokes reports whether the document revokes sources for every network.
func (h Held) Revokes() bool { return h.Kind == kindRevocation }

// Governs reports whether the document is anything but a Statement.
func (h Held) Governs() bool { return h.Kind != kindStatement && h.Kind != kindMemo }

// OfTreaty reports whether the document is a treaty's text, a signature or refusal of one, or part of an admission under one.
func (h Held) OfTreaty() bool {
	return h.Kind == kindTreaty || h.Kind == kindSignature || h.Kind == kindRefusal || h.Kind == kindJoinRequest || h.Kind == kindAdmission
}

func (e *entry) rules() *kind { return &kinds[e.rank] }

func (e *entry) refuse(err error) error {
	return fmt.Errorf("%s of %s: %w", e.Kind, e.Anchor.Network, err)
}

func open(doc Document) (*entry, error) {
	c, err := doc.Open()
	if err != nil {
		return nil, err
	}
	for rank, k := range kinds {
		if k.name != c.Kind {
			continue
		}
		// The copy frees the message or file that the document came in.
		held := Held{Document: append(Document(nil), doc...), ID: doc.ID(), Anchor: c.Anchor, Kind: k.name, Shared: !k.homeOnly}
		e := &entry{Held: held, signer: c.Signer, rank: rank, body: k.newBody()}
		if err = json.Unmarshal(c.Body, e.body); err == nil {
			err = e.body.check()
		}
		if err != nil {
			return nil, e.refuse(err)
		}
		if b, is := e.body.(*statement); is {
			e.About = b.About
		}
		return e, nil
	}
	return nil, fmt.Errorf("document of %s has the unknown kind %.40q", c.Anchor.Network, c.Kind)
}
