"""A county has 1,000 standing closures. The laptop is off the network for some seconds just as an officer presses Follow, and the page says "It will list what begins meanwhile once a store answers".
A crew's closure, made ten minutes ago with no signal, is then saved. It must be listed. SHORT=1: that lasts a moment, and the closure is new. CONTROL=1: the tab has its cursor first."""
from common import *
from browser import *

with up(*SMALL, "--networks", "norvale") as c, browser(c) as tab:
    (n,), SHORT = c.networks, os.environ.get("SHORT")
    crew = n.source("crew", OFFICER)
    say(crew, *({"thing": f"road/{i}", "value": "closed"} for i in range(0 if SHORT else 1000)))
    sign_in(tab, n, officer(n).token)
    tab.go(n.urls[0] + "/#/alerts"), tab.shows("Follow in this tab"), time.sleep(3)
    offline = lambda so: tab.call("Network.emulateNetworkConditions", offline=so, latency=0, downloadThroughput=-1, uploadThroughput=-1)
    tab.call("Network.enable"), CONTROL or offline(True)
    tab.click("button", "Follow in this tab", rest=0.3)
    CONTROL and tab.shows("No hazard has begun")
    notice = tab.text("article")[:330]
    say(crew, *({"thing": f"bridge/{i}", "value": "closed", **({} if SHORT else {"age_seconds": 600})} for i in range(5)))
    SHORT or time.sleep(5)
    offline(False), time.sleep(15)
    listed = tab.text("article").count("bridge/")
    need(listed >= 5, f"{listed} of 5 bridges that closed after Follow was pressed are listed. The page said {notice!r}, and says {tab.text('article')[:200]!r}")
print("the closures are listed")
