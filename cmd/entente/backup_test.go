package main

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"

	"entente/internal/lab"
	"entente/internal/lab/labtest"
	"entente/internal/testkit/knownissue"
)

// The proxy repeats the first backup, which stands for one whose later reports make up the count of those that were lost.
func TestABackupIsKeptWhileTheNetworkLacksItsRecords(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	store := l.Select("norvale", lab.Store)[0]
	to, err := url.Parse(store.URL)
	if err != nil {
		t.Fatal(err)
	}
	var once sync.Once
	var first []byte
	proxy := httputil.NewSingleHostReverseProxy(to)
	proxy.ModifyResponse = func(r *http.Response) (err error) {
		if r.Request.URL.Path == "/v1/backup" && r.StatusCode == http.StatusOK {
			defer r.Body.Close()
			once.Do(func() { first, err = io.ReadAll(r.Body) })
			r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(first)), -1
			r.Header.Del("Content-Length")
		}
		return err
	}
	var keyless atomic.Bool // as once the store has been replaced or rekeyed
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if keyless.Load() && r.URL.Path == "/v1/restore" {
			http.Error(w, `{"status":400,"title":"Bad Request","detail":"no store in reach has a key to it"}`, http.StatusBadRequest)
			return
		}
		proxy.ServeHTTP(w, r)
	}))
	defer server.Close()

	operators, _ := newOperators(t, "norvale")
	person := operators["norvale"]
	person.env = append(person.env, "ENTENTE_URL="+server.URL, "ENTENTE_TOKEN="+l.Networks["norvale"].OperatorToken, "DATA="+store.Dir)
	person.must(`ENTENTE_URL=` + store.URL + ` entente report bridge/1 status closed --token= --dir ` + l.Dir + `; entente backup nightly`)
	l.Do("kill", store.Name)
	person.must(`rm $DATA/*`)
	l.Do("start", store.Name)
	person.must(`until entente status --stale; do sleep 0.2; done; entente accept-loss`)
	for range 2 { // asking restores nothing
		person.refused(`entente backup nightly`, "records that the network lacks")
	}
	_, err = person.shell(`head -c -300 nightly > cut; entente backup cut`)
	knownissue.Shows(t, "damaged-backup-is-replaced", err == nil, "a backup over one that has lost its end gave %v", err)
	keyless.Store(true)
	person.refused(`entente backup nightly`, "move it away")
	keyless.Store(false)
	person.must(`entente restore nightly; entente backup nightly`)
	person.must(`head -c -300 nightly > short; entente backup short; echo text > other; entente backup other; entente backup new`)
}
