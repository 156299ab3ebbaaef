"""The tab's store hangs just as an officer presses "Follow in this tab". The page says "Alerts are held up, and will come when a store answers",
or nothing. A bridge is closed through another store, and the page moves there too.

The closure is listed. With CONTROL=1 the store hangs after the page has begun to follow."""
from morning import *
from browser import *

with lab("--networks", "norvale") as c, browser(c) as tab:
    n, = c.networks
    crew, officer = Caller(n, "crew"), Caller(n, "duty", -2, role="officer")
    sign_in(tab, n, officer.token)
    tab("location.hash = '#/alerts'")
    tab.shows("Follow in this tab"), time.sleep(3)
    CONTROL or c.fault("pause", c.stores(n)[0]["name"])
    tab.click("button", "Follow in this tab")
    CONTROL and (tab.shows("This tab follows"), c.fault("pause", c.stores(n)[0]["name"]))
    time.sleep(1)
    crew.save([say("bridge/1", "closed")], 1)
    tab.shows("This tab follows", seconds=60)
    crew.save([say("bridge/2", "closed")], 1)
    tab.shows("bridge/2", seconds=60)
    need("bridge/1" in tab.text("main"), "bridge/1 closed after the officer pressed Follow, and the page never lists it")
print("the closure is listed")
