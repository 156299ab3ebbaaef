//go:build !unix

package main

import "entente/internal/field"

// suspendBetween has nothing to do where a terminal suspends no process.
func suspendBetween(*field.Agent) (stop func()) { return func() {} }
