"""Nothing that one of a partner's sources saves takes the stores past their memory, or stops their queue.

One phone of the partner, at the lowest level, reports 12 MB of long texts on each of 16 spellings of one id (road/abcd, road/Abcd
and so on). Each is within the 16 MiB that a source may have on a thing. They may be refused. Afterwards Norvale's queue must come
within 30 s, and no store of Norvale may pass its --memory of 256 MiB by over a quarter. With CONTROL=1 the 16 ids are unlike."""
import os, sys
from limits import *

with lab("--memory", "256MiB") as c:
    home, partner = c.networks
    phone, crew = Conn(partner.urls[0], token_of(partner, "crew", level=0)), token_of(home, "crew")
    reader, saved = Conn(home.urls[0], home.token, 30), 0
    for n in range(16):
        thing = f"road/{n}" if CONTROL else "road/" + "".join(letter.upper() if n >> k & 1 else letter for k, letter in enumerate("abcd"))
        for first in range(0, 200, 40):
            rows = [row(1000 * n + j, thing, f"{n} {j} " + "x" * 60000, f"note_{j}") for j in range(first, first + 40)]
            for _ in range(10):
                status, body = phone("/v1/observations", {"boot": "b1", "exact_names": True, "observations": rows})
                if status == 200 and b'"retry"' not in body:
                    break
                time.sleep(0.2)
            saved += body.count(b'"id"')
    time.sleep(10)
    with Peak(c, c.stores(home), 1500) as peak:
        took, (status, _) = timed(reader, "/v1/queue")
        taking = sum(all_saved(Conn(url, crew, 10)("/v1/observations", {"boot": "b1", "observations": [row(1, "bridge/1", "closed")]})) for url in home.urls)
    need(status == 200 and peak.most <= 320, f"after {saved} reports of the partner's, the queue gave {status or 'no answer'} in {took:.0f} s, "
         f"a store reached {peak.most} MiB of 256, and {taking} of 3 stores take a closure")
print(f"the queue came in {took:.0f} s, and the peak was {peak.most} MiB")
