package store_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/service/assignments"
	"example.org/entente/internal/testkit/memnet"
)

// A delayer is a proxy that keeps a copy of each change, to send it later. While it is stuck, it sends none at the time.
type delayer struct {
	http.RoundTripper
	stuck bool
	kept  []*http.Request
}

func (d *delayer) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method != http.MethodPost {
		return d.RoundTripper.RoundTrip(r)
	}
	body, _ := r.GetBody()
	text, _ := io.ReadAll(body)
	late := r.Clone(context.Background())
	late.Body = io.NopCloser(strings.NewReader(string(text)))
	if d.kept = append(d.kept, late); d.stuck {
		return nil, errors.New("stuck")
	}
	return d.RoundTripper.RoundTrip(r)
}

// A replaceable is one sort of state that is replaced. It has the values 0, 1 and 2, of which 0 is a removal.
type replaceable struct {
	name string
	set  func(value int) error
	get  func() int
}

func (n *network) replaceables(through http.RoundTripper) []replaceable {
	connect := func(token string) *client.Client {
		c, err := client.New(client.Config{Token: token, Transport: through, URLs: []string{"https://" + n.stores[1].name + ":2"}})
		n.must(err)
		return c
	}
	chief := client.Enrolment{Name: "chief", Role: trust.RoleOfficer, Authority: "Roads", Level: treaty.ExampleLevel(n.name, 4)}
	ctx, operator, officer := n.Context(), connect(n.operator.OperatorToken()), connect(n.enrol(chief))
	loadArea := func(name string, east int, options ...client.ReadOption) error {
		outline := fmt.Appendf(nil, `{"type":"Polygon","coordinates":[[[0,0],[%d,0],[0,1],[0,0]]]}`, east)
		_, err := operator.LoadAreas(ctx, outline, append(options, client.Param("name", name))...)
		return err
	}
	var codes []string
	var lastSheet, removals int
	return []replaceable{{
		"link", func(value int) error {
			_, err := officer.Same(ctx, client.Statement{Say: []string{"undo", "same", "apart"}[value], Pairs: [][]string{{"bridge/a", "bridge/b"}}})
			return err
		}, func() (value int) {
			list, err := n.api().Pairs(ctx)
			n.must(err)
			for _, p := range list.Pairs {
				value += len(p.Same) + 2*len(p.Apart)
			}
			return value
		},
	}, {
		"area", func(value int) error {
			if value > 0 {
				return loadArea("Kent", value)
			} else if removals++; removals%2 == 0 {
				return loadArea("Essex", 9, client.Param("replace", "true"))
			}
			_, err := operator.RemoveAreas(ctx, "Kent")
			return err
		}, func() (value int) {
			list, err := n.api().Areas(ctx)
			n.must(err)
			for _, a := range list.Areas {
				if a.Name == "Kent" {
					value = int(a.BBox[2])
				}
			}
			return value
		},
	}, {
		"webhook", func(value int) error {
			if value == 0 {
				return operator.RemoveWebhook(ctx, "desk")
			}
			return operator.SetWebhook(ctx, client.Webhook{Name: "desk", URL: "https://desk.example", Secret: client.NewSecret(), EverySeconds: value, HomeOnly: value == 2})
		}, func() (value int) {
			list, err := n.api().Webhooks(ctx)
			n.must(err)
			for _, h := range list.Webhooks {
				value = h.EverySeconds
			}
			return value
		},
	}, {
		"assignment", func(value int) error {
			action := []string{client.ActionRelease, client.ActionTake, client.ActionPutOff}[value]
			_, err := officer.Assign(ctx, client.Assign{Action: action, Entries: []client.AssignEntry{{Thing: "road/1", Attribute: "status", Mark: "1"}}})
			return err
		}, func() (value int) {
			live, err := assignments.New(n.stores[0].Store).Live(ctx, false)
			n.must(err)
			for _, a := range live[assignments.FactOf("road/1", "status")] {
				value += map[bool]int{false: 1, true: 2}[a.PutOff]
			}
			return value
		},
	}, {
		"code", func(value int) error {
			sheet, err := operator.Codes(ctx, []client.Enrolment{n.source("crew")})
			if err == nil {
				codes, lastSheet = append(codes, sheet[0].Code), value
			}
			return err
		}, func() int {
			for i, code := range codes {
				if works := n.redeem(n.stores[0], code, fmt.Sprint("phone ", len(codes))) == nil; works != (i == len(codes)-1) {
					return -1
				}
			}
			return lastSheet
		},
	}}
}

func TestTheLastConfirmedChangeStandsWhateverIsDelayedRetriedOrRestored(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				n, partner, third := w.found("norvale", 3), w.found("tessaly", 1), w.found("ardmore", 1)
				w.link(n, partner)
				w.link(partner, third)
				w.boot()
				rng, proxy := rand.New(rand.NewPCG(seed, 56)), &delayer{RoundTripper: n.clients}
				sorts, confirmed := n.replaceables(proxy), map[string]int{}
				changeAll := func(stuck bool) {
					proxy.stuck = stuck
					for _, s := range sorts {
						value := rng.IntN(3)
						if err := s.set(value); !stuck {
							w.must(err)
							confirmed[s.name] = value
						}
					}
				}
				merge := func() {
					w.cut(n, partner, memnet.Whole)
					w.await(5*time.Minute, n.imported(partner, partner.now()))
					time.Sleep(10 * time.Second)
				}
				backups := [][]byte{n.backup()}
				for round := range 3 {
					for range 1 + rng.IntN(3) {
						changeAll(false)
					}
					changeAll(true)
					merge()
					backups = append(backups, n.backup())
					w.cut(n, partner, memnet.Reset)
					fault := []string{"none", "restart", "older backup", "loss accepted"}[(int(seed)+round)%4]
					switch fault {
					case "restart":
						n.halt()
						n.start()
					case "older backup":
						n.loseEveryDisk()
						n.restore(backups[rng.IntN(len(backups)-1)])
					case "loss accepted":
						n.loseEveryDisk()
						w.must(n.api().AcceptLoss(w.Context()))
					}
					changeAll(false)

					n.restore(backups[len(backups)-1])
					merge()
					for _, i := range rng.Perm(len(proxy.kept)) {
						answer, err := n.clients.RoundTrip(proxy.kept[i])
						w.must(err)
						answer.Body.Close()
					}
					proxy.kept = nil
					for _, s := range sorts {
						if got := s.get(); got != confirmed[s.name] {
							w.Errorf("round %d (%s): the %s is %d, and %d was confirmed last", round, fault, s.name, got, confirmed[s.name])
						}
					}
				}
			})
		})
	}
}

func TestWhatALostChangeMayHaveEndedIsNotTrustedAfterARestore(t *testing.T) {
	inWorld(t, func(w *world) {
		n, partner := w.pair(1)
		code, used := n.code(n.source("crew-1")), n.code(n.source("crew-2"))
		w.must(n.redeem(n.stores[0], used, "holder"))
		partner.share("bridge", "nobody")
		partner.save(partner.report("engineer", 4, "bridge/7", "closed"))
		n.save(n.report("crew", 2, "bridge/7", "open"))
		w.await(time.Minute, n.marks("bridge/7", true))
		file := n.backup()
		w.must(n.redeem(n.stores[0], code, "holder"))
		partner.share("bridge", "all")
		w.await(time.Minute, n.marks("bridge/7", false))
		n.sync()

		w.cut(n, partner, memnet.Reset)
		n.loseEveryDisk()
		n.restore(file)
		if err := n.redeem(n.stores[0], code, "finder"); !hasStatus(err, http.StatusConflict) {
			w.Errorf("a code that was used after the backup gave %v", err)
		}
		w.must(n.redeem(n.stores[0], used, "holder"))
		w.must(n.marks("bridge/7", true)())

		w.cut(n, partner, memnet.Whole)
		w.await(5*time.Minute, n.marks("bridge/7", false))
		if inputs := n.fact("bridge/7").Inputs; !slices.ContainsFunc(inputs, func(in client.Input) bool { return in.Network == partner.name }) {
			w.Errorf("it has caught up with only %+v", inputs)
		}
	})
}
