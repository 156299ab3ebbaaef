"""A webhook's sender cannot call its peers. Another must take over within seconds. CONTROL=1: that store is dead instead."""
import os, runpy, sys

os.environ.update(PATIENCE="0", SICK="2", ONLY="hazard")
sys.argv.append("mute")
runpy.run_module("sick_duties")
