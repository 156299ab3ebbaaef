package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"time"
)

// cluster is cluster.json.
type cluster struct {
	Networks map[string]network `json:"networks"`
	Nodes    []node             `json:"nodes"`
}

type network struct {
	URLs     []string `json:"urls"`
	CA       string   `json:"ca"`
	Operator string   `json:"operator_token"`
	Levels   []string `json:"levels"`
}

type node struct {
	Name    string `json:"name"`
	Network string `json:"network"`
	Role    string `json:"role"`
	Dir     string `json:"dir"`
	URL     string `json:"url"`
}

func (c cluster) nodes(network, role string) []node {
	var found []node
	for _, n := range c.Nodes {
		if n.Network == network && n.Role == role {
			found = append(found, n)
		}
	}
	return found
}

// A lab is a running "entente up".
type lab struct {
	cluster
	binary, dir string
	up          *exec.Cmd
	exited      chan struct{}
}

func build(dir string) (string, error) {
	binary := filepath.Join(dir, "entente")
	if out, err := exec.Command("go", "build", "-o", binary, "example.org/entente/cmd/entente").CombinedOutput(); err != nil {
		return "", fmt.Errorf("build entente: %w\n%s", err, out)
	}
	return binary, nil
}

// startLab runs "entente up" in dir, and waits until it has written cluster.json.
func startLab(ctx context.Context, binary, dir string, flags ...string) (*lab, error) {
	log, err := os.Create(dir + ".log")
	if err != nil {
		return nil, err
	}
	defer log.Close()
	l := &lab{binary: binary, dir: dir, exited: make(chan struct{})}
	l.up = exec.Command(binary, append([]string{"up", "--dir", dir}, flags...)...)
	l.up.Stdout, l.up.Stderr = log, log
	if err := l.up.Start(); err != nil {
		return nil, err
	}
	var exit error
	go func() {
		exit = l.up.Wait()
		close(l.exited)
	}()
	ready := false
	await(ctx, 3*time.Minute, func() bool {
		ready = readJSON(filepath.Join(dir, "cluster.json"), &l.cluster) == nil
		select {
		case <-l.exited:
			return true
		default:
			return ready
		}
	})
	if !ready {
		l.stop()
		printed, err := os.ReadFile(log.Name())
		return nil, errors.Join(fmt.Errorf("entente up never became ready: %s", printed), exit, err)
	}
	return l, nil
}

func (l *lab) stop() {
	_ = l.up.Process.Signal(os.Interrupt) // fails only if it has exited
	select {
	case <-l.exited:
	case <-time.After(time.Minute):
		_ = l.up.Process.Kill()
		<-l.exited
	}
}

func (l *lab) fault(action ...string) error {
	out, err := exec.Command(l.binary, append([]string{"fault", "--dir", l.dir}, action...)...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("entente fault %v: %w: %s", action, err, out)
	}
	return nil
}

var crashLine = regexp.MustCompile(`(?m)^(panic|fatal error): .*`)

// crashes lists the nodes whose logs show that Go's runtime ended them.
func (l *lab) crashes() ([]string, error) {
	var found []string
	for _, n := range l.Nodes {
		log, err := os.ReadFile(filepath.Join(l.dir, "logs", n.Name+".log"))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		if line := crashLine.Find(log); line != nil {
			found = append(found, fmt.Sprintf("%s crashed: %s", n.Name, line))
		}
	}
	return found, nil
}
