#!/bin/sh
# See ../tcore.md. CONTROL=1: the store is dead instead.
WHERE=1 FAULT=${FAULT:-full} exec "$(dirname "$0")/relay"
