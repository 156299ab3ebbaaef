package webhook_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/testkit/memcluster"
)

// A channel receives alerts, and holds the hazards that they leave standing.
type channel struct {
	mu       sync.Mutex
	taken    map[string]bool
	held     map[string]bool
	messages []answer.Alert
}

func (c *channel) RoundTrip(r *http.Request) (*http.Response, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var m answer.Alert
	if err := json.NewDecoder(r.Body).Decode(&m); err != nil {
		return nil, err
	}
	if id := r.Header.Get("Webhook-Id"); !c.taken[id] {
		c.taken[id], c.messages = true, append(c.messages, m)
		for _, f := range slices.Concat(m.Ended, m.Outside) {
			delete(c.held, f.Thing)
		}
		for _, f := range m.Began {
			c.held[f.Thing] = true
		}
	}
	return httptest.NewRecorder().Result(), nil
}

func (c *channel) heard() (hazards []string, messages []answer.Alert) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Sorted(maps.Keys(c.held)), slices.Clone(c.messages)
}

// A county is a network in simulated time, with the area West and a webhook on its hazards.
type county struct {
	*memcluster.Cluster
	*channel
	operator, officer *client.Client
	seq               atomic.Uint64
}

// These are longitudes.
const nowhere, inWest, inEast, westsEdge = 0, 2, 6, 4

func inCounty(t *testing.T, stores int, story func(*county)) {
	heard := &channel{taken: map[string]bool{}, held: map[string]bool{}}
	memcluster.RunReaching(t, stores, heard, func(cluster *memcluster.Cluster) {
		c, users := &county{Cluster: cluster, channel: heard}, cluster.Net.Start("users", rpc.Peer{})
		defer users.Kill()
		config := client.Config{Token: c.Founded.OperatorToken(), Transport: users}
		for _, m := range c.Stores {
			m.Host.Serve("2", m.API)
			config.URLs = append(config.URLs, "https://"+m.Name+":2")
		}
		var err error
		c.operator, err = client.New(config)
		c.Check(err)
		config.Token, err = c.operator.Enrol(c.Context(), client.Enrolment{Name: "chief", Authority: "roads", Level: treaty.ExampleLevel("norvale", 4), Role: trust.RoleOfficer})
		c.Check(err)
		c.officer, err = client.New(config)
		c.Check(err)
		c.draw("West", westsEdge)
		c.Check(c.operator.SetWebhook(c.Context(), c.hook()))
		story(c)
	})
}

func (*county) hook() client.Webhook {
	return client.Webhook{Name: "west", URL: "https://chat.example/", Secret: client.NewSecret(), EverySeconds: 1, On: "hazard", Area: "West"}
}

// draw leaves the network one area, which reaches east to a longitude.
func (c *county) draw(name string, east float64) {
	shape := fmt.Appendf(nil, `{"type":"Polygon","coordinates":[[[1,49],[%g,49],[%[1]g,51],[1,51],[1,49]]]}`, east)
	_, err := c.operator.LoadAreas(c.Context(), shape, client.Param("name", name), client.Param("replace", "true"))
	c.Check(err)
}

func (c *county) say(value string, lon float64, things ...string) {
	now, err := c.Stores[0].Keeper.Now(c.Context())
	c.Check(err)
	var records []record.Record
	for _, thing := range things {
		r := record.Record{
			Thing: thing, Attribute: "status", Seq: c.seq.Add(1), Value: record.TextValue(value), ObservedAt: record.NoReading,
			Teller: record.Intern("norvale", "crew", "b1", "roads", treaty.ExampleLevel("norvale", 2)),
			Stamp:  record.Stamp{Era: now.Era, Earliest: int32(now.Earliest / record.Tick.Milliseconds()), Latest: int32(now.Latest/record.Tick.Milliseconds() + 1)},
		}
		if value == "named" {
			r.Attribute = "name"
		}
		if lon != nowhere {
			r.Extra = &record.Extra{Location: fmt.Sprintf(`{"type":"Point","coordinates":[%g,50]}`, lon)}
		}
		records = append(records, r)
	}
	c.Check(errors.Join(c.Stores[0].Store.Save(c.Context(), records)...))
}

func (c *county) link(word, a, b string) {
	stated, err := c.officer.Same(c.Context(), client.Statement{Say: word, Pairs: [][]string{{a, b}}})
	if c.Check(err); stated.Results[0].Error != "" {
		c.Fatal(stated.Results[0].Error)
	}
}

func (c *county) restart(m *memcluster.Machine) {
	m.Stop()
	c.Start(m)
	m.Host.Serve("2", m.API)
	c.AwaitReady()
}

// expect fails unless the channel comes to rest on some hazards. It returns the last message.
func (c *county) expect(hazards ...string) answer.Alert {
	c.Helper()
	time.Sleep(15 * time.Second)
	held, messages := c.heard()
	if !slices.Equal(held, hazards) || len(messages) == 0 {
		c.Fatalf("the channel holds %q, want %q, after %+v", held, hazards, messages)
	}
	return messages[len(messages)-1]
}
