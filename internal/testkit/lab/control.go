package lab

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// Announce starts taking actions on a loopback port, and writes cluster.json,
// which Close removes.
func (l *Lab) Announce() error {
	listener, err := net.Listen("tcp", net.JoinHostPort(loopback, "0"))
	if err != nil {
		return err
	}
	l.Control = &Control{URL: "http://" + listener.Addr().String(), Token: rand.Text()}
	server := &http.Server{Handler: l.controls(), ReadHeaderTimeout: 10 * time.Second}
	go func() { _ = server.Serve(listener) }() // ends with Close
	l.closers = append(l.closers, func() {
		// A script that runs up again and waits for the file must not find this one.
		_ = os.Remove(filepath.Join(l.Dir, ClusterFile)) // the next Open tries again
		_ = server.Close()                               // nothing is left to do about an error
	})
	return l.write(l.Dir, ClusterFile)
}

func (l *Lab) controls() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /fault", func(w http.ResponseWriter, r *http.Request) {
		var a Action
		err := json.NewDecoder(http.MaxBytesReader(w, r.Body, 4096)).Decode(&a)
		if err == nil {
			err = l.Fault(r.Context(), a.Verb, a.Args...)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		}
	})
	mux.HandleFunc("GET /state", func(w http.ResponseWriter, r *http.Request) {
		meter, _, _ := l.Measure(r.Context()) // a site that does not answer is left out
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(meter) // the caller sees a short answer
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// The console is served by a store, so it calls from another origin. Only the token admits it.
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("Access-Control-Allow-Headers", "Authorization, Content-Type")
		switch {
		case r.Method == http.MethodOptions:
		case subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+l.Control.Token)) != 1:
			http.Error(w, "give the control token of "+ClusterFile+" as a bearer token", http.StatusUnauthorized)
		default:
			mux.ServeHTTP(w, r)
		}
	})
}

// Send asks the lab that is running in dir to carry out an action.
func Send(ctx context.Context, dir string, a Action) error {
	notRunning := fmt.Errorf("no lab is ready in %s; start one with: entente up --dir %[1]s", dir)
	c, err := readCluster(dir, ClusterFile)
	if errors.Is(err, fs.ErrNotExist) || err == nil && c.Control == nil {
		return notRunning
	} else if err != nil {
		return err
	}
	body, err := json.Marshal(a)
	if err != nil {
		return err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, c.Control.URL+"/fault", bytes.NewReader(body))
	if err != nil {
		return err
	}
	req.Header.Set("Authorization", "Bearer "+c.Control.Token)
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return fmt.Errorf("%w (%w)", notRunning, err)
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(io.LimitReader(resp.Body, 64<<10)) // the failure is known already
		return errors.New(strings.TrimSpace(string(text)))
	}
	return nil
}
