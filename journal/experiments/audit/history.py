"""Reads a record, and works out from it alone who sent what, and which sharing rules may have stood when."""
import collections
import csv
import datetime
import functools
import hashlib
import io
import json
import math
import re

NETS = ["norvale", "tessaly", "ostia"]
MARK = re.compile(r"zq(\d+)x")
TRACE = re.compile(rb"wk[0-9a-f]{12}")


def trace(n):
    """Returns a second mark of a report, which packed bytes cannot spell by chance."""
    return "wk" + hashlib.sha256(b"%d" % n).hexdigest()[:12]


def seconds(text):
    return datetime.datetime.fromisoformat(text).timestamp()


def kind_of(thing):
    return thing.split("/")[0].strip().lower()


def yes(cell):
    return cell in (True, "true")


def gives(origin, rule, reader, readers_rule):
    return "all" in rule or reader in rule and set(readers_rule) <= {"nobody", origin, *rule}


def objects(value):
    if isinstance(value, dict):
        yield value
        value = list(value.values())
    for item in value:
        if isinstance(item, (dict, list)):
            yield from objects(item)


def facts(call):
    """Returns the verdicts in an answer of any route."""
    answer = call["answer"]
    if call["status"] != 200 or call["path"] in ("/v1/merges/changes", "/v1/status"):
        return []
    if call["path"] == "/v1/fact":
        return [answer]
    return answer.get("facts") or answer.get("things") or [f["properties"] for f in answer.get("features", ())]


class History:
    def __init__(self, path):
        self.events = collections.defaultdict(list)
        with open(path) as lines:
            for event in map(json.loads, lines):
                self.events[event["event"]].append(event)
        self.calls = sorted(self.events["call"], key=lambda c: c["t0"])
        self.reads = [c for c in self.calls if c["body"] is None and c["status"] in (200, 404)]
        self.clocks = {net: [(c["t0"], c["t1"], c["answer"]["era"], seconds(c["answer"]["earliest"]), seconds(c["answer"]["latest"]))
                             for c in self.at("/v1/time") if c["net"] == net] for net in NETS}
        self.reports, self.by_thing, self.by_kind, self.statements = {}, *(collections.defaultdict(list) for _ in range(3))
        self.figures, self.marks, self.edits = {}, {}, collections.defaultdict(list)
        for edit in self.events["share"]:
            self.edits[edit["net"], edit["kind"]].append(edit)
        for call in self.calls:
            if call["query"].get("format") == "csv" and call["status"] == 200:
                rows = csv.DictReader(io.StringIO(call["answer"].pop("text")))
                call["answer"]["facts"] = [{**row, "thing": row["thing"].removeprefix("'")} for row in rows]
            elif call["body"] and call["path"] == "/v1/observations":
                self.note_batch(call)
            elif call["body"] and call["path"] == "/v1/same":
                first = call["body"]["pairs"][0][0]
                self.statements[first].append(call)
                for mark in MARK.findall(first):
                    self.marks[int(mark)] = {"net": call["net"], "thing": first, "sent": call["t0"]}

    def note_batch(self, call):
        rows = call["body"]["observations"]
        for row, result in zip(rows, call["answer"].get("results") or [{}] * len(rows)):
            if not (report := self.reports.get(row["seq"])):
                report = {**row, "net": call["net"], "source": call["who"], "sent": call["t0"], "saved": math.inf, "ids": set()}
                self.reports[row["seq"]] = self.marks[row["seq"]] = report
                self.by_thing[row["thing"]].append(report)
                self.by_kind[kind_of(row["thing"])].append(report)
            if "id" in result:
                report["saved"] = min(report["saved"], call["t1"])
                report["ids"].add(result["id"])

    def at(self, path, *tags):
        return [c for c in self.calls if c["path"] == path and c["status"] == 200 and (not tags or c["tag"] in tags)]

    def picture(self, tag):
        """Returns each store's facts when stock was taken."""
        stores = collections.defaultdict(dict)
        for call in self.at("/v1/facts", tag):
            stores[call["net"], call["store"]].update({f["thing"]: f for f in facts(call)})
        return stores

    @functools.cache
    def before(self, net, text, era=None):
        """Returns a moment of the record that was certainly before a network's time."""
        at = seconds(text) if text else 0
        return max((t0 for t0, _, its, _, latest in self.clocks[net] if latest <= at and era in (None, its)), default=0)

    @functools.cache
    def after(self, net, text, era=None):
        at = seconds(text)
        return min((t1 for _, t1, its, earliest, _ in self.clocks[net] if earliest > at and era in (None, its)), default=math.inf)

    def complete(self, call, origin, picture=False):
        """Returns the moment before which an answer claims to have all that an origin saved."""
        if origin == call["net"]:
            return 0 if call["answer"].get("stale") or "known_at" in call["query"] else call["t0"]
        point = (call["answer"].get("imports") or call["answer"].get("entente", {}).get("imports") or {}).get(origin, {})
        return self.before(origin, point.get("picture_as_of" if picture else "as_of"), point.get("picture_era" if picture else "era"))

    def closures(self, thing, until):
        """Returns those that were their witnesses' last words on a thing before a moment."""
        last = {(r["net"], r["source"], r.get("witness")): r for r in self.by_thing[thing] if r["sent"] < until}
        return [r for r in last.values() if r["value"] == "closed"]

    def rules(self, net, kind, t0, t1):
        """Returns every rule that may have stood at some moment between two."""
        edits = [{"t0": 0, "members": ["all"]}, *self.edits[net, kind], {"t1": math.inf}]
        return [this["members"] for this, following in zip(edits, edits[1:]) if this["t0"] <= t1 and following["t1"] >= t0]

    def withheld(self, origin, reader, kind, t0, t1):
        """Reports whether a kind was withheld all that time. The origin may go by any earlier rule of the reader's."""
        return origin != reader and not any(gives(origin, ours, reader, theirs)
                                            for ours in self.rules(origin, kind, t0, t1) for theirs in self.rules(reader, kind, 0, t1))

    def could_leave(self, sent, reader):
        """Returns the first moment at which a report had any way to a reader."""
        return max([cut["t1"] for cut in self.events["apart"] if cut["net"] == reader and cut["t0"] < sent < cut["t1"]], default=sent)

    def shown(self, event):
        """Returns the numbers of the reports and statements of which an answer has any trace."""
        numbers = {int(n) for n in MARK.findall(json.dumps(event["answer"]))}
        return (numbers | {int(o["seq"]) for o in objects(event["answer"]) if o.get("boot") == "b1"}) & self.marks.keys()
