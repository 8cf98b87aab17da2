"""A request through httpx, in a task of its own, where no cancellation of its caller reaches it.

httpx loses a connection for good if it is cancelled while it takes or releases that connection. It
cleans up if it is cancelled once, while it sends or receives. So a request whose caller has left ends
at the first such moment, which httpcore's trace tells.
"""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import AbstractAsyncContextManager

import httpx

# Makes the request, and gives each event of its trace to the function that it is called with.
BeginRequest = Callable[[Callable[[str], None]], AbstractAsyncContextManager[httpx.Response]]

_EVENTS_THAT_ALLOW_CANCELLING = (
    "send_request_headers.started",
    "send_request_body.started",
    "receive_response_headers.started",
    "receive_response_body.started",
)


class ShelteredRequest:
    def __init__(self, begin: BeginRequest, is_endless: bool) -> None:
        """An endless response is read one piece ahead of its caller, and any other one whole."""
        self._may_cancel = True
        self._is_abandoned = False
        self._response: httpx.Response | None = None
        self._pieces: asyncio.Queue[bytes] = asyncio.Queue()
        self._news = asyncio.Event()
        self.task = asyncio.create_task(self._run(begin, is_endless))
        self.task.add_done_callback(self._note_end)

    async def head(self) -> httpx.Response:
        while self._response is None:
            await self._await_news()
        return self._response

    async def pieces(self) -> AsyncIterator[bytes]:
        while not self._pieces.empty() or await self._await_news():
            if not self._pieces.empty():
                self._pieces.task_done()
                yield self._pieces.get_nowait()

    def abandon(self) -> None:
        if self._may_cancel and not self._is_abandoned:
            self.task.cancel()
        self._is_abandoned = True

    async def _await_news(self) -> bool:
        """False once the request has ended. Raises if it has failed."""
        if self.task.cancelled():
            raise httpx.ReadError("the client has been closed")
        if self.task.done():
            self.task.result()
            return False
        self._news.clear()
        return await self._news.wait()

    async def _run(self, begin: BeginRequest, is_endless: bool) -> None:
        async with begin(self._note_event) as self._response:
            self._news.set()
            async for piece in self._response.aiter_bytes():
                self._pieces.put_nowait(piece)
                if is_endless:
                    self._news.set()
                    await self._pieces.join()

    def _note_event(self, event: str) -> None:
        self._may_cancel = event.endswith(_EVENTS_THAT_ALLOW_CANCELLING)
        if self._may_cancel and self._is_abandoned:
            raise asyncio.CancelledError

    def _note_end(self, task: asyncio.Task[None]) -> None:
        self._news.set()
        if not task.cancelled():
            # The failure of an abandoned request concerns nobody, so asyncio must not log it.
            task.exception()
