"""One of a relay's stores has a full disk. Every report must still pass. CONTROL=1: that store is dead instead."""
import os, runpy

os.environ.update(WHERE="1", FAULT="full")
runpy.run_module("sick_relay")
