package node

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"path/filepath"
)

// ProfileFile is the file in a running node's folder or state directory, or under systemd in its RuntimeDirectory, that holds the URL of its profiles:
//
//	go tool pprof "$(cat FOLDER/pprof.url)/heap"
//
// Unless node.toml chooses an address, the URL has a secret in it, so that it
// serves only those on this machine who can read the file.
const ProfileFile = "pprof.url"

// listenForProfiles opens the port for profiles and writes its URL.
func listenForProfiles(folder, address string) (net.Listener, http.Handler, error) {
	secret := ""
	if address == "" {
		address, secret = "127.0.0.1:0", "/"+rand.Text()
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, nil, err
	}
	url := fmt.Sprintf("http://%s%s/debug/pprof", listener.Addr(), secret)
	if err := os.WriteFile(filepath.Join(cmp.Or(os.Getenv("RUNTIME_DIRECTORY"), folder), ProfileFile), []byte(url+"\n"), 0o600); err != nil {
		listener.Close()
		return nil, nil, err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return listener, http.StripPrefix(secret, mux), nil
}
