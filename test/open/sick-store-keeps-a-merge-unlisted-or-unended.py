#!/bin/sh
# See ../tcore.md. CONTROL=1: the store is dead instead.
SICK=2 ONLY=merge exec "$(dirname "$0")/lasting-duties" ${FAULT:-mute} # or full, or store-to-gateways
