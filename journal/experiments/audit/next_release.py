#!/usr/bin/env python3
"""Builds the made-up next release of test/upgrade, from the repository's root, into the file that it is given."""
import glob
import json
import os
import re
import subprocess
import sys
import tempfile

with open("test/upgrade/next_test.go") as f:
    edits = re.findall(r'\{"(internal/\S+)", `(.+)`, (?:"(.+)"|fmt.Sprint\(version.Newest\))\},', f.read())
with tempfile.TemporaryDirectory() as folder:
    overlay = {os.path.abspath(f"internal/{package}/made_up.go"): os.path.abspath(f"test/upgrade/testdata/{name}.go.txt")
               for package, name in [("model/verdict", "rule"), ("server/node", "call")]}
    for i, (package, pattern, new) in enumerate(edits):
        sources = {p: open(overlay.get(p, p)).read() for p in map(os.path.abspath, glob.glob(package + "/*.go")) if not p.endswith("_test.go")}
        (path, found), = [(p, m) for p, text in sources.items() if (m := re.search(pattern, text))]
        if new:  # the oldest version stays, since the first release has only one
            overlay[path] = f"{folder}/{i}.go"
            with open(overlay[path], "w") as f:
                f.write(found.string[:found.start(1)] + (str(int(found[1]) + 1) if new == "+1" else new) + found.string[found.end(1):])
    with open(folder + "/overlay.json", "w") as f:
        json.dump({"Replace": overlay}, f)
    subprocess.run(["go", "build", "-overlay", folder + "/overlay.json", "-o", sys.argv[1], "./cmd/entente"], check=True)
