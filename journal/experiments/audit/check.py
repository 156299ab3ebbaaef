#!/usr/bin/env python3
"""Checks a record of load.py against the promises, and exits 1 if one was broken.

With --doctor, it alters one entry of the record for each promise, and exits 1 unless that promise's check then fails.
A check yields its promise, whether that held, the event, and the part of the event that it judged.
"""
import argparse
import bisect
import collections
import itertools
import math
import sys

from history import MARK, NETS, History, facts, gives, kind_of, seconds, trace, yes

STOCKS = "ruled", "lifted"


def secrecy(h):
    for call in h.calls:
        foreign = [h.marks[n] for n in h.shown(call) if h.marks[n]["net"] != call["net"]]
        leaked = [r for r in foreign if h.withheld(r["net"], call["net"], kind_of(r["thing"]), h.could_leave(r["sent"], call["net"]), call["t1"])]
        if foreign:
            yield "no home-only report is shown abroad", not any(r.get("home_only") for r in foreign), call, call["answer"]
            yield "no withheld report is shown", not leaked, call, leaked[0] if leaked else call["answer"]
        kind = call["query"].get("kind") or kind_of(call["query"].get("thing", ""))
        if call["status"] == 200 and (call["query"].get("shareable") or call["path"] == "/v1/prov") and ["all"] not in h.rules(call["net"], kind, call["t0"], call["t1"]):
            yield "exports and evidence omit a restricted kind", not h.shown(call), call, call["answer"]
    for hook in h.events["hook"]:
        named = [r for r in map(h.marks.get, h.shown(hook)) if r.get("home_only") or ["all"] not in h.rules(r["net"], kind_of(r["thing"]), r["sent"], hook["t1"])]
        yield "webhooks omit a restricted kind", not named, hook, named[0] if named else hook["answer"]


def lines(h):
    reports, found = {trace(n): r for n, r in h.reports.items()}, set()
    for wire in (e for e in h.events["wire"] if e["traces"]):
        net, carried = wire["net"], [(reports[t], moment) for t, moment in wire["traces"].items() if t in reports]
        found |= {(net, r["seq"]) for r, _ in carried}
        kept = [r for r, _ in carried if r.get("home_only")]
        yield "no line carries a home-only report", not kept, {"net": net}, kept[0] if kept else wire
        leaked = [{**r, "carried": moment} for r, moment in carried if h.withheld(r["net"], net, kind_of(r["thing"]), h.could_leave(r["sent"], net), moment)]
        yield "no line carries a withheld report", not leaked, {"net": net}, leaked[0] if leaked else wire
    crossed = {(net, n) for n, r in h.reports.items() for net in NETS if r["ids"] and net != r["net"] and not r.get("home_only")}
    h.figures["share of crossings that were read on the lines"] = round(len(found & crossed) / len(crossed), 3)


def delays(h):
    """Times each report until an answer's import point covers it. The time in which its lines were down counts too."""
    for net, origin in itertools.permutations(NETS, 2):
        reads = sorted((c for c in h.reads if c["net"] == net), key=lambda c: c["t1"])
        points = list(itertools.accumulate((h.complete(c, origin) for c in reads), max))
        for r in h.reports.values():
            if r["net"] == origin and r["ids"] and not r.get("home_only"):
                first = bisect.bisect(points, r["saved"])
                delay = reads[first]["t1"] - r["saved"] if first < len(reads) else math.inf
                h.figures["longest crossing, in seconds"] = max(h.figures.get("longest crossing, in seconds", 0), round(delay, 1))
                yield "a report crosses within ten minutes", delay < 600, {"net": net}, r


def stamps(h):
    made = {e["seq"]: e for e in h.events["made"]}
    for call in h.at("/v1/observations", "lifted"):
        for row in call["answer"]["observations"]:
            if row["source"] == "skewed":
                net, era, truth = row["network"], row["era"], made[row["seq"]]
                yield "a wrong clock's stamp holds the true time", h.before(net, row["earliest"], era) <= truth["t1"] and truth["t0"] <= h.after(net, row["latest"], era), truth, row


def queueing(h):
    ruled = {e["thing"] for c in h.calls if c["tag"] == "rule" for e in c["body"]["rulings"][1:]}
    for tag in STOCKS:
        for (net, store), picture in h.picture(tag).items():
            where = {"net": net, "store": store, "tag": tag}
            queue = {f["thing"] for c in h.at("/v1/contested", tag) if (c["net"], c["store"]) == (net, store) for f in facts(c)}
            for fact in picture.values():
                thing = fact["thing"]
                if fact["status"] == "contested" or fact.get("rank"):
                    yield "a contested fact is in the queue", bool(queue & {thing, *fact.get("same_as", ())}), where, fact
                if kind_of(thing) == "ferry" and thing not in ruled:
                    yield "a conflict of equals is contested", fact["status"] == "contested", where, fact


def is_partial(fact):
    return yes(fact.get("partial")) or "partial" in (fact.get("doubts") or "")


def marking(h):
    told = {}  # when a store last listed its own network as excluded, by the rule that then stood
    wipes = [f for f in h.events["fault"] if f["what"] in ("wipe", "repair")]
    for call in h.reads:
        net, known = call["net"], {}
        for rule in call["answer"].get("rules") or ():
            if rule["members"].get(net) == "excluded" and all(not gives(rule["network"], e["members"], net, []) for e in h.edits[rule["network"], rule["kind"]] if e["t0"] < call["t1"]):
                told[net, call["store"], rule["network"], rule["kind"]] = call["t1"]

        def must(origin, kind):
            heard = told.get((net, call["store"], origin, kind), 0)
            if heard > call["t0"] or "known_at" in call["query"] or any(f["net"] == net and f["t1"] > heard and f["t0"] < call["t1"] for f in wipes):
                heard = 0
            return h.withheld(origin, net, kind, max(heard, h.complete(call, origin, picture=True)), call["t1"])
        for fact in facts(call):
            if (kind := kind_of(fact["thing"])) not in known:
                known[kind] = any(must(origin, kind) for origin in NETS), any(h.rules(o, kind, 0, call["t1"]) != [["all"]] for o in NETS if o != net)
            if known[kind][0]:
                yield "a withheld kind is partial", is_partial(fact), call, fact
            elif not known[kind][1] or call["tag"] == "lifted":
                yield "no other kind is partial", not is_partial(fact), call, fact
            if is_partial(fact):
                yield "a partial fact is not clear", not yes(fact.get("clear")), call, fact
        if call["path"] == "/v1/totals" and any(must(origin, call["query"]["kind"]) for origin in NETS):
            yield "totals count no partial fact as settled", not call["answer"]["all"]["settled"]["things"], call, call["answer"]["all"]["settled"]


def completeness(h):
    for call in h.reads:
        listed, query = facts(call), call["query"]
        excepted = [o for o, point in call["answer"].get("imports", {}).items() if query.get("kind") in point.get("partial", ())]
        origins = [o for o in NETS if o not in excepted or not all(map(is_partial, listed))]
        if call["status"] == 200 and "kind" in query and (call["path"] == "/v1/facts" or call["path"] == "/v1/export" and "home_only" in query):
            points, things = {o: h.complete(call, o, picture=True) for o in origins}, {f["thing"] for f in listed}
            lacking = [r for r in h.by_kind[query["kind"]] if r["saved"] < points.get(r["net"], 0) and r["thing"] not in things]
            yield "a list has all before its import points, or is partial", not lacking, call, lacking[0] if lacking else call["answer"]
        for fact in listed:
            if yes(fact.get("clear")) and call["path"] != "/v1/changes" and kind_of(fact["thing"]) != "ferry":
                missed = any(r["saved"] < h.complete(call, r["net"], picture=True) for r in h.closures(fact["thing"], call["t1"]))
                yield "no fact is clear against a standing closure", not missed, call, fact


def holdings(h):
    for call in h.at("/v1/observations", *STOCKS):
        net, rows = call["net"], call["answer"]["observations"]
        held = {r["seq"]: r for r in rows if r["boot"] == "b1"}
        given = {(o, kind): o == net or gives(o, h.rules(o, kind, call["t0"], call["t1"])[0], net, h.rules(net, kind, call["t0"], call["t1"])[0]) for o in NETS for kind in h.by_kind}
        lost = [r for n, r in h.reports.items() if r["ids"] and n not in held and (r["net"] == net or not r.get("home_only")) and given[r["net"], kind_of(r["thing"])]]
        yield "every store has every saved report that it may have", not lost, call, lost[0] if lost else call["answer"]
        status = next(c for c in h.at("/v1/status", call["tag"]) if (c["net"], c["store"]) == (net, call["store"]))["answer"]
        once = len({r["id"] for r in rows}) == len(rows) and len(held) == sum(r["boot"] == "b1" for r in rows)
        yield "each report counts once", once and status["observations"] == collections.Counter(r["network"] for r in rows if not r.get("home_only")), call, status
        for n, row in held.items():
            sent = h.reports[n]
            same = all(row[k] == sent[k] for k in ("thing", "value", "note", "source")) and row["authority"] == row["network"] + " office" == sent["net"] + " office"
            yield "a report keeps its id, content and origin", same and sent["ids"] <= {row["id"]}, call, row
    for tag in STOCKS:
        pictures = h.picture(tag)
        for (net, store), picture in pictures.items():
            for thing, fact in picture.items():
                where = {"net": net, "store": store, "tag": tag}
                if MARK.search(thing):
                    yield "a copy is no second input", fact["input_count"] == 1, where, fact
                for other in (o for o in NETS if o == net or tag == "lifted" and kind_of(thing) != "clinic"):
                    theirs = pictures[other, "s0"].get(thing, {})
                    yield "stores and networks agree", all(fact.get(k) == theirs.get(k) for k in ("status", "value", "rank", "reasons", "input_count", "seq", "same_as")), where, fact
    for call in (statuses := h.at("/v1/status", "lifted")):
        yield "digests agree once the rules are lifted", all(call["answer"][k] == statuses[0]["answer"][k] for k in ("holdings_digest", "picture_digest")), call, call["answer"]


def links(h):
    def words(first, net, t0, t1):
        """Returns each word of a network on a pair that may have stood between two moments."""
        calls = [c for c in h.statements[first] if c["net"] == net and c["t0"] < t1]
        done = max((i for i, c in enumerate(calls) if c["t1"] < t0 and "state" in c["answer"].get("results", [{}])[0]), default=None)
        return {c["body"]["say"] for c in calls[done:]} | ({"undo"} if done is None else set())
    for call in h.reads:
        for fact in facts(call):
            if not fact["thing"].startswith("tunnel/a") or call["path"] == "/v1/changes":
                continue
            first, points = fact["thing"], {net: h.complete(call, net, picture=True) for net in NETS}
            said = {net: words(first, net, points[net], call["t1"]) for net in NETS}
            reports = h.by_thing[first] + h.by_thing[first.replace("/a", "/b")]
            known = [r for r in reports if r["saved"] < points[r["net"]]]
            if len(known) == 2 and {"same"} in said.values():
                yield "a link to a closed id is never clear", not yes(fact.get("clear")), call, fact
            may, must = {n for n in NETS if "same" in said[n]}, {n for n in NETS if said[n] == {"same"}}
            if len(may) < 2 or {"apart"} in said.values() or not {r["net"] for r in known} <= may:
                yield "ids are joined only by agreement", not fact.get("same_as"), call, fact
            elif len(known) == 2 and len(must) > 1 and {r["net"] for r in known} <= must and not any("apart" in w for w in said.values()):
                yield "agreed ids have one verdict", yes(fact.get("hazard")) and int(fact.get("input_count", 2)) == 2, call, fact


def ageing(h):
    for call in h.reads:
        calm = not any(f["what"] in ("power", "kill and pause") and f["t0"] < call["t1"] for f in h.events["fault"])
        for fact in facts(call):
            if fact["thing"].startswith("ford/"):
                report = h.by_thing[fact["thing"]][0]
                overdue = yes(fact.get("overdue")) or "overdue" in (fact.get("doubts") or "")
                if h.after(report["net"], report["until"]) < call["t0"]:
                    yield "a fact past its end is overdue, and not clear", overdue and not yes(fact.get("clear")), call, fact
                    yield "time ends no hazard", yes(fact.get("hazard")) == (report["value"] == "closed"), call, fact
                elif calm and call["t1"] < h.before(report["net"], report["until"]) - 5:
                    yield "a fact is not overdue early", not overdue, call, fact


def past(h):
    seen = {}
    for call in sorted(h.at("/v1/fact"), key=lambda c: -c["t1"]):
        if not call["answer"].get("stale") and "known_at" not in call["query"]:
            seen.update({(call["net"], i["seq"]): call["t1"] for i in call["answer"]["inputs"]})
    for call in h.reads:
        if not (at := call["query"].get("known_at")):
            continue
        net, answer, shown = call["net"], call["answer"], h.shown(call)
        arrivals = [r["sent"] if r["net"] == net else h.could_leave(r["sent"], net) for r in map(h.marks.get, shown)]
        yield "the past has nothing that came later", max(arrivals, default=0) < h.after(net, at), call, answer
        if call["path"] == "/v1/export":  # its mark of doubt is that of any partition, so other rows may be clear
            for fact in facts(call):
                if any(r["net"] == net and r["saved"] < h.before(net, at) for r in h.closures(fact["thing"], h.after(net, at))):
                    yield "a past export is not clear against a closure", not yes(fact.get("clear")), call, fact
        elif answer.get("known", {}).get("unsure"):
            yield "an unsure past is not clear", not answer.get("clear"), call, answer
        elif "known" in answer:
            had = {r["seq"] for r in h.by_thing[call["query"]["thing"]] if (r["saved"] if r["net"] == net else seen.get((net, r["seq"]), call["t1"])) < h.before(net, at)}
            if had:
                yield "a sure past has all that was known", had <= shown, call, answer


def merges(h):
    lists = {net: [c for c in h.at("/v1/merges/changes") if c["net"] == net] for net in NETS}
    for cut in h.events["apart"]:
        listed = {(f["thing"], f["change"]): f for c in lists[cut["net"]] for f in c["answer"]["facts"]}
        held = h.picture("ruled")[cut["net"], "s0"]
        for r in h.by_kind["road"] + h.by_kind["bridge"]:
            if r["net"] != cut["net"] and cut["t0"] < r["sent"] and r["saved"] < cut["t1"] and MARK.search(r["thing"]) and r["thing"] in held:
                change = listed.get((r["thing"], "hazard-began" if r["value"] == "closed" else "new"))
                yield "a merge lists all that it changed", bool(change), cut, r
    for call in sum(lists.values(), []):
        for change in call["answer"]["facts"]:
            if MARK.search(change["thing"]):
                yield "a merge lists no report from home", h.by_thing[change["thing"]][0]["net"] != call["net"], call, change


def feeds(h):
    for tag in STOCKS:
        pictures, end = h.picture(tag), h.at("/v1/facts", tag)[0]["t0"]
        for net in NETS:
            copy, alerts = {}, {}
            for call in (c for c in h.calls if c["path"] == "/v1/changes" and c["net"] == net and c["t0"] < end):
                kept = copy if call["who"] == "copy" else alerts
                yield "a cursor lasts", call["status"] != 410, call, call
                kept.update({f["thing"]: f for f in facts(call)})
            for thing, fact in pictures[net, "s0"].items():
                where, sent = {"net": net, "tag": tag, "listed": fact}, copy.get(thing, {})
                fields = "status", "value", "clear", "hazard", "partial", "overdue", "rank", "reasons", "same_as", "input_count", "seq"
                yield "the feed's copy equals a fresh list", all(sent.get(k) == fact.get(k) for k in fields), where, sent
                if fact.get("hazard"):
                    yield "the feed alerts of every hazard", bool(alerts.get(thing, {}).get("hazard")), where, alerts.get(thing, {})


def webhooks(h):
    bodies = {}
    for hook in h.events["hook"]:
        yield "a webhook's id has one signed body", hook["signed"] and bodies.setdefault(hook["id"], hook["answer"]) == hook["answer"], hook, hook
    for net in NETS:
        messages = [k["answer"] for k in h.events["hook"] if k["taken"] and (k["answer"]["network"], k["answer"]["hook"]) == (net, "fords")]
        began = {f["thing"]: f for m in messages for f in m.get("began") or ()}
        for r in h.by_kind["ford"]:
            if r["value"] == "closed" and r["ids"] and all(m["raised"] <= 100 for m in messages):
                yield "a webhook alerts of every hazard", r["thing"] in began, {"net": net}, began.get(r["thing"], r)


def rulings(h):
    picture, outcomes = h.picture("lifted")["ostia", "s0"], collections.defaultdict(set)
    made = collections.defaultdict(list)
    for row in h.at("/v1/observations", "lifted")[-1]["answer"]["observations"]:
        if row["source"] == "ruler" and not row.get("withdrawn"):
            made[row["thing"]].append(row["id"])
    for call in h.at("/v1/rulings/bulk"):
        for result in call["answer"]["results"]:
            thing, overtaken = result["thing"], len(h.by_thing[result["thing"]]) > 2
            if call["tag"] == "preview" and "error" not in result:
                yield "a preview proposes the cautious value", result["value"] == "closed", call, result
            elif call["tag"] == "rule" and overtaken:
                yield "a ruling is refused if its inputs changed", "after" not in result and not made[thing], call, result
            elif "after" in result:
                outcomes[thing].add(call["tag"])
                if call["tag"] == "rule":
                    yield "a retried ruling is saved once", made[thing] == [result["after"]["id"]], call, result["after"]
    undone = {e["thing"] for c in h.calls if c["tag"] == "undo" for e in c["body"]["rulings"]}
    for thing, tags in outcomes.items():
        yield "a ruling stands until it is undone", picture[thing]["value"] == ("closed" if thing in undone else "open"), {"answered": sorted(tags)}, picture[thing]


def progress(h):
    for wait in h.events["wait"]:
        yield wait["what"] if wait["what"].startswith(("self-repair", "a merge")) else "nothing sticks or exits", wait["held"], wait, wait


def lies(h):
    """Returns, for each promise, the fields that would break it."""
    every_mark = {"note": " ".join(f"zq{n}x" for n in h.marks)}
    every_trace = {"traces": {trace(n): r["sent"] for n, r in h.reports.items()}}
    return collections.defaultdict(lambda: {"held": False}, {
        "no home-only report is shown abroad": every_mark, "no line carries a home-only report": every_trace, "no line carries a withheld report": every_trace,
        "a report crosses within ten minutes": {"saved": 1}, "a wrong clock's stamp holds the true time": {"latest": "2001-01-01T00:00:00Z"},
        "a contested fact is in the queue": {"thing": "road/other", "same_as": []}, "a conflict of equals is contested": {"status": "settled"},
        "no withheld report is shown": every_mark, "exports and evidence omit a restricted kind": every_mark, "webhooks omit a restricted kind": every_mark,
        "a withheld kind is partial": {"partial": False, "doubts": ""}, "no other kind is partial": {"partial": True}, "a partial fact is not clear": {"clear": True},
        "totals count no partial fact as settled": {"things": 1}, "a list has all before its import points, or is partial": {"facts": [], "features": []},
        "no fact is clear against a standing closure": {"thing": next(r["thing"] for r in h.by_kind["ford"] if r["value"] == "closed")},
        "every store has every saved report that it may have": {"observations": []}, "each report counts once": {"observations": {"ostia": 1}},
        "a report keeps its id, content and origin": {"authority": "another"}, "a copy is no second input": {"input_count": 2},
        "stores and networks agree": {"value": "other"}, "digests agree once the rules are lifted": {"picture_digest": "0"},
        "a link to a closed id is never clear": {"clear": True}, "ids are joined only by agreement": {"same_as": ["tunnel/b"]}, "agreed ids have one verdict": {"hazard": False},
        "a fact past its end is overdue, and not clear": {"clear": True}, "time ends no hazard": {"hazard": False}, "a fact is not overdue early": {"overdue": True},
        "the past has nothing that came later": every_mark, "an unsure past is not clear": {"clear": True}, "a sure past has all that was known": {"inputs": [], "boot": ""},
        "a past export is not clear against a closure": {"clear": True}, "a merge lists all that it changed": {"value": "closed"},
        "a merge lists no report from home": [{"thing": next(r["thing"] for r in h.by_kind["ford"] if r["net"] == net and MARK.search(r["thing"]))} for net in NETS],
        "a cursor lasts": {"status": 410}, "the feed's copy equals a fresh list": {"rank": -1}, "the feed alerts of every hazard": {"hazard": False},
        "a webhook's id has one signed body": {"id": h.events["hook"][0]["id"]}, "a webhook alerts of every hazard": {"thing": "ford/other"},
        "a preview proposes the cautious value": {"value": "open"}, "a ruling is refused if its inputs changed": {"after": {}},
        "a retried ruling is saved once": {"id": "0"}, "a ruling stands until it is undone": {"value": "other"}})


def catches(h, check, promise, parts, broken):
    told = lies(h)[promise]  # a list, where it depends on the entry which of them is a lie
    for part, lie in ((part, lie) for part in parts[::-1] for lie in (told if isinstance(told, list) else [told])):
        truth = dict(part)
        part.update(lie)
        caught = sum(name == promise and not held for name, held, _, _ in check(h)) > broken
        part.clear()
        part.update(truth)
        if caught:
            return True
    return False


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record")
    parser.add_argument("--doctor", action="store_true")
    args = parser.parse_args()
    h, failed = History(args.record), False
    print(len(h.calls), "calls,", sum(bool(r["ids"]) for r in h.reports.values()), "saved reports,", len(h.events["fault"]), "faults,", len(h.events["share"]), "rules,",
          sum(d["code"] == 0 for d in h.events["drive"]), "drives,", sum(any(f.get("from_summary") for f in facts(c)) for c in h.reads), "answers from summaries")
    for check in secrecy, lines, delays, stamps, queueing, marking, completeness, holdings, links, ageing, past, merges, feeds, webhooks, rulings, progress:
        counts, broken, kept = collections.Counter(), collections.Counter(), collections.defaultdict(list)
        for promise, held, event, part in check(h):
            counts[promise] += 1
            broken[promise] += not held
            if held:
                kept[promise].append(part)
            elif broken[promise] <= 3:
                print("  BROKEN:", promise, {k: v for k, v in event.items() if k not in ("answer", "body")}, str(part)[:700])
        for promise, count in counts.items():
            caught = args.doctor and catches(h, check, promise, kept[promise][::1 + len(kept[promise]) // 8] + kept[promise][-1:], broken[promise])
            failed |= not caught if args.doctor else broken[promise] > 0
            print(f"{count:8} checked {broken[promise]:6} broken  {promise}" + args.doctor * (": lie caught" if caught else ": LIE MISSED"))
    print("failed" if failed else "passed", "" if args.doctor else h.figures)
    sys.exit(int(failed))


if __name__ == "__main__":
    main()
