package httpapi_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

// One source acts alike on facts that differ only in what another source has said at home.
func TestNoAnswerToASourceThatMayRuleDependsOnAHomeOnlyValue(t *testing.T) {
	l := labtest.Start(t, 1, 1, "norvale")
	operator := l.Operator("norvale")
	as := func(name, level string) *client.Client {
		token, err := operator.Enrol(t.Context(), client.Enrolment{Name: name, Authority: name, Level: level})
		must(t, err)
		return operator.As(token)
	}
	levels := l.Networks["norvale"].Levels
	crew, plant, chief := as("crew", levels[2]), as("plant", levels[2]), as("chief", levels[len(levels)-1])
	var seq uint64
	send := func(c *client.Client, o client.Observation) client.Result {
		seq++
		o.Seq, o.Attribute = seq, "status"
		receipt, err := c.Report(t.Context(), &client.Batch{Header: client.Header{Boot: "b"}, Observations: []client.Observation{o}})
		must(t, err)
		return receipt.Results[0]
	}
	values, ids := []string{"open", "restricted", "closed", "washed out"}, regexp.MustCompile(`[0-9a-f]{32}`)
	for seed := range uint64(40) {
		var first string
		for i, secret := range values {
			random, thing := rand.New(rand.NewPCG(seed, 0)), fmt.Sprint("road/", seed, "-", i)
			value := func() client.Value { return client.Text(values[random.IntN(len(values))]) }
			public := send(crew, client.Observation{Thing: thing, Value: value()}).ID
			send(plant, client.Observation{Thing: thing, Value: client.Text(secret), HomeOnly: true})
			var answers string
			for range 3 {
				switch way := random.IntN(7); way {
				case 0, 1:
					r := send(chief, client.Observation{Thing: thing, Value: value(), Shareable: way == 0, Ruling: &client.Ruling{Weighed: []client.ID{public}}})
					answers += fmt.Sprintln(r.Error, r.Warnings)
				case 2:
					r := send(chief, client.Observation{Thing: thing, Withdrawn: true})
					answers += fmt.Sprintln(r.Error, r.Warnings)
				default:
					d := client.Decision{Thing: thing, Attribute: "status", Value: new(value()), Reason: "decided", HomeOnly: []*bool{nil, nil, new(true), new(false)}[random.IntN(4)]}
					if way == 3 {
						d.Weighed = []client.ID{public}
					}
					ruled, err := chief.Rule(t.Context(), d)
					answers += fmt.Sprintf("%+v %v\n", ruled, err)
				}
			}
			if answers = ids.ReplaceAllString(answers, "ID"); i == 0 {
				first = answers
			} else if answers != first {
				t.Errorf("seed %d: beside a home-only %q the answers are\n%sand beside %q\n%s", seed, values[0], first, secret, answers)
			}
		}
	}

	send(crew, client.Observation{Thing: "road/shared", Value: client.Text("open")})
	send(plant, client.Observation{Thing: "road/shared", Value: client.Text("closed"), HomeOnly: true})
	closure := client.Observation{Thing: "road/shared", Value: client.Text("closed"), Shareable: true, Ruling: &client.Ruling{Weighed: []client.ID{{1}}}}
	if r := send(chief, closure); !r.Saved() || len(r.Warnings) > 0 {
		t.Errorf("a ruling that its author marks as shareable got %+v", r)
	}
}
