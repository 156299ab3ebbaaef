"""Two networks with a crew and an officer in each, for the cases about rulings and linked ids."""
import contextlib
from histories import *


class Person(Caller):
    """A caller who numbers its own reports."""
    seq = 0

    def say(self, thing, value, attribute="status", **extra):
        self.seq += 1
        return self.save([withdrawal(self.seq, thing, attribute, **extra) if value is None else row(self.seq, thing, value, attribute, **extra)])[0]

    def rule(self, thing, value, attribute="status", **more):
        """Reads the fact and rules on it. With no value it withdraws. Returns the status and the answer."""
        seen = self.fact(thing, attribute)["inputs_digest"]
        return self.ask("/v1/rulings", {**ruling(thing, value, seen=seen, **more), "attribute": attribute})

    def must_rule(self, *args, **more):
        status, answer = self.rule(*args, **more)
        need(status == 200, f"set-up: a ruling: {status} {answer}")
        return answer

    def same(self, word, a, b, **more):
        result = self.sure("/v1/same", {"say": word, "pairs": [[a, b]], **more})["results"][0]
        need("error" not in result, f"set-up: {word}: {result}")
        return result


class Side:
    def __init__(self, network):
        self.network, self.op = network, Caller(network)
        self.crew, self.officer = Person(network, "crew", -3), Person(network, "duty", -2, role="officer")


def exchanged(c):
    """Waits until each network has all that the others have saved."""
    for home in c.networks:
        for abroad in c.networks:
            if home is not abroad:
                crossed(home, abroad)


def later(c, minutes):
    exchanged(c)
    c.advance(minutes)
    exchanged(c)


@contextlib.contextmanager
def sides(*flags):
    with lab(*flags) as c:
        yield (c, *(Side(n) for n in c.networks))


def quiet(fact):
    """Whether a fact shows no hazard, and is in no queue."""
    return bool(fact) and not fact.get("hazard") and not fact.get("rank")
