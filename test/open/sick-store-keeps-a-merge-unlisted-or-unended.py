"""The store that lists merges cannot call its peers. Another must list and end them. CONTROL=1: that store is dead instead."""
import os, runpy, sys

os.environ.update(SICK="2", ONLY="merge")
sys.argv.append("mute")
runpy.run_module("sick_duties")
