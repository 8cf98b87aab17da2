"""Connecting by name, so that a slow name server or one dead address costs only a short delay.

A name has one look-up at a time, which no caller's timeout ends. Its last answer stands in while that
is slow, or if it fails, but not once the name is known to be gone. An address that has failed is tried last from then on.
"""

import asyncio
import ipaddress
import socket
import threading
from collections.abc import Awaitable, Callable, Iterable
from concurrent.futures import Future
from dataclasses import dataclass, field
from ssl import SSLContext
from time import monotonic
from typing import TypeVar

import httpcore
import httpx

from . import _timing
from ._process import ProcessLocal

T = TypeVar("T")
# The name servers have answered. Not every system has the second code.
_NO_ADDRESS = (socket.EAI_NONAME, getattr(socket, "EAI_NODATA", socket.EAI_NONAME))


@dataclass
class _Name:
    addresses: list[str] = field(default_factory=list)
    failed: set[str] = field(default_factory=set)
    look_up: Future[OSError | None] | None = None
    began: float = 0.0


_names: ProcessLocal[dict[str, _Name]] = ProcessLocal(dict)


async def connect(host: str, connect_to: Callable[[str], Awaitable[T]]) -> T:
    """Gives the host's addresses to `connect_to` in turn, until one raises no error of connecting."""
    try:
        ipaddress.ip_address(host)
    except ValueError:
        name = _names.get().setdefault(host, _Name())
    else:
        return await connect_to(host)
    await _refresh(host, name)
    *earlier, last = sorted(name.addresses, key=name.failed.__contains__)
    for address in earlier:
        try:
            connection = await connect_to(address)
        except (OSError, httpcore.ConnectError, httpcore.ConnectTimeout):
            name.failed.add(address)
        except asyncio.CancelledError:
            # A caller with little time would otherwise never get past a dead address.
            name.failed.add(address)
            raise
        else:
            name.failed.discard(address)
            return connection
    connection = await connect_to(last)
    name.failed.discard(last)
    return connection


async def _refresh(host: str, name: _Name) -> None:
    """Returns once the name has an address."""
    is_fresh = name.addresses and monotonic() - name.began < _timing.ANSWER_FRESH_FOR
    if name.look_up is None or (name.look_up.done() and not is_fresh):
        look_up: Future[OSError | None] = Future()
        look_up.set_running_or_notify_cancel()
        # The thread is a daemon, so that neither a loop nor the program waits for it at its end.
        threading.Thread(target=_look_up, args=(host, name, look_up), daemon=True).start()
        name.look_up, name.began = look_up, monotonic()
    look_up = name.look_up
    wait = name.began + _timing.LAST_ANSWER_AFTER - monotonic()
    if not look_up.done() and (wait > 0 or not name.addresses):
        await asyncio.wait([asyncio.wrap_future(look_up)], timeout=wait if name.addresses else None)
    if not name.addresses:
        raise OSError(f"cannot look up {host}: {look_up.result()}")


def _look_up(host: str, name: _Name, look_up: Future[OSError | None]) -> None:
    try:
        found = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
    except (OSError, UnicodeError) as error:
        if isinstance(error, socket.gaierror) and error.errno in _NO_ADDRESS:
            name.addresses = []
        return look_up.set_result(OSError(error))
    name.addresses = list(dict.fromkeys(str(it[4][0]) for it in found))
    name.failed.intersection_update(name.addresses)
    look_up.set_result(None)


class _Backend(httpcore.AnyIOBackend):
    async def connect_tcp(
        self,
        host: str,
        port: int,
        timeout: float | None = None,
        local_address: str | None = None,
        socket_options: Iterable[httpcore.SOCKET_OPTION] | None = None,
    ) -> httpcore.AsyncNetworkStream:
        connect_tcp = super().connect_tcp
        try:
            return await connect(
                host, lambda it: connect_tcp(it, port, timeout, local_address, socket_options)
            )
        except OSError as error:
            raise httpcore.ConnectError(error) from error


class NamesTransport(httpx.AsyncHTTPTransport):
    """httpx's own transport, without a limit on connections, which connects as above."""

    def __init__(self, tls: SSLContext) -> None:
        super().__init__(verify=tls)
        # httpx passes no backend on to its pool.
        self._pool = httpcore.AsyncConnectionPool(
            tls,
            max_connections=None,
            keepalive_expiry=_timing.KEEP_ALIVE,
            network_backend=_Backend(),
        )
