package rpc

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// Errors that keep their identity across a call. Wrap them to add the cause.
var (
	// ErrUnavailable means that this node cannot answer now. Try another, or later.
	ErrUnavailable = errors.New("unavailable")
	// ErrOverloaded means that the node is working but full. Wait, then try again.
	ErrOverloaded = errors.New("overloaded")
	// ErrRefused means that the request itself is wrong. Sending it again is no use.
	ErrRefused = errors.New("refused")
	// ErrForbidden means that the caller may not do this.
	ErrForbidden = errors.New("forbidden")
	// ErrOutdated means that the caller acted on old knowledge. Refresh it and try again.
	ErrOutdated = errors.New("outdated")
	// ErrTooOld means that one of two networks runs a release with which the other exchanges no reports. The operators of both read it.
	ErrTooOld = errors.New("no reports cross until the network that runs Entente 0.3.0 or earlier is upgraded to 0.4.0 or later")
)

var errTooLarge = fmt.Errorf("message is over %d MiB", MaxMessage>>20)

// errCutShort is the link's fault, and says nothing of the message.
var errCutShort = errors.New("message is cut short")

var statuses = []struct {
	err    error
	status int
}{
	{ErrOverloaded, http.StatusTooManyRequests},
	{ErrUnavailable, http.StatusServiceUnavailable},
	{ErrRefused, http.StatusBadRequest},
	{ErrForbidden, http.StatusForbidden},
	{ErrOutdated, http.StatusConflict},
	{ErrTooOld, http.StatusUpgradeRequired},
}

// Status returns the HTTP status that stands for err.
func Status(err error) int {
	for _, s := range statuses {
		if errors.Is(err, s.err) {
			return s.status
		}
	}
	return http.StatusInternalServerError
}

// WriteError answers a call with err.
func WriteError(w http.ResponseWriter, err error) { http.Error(w, err.Error(), Status(err)) }

type remoteError struct {
	text string
	kind error
}

func (e remoteError) Error() string { return e.text }
func (e remoteError) Unwrap() error { return e.kind }

// ReadError returns the error that WriteError sent.
func ReadError(resp *http.Response) error {
	switch resp.StatusCode {
	case http.StatusNotFound:
		return ErrVersion
	case http.StatusMisdirectedRequest:
		return ErrMisdirected
	}
	text, _ := io.ReadAll(io.LimitReader(resp.Body, 2048)) // the status alone is enough
	e := remoteError{text: strings.TrimSpace(string(text))}
	for _, s := range statuses {
		if s.status == resp.StatusCode {
			e.kind = s.err
		}
	}
	if e.text == "" {
		e.text = http.StatusText(resp.StatusCode)
	}
	return e
}

// Answered reports whether err came from the node called, which is therefore alive.
func Answered(err error) bool { return errors.As(err, new(remoteError)) }
