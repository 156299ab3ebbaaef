"""Reads PROV-JSON from standard input, and prints how many records of each type it has."""
import collections
import json
import sys

from prov.model import ProvDocument, ProvElement

document = ProvDocument.deserialize(content=sys.stdin.read(), format="json")
assert ProvDocument.deserialize(content=document.serialize(format="json"), format="json") == document
declared = {r.identifier for r in document.get_records(ProvElement)}
counts = collections.Counter()
for r in document.get_records():
    if r.is_relation():
        for name, end in r.formal_attributes:
            assert end is None or end in declared, (r, name)
    for kind in r.get_asserted_types() or [r.get_type()]:
        counts[kind.localpart] += 1
json.dump(counts, sys.stdout)
