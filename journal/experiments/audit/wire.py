"""Reads what the harness's own lines carry. A line ends TLS with the keys that the harness made for its two gateways."""
import bisect
import contextlib
import ctypes
import datetime
import re
import ssl
import threading
import time
import zlib

from cryptography import x509
from cryptography.hazmat.primitives import serialization

from history import TRACE

ZSTD = b"\x28\xb5\x2f\xfd"
HEAD = re.compile(rb"(?:HTTP/1\.1 \d\d\d|POST /).{0,2000}?\r\n\r\n", re.S)
CHUNK = re.compile(rb"([0-9a-f]+)\r\n")


def context(folder, side):
    """Returns TLS settings with the key and proof in a gateway's folder."""
    with open(folder + "/node.key", "rb") as f:
        start, end, proof = f.read().partition(b"-----END PRIVATE KEY-----\n")
    key, name = serialization.load_pem_private_key(start + end, None), x509.Name.from_rfc4514_string("CN=line")
    certificate = x509.CertificateBuilder(name, name, key.public_key(), 1, datetime.datetime(2000, 1, 1), datetime.datetime(2100, 1, 1))
    certificate = certificate.add_extension(x509.UnrecognizedExtension(x509.ObjectIdentifier("2.999.3683.1"), proof), False).sign(key, None)
    with open(folder + ".pem", "wb") as f:
        f.write(start + end + certificate.public_bytes(serialization.Encoding.PEM))
    settings = ssl.SSLContext(side)
    settings.check_hostname, settings.verify_mode = False, ssl.CERT_NONE
    settings.load_cert_chain(folder + ".pem")
    settings.set_alpn_protocols(["entente/2"])
    if side == ssl.PROTOCOL_TLS_SERVER:
        settings.num_tickets = 0
    return settings


class End:
    """A TLS socket that one thread may read while another writes. It keeps what it is given to send."""

    def __init__(self, sock, settings):
        self.sock, self.incoming, self.outgoing, self.lock, self.sent = sock, ssl.MemoryBIO(), ssl.MemoryBIO(), threading.Lock(), []
        self.tls = settings.wrap_bio(self.incoming, self.outgoing, server_side=settings.protocol == ssl.PROTOCOL_TLS_SERVER)
        self.shutdown = sock.shutdown
        self.retry(self.tls.do_handshake, lambda: sock.sendall(self.outgoing.read()))

    def retry(self, step, flush=lambda: None):
        while True:
            try:
                with self.lock:
                    return step()
            except ssl.SSLWantReadError:
                pass
            finally:
                flush()
            data = self.sock.recv(16384)
            with self.lock:
                self.incoming.write(data) if data else self.incoming.write_eof()

    def recv(self, size):
        return self.retry(lambda: self.tls.read(size))

    def sendall(self, data):
        self.sent.append((time.time(), data))
        with self.lock:
            self.tls.write(data)
            sealed = self.outgoing.read()
        self.sock.sendall(sealed)


class Tap:
    def __init__(self, line):
        self.line, self.streams = line, []
        self.server = context(line.listener.gateways[line.gateway].folder, ssl.PROTOCOL_TLS_SERVER)
        self.client = context(line.dialler.gateways[line.gateway].folder, ssl.PROTOCOL_TLS_CLIENT)

    def open(self, near, far):
        near, far = End(near, self.server), End(far, self.client)
        self.streams += [(self.line.dialler.name, near.sent), (self.line.listener.name, far.sent)]
        return near, far

    def tell(self, record):
        """Records when each report's trace was first sent on each connection."""
        for net, sent in list(self.streams):
            first = {}
            for moment, data in messages(list(sent)):
                for trace in traces(data):
                    first.setdefault(trace, moment)
            record.add("wire", net=net, size=sum(len(data) for _, data in sent), traces=first)


class Buffer(ctypes.Structure):
    _fields_ = ("data", ctypes.c_char_p), ("size", ctypes.c_size_t), ("at", ctypes.c_size_t)


class Unpacker:
    """Unpacks one Zstandard frame as its bytes come."""
    library = ctypes.CDLL("libzstd.so.1")
    library.ZSTD_createDStream.restype, library.ZSTD_decompressStream.restype = ctypes.c_void_p, ctypes.c_ssize_t

    def __init__(self):
        self.stream = ctypes.c_void_p(self.library.ZSTD_createDStream())

    def __del__(self):
        self.library.ZSTD_freeDStream(self.stream)

    def decompress(self, data, start=0):
        source, room, plain = Buffer(data, len(data), start), ctypes.create_string_buffer(1 << 17), []
        while True:
            sink = Buffer(ctypes.addressof(room), len(room), 0)
            wanted = self.library.ZSTD_decompressStream(self.stream, ctypes.byref(sink), ctypes.byref(source))
            if wanted < 0:
                raise ValueError("these bytes are not Zstandard")
            plain.append(room[:sink.at])
            if not wanted or source.at == source.size and sink.at < sink.size:
                return b"".join(plain)


def messages(sent):
    """Yields each HTTP body of a connection, and each frame of a watch unpacked, with the time of its last byte."""
    raw, ends = b"".join(data for _, data in sent), [0]
    for _, data in sent:
        ends.append(ends[-1] + len(data))

    def moment(offset):
        return sent[min(bisect.bisect_left(ends, offset), len(sent)) - 1][0]
    heads = list(HEAD.finditer(raw))
    if sent:
        yield sent[-1][0], raw[:heads[0].start()] + b"".join(h[0] for h in heads) if heads else raw
    for head, end in zip(heads, [h.start() for h in heads[1:]] + [len(raw)]):
        at, chunks = head.end(), []
        while b"chunked" in head[0] and (chunk := CHUNK.match(raw, at, end)):
            at = chunk.end() + int(chunk[1], 16) + 2
            chunks.append((moment(at), raw[chunk.end():at - 2]))
        chunks.append((moment(end), raw[at:end]))
        yield from watch(chunks)
        yield moment(end), b"".join(data for _, data in chunks)


def watch(chunks):
    """Unpacks an attested stream of Zstandard: a greeting, and then frames of a length, the bytes and a tag."""
    greeting, tag = 104, 12
    body, at, stream = bytearray(), greeting, Unpacker()
    with contextlib.suppress(ValueError):
        for moment, data in chunks:
            body += data
            while length := re.match(rb"[\x80-\xff]{0,2}[\0-\x7f]", body[at:at + 3]):
                start = at + length.end()
                end = start + sum((byte & 127) << 7 * i for i, byte in enumerate(length[0]))
                if end > len(body):
                    break
                yield moment, stream.decompress(bytes(body[start:end]))
                at = end + tag


def traces(data, depth=2):
    """Returns the traces in some bytes, and in whatever unpacks from them. A deflated bundle follows CBOR's true."""
    found = {trace.decode() for trace in TRACE.findall(data)}
    for start in re.finditer(re.escape(ZSTD) + b"|\xf5", data) if depth else ():
        with contextlib.suppress(ValueError, zlib.error):
            if start[0] == ZSTD:
                found |= traces(Unpacker().decompress(data, start.start()), depth - 1)
            else:
                found |= traces(zlib.decompressobj(-15).decompress(memoryview(data)[start.end():start.end() + (1 << 20)]), depth - 1)
    return found
