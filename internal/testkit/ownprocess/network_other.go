//go:build !linux

package ownprocess

import "testing"

// WithOwnPorts runs the test here, since only Linux has network namespaces.
func WithOwnPorts(_ *testing.T, test func()) { test() }
