"""Writes and tails one stream with the stock Python client, while failover.js kills its owner.

Says "underway" when it is time for that, and writes on until its input has ended.
"""

import sys
from concurrent.futures import ThreadPoolExecutor
from itertools import takewhile

from durable_streams import DurableStream, DurableStreamError, SeqConflictError, stream

BEFORE = AFTER = 20
END = "end"


def append(handle, number, record):
    """This client has no producer, so Stream-Seq is what keeps a retry from being stored twice."""
    in_doubt = False
    while True:
        try:
            return handle.append(record, seq=f"{number:09}")
        except SeqConflictError:
            assert in_doubt, f"record {number} was refused at its first attempt"
            return None
        except DurableStreamError as error:
            if error.status != 503:
                raise
            in_doubt = True


def tail(url, live):
    with stream(url, offset="-1", live=live) as response:
        return list(takewhile(lambda record: record != END, response.iter_json()))


def main(url):
    handle = DurableStream.create(url, content_type="application/json")
    threads = ThreadPoolExecutor(3)
    killed = threads.submit(sys.stdin.read)
    tails = [threads.submit(tail, url, live) for live in ("long-poll", "sse")]
    written, left = [], AFTER
    while left:
        record = {"number": len(written), "text": "ü" * 100}
        append(handle, len(written), record)
        written.append(record)
        if len(written) == BEFORE:
            print("underway", flush=True)
        left -= killed.done()
    append(handle, len(written), END)

    for tailed in tails:
        assert tailed.result() == written
    with stream(url, live=False) as response:
        assert response.read_json() == [*written, END]


main(sys.argv[1])
