"""Many requests at once on one HTTP/2 connection. Headers are decoded by libnghttp2, which curl brings."""

import asyncio
import itertools
import struct
from contextlib import suppress
from ctypes import CDLL, Structure, byref, c_int, c_size_t, c_uint8, c_void_p, string_at

from rig.wire import BROKEN, Answer, prepared

DATA, HEADERS, RST_STREAM, SETTINGS, PING, GOAWAY, WINDOW_UPDATE = 0, 1, 3, 4, 6, 7, 8
END_STREAM = ACK = FINAL = 1
END_HEADERS, EMITTED, INITIAL_WINDOW_SIZE, CANCEL = 4, 2, 4, 8
FIRST_WINDOW, WIDE_WINDOW, LARGEST_FRAME = 65535, 1 << 30, 1 << 14
nghttp2 = CDLL("libnghttp2.so.14")


class Field(Structure):
    _fields_ = [("name", c_void_p), ("value", c_void_p), ("name_size", c_size_t), ("value_size", c_size_t), ("flags", c_uint8)]


def literal(text):
    """A string of HPACK, without compression."""
    size, prefix = len(text), []
    if size >= 127:
        size, prefix = size - 127, [127]
        while size >= 128:
            size, prefix = size >> 7, [*prefix, size & 127 | 128]
    return bytes([*prefix, size]) + text.encode()


class Multiplexed:
    is_dismissed = False  # The node has said GOAWAY, so further requests need another connection.

    async def open(self, port):
        self.reader, self.writer = await asyncio.open_connection("127.0.0.1", port)
        self.ids, self.calls, self.decoder = itertools.count(1, 2), {}, c_void_p()
        self.stream_window, self.credit, self.widened = FIRST_WINDOW, {0: FIRST_WINDOW}, asyncio.Event()
        self.turn = asyncio.Lock()  # One body at a time, so that none stalls for want of the client's attention.
        nghttp2.nghttp2_hd_inflate_new(byref(self.decoder))
        self.writer.write(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
        self.send(SETTINGS, 0, 0, struct.pack("!HI", INITIAL_WINDOW_SIZE, WIDE_WINDOW))
        self.send(WINDOW_UPDATE, 0, 0, struct.pack("!I", WIDE_WINDOW))
        self.receiving = asyncio.create_task(self.receive())
        return self

    def send(self, kind, flags, id, payload=b""):
        if not self.writer.is_closing():
            self.writer.write(len(payload).to_bytes(3) + struct.pack("!BBI", kind, flags, id) + payload)

    async def call(self, method, target, body=b"", headers=None, patience=30):
        """As `wire.call`. A request that outlasts our patience is cancelled."""
        body, headers = prepared(body, headers)
        fields = {":method": method, ":scheme": "http", ":authority": "localhost", ":path": target, "content-length": len(body), **headers}
        id, answer, done = None, Answer(), asyncio.Future()
        try:
            async with asyncio.timeout(patience):
                async with self.turn:
                    if self.receiving.done():
                        return Answer(sent=False)
                    id = next(self.ids)
                    self.calls[id], self.credit[id] = (answer, done), 0
                    block = b"".join(b"\0" + literal(name.lower()) + literal(str(value)) for name, value in fields.items())
                    self.send(HEADERS, END_HEADERS | END_STREAM * (not body), id, block)
                    await self.upload(id, body, done)
                return await done
        except TimeoutError:
            if id:
                self.send(RST_STREAM, 0, id, struct.pack("!I", CANCEL))
            return Answer(sent=bool(id))
        finally:
            self.calls.pop(id, None)

    async def upload(self, id, body, done):
        while body and not done.done():
            if (size := min(len(body), LARGEST_FRAME, self.credit[0], self.stream_window + self.credit[id])) <= 0:
                self.widened.clear()
                await self.widened.wait()
                continue
            self.send(DATA, END_STREAM * (size == len(body)), id, body[:size])
            body, self.credit[0], self.credit[id] = body[size:], self.credit[0] - size, self.credit[id] - size

    def decode(self, block):
        field, flags = Field(), c_int()
        while not flags.value & FINAL:
            used = nghttp2.nghttp2_hd_inflate_hd2(self.decoder, byref(field), byref(flags), block, c_size_t(len(block)), 1)
            assert used >= 0, "malformed headers"
            if flags.value & EMITTED:
                yield string_at(field.name, field.name_size).decode(), string_at(field.value, field.value_size).decode()
            block = block[used:]
        nghttp2.nghttp2_hd_inflate_end_headers(self.decoder)

    async def receive(self):
        with suppress(*BROKEN):
            while head := await self.reader.readexactly(9):
                self.handle(*struct.unpack("!BBI", head[3:]), await self.reader.readexactly(int.from_bytes(head[:3])))
                self.widened.set()
        self.writer.close()
        for id in list(self.calls):
            self.handle(RST_STREAM, 0, id, b"")
        self.widened.set()

    def handle(self, kind, flags, id, payload):
        answer, done = self.calls.get(id, (Answer(), None))
        if kind == HEADERS:
            answer.headers = dict(self.decode(payload))
            answer.status = int(answer.headers[":status"])
        elif kind == DATA:
            answer.body += payload
        elif kind == WINDOW_UPDATE:
            self.credit[id] += int.from_bytes(payload)
        elif kind == SETTINGS and not flags & ACK:
            self.stream_window = dict(struct.iter_unpack("!HI", payload)).get(INITIAL_WINDOW_SIZE, self.stream_window)
            self.send(SETTINGS, ACK, 0)
        elif kind == PING and not flags & ACK:
            self.send(PING, ACK, 0, payload)
        elif kind == GOAWAY:
            self.is_dismissed = True
        if done and not done.done() and (kind == RST_STREAM or kind in (HEADERS, DATA) and flags & END_STREAM):
            done.set_result(Answer() if kind == RST_STREAM else answer)
