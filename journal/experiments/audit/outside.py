"""Stand-ins on loopback for an OpenID provider, a publisher of lists, a chat and a mail server."""
import base64
import contextlib
import email
import email.policy
import http.server
import json
import socketserver
import threading
import time
import urllib.parse

from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import padding, rsa

URL, SMTP, CLIENT_SECRET = "http://127.0.0.1:6999", "smtp://127.0.0.1:6998", "secret-of-the-client"


def b64(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


class Outside:
    def __init__(self, record):
        self.record, self.codes, self.provider_up = record, {}, True
        self.key, self.other_key = (rsa.generate_private_key(65537, 2048) for _ in range(2))
        self.roads, self.published, self.trouble = [], 0, ""
        outside = self

        class Web(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                sent = self.rfile.read(int(self.headers.get("Content-Length", 0))).decode()
                status, body, headers = outside.answer(self.path, sent)
                with contextlib.suppress(OSError):
                    self.send_response(status)
                    for name, value in {"Content-Type": "application/json", "Content-Length": len(body), **headers}.items():
                        self.send_header(name, str(value))
                    self.end_headers()
                    self.wfile.write(body.encode())
            do_POST = do_GET

            def log_message(self, *_):
                pass

        class Mail(socketserver.StreamRequestHandler):
            def handle(self):
                with contextlib.suppress(OSError):
                    self.wfile.write(b"220 here\r\n")
                    for line in self.rfile:
                        if line.upper().startswith(b"DATA"):
                            self.wfile.write(b"354 go on\r\n")
                            lines = []
                            while (line := self.rfile.readline()) not in (b".\r\n", b""):
                                lines.append(line)
                            message = email.message_from_bytes(b"".join(lines), policy=email.policy.default)
                            line and record.add("alert", to="mail", text=f"{message['Subject']}\n{message.get_body(['plain']).get_content()}")
                        self.wfile.write(b"221 bye\r\n" if line.upper().startswith(b"QUIT") else b"250 ok\r\n")

        socketserver.ThreadingTCPServer.daemon_threads = True
        for server in http.server.ThreadingHTTPServer(("127.0.0.1", 6999), Web), socketserver.ThreadingTCPServer(("127.0.0.1", 6998), Mail):
            threading.Thread(target=server.serve_forever, daemon=True).start()

    def answer(self, path, sent):
        if path.startswith("/chat/"):
            self.record.add("alert", to=path[6:], text=json.dumps(json.loads(sent), ensure_ascii=False))
            return 200, "ok", {}
        if path == "/roads.csv":
            return self.list()
        if not self.provider_up:
            return 503, "{}", {}
        if path == "/.well-known/openid-configuration":
            return 200, json.dumps({"issuer": URL, "authorization_endpoint": URL + "/authorize", "token_endpoint": URL + "/token", "jwks_uri": URL + "/keys",
                                    "id_token_signing_alg_values_supported": ["RS256"]}), {}
        if path == "/keys":
            modulus = self.key.public_key().public_numbers().n.to_bytes(256, "big")
            return 200, json.dumps({"keys": [{"kty": "RSA", "kid": "1", "alg": "RS256", "use": "sig", "e": "AQAB", "n": b64(modulus)}]}), {}
        if token := self.codes.pop(urllib.parse.parse_qs(sent).get("code", [""])[0], None):
            return 200, json.dumps({"access_token": "a", "token_type": "Bearer", "id_token": token}), {}
        return 400, '{"error": "invalid_grant"}', {}

    def sign_in(self, code, url, person, groups, flaw):
        """Does what the provider would once the person has given their password."""
        asked, at = urllib.parse.parse_qs(urllib.parse.urlparse(url).query), int(time.time())
        claims = {"iss": URL, "aud": "entente", "sub": person, "email": person + "@norvale.example", "email_verified": True, "groups": groups, "iat": at, "exp": at + 300,
                  "nonce": asked.get("nonce", [""])[0],
                  **{"audience": {"aud": "other"}, "nonce": {"nonce": "other"}, "issuer": {"iss": URL + "/other"}}.get(flaw, {})}
        signed = ".".join(b64(json.dumps(part).encode()) for part in ({"alg": "RS256", "kid": "1"}, claims))
        self.codes[code] = signed + "." + b64((self.other_key if flaw == "key" else self.key).sign(signed.encode(), padding.PKCS1v15(), hashes.SHA256()))

    def list(self):
        """Each failure carries the list without its last rows, which would lift their closures if it were taken."""
        roads, trouble, published = self.roads, self.trouble, self.published
        whole, short = ("id,state\n" + "".join(f"{road},closed\n" for road in some) for some in (roads, roads[:-2]))
        headers = {"Content-Type": "text/csv", "Last-Modified": email.utils.formatdate(time.time() if trouble else published, usegmt=True)}
        self.record.add("poll", trouble=trouble, roads=roads)
        return {"": (200, whole, headers), "error": (500, short, headers), "cut": (200, short, {**headers, "Content-Length": len(whole)}),
                "moved": (302, short, {**headers, "Location": URL + "/roads.csv"}), "page": (200, "<!doctype html><html></html>", {"Content-Type": "text/html"})}[trouble]
