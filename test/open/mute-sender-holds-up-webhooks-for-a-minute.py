#!/bin/sh
# See ../tcore.md. CONTROL=1: the store is dead instead.
PATIENCE=0 SICK=2 ONLY=hazard exec "$(dirname "$0")/lasting-duties" mute
