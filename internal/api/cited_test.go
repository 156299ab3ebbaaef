package api_test

import (
	"fmt"
	"testing"

	"entente/internal/intake"
	"entente/internal/lab/labtest"
)

func TestCitingAHomeOnlyReportOfAnotherThing(t *testing.T) {
	l := labtest.Start(t, 3, 1, "norvale")
	home := l.Networks["norvale"]
	s := site{l, l.Operator("norvale"), home.URLs[0], home.OperatorToken, home.Levels[len(home.Levels)-1]}
	w := &writer{site: s, t: t, token: s.source(t, "warden")}
	secret := w.say("refuge/1", "status", `"value":"open","home_only":true`, "")
	known := w.say("refuge/2", "status", `"value":"open"`, "")
	w.say("road/1", "status", fmt.Sprintf(`"value":"closed","cites":"%s"`, secret.ID), intake.KeptHome)
	w.say("road/2", "status", `"value":"closed","cites":["radio",{"network":"norvale","source":"warden","boot":"b","seq":1}]`, intake.KeptHome)
	w.say("road/3", "status", fmt.Sprintf(`"value":"closed","cites":"%s"`, known.ID), "")
}
