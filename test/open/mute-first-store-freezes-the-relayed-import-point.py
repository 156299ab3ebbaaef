"""The origin's first store cannot call its peers. Its relayed import point must move on. CONTROL=1: that store is dead instead."""
import os, runpy

os.environ.update(WHERE="0", FAULT="mute")
runpy.run_module("sick_relay")
