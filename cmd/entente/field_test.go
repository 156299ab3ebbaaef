package main

import (
	"testing"

	"github.com/alecthomas/kong"
)

// The agent refuses filters that overlap, so both must reach it.
func TestASecondMappingOfOneFilterIsNotDropped(t *testing.T) {
	const flag = "--mapping=fords/+=../../examples/mappings/mqtt-gauges.toml"
	var c fieldRunCmd
	if _, err := kong.Must(&c).Parse([]string{"--state=agent", flag, flag}); err != nil {
		t.Fatal(err)
	}
	if topics, err := c.topics(); err != nil || len(topics) != 2 || topics[1].Filter != "fords/+" {
		t.Errorf("got %v, %v", topics, err)
	}
}
