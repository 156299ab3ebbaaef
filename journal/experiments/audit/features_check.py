#!/usr/bin/env python3
"""Checks a record of features.py, and exits 1 if a promise was broken. With -v, it says how often each was put to the test.

With --doctor, it tells lies one at a time, and exits 1 unless every check catches one.
"""
import collections
import datetime
import json
import sys

NEVER = float("inf")
SECRETS = ["secret-of-the-client", "code-of-a-sign-in", "note-of-a-report"]


def seconds(text):
    return datetime.datetime.fromisoformat(text).timestamp()


class Checker:
    def __init__(self, events):
        self.of, self.calls, self.counts, self.problems = collections.defaultdict(list), collections.defaultdict(list), collections.Counter(), collections.defaultdict(list)
        for e in events:
            self.of[e["event"]].append(e)
            if e["event"] == "call":
                self.calls["POST " * bool(e["body"]) + e["path"]].append(e)
        self.begin, self.calm, self.ahead = self.of["begin"][0], self.of["calm"][0], {}
        for c in self.ok("/v1/time"):
            self.ahead[c["answer"]["era"]] = min(self.ahead.get(c["answer"]["era"], NEVER), seconds(c["answer"]["latest"]) - c["t0"] + 0.05)
        self.saved, self.stories = {}, collections.defaultdict(dict)  # by thing and network: each report, in its source's order
        for c in sorted(self.calls["POST /v1/observations"], key=lambda c: c["t0"]):
            for row, result in zip(c["body"]["observations"], c["answer"].get("results") or [{}] * 99):
                r = self.saved.setdefault(row["seq"], {**row, "net": c["net"], "sent": c["t0"], "saved": NEVER, "private": "hush" in row["thing"]})
                if r["sent"] == c["t0"] and row["attribute"] == "status":
                    self.stories[row["thing"]].setdefault(c["net"], []).append(r)
                if "id" in result:
                    r.update(id=result["id"], saved=min(r["saved"], c["t1"]))
        self.saved = [r for r in self.saved.values() if "id" in r and "cites" not in r]  # one that cites a later secret may be kept at home after all
        for part in self.reads, self.tokens, self.audit, self.feeds, self.alerts, self.records, self.ending:
            part()

    def ok(self, path, tag=None):
        return [c for c in self.calls[path] if c["status"] == 200 and tag in (None, c["tag"])]

    def need(self, promise, holds, e, *more):
        self.counts[promise] += 1
        if not holds:
            self.problems[promise].append(f"at {e.get('t0', e['t1']) - self.begin['t1']:.2f} {[e[k] for k in ('net', 'store', 'who', 'path', 'status') if k in e]} {more}"[:900])

    def since(self, c, origin):
        """The time before which an answer must have all of a network's reports."""
        point = c["answer"].get("imports", {}).get(origin, {})
        return c["t0"] if origin == c["net"] else seconds(point["as_of"]) - self.ahead.get(point["era"], 1) if point.get("as_of") else -NEVER

    def may(self, c, thing, origin):
        """The values on which an answer may rest, with None for no report."""
        story, since = self.stories.get(thing, {}).get(origin, []), self.since(c, origin)
        owed = max((i for i, r in enumerate(story) if r["saved"] < since), default=-1)
        return {r["value"] for r in story[max(owed, 0):] if r["sent"] < c["t1"]} | ({None} if owed < 0 else set())

    def sure(self, c, thing, value):
        return any(self.may(c, thing, origin) == {value} for origin in self.stories.get(thing, ()))

    def views(self):
        for c in self.calls["/v1/fact"]:
            if c["status"] in (200, 404) and "imports" in c["answer"]:
                yield c, {c["query"]["thing"]: c["answer"] if c["status"] == 200 else {}}
        for c in self.ok("/v1/facts", "") + self.ok("/v1/facts", "final"):
            yield c, {**{t: {} for t in self.stories if t.split("/")[0] in c["query"]["kind"]}, **{f["thing"]: f for f in c["answer"]["facts"] if f["attribute"] == "status"}}

    def reads(self):
        said = {c["body"]["pairs"][0][1]: c["t1"] for c in reversed(self.ok("POST /v1/same"))}
        whole_of = {part: whole for whole, parts in self.begin["wholes"].items() for part in parts}
        shares = [e for e in self.of["command"] if e["words"][0] == "share" and e["net"] == "ostia"]
        declined = [(a["t1"], b["t0"]) for a, b in zip(shares, shares[1:]) if a["ok"] and a["words"][1] == "decline"]
        finishes = [e for e in self.of["command"] if e["words"][0] == "upgrade"]
        for c, rows in self.views():
            linked = lambda whole: said.get(whole, NEVER) < self.since(c, "norvale")
            without = c["net"] == "ostia" and any(a < c["t0"] and c["t1"] < b for a, b in declined)
            if without and any(t.startswith("meter/") for t in rows):
                self.need("declined: the answer says that the kind is not held", "meter" in c["answer"].get("not_held", ()), c)
            for thing, f in rows.items():
                more, kind = (thing, {k: f.get(k) for k in ("value", "status", "clear", "hazard", "reasons", "partial")}, c["answer"]["imports"]), thing.split("/")[0]
                lacking = any(kind in p.get("partial", ()) or "*" in p.get("partial", ()) for p in c["answer"]["imports"].values()) or kind in c["answer"].get("not_held", ()) or f.get("partial")
                if "hush" in thing:
                    c["net"] not in self.stories.get(thing, ()) and self.need("nothing home-only crosses", not f, c, *more)
                elif self.sure(c, thing, "closed"):
                    self.need("no all-clear beside a closure that is owed", not f.get("clear"), c, *more)
                    lacking or "early" in thing and c["net"] != "ostia" or self.need("a closure that is owed shows", f.get("hazard"), c, *more)
                if "pinned" in thing and c["net"] == "gulf":
                    self.need("admission: a newcomer never clears what another member had closed", not f.get("clear"), c, *more)
                if without and kind == "meter":
                    self.need("declined: none is clear", not f.get("clear"), c, *more)
                if (parts := self.begin["wholes"].get(thing)) and linked(thing) and any(self.sure(c, p, "closed") for p in parts):
                    self.need("parts: a part's hazard shows on the whole", f.get("hazard") and not f.get("clear"), c, *more)
                if (whole := whole_of.get(thing)) and linked(whole):
                    self.sure(c, whole, "closed") and self.need("parts: the whole's hazard warns each part", not f.get("clear") and (f.get("hazard") or f.get("rank")), c, *more)
                    if self.sure(c, thing, "open") and self.sure(c, whole, "open"):
                        self.need("parts: parts do not warn each other", not f.get("hazard") and not f.get("rank"), c, *more)
                if kind == "spillway" and f:
                    if c["net"] != "tessaly" or c["t1"] < finishes[1]["t0"]:
                        self.need("upgrade: the old rule holds until the raise, and at partners", f["status"] == "settled", c, *more)
                    elif c["t0"] > finishes[-1]["t1"]:
                        self.need("upgrade: the new rule applies at once", f["status"] == "contested", c, *more)
                if "feed-steady" in thing and c["net"] == "norvale" and c["t0"] > min(r["t1"] for r in self.ok("/v1/feeds") if any(x.get("loaded") for x in r["answer"]["feeds"])):
                    self.need("feeds: a poll that fails lifts nothing", f.get("hazard"), c, *more)
                for i in f.get("inputs", ()):
                    i["network"] == "gulf" and self.need("admission: no level is above the highest class", i["class"] == "trained", c, i)
        self.need("upgrade: it cannot be finished early", not finishes[0]["ok"], finishes[0])
        for c in self.ok("/v1/totals"):
            self.since(c, "norvale") > self.begin["t1"] and self.need("parts: totals never add a whole to its parts", sum(t["sum"] for t in c["answer"]["all"].values()) == 210, c, c["answer"]["all"])
        for c in self.ok("/v1/map", "map"):
            rows = {f["properties"]["thing"]: f["properties"] for f in c["answer"]["features"]}
            self.need("map: it has nothing home-only or restricted", "hush" not in json.dumps(c["answer"]), c)
            for thing, story in self.stories.items():
                if "hush" not in thing and "early" not in thing and c["net"] in story and self.may(c, thing, c["net"]) in ({"closed"}, {"down"}):
                    self.need("map: a hazard that was saved is on it", rows.get(thing, {}).get("safety") == "hazard", c, thing, rows.get(thing))

    def outage(self, net, t0, t1):
        return sum(f["t1"] - f["t0"] for f in self.of["fault"] if f["net"] == net and not f["majority"] and f["t0"] < t1 and t0 < f["t1"])

    def tokens(self):
        issued, retired = {(t["net"], t["who"]): t for t in self.of["token"]}, {}
        for c in self.calls["POST /v1/retirements"]:
            times = retired.setdefault(c["body"]["name"], [c["t0"], NEVER])
            times[1] = min(times[1], c["t1"]) if c["status"] == 200 else times[1]
        for c in self.of["call"]:
            if c["tag"] == "forbidden":
                self.need("a map's token, a token in an address and a newcomer's ruling get no more than is theirs", c["status"] in (0, 401, 403, 429, 503), c)
            if c["tag"] == "expiring":
                t, (asked, ended) = issued[c["net"], c["who"]], retired.get(c["who"], (NEVER, NEVER))
                if c["t0"] > ended:
                    self.need("sign-on: retiring shuts a person out at once", c["status"] != 200, c)
                elif c["t0"] > t["issued"] + t["seconds"] + 1 + self.outage(c["net"], t["t0"], c["t1"]):
                    self.need("tokens: an expired one is refused", c["status"] != 200, c, t)
                elif c["t1"] < min(asked, t["t0"] + t["seconds"] - 1.5):
                    self.need("tokens: one works until it expires, with or without the provider", c["status"] in (0, 200, 429, 503), c, c["answer"], t)
        for c in self.calls["POST /v1/sign-on/finish"]:
            if c["tag"][1] or c["tag"][0] == ["visitors"]:
                self.need("sign-on: a flawed answer, or a person in no group, is refused", c["status"] != 200, c, c["tag"])
            else:
                self.need("sign-on: a sound one is not", c["status"] not in (400, 401, 403, 409), c, c["answer"])
        for c in self.ok("/v1/me"):
            self.need("sign-on: a person gets the table's first group", c["answer"]["role"] == ("officer" if "duty" in c["tag"] else "reader"), c)

    def audit(self):
        logs = {(c["net"], c["store"]): c["answer"].get("text", "") for c in self.ok("/v1/audit")}
        for c in self.ok("/v1/audit"):
            self.need("audit: no line has a token, code, secret or note", not any(s in logs[c["net"], c["store"]] for s in self.calm["tokens"] + SECRETS), c)
        for c in self.of["call"]:
            kind, name = ("act", c["answer"].get("name")) if c["status"] == 200 and c["path"] in ("/v1/sources", "/v1/retirements", "/v1/sign-on/finish") else \
                ("refusal", c["who"]) if c["status"] == 403 and c["query"] == {} and c["who"] == "web" else (None, None)
            wiped = any(f["kind"] == "empty" and (f["net"], f["store"]) == (c["net"], c["store"]) and f["t1"] > c["t0"] for f in self.of["fault"])
            if kind and not wiped:
                self.need(f"audit: each {kind} has a line", any(f'"{kind}"' in line and (f'"{name}"' in line or f'"{name}:' in line) and c["path"].replace("/facts/", "/{collectionId}/") in line
                                                                 for line in logs[c["net"], c["store"]].splitlines()), c, name)

    def feeds(self):
        for c in self.ok("/v1/feeds"):
            if c["net"] == "norvale" and any(t["t0"] + 18 + self.outage("norvale", t["t0"], c["t0"]) < c["t0"] and c["t1"] < t["t1"] for t in self.of["trouble"]):
                self.need("feeds: a feed whose polls fail is called late", all(f.get("late") for f in c["answer"]["feeds"]) and c["answer"]["feeds"], c, c["answer"])
        for c in self.ok("/v1/facts", "final"):
            closed = {f["thing"][5:] for f in c["answer"]["facts"] if "feed-" in f["thing"] and f.get("hazard")}
            self.need("feeds: every network ends with the last list", closed == set(self.calm["roads"]), c, closed ^ set(self.calm["roads"]))

    def alerts(self):
        for to in "slack", "teams", "mail":
            sent = [a for a in self.of["alert"] if a["to"] == to]
            told = lambda words, t0, t1: any(t0 < a["t1"] < t1 and all(w in a["text"] for w in words) for a in sent)
            for a in sent:
                self.need("alerts: nothing home-only or restricted is named", "hush" not in a["text"], a, a["text"])
            for cut in self.of["cut"]:
                if cut["t1"] - cut["t0"] > 25 + self.outage("norvale", cut["t0"], cut["t1"]):
                    self.need("alerts: a cut is told of while it lasts", told([cut["net"], "may be missing"], cut["t0"], cut["t1"]), cut, to)
                    self.need("alerts: so is the end of its merge", told([cut["net"], "merge has ended"], cut["t1"], NEVER), cut, to)
            for t in self.of["trouble"]:
                if t["t1"] - t["t0"] > 25 + self.outage("norvale", t["t0"], t["t1"]):
                    self.need("alerts: a late feed is told of, and so is its return", told(["county-roads", "out of date"], t["t0"], t["t1"]) and told(["county-roads is current"], t["t1"], NEVER), t, to)
            if to != "teams":
                final = next(c for c in self.ok("/v1/facts", "final") if c["net"] == "norvale")
                standing = sum(f["thing"].startswith("bridge/") and bool(f.get("hazard")) for f in final["answer"]["facts"]) + sum(t.startswith("depot/") for t in self.stories)
                last = [a for a in sent if "standing " in a["text"]][-1]
                self.need("alerts: the last message counts the hazards that stand", f"standing {standing}." in last["text"], last, to, standing, last["text"][-200:])

    def records(self):
        by_id = {r["id"]: r for r in self.saved}
        for e in self.of["record"]:
            ids = {row["id"] for row in e["rows"]}
            self.need("record: each report is there once", len(ids) == len(e["rows"]), e)
            e["home_only"] or self.need("record: it has nothing home-only or restricted unless asked", not any("hush" in row["thing"] for row in e["rows"]), e)
            for r in self.saved:
                if r["saved"] < e["t0"] and (r["net"] == e["net"] and (e["home_only"] or not r["private"]) or e["t0"] > self.calm["t1"] and not r["private"]):
                    self.need("record: it has all that was held", r["id"] in ids, e, r)
            for row in e["rows"]:
                (r := by_id.get(row["id"])) and self.need("record: a row says what was sent", (row["thing"], row["value"], row["network"]) == (r["thing"], str(r["value"]), r["net"]), e, row)
        for e in self.of["command"]:
            e["words"][0] == "verify" and self.need("a record or a chain of backups verifies", e["ok"], e, e["said"])

    def ending(self):
        for e in self.of["wait"]:
            self.need("every wait ends, and no node exits", e["held"], e, e["what"])
        for c in self.ok("/v1/observations", "final"):
            held = collections.Counter(o["id"] for o in c["answer"]["observations"])
            for r in self.saved:
                self.need("each saved report is held once, by a newcomer and a member that had declined too", held[r["id"]] == (r["net"] == c["net"] or not r["private"]), c, r)
            outbox = {o["thing"]: o for o in c["answer"]["observations"] if o["source"] == "agent"}
            self.need("tokens: an expiry loses no waiting report", len(outbox) == self.of["outbox"][0]["rows"], c, len(outbox))
        sent = self.of["outbox"][0]
        self.need("tokens: an agent's expired one saves nothing", not sent["early"], sent)
        if 0 < sent["first"] < sent["rows"] / 2:  # else the look came too late to tell
            self.need("warnings leave an outbox first", sent["closed"], sent)
        last = [e for e in self.of["command"] if e["words"][0] == "backup" and e["ok"]][-1]
        for c in self.ok("/v1/observations", "restored") if "--after" in last["words"] else ():
            held = {o["id"] for o in c["answer"]["observations"]}
            for r in self.saved:
                r["net"] == "ostia" and r["saved"] < last["t0"] and self.need("backups: a chain restores all that was saved before its last", r["id"] in held, c, r)
        new, paired = {t for t in self.stories if "/new-" in t}, {t for pair in self.of["suggested"][0]["pairs"] for t in pair.values()}
        self.need("new things: those in one place are suggested as pairs", new <= paired, self.calm, new - paired)
        for c in self.ok("/v1/alarms"):
            false = [a for a in c["answer"]["alarms"] if a["kind"] in ("picture_wrong", "fork", "data_lost", "summary_false", "audit_log_failing", "network_copied")]
            self.need("no alarm is raised without its cause", not false, c, false)


def lies(t):
    """Each is a list of parts of the record, and what to say in them."""
    facts = [f for _, rows in t.views() for f in rows.values()]
    answers = lambda path: [c["answer"] for c in t.ok(path)]
    return [(facts, {"clear": True, "hazard": False, "rank": 0, "status": "odd"}), (facts, {"hazard": True, "not_held": []}), ([c["answer"]["facts"][0] for c in t.ok("/v1/facts")], {"thing": "bridge/hush-0"}),
            ([i for f in facts for i in f.get("inputs", ())], {"class": "authoritative"}),
            (answers("/v1/totals"), {"all": {}}), (answers("/v1/map"), {"features": [], "name": "hush"}), (answers("/v1/me"), {"role": "operator"}),
            ([c for c in t.of["call"] if c["status"] in (401, 403) and c["path"] in ("/v1/time", "/v1/export", "/v1/sign-on/finish")], {"status": 200, "answer": {"era": "", "latest": "2100-01-01"}}),
            ([c for c in t.of["call"] if c["tag"] == "expiring" or c["path"] == "/v1/sign-on/finish"], {"status": 401}), (answers("/v1/audit"), {"text": SECRETS[0]}),
            ([f for a in answers("/v1/feeds") for f in a["feeds"]], {"late": ""}), (t.of["alert"], {"text": "hush standing 0."}), (t.of["wait"], {"held": False}),
            ([r for e in t.of["record"] for r in e["rows"]], {"id": "0", "thing": "hush"}), ([r for e in t.of["record"] for r in e["rows"]], {"value": "odd"}),
            ([e for e in t.of["command"] if e["words"][0] == "verify"], {"ok": False}), ([e for e in t.of["command"] if e.get("early")], {"ok": True}),
            ([o for a in answers("/v1/observations") for o in a["observations"] if o["thing"] != "bridge/agent"], {"id": "0", "thing": "gauge/0", "latest": ""}),
            (t.of["outbox"], {"early": 1, "closed": 0}), (t.of["suggested"], {"pairs": []}), (answers("/v1/alarms"), {"alarms": [{"kind": "fork"}]})]


def doctor(events, truth):
    caught = set()
    for parts, lie in lies(truth):
        before = [dict(part) for part in parts]
        for part in parts:
            part.update(lie)
        caught |= {name for name, problems in Checker(events).problems.items() if len(problems) > len(truth.problems.get(name, ()))}
        for part, was in zip(parts, before):
            part.clear()
            part.update(was)
    print(f"{len(caught)} of {len(truth.counts)} checks caught a lie", *sorted(set(truth.counts) - caught), sep="\n  missed: ")
    return bool(set(truth.counts) - caught)


with open(sys.argv[-1]) as file:
    events = [json.loads(line) for line in file]
checker = Checker(events)
if "--doctor" in sys.argv:
    sys.exit(doctor(events, checker))
for promise, count in sorted(checker.counts.items()):
    if (problems := checker.problems.get(promise, [])) or "-v" in sys.argv:
        print(f"{promise}: {len(problems)} of {count} fail", *problems[::len(problems) // 3 + 1], sep="\n    ")
print(f"{len(checker.of['call'])} calls, {len(checker.of['fault'])} faults, {len(checker.counts)} promises, {sum(checker.counts.values())} checks, {sum(map(len, checker.problems.values()))} problems")
sys.exit(bool(checker.problems))
