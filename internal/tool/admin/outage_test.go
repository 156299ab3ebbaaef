package admin

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"reflect"
	"testing"

	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/trust"
)

func TestAStoreThatAloneFindsNoMajorityIsTakenToBeDown(t *testing.T) {
	n, err := New("norvale", 3, Spec{Name: "store-1", Role: trust.RoleStore, Address: "127.0.0.1:7401", URL: "http://127.0.0.1:7400"})
	if err != nil {
		t.Fatal(err)
	}
	store := func(status string, settled bool, silent ...string) string {
		alarms := []alarm.Alarm{{Node: "store-1", Kind: alarm.NoMajority, Message: "it reaches nobody"}}
		for _, name := range silent {
			alarms = append(alarms, alarm.Alarm{Node: name, Kind: alarm.NodeSilent.Name})
		}
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(w).Encode(map[string]any{"alarms": alarms, "status": status, "map": apitypes.MapHealth{Settled: settled}})
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	mute, sound, moving := store(apitypes.HealthUnavailable, true, "store-2", "store-3"), store(apitypes.HealthDegraded, true), store(apitypes.HealthDegraded, false)
	for name, c := range map[string]struct {
		urls []string
		want Outage
	}{
		"a sound store is asked": {[]string{sound}, Outage{Down: []string{"store-1"}}},
		"the mute one is first":  {[]string{mute, sound}, Outage{Down: []string{"store-1"}}},
		"nobody knows better":    {[]string{mute}, Outage{[]string{"store-2", "store-3"}, "it reaches nobody"}},
		"partitions are moving":  {[]string{moving}, Outage{NoMajority: "it reaches nobody"}},
	} {
		got, err := (&Session{Network: n, dir: t.TempDir(), urls: c.urls}).Outage(t.Context())
		if err != nil || !reflect.DeepEqual(got, c.want) {
			t.Errorf("%s: the outage is %+v, %v; want %+v", name, got, err, c.want)
		}
	}
}
