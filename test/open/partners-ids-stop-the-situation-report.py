"""The situation report comes whatever a partner calls its things.

The partner reports on 51,000 meters whose ids, such as 100417/1, have a slash and no prefix, so each is a kind of its own.
Norvale has a closed road in Kent. Its report for Kent, and its whole report, must still come and list the road.
With CONTROL=1 the ids start with meter/."""
import os, sys
from limits import *

with lab() as c:
    home, partner = c.networks
    reader, meters = Conn(home.urls[0], home.token), Conn(partner.urls[0], token_of(partner, "source"))
    reader.json("/v1/areas", area_file(Kent=polygon(ring(10, 50, 0.5, 20))))
    Conn(home.urls[0], token_of(home, "source")).save([row(1, "road/1", "closed", location={"type": "Point", "coordinates": [10, 50]})])
    for first in range(0, 51000, 5100):
        meters.save([row(i, f"{'meter/' * CONTROL}{100000 + i}/1", 12, "load_amps") for i in range(first, first + 5100)])
    until("set-up: the meters have crossed", lambda: json.loads(reader("/v1/facts", limit=1)[1]).get("total") == 51001, 90)
    for query in {"area": "Kent"}, {}:
        status, body = reader("/v1/sitrep", **query)
        need(status == 200 and b"road/1" in body, f"the situation report for {query} gives {status}: {body[:130]}")
print("both reports came")
