"""A phone has installed the field page, through its agency's proxy. It is opened once while the proxy answers everything
with a page of its own and a 200, as for maintenance or a sign-in. Then the crew drives out of coverage.

The field page still opens. With CONTROL=1 the proxy's page comes with a 503."""
import http.server, threading
import os, sys
from libraries import *

class Proxy(http.server.BaseHTTPRequestHandler):
    notice = False

    def do_GET(self):
        status, headers, body = 503 if CONTROL else 200, {"Content-Type": "text/html", "Cache-Control": "no-store"}, b"<h1>Down for maintenance</h1>"
        if not Proxy.notice:
            try:
                reply = urllib.request.urlopen(store + self.path)
            except urllib.error.HTTPError as refusal:
                reply = refusal
            status, headers, body = reply.status, {k: v for k, v in reply.headers.items() if k.startswith(("Content-T", "Content-S", "Cache-"))}, reply.read()
        self.send_response(status)
        for header in {**headers, "Content-Length": len(body)}.items():
            self.send_header(*header)
        self.end_headers(), self.wfile.write(body)

    def log_message(self, *_):
        pass

def browser(*more):
    flags = "--headless --no-sandbox --disable-gpu --no-first-run --disable-background-networking --disable-component-update --no-proxy-server"
    words = [program("chromium"), *flags.split(), "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", f"--user-data-dir={c.folder}/phone", *more, page]
    return subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)

def visit():
    process = browser("--remote-debugging-port=0")
    time.sleep(10)
    process.terminate(), process.communicate(timeout=30)

with up("--networks", "norvale") as c:
    store, proxy = c.networks[0].urls[0], http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
    page = f"http://127.0.0.1:{proxy.server_port}/field/"
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    visit()
    Proxy.notice = True
    visit()
    proxy.shutdown(), proxy.server_close()
    shown = browser("--dump-dom").communicate(timeout=60)[0]
given("maintenance" in shown or "Entente field" in shown, "the page was not installed")
need("Entente field" in shown, f"with no coverage the phone shows {shown.strip()[:100]!r} in place of the field page")
print("the field page opens with no coverage")
