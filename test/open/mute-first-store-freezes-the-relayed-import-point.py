#!/bin/sh
# See ../tcore.md. CONTROL=1: the store is dead instead.
WHERE=0 FAULT=mute exec "$(dirname "$0")/relay"
