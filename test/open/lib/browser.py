"""Headless Chromium, driven over its debugging pipe."""
import base64, contextlib, json, os, signal, subprocess, time
from entente import need, program, until


class Tab:
    def __init__(self, reads, writes, width, height):
        self.reads, self.writes, self.rest, self.n, self.session, self.errors = reads, writes, b"", 0, None, []
        target = self.call("Target.createTarget", url="about:blank")["targetId"]
        self.session = self.call("Target.attachToTarget", targetId=target, flatten=True)["sessionId"]
        self.call("Runtime.enable")
        self.size(width, height)

    def call(self, method, **params):
        self.n += 1
        os.write(self.writes, json.dumps({"id": self.n, "method": method, "params": params, **({"sessionId": self.session} if self.session else {})}).encode() + b"\0")
        while True:
            while b"\0" not in self.rest:
                more = os.read(self.reads, 1 << 20)
                need(more, "set-up: the browser has ended")
                self.rest += more
            text, self.rest = self.rest.split(b"\0", 1)
            message = json.loads(text)
            if message.get("method") == "Runtime.exceptionThrown":
                self.errors.append(message["params"]["exceptionDetails"].get("exception", {}).get("description"))
            if message.get("id") == self.n:
                return message.get("result", {})

    def size(self, width, height):
        self.call("Emulation.setDeviceMetricsOverride", width=width, height=height, deviceScaleFactor=1, mobile=width < 600)

    def __call__(self, code):
        return self.call("Runtime.evaluate", expression=code, awaitPromise=True, returnByValue=True).get("result", {}).get("value")

    def go(self, url):
        self.call("Page.navigate", url=url)

    def text(self, selector="body"):
        return " ".join((self(f"document.querySelector({json.dumps(selector)})?.innerText") or "").split())

    def shows(self, words, selector="body", seconds=30):
        until(f"set-up: the page shows {words!r}", lambda: words in self.text(selector), seconds)

    def click(self, selector, words="", rest=0.7):
        """Clicks, with the mouse, the first such element that has some words."""
        find = f"""(() => {{ const e = [...document.querySelectorAll({json.dumps(selector)})].find((e) => !e.disabled && e.innerText.includes({json.dumps(words)}));
            e?.scrollIntoView({{block: "center"}}); const r = e?.getBoundingClientRect(); return r && [r.x + r.width / 2, r.y + r.height / 2]; }})()"""
        self.tap(*until(f"set-up: the page has {selector} {words}", lambda: self(find), 30))
        time.sleep(rest)

    def tap(self, x, y):
        for kind in "mousePressed", "mouseReleased":
            self.call("Input.dispatchMouseEvent", type=kind, x=x, y=y, button="left", clickCount=1)

    def type(self, selector, text):
        self.click(selector)
        self.call("Input.insertText", text=text)

    def choose(self, selector, value):
        self(f"{{ const e = document.querySelector({json.dumps(selector)}); e.value = {json.dumps(value)}; e.dispatchEvent(new Event('change', {{bubbles: true}})); }}")

    def shot(self, path):
        open(path, "wb").write(base64.b64decode(self.call("Page.captureScreenshot")["data"]))


@contextlib.contextmanager
def browser(c, width=1280, height=800, profile="browser"):
    (its_in, ours_out), (ours_in, its_out) = os.pipe(), os.pipe()
    flags = "--headless --no-sandbox --no-first-run --disable-background-networking --disable-component-update --no-proxy-server --remote-debugging-pipe --enable-unsafe-swiftshader"
    process = subprocess.Popen(["sh", "-c", 'exec "$@" 3<&0 4>&1 </dev/null >/dev/null', "sh", program("chromium"), *flags.split(),
                                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", f"--user-data-dir={c.folder}/{profile}"],
                               stdin=its_in, stdout=its_out, stderr=subprocess.DEVNULL, start_new_session=True)
    os.close(its_in), os.close(its_out)
    try:
        yield Tab(ours_in, ours_out, width, height)
    finally:
        os.killpg(process.pid, signal.SIGKILL), process.wait()


def sign_in(tab, network, token, at=0):
    tab.go(f"{network.urls[at]}/#token={token}")
    tab.shows("Sign out")
