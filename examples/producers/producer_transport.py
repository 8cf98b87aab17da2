"""An httpx transport that makes each `append()` of PyPI's `durable-streams` happen exactly once.

That package has no producer and never retries. This adds producer headers to each append, and sends
it again after a 429, a 5xx, a broken connection or a timeout. It returns every other answer as it is,
unless that could pass for a success that no node has confirmed.
"""

import logging
import os
import random
import threading
import time
import uuid

import httpx

FIRST_BACKOFF_S = 0.1
LONGEST_BACKOFF_S = 5
BROKEN = (httpx.NetworkError, httpx.RemoteProtocolError, httpx.TimeoutException)

log = logging.getLogger(__name__)


class ProducerTransport(httpx.HTTPTransport):
    """Sends one append at a time, so make one for each writer, and keep it.

    It takes every POST for an append to one stream, so use it for nothing but that package.

    After `patience_s` the last failure is passed on, and that append may or may not be stored.
    The other arguments are those of `httpx.HTTPTransport`.
    """

    def __init__(self, patience_s=300, **options):
        super().__init__(**options)
        self._patience_s = patience_s
        self._options = options
        self._id = uuid.uuid4().hex
        self._epoch = 0
        self._one_at_a_time = threading.Lock()
        # A forked process needs a transport of its own. With its parent's ID its appends would pass
        # for retries, and on its parent's connections each would read the other's answers.
        self._by_process = {os.getpid(): self}

    def handle_request(self, request):
        if os.getpid() not in self._by_process:
            self._by_process.setdefault(os.getpid(), ProducerTransport(self._patience_s, **self._options))
        return self._by_process[os.getpid()]._handle(request)

    def close(self):
        if own := self._by_process.get(os.getpid()):
            httpx.HTTPTransport.close(own)

    def __exit__(self, *_):
        self.close()

    def _handle(self, request):
        if request.method != "POST":
            return super().handle_request(request)
        with self._one_at_a_time:
            # Each append is the first of a new epoch. So there is no counter to keep for each
            # stream, and an append that has failed leaves no gap before the next.
            self._epoch += 1
            request.headers["Producer-Id"] = self._id
            request.headers["Producer-Epoch"] = str(self._epoch)
            request.headers["Producer-Seq"] = "0"
            response = self._send_with_retries(request)
        # httpx would follow these redirects with a GET, and take the read's answer for the append's.
        is_unconfirmed = response.is_success and "Producer-Epoch" not in response.headers
        if is_unconfirmed or response.status_code in (301, 302, 303):
            advice = f"status {response.status_code} is not a node's answer; check the URL"
            raise httpx.RemoteProtocolError(advice, request=request)
        return response

    def _send_with_retries(self, request):
        deadline = time.monotonic() + self._patience_s
        backoff_s = FIRST_BACKOFF_S
        while True:
            try:
                response = super().handle_request(request)
                response.read()
            except BROKEN as error:
                if time.monotonic() >= deadline:
                    raise
                reason, retry_after = repr(error), ""
            else:
                is_final = response.status_code != 429 and response.status_code < 500
                if is_final or time.monotonic() >= deadline:
                    return response
                reason = f"{response.status_code} {response.text}".strip()
                retry_after = response.headers.get("Retry-After", "")
            log.warning("retrying an append to %s: %s", request.url, reason)
            retry_after_s = int(retry_after) if retry_after.isdigit() else 0
            time.sleep(retry_after_s + random.uniform(0, backoff_s))
            backoff_s = min(2 * backoff_s, LONGEST_BACKOFF_S)
