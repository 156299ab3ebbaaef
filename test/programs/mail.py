"""A mail server for tests: mail.py PORT. It asks for a password, and prints each message as a line of JSON."""
import email, email.policy, json, sys, threading

from aiosmtpd.controller import Controller
from aiosmtpd.smtp import AuthResult


class Printer:
    async def handle_DATA(self, server, session, envelope):
        message = email.message_from_bytes(envelope.content, policy=email.policy.default)
        print(json.dumps([envelope.rcpt_tos, message["subject"], message.get_content()], ensure_ascii=False), flush=True)
        return "250 OK"


def check(server, session, envelope, mechanism, login):
    return AuthResult(success=login.password == b"p@ss")


Controller(Printer(), hostname="127.0.0.1", port=int(sys.argv[1]), authenticator=check, auth_required=True, auth_require_tls=False, ready_timeout=60).start()
threading.Event().wait()
