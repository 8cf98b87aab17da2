"""The client's calls against a real cluster, with faults put between the two."""

import asyncio
import itertools
import json
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor, as_completed, wait
from contextlib import contextmanager, suppress
from datetime import UTC, datetime
from unittest import IsolatedAsyncioTestCase, TestCase

import httpx
import rig
from rig import URL, FaultyTransport, end_at, mint

from freshet import AsyncFreshet, Freshet, FreshetError


@contextmanager
def fails_with(code):
    try:
        yield
    except FreshetError as error:
        assert error.code == code, error
    else:
        raise AssertionError(f"there was no {code}")


def values(records):
    return [record.value for record in records]


class Plain(TestCase):
    def setUp(self):
        self.network = FaultyTransport()
        self.client = self.enterContext(Freshet(URL, token=mint, transport=self.network))

    def test_an_error_names_its_request_whether_an_item_or_the_whole_call_has_failed(self):
        for client in [self.client, self.enterContext(Freshet(URL, token=mint))]:
            for name in ["absent", "_freshet/x"]:
                with self.assertRaisesRegex(FreshetError, r"\(request \w{16}\)$") as raised:
                    client.append(name, [1])
                self.assertIn(raised.exception.request_id, str(raised.exception))

    def test_a_read_keeps_its_range_and_its_limit_over_many_pages_in_both_directions(self):
        padded = [[seq, "x" * 300_000] for seq in range(20)]
        self.client.producer(create=True).append_all("paged", padded)
        for wanted, expected in [
            ({"from_seq": 2, "limit": 11}, range(2, 13)),
            ({"last": 9, "before": 15}, range(6, 15)),
            ({"backwards": True, "from_seq": 3, "before": 18}, range(17, 2, -1)),
            ({"backwards": True, "last": 12}, range(19, 7, -1)),
            ({"until": datetime(2000, 1, 1, tzinfo=UTC)}, []),
        ]:
            found = values(self.client.read("paged", **wanted))
            self.assertEqual([seq for seq, _ in found], list(expected))
        pages = self.client.batch([{"read": {"stream": "paged", "from_seq": 20}}] * 100)
        self.assertEqual({(page.more, len(page.records)) for page in pages}, {(False, 0)})

    def test_a_claim_creates_a_stream_and_takes_any_streams_content_type(self):
        first = self.client.claim("claimed", create=True, content_type="text/plain", ttl=60)
        first.append_all(["a", "b"])
        second = self.client.claim("claimed", create=True)
        self.assertEqual(
            (second.info.next, second.info.ttl, second.append("c").result()), (2, 60, 2)
        )
        self.assertEqual(first.append("x").exception().epoch, second.epoch)
        self.assertEqual(first.append("y").exception().code, "halted")
        with fails_with("stale_producer"):
            first.flush()

    def test_a_producers_futures_work_with_the_standard_librarys_waits(self):
        producer = self.client.producer(create=True, linger=0.2)
        receipts = [producer.append("awaited", value) for value in range(6)]
        with self.assertRaises(TimeoutError):
            receipts[0].result(0)
        self.assertFalse(receipts[0].cancel())
        self.assertEqual(wait(receipts[:3]).done, set(receipts[:3]))
        self.assertEqual({it.result() for it in as_completed(receipts)}, set(range(6)))

    def test_a_saved_offset_reads_tails_forks_and_trims_only_its_own_stream(self):
        client, name = self.client, "saved/s"

        def save():
            client.producer(create=True).append_all(name, [0, 1])
            return next(client.read(name)).next_offset

        old = save()
        client.delete(name)
        own = save()
        for call in (
            lambda: next(client.read(name, from_offset=old)),
            lambda: next(client.tail(name, from_offset=old)),
            lambda: client.fork("saved/fork", source=name, before=old),
            lambda: client.trim(name, before=old),
        ):
            with fails_with("not_found"):
                call()

        info = client.info(name)
        changes = [it for it in client.feed(name, live=False) if it.id == info.id]
        self.assertEqual(changes[-1].next_offset, info.next_offset)
        offsets = [record.next_offset for change in changes for record in change.records]
        self.assertEqual(offsets, [own, info.next_offset])
        self.assertEqual(values(client.read(name, from_offset=own)), [1])
        client.fork("saved/fork", source=name, before=own)
        client.trim(name, before=own)
        self.assertEqual(values(client.read("saved/fork")), [0])
        self.assertEqual(values(client.read(name)), [1])

    def test_a_stream_goes_from_its_creation_to_its_deletion(self):
        client = self.client
        name = "life/a b%?é#+"
        expiry = datetime(2999, 1, 1, tzinfo=UTC)
        created = client.create(name, expires_at=expiry, retention=7200)
        self.assertEqual(created.content_type, "application/json")
        self.assertEqual((created.expires_at, created.retention), (expiry, 7200))
        with fails_with("exists"):
            client.create(name)

        records = [{"a": "\u2028\n"}, [1, 2], None, "\ud83d"]
        producer = client.producer()
        receipts = [producer.append(name, record) for record in records]
        self.assertEqual([receipt.result() for receipt in receipts], [0, 1, 2, 3])
        self.assertEqual(values(client.read(name)), records)
        self.assertEqual(values(client.read(name, last=1)), records[3:])
        self.assertEqual(values(client.read(name, since=expiry)), [])

        client.fork("life/fork", source=name, before=2)
        client.trim(name, before=1)
        with fails_with("trimmed"):
            values(client.read(name, from_seq=0))
        client.close_stream(name)
        self.assertEqual(values(client.tail(name)), records[1:])
        client.delete(name)
        client.delete(name)
        self.assertEqual(values(client.read("life/fork")), records[:2])
        with fails_with("gone"):
            client.fork("life/late", source=name)

    def test_bytes_and_large_records_come_back_as_they_went_in(self):
        large = bytes(range(256)) * (32 << 10)
        producer = self.client.producer(create=True, content_type="application/octet-stream")
        producer.append_all("bytes", ["é", large, large])
        self.client.close_stream("bytes")
        self.assertTrue(values(self.client.tail("bytes")) == ["é".encode(), large, large])

    def test_headers_stay_with_their_record_and_bad_ones_fail_no_other(self):
        producer = self.client.producer(create=True)
        largest = {"a": "é" * 8190}
        given = [{"type": 'pai"d', "é": ""}, {}, largest]
        for headers in given:
            producer.append("headed", 1, headers=headers)
        for bad in [{"": "a"}, {"a": "\n"}, {"a": 1}, {"a": "\ud83d"}, {"a": largest["a"] + "x"}]:
            with fails_with("invalid"):
                producer.append("headed", 1, headers=bad)
        with fails_with("invalid"):
            producer.append("headed", "x" * ((8 << 20) - 2), headers={"a": "b"})
        producer.flush()

        self.client.fork("headed/fork", source="headed")
        producer.append_all("headed/fork", [1, 1], headers={"a": "b"})
        found = [record.headers for record in self.client.read("headed/fork")]
        self.assertEqual(found, [*given, {"a": "b"}, {"a": "b"}])

    def test_a_line_separator_from_another_client_does_not_split_a_tails_line(self):
        headers = {"authorization": f"Bearer {mint()}", "stream-closed": "true"}
        headers["content-type"] = "application/json"
        httpx.put(f"{URL}/v1/stream/separators", headers=headers, content='"a\u2028b\x85c"')
        self.assertEqual(values(self.client.tail("separators")), ["a\u2028b\x85c"])

    def test_threads_share_a_producer_with_a_small_buffer(self):
        producer = self.client.producer(create=True, buffer_bytes=100_000)
        names = [f"threads/{number}" for number in range(8)]
        with ThreadPoolExecutor(8) as threads:
            list(threads.map(lambda name: producer.append_all(name, range(100)), names))
        for name in names:
            self.assertEqual(values(self.client.read(name)), list(range(100)))

    def test_one_records_mistake_fails_no_other_stream_and_is_not_silent(self):
        self.client.create("mistakes/good")
        producer = self.client.producer()
        with fails_with("invalid"):
            producer.append("mistakes//bad", 1)
        with self.assertRaises(ValueError):
            producer.append("mistakes/good", float("nan"))
        producer.append("mistakes/missing", 1)
        self.assertEqual(producer.append("mistakes/good", 1).result(), 0)
        with fails_with("not_found"):
            self.client.close()

    def test_append_all_stores_nothing_after_a_record_that_has_failed(self):
        self.client.create("halted")
        self.network.plan += [rig.no_fault, rig.forbid]

        def slowly():
            for number in itertools.count():
                yield number
                while len(self.network.plan) > max(1 - number, 0):
                    time.sleep(0.01)

        with fails_with("forbidden"):
            self.client.producer().append_all("halted", slowly())
        self.assertEqual(values(self.client.read("halted")), [0])

    def test_a_change_in_doubt_stays_unknown_and_is_never_sent_again(self):
        client = self.client
        client.create("doomed")
        self.network.requests.clear()
        # A request that seems lost may still arrive, whatever state the stream is in now.
        for change in (client.close_stream, lambda it: client.trim(it, before=0), client.delete):
            for fault in (rig.lose_request, rig.lose_request, rig.lose_response):
                self.network.plan.append(fault)
                with fails_with("unknown"):
                    change("doomed")
        self.assertEqual(sum(b"look_up" not in body for body in self.network.requests), 9)
        with fails_with("not_found"):
            client.info("doomed")

    def test_one_streams_end_leaves_the_others_of_a_tail_going(self):
        self.client.producer(create=True).append_all("ends/open", [0, 1])
        ends = []

        def on_end(stream, error):
            ends.append((stream, error and error.code))
            self.client.close_stream("ends/open")

        sources = {"ends/missing": {}, "ends/open": {"from_seq": 1}}
        self.assertEqual(values(self.client.tail(sources, on_end=on_end)), [1])
        self.assertEqual(ends, [("ends/missing", "not_found"), ("ends/open", None)])

    def test_a_tail_does_not_resume_in_a_later_stream_of_the_same_name(self):
        async def first_line_only(forward):
            line = await anext((await forward()).aiter_lines())
            return httpx.Response(200, content=line + "\n")

        producer = self.client.producer(create=True)
        producer.append("reborn", "old").result()
        self.network.plan.append(first_line_only)
        tail = self.client.tail("reborn")
        self.assertEqual(next(tail).value, "old")
        self.client.delete("reborn")
        producer.append_all("reborn", ["new", "newer"])
        with fails_with("not_found"):
            next(tail)

    def test_a_later_stream_of_one_name_does_not_end_a_tail_of_others(self):
        def line(stream, stream_id, closed=False):
            page = {"first": 0, **end_at(1), "timestamps_ms": [0], "closed": closed}
            read = page | {"id": stream_id, "records": [stream_id]}
            return json.dumps({"stream": stream, "read": read}) + "\n"

        async def answer(_):
            return httpx.Response(200, content=bodies.pop(0))

        bodies = [line("a", "first"), 2 * line("a", "later") + line("b", "other", closed=True)]
        self.network.plan += [answer, answer]
        ends = []
        tail = self.client.tail(["a", "b"], on_end=lambda stream, _: ends.append(stream))
        self.assertEqual((values(tail), ends), (["first", "other"], ["a", "b"]))

    def test_a_tail_that_resumes_before_a_streams_first_line_skips_nothing(self):
        async def one_stream_only(forward):
            response = await forward()
            await response.aclose()
            # A node waits this long for a start, before it gives the records of other streams.
            await asyncio.sleep(1)
            read = {"id": "1.0", "first": 0, **end_at(1), "records": ["a"], "timestamps_ms": [0]}
            line = json.dumps({"stream": "last/a", "read": read | {"closed": True}})
            return httpx.Response(200, headers=response.headers, content=line + "\n")

        producer = self.client.producer(create=True)
        producer.append_all("last/a", ["a"])
        producer.append_all("last/b", [0])
        self.network.plan.append(one_stream_only)
        tail = self.client.tail(["last/a", "last/b"], last=1)
        self.assertEqual(next(tail).value, "a")
        producer.append_all("last/b", [1, 2])
        self.client.close_stream("last/b")
        self.assertEqual(values(tail), [0, 1, 2])

    def test_each_record_of_a_page_has_the_offset_that_its_own_append_gave(self) -> None:
        offsets = [f"{seq:016}_31415926535{owner}0000" for seq, owner in enumerate("12233")]
        read = {"id": "1.0", "first": 0, "next": 4, "up_to_date": True, "closed": False}
        read |= {"next_offset": offsets[4], "earlier_offsets": [offsets[0], offsets[2]]}
        read |= {"records": [0] * 4, "timestamps_ms": [0] * 4}

        async def answer(_: object) -> httpx.Response:
            return httpx.Response(200, json=[{"read": read}])

        self.network.plan.append(answer)
        page = self.client.page("salted")
        self.assertEqual([page.first_offset, *(it.next_offset for it in page.records)], offsets)

    def test_closing_the_client_wakes_a_thread_that_tails(self):
        self.client.create("quiet")

        def tail():
            with suppress(Exception):
                next(self.client.tail("quiet"))

        reader = threading.Thread(target=tail, daemon=True)
        reader.start()
        while len(self.network.requests) < 2:
            time.sleep(0.01)
        self.client.close()
        reader.join(60)
        self.assertFalse(reader.is_alive())

    def test_a_program_that_ends_without_flushing_stores_its_records_or_says_so(self):
        def run(script):
            client = f"import asyncio, freshet; url, token = {URL!r}, {mint()!r}\n"
            command = [sys.executable, "-c", client + script]
            return subprocess.run(command, check=True, capture_output=True, text=True).stderr

        run("freshet.Freshet(url, token=token).producer(create=True).append('unflushed', 1)")
        self.assertEqual(values(self.client.read("unflushed")), [1])
        errors = run(
            "asyncio.run(freshet.AsyncFreshet(url, token=token).producer().append('x', 1))"
        )
        self.assertIn("not flushed", errors)


class Asyncio(IsolatedAsyncioTestCase):
    async def asyncSetUp(self):
        asyncio.get_running_loop().set_debug(False)
        self.network = FaultyTransport()
        self.client = await self.connect(token=mint())

    async def connect(self, **options):
        return await self.enterAsyncContext(AsyncFreshet(URL, transport=self.network, **options))

    async def read(self, stream):
        return [record.value async for record in self.client.read(stream)]

    async def test_thousands_of_streams_share_a_few_calls_one_tail_and_a_listing(self):
        names = [f"many/{number:04}" for number in range(2500)]
        producer = self.client.producer(create=True)
        for name in names:
            await producer.append(name, name)
        await producer.flush()
        # Three calls create the streams, and three append.
        self.assertEqual(len(self.network.requests), 6)

        unseen = set(names)
        async for record in self.client.tail(names):
            unseen.remove(record.value)
            if not unseen:
                break
        self.assertEqual([stream.name async for stream in self.client.list("many/")], names)

    async def test_a_producer_stores_each_record_once_and_in_order_through_every_fault(self):
        await asyncio.gather(self.client.create("faulty/a"), self.client.create("faulty/b"))
        self.network.plan += [rig.hold_request, rig.no_fault, rig.lose_response, rig.refuse]
        self.network.plan += [rig.no_fault, rig.lose_request, rig.cut_response, rig.lose_response]
        producer = self.client.producer(linger=0.001)
        receipts = []
        for number in range(100):
            receipts += [await producer.append(name, number) for name in ("faulty/a", "faulty/b")]
            await asyncio.sleep(0.003)
        self.assertEqual(await asyncio.gather(*receipts), [place // 2 for place in range(200)])
        self.assertEqual(self.network.plan, [])
        self.assertEqual(await self.read("faulty/a"), list(range(100)))
        self.assertEqual(await self.read("faulty/b"), list(range(100)))

    async def test_a_failure_says_whether_the_record_may_be_stored(self):
        await self.client.create("doubt")
        impatient = await self.connect(token=mint(), patience=0.1)
        self.network.plan += [rig.refuse] * 50
        with fails_with("overloaded"):
            await impatient.producer().append_all("doubt", [1])
        self.network.plan.insert(0, rig.lose_response)
        with fails_with("unknown"):
            await impatient.producer().append_all("doubt", [2])

    async def test_a_full_buffer_holds_the_writer_back(self):
        numbers = iter(range(30))

        async def count_those_left(forward):
            self.left = numbers.__length_hint__()
            return await forward()

        self.network.plan.append(count_those_left)
        await self.client.producer(create=True, buffer_bytes=10_000).append_all("full", numbers)
        self.assertEqual(self.left, 19)
        self.assertEqual(await self.read("full"), list(range(30)))

    async def test_tokens_are_renewed_under_a_tail_and_a_producer(self):
        calls = 0

        async def token():
            nonlocal calls
            calls += 1
            if calls == 2:
                raise OSError("the application's server is away")
            return mint(seconds=2)

        async def tail():
            return [record.value async for record in client.tail("renewed")]

        client = await self.connect(token=token)
        await client.create("renewed")
        heard = asyncio.create_task(tail())
        producer = client.producer()
        count = 0
        while calls < 4:
            await producer.append_all("renewed", [count])
            count += 1
        await client.close_stream("renewed")
        self.assertEqual(await heard, list(range(count)))

    async def test_a_new_token_that_expires_on_its_way_is_replaced_too(self):
        tokens = [mint(seconds=seconds) for seconds in (60, -5, -5)]
        await (await self.connect(token=tokens.pop)).create("renewed twice")

    async def test_a_refused_token_is_an_error_however_large_the_request(self):
        async def look_up(_):
            return httpx.Response(200, json=[{"looked_up": {"last_deletion": "0.0"}}])

        self.network.look_up_plan.append(look_up)
        expired = await self.connect(token=lambda: mint(seconds=-5))
        with fails_with("unauthorized"):
            await expired.producer().append_all("any", ["x" * (7 << 20)])
