//go:build !unix

package main

import "example.org/entente/internal/tool/fieldagent"

// suspendBetween has nothing to do where a terminal suspends no process.
func suspendBetween(*fieldagent.Agent) (stop func()) { return func() {} }
