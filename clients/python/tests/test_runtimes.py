"""The client where programs run it: in children, in several event loops, and beside logging."""

import asyncio
import subprocess
import sys
import textwrap
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest import IsolatedAsyncioTestCase, TestCase
from unittest.mock import AsyncMock

import httpx
from rig import URL, mint
from test_client import fails_with, values

from freshet import AsyncFreshet, Freshet


class Plain(TestCase):
    def setUp(self):
        self.client = self.enterContext(Freshet(URL, token=mint()))

    def run_module(self, text):
        """Runs a program that has `url` and `token` from a file, which its children can import."""
        file = Path(self.enterContext(TemporaryDirectory()), "program.py")
        file.write_text(f"url, token = {URL!r}, {mint()!r}\n{textwrap.dedent(text)}")
        subprocess.run([sys.executable, file], check=True, timeout=60)

    def test_closing_raises_the_failure_of_an_append_all_that_was_interrupted(self):
        def tokens():
            yield "lost"
            raise KeyboardInterrupt

        with self.assertRaises(KeyboardInterrupt):
            self.client.producer().append_all("absent", tokens())
        with fails_with("not_found"):
            self.client.close()

    def test_every_kind_of_child_flushes_a_client_that_its_module_has_made(self):
        self.run_module("""
            import freshet, multiprocessing
            client = freshet.Freshet(url, token=token)
            def job(stream):
                client.producer(create=True).append(stream, 1)
                client.producer().append("absent", 1)
            if __name__ == "__main__":
                for kind in ("fork", "forkserver", "spawn"):
                    child = multiprocessing.get_context(kind).Process(target=job, args=[kind])
                    child.start()
                    child.join()
                    assert child.exitcode == 120, kind
        """)
        for kind in ("fork", "forkserver", "spawn"):
            self.assertEqual(values(self.client.read(kind)), [1])

    def test_an_async_client_works_in_one_event_loop_after_another(self):
        client = AsyncFreshet(URL, token=mint())

        async def job(number):
            producer = client.producer(create=True)
            await producer.append("jobs", number)
            await producer.flush()
            return [record.value async for record in client.read("jobs")]

        self.assertEqual([asyncio.run(job(it)) for it in range(3)], [[0], [0, 1], [0, 1, 2]])
        asyncio.run(client.aclose())

    def test_a_job_that_ends_without_a_flush_stops_no_later_job(self):
        async def leave(producer, turns):
            await producer.append("left", turns)
            for _ in range(turns):
                await asyncio.sleep(0)

        async def flush(producer):
            await producer.append("after-leaving", 1)
            await asyncio.wait_for(producer.flush(), 30)

        client = AsyncFreshet(URL, token=mint())
        make = partial(client.producer, create=True, linger=0, max_in_flight=1)
        for turns in range(5):
            asyncio.run(leave(make(), turns))
            asyncio.run(flush(make()))
            early = make()
            with closing(asyncio.new_event_loop()) as loop:
                loop.run_until_complete(leave(make(), turns))
                asyncio.run(flush(make()))
            asyncio.run(flush(early))
        self.assertEqual(values(self.client.read("after-leaving")), [1] * 15)
        with fails_with("unknown"):
            asyncio.run(client.aclose())

    def test_the_event_loops_of_several_threads_may_share_an_async_client(self):
        client = AsyncFreshet(URL, token=mint())

        async def job(number):
            async with asyncio.timeout(30):
                await (await client.producer(create=True).append("threads", number))
                await client.append("threads", [number])

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda it: asyncio.run(job(it)), range(20)))
        self.assertEqual(sorted(values(self.client.read("threads"))), sorted([*range(20)] * 2))

    def test_an_async_producer_refuses_a_second_loop_only_while_the_first_has_records(self):
        producer = AsyncFreshet(URL, token=mint()).producer(create=True)

        async def job(value):
            await producer.append("one-loop", value)
            await producer.flush()

        async def first():
            await producer.append("one-loop", "first")
            with ThreadPoolExecutor() as pool:
                for call in job("refused"), producer.flush():
                    with self.assertRaisesRegex(RuntimeError, "another event loop"):
                        pool.submit(asyncio.run, asyncio.wait_for(call, 5)).result()
            await producer.flush()

        asyncio.run(first())
        with ThreadPoolExecutor() as pool:
            pool.submit(asyncio.run, job("later")).result()
        self.assertEqual(values(self.client.read("one-loop")), ["first", "later"])

    def test_a_logging_handler_may_wait_for_the_client(self):
        self.run_module("""
            import freshet, logging
            client = freshet.Freshet(url, token=token)
            class ToStream(logging.Handler):
                def emit(self, record):
                    client.producer(create=True).append("log", record.getMessage()).result()
                    # Like the request for the map, this goes through httpx, which logs.
                    client.page("log")
            logging.basicConfig(level=logging.DEBUG, handlers=[ToStream()])
            logging.info("line")
        """)
        self.assertEqual(values(self.client.read("log")), ["line"])

    def test_a_child_flushes_the_records_of_a_thread_that_outlasts_its_target(self):
        self.run_module("""
            import freshet, multiprocessing, threading
            def job():
                producer = freshet.Freshet(url, token=token).producer(create=True)
                def append_late():
                    threading.main_thread().join()
                    producer.append("outlasting", 1)
                threading.Thread(target=append_late).start()
            multiprocessing.get_context("fork").Process(target=job).start()
        """)
        self.assertEqual(values(self.client.read("outlasting")), [1])

    def test_a_client_that_an_exit_handler_makes_is_flushed(self):
        self.run_module("""
            import atexit
            @atexit.register
            def report():
                freshet.Freshet(url, token=token).producer(create=True).append("report", 1)
            import freshet
        """)
        self.assertEqual(values(self.client.read("report")), [1])

    def test_under_gevent_a_preloaded_client_works_beside_others(self):
        self.run_module("""
            import freshet, os, signal
            preloaded = freshet.Freshet(url, token=token)
            if os.fork():
                raise SystemExit(os.wait()[1] != 0)
            signal.alarm(50)
            import gevent.monkey
            gevent.monkey.patch_all()
            def request():
                with freshet.Freshet(url, token=lambda: token) as own:
                    for client in (preloaded, own):
                        client.producer(create=True).append("green", 1).result()
                        assert list(client.read("green"))
            gevent.joinall([gevent.spawn(request) for _ in range(3)], raise_error=True)
            preloaded.producer().append("green", "at exit")
        """)
        self.assertEqual(values(self.client.read("green")), [1] * 6 + ["at exit"])

    def test_a_child_flushes_a_client_that_it_first_uses_after_its_target_has_returned(self):
        self.run_module("""
            import freshet, multiprocessing, threading
            client = freshet.Freshet(url, token=token)
            def append_late():
                threading.main_thread().join()
                client.producer(create=True).append("used late", 1)
            job = lambda: threading.Thread(target=append_late).start()
            multiprocessing.get_context("fork").Process(target=job).start()
        """)
        self.assertEqual(values(self.client.read("used late")), [1])


class Async(IsolatedAsyncioTestCase):
    async def test_closing_raises_the_failure_of_an_append_all_that_was_cancelled(self):
        async def tokens():
            yield "lost"
            asyncio.current_task().cancel()
            await asyncio.Event().wait()

        client = AsyncFreshet(URL, token=mint())
        await asyncio.wait([asyncio.create_task(client.producer().append_all("absent", tokens()))])
        with fails_with("not_found"):
            await client.aclose()

    async def test_calls_that_wait_for_a_token_together_share_its_failure(self):
        asked = []

        async def token():
            asked.append(True)
            await asyncio.sleep(0.1)
            raise TimeoutError

        client = await self.enterAsyncContext(AsyncFreshet(URL, token=token, patience=0))
        errors = await asyncio.gather(*map(client.info, "abcdef"), return_exceptions=True)
        self.assertEqual(([it.code for it in errors], len(asked)), (["unavailable"] * 6, 1))

    async def test_a_read_that_is_cancelled_again_and_again_closes_its_response(self):
        await self.check_that_a_cancelled_read_closes(body_takes=0.05)

    async def test_a_cancelled_read_closes_a_response_whose_body_never_ends(self):
        await self.check_that_a_cancelled_read_closes(body_takes=float("inf"))

    async def check_that_a_cancelled_read_closes(self, body_takes):
        reading, closed = asyncio.Event(), asyncio.Event()

        class SlowBody(httpx.AsyncByteStream):
            async def __aiter__(self):
                reading.set()
                yield await asyncio.sleep(body_takes, b"[]")

            async def aclose(self):
                await asyncio.sleep(0.05)
                closed.set()

        transport = httpx.MockTransport(lambda _: httpx.Response(200, stream=SlowBody()))
        client = await self.enterAsyncContext(AsyncFreshet(URL, transport=transport))
        read = asyncio.create_task(client.page("a"))
        await reading.wait()
        while read.cancel():
            await asyncio.sleep(0)
        await asyncio.wait_for(closed.wait(), 30)

    async def test_a_tail_gives_its_start_to_streams_without_one_and_awaits_on_end(self):
        client = await self.enterAsyncContext(AsyncFreshet(URL, token=mint()))
        await client.append("ended", [1, 2], create=True, close=True)
        on_end = AsyncMock()
        tail = client.tail({"ended": {"from_offset": None}}, last=1, on_end=on_end)
        self.assertEqual([record.value async for record in tail], [2])
        on_end.assert_awaited_once_with("ended", None)

    async def test_no_later_append_passes_the_values_that_append_all_has(self):
        async def one():
            yield 1

        client = await self.enterAsyncContext(AsyncFreshet(URL, token=mint()))
        producer = client.producer(create=True)
        earlier = [producer.append_all("ordered", it) for it in (range(1), one())]
        await asyncio.gather(*earlier, producer.append("ordered", 2), producer.flush())
        self.assertEqual([record.value async for record in client.read("ordered")], [0, 1, 2])

    async def test_cancelled_reads_of_a_silent_node_are_bounded_and_end(self):
        silence, requests = asyncio.Event(), set()

        async def never_answer(request):
            requests.add(request)
            try:
                await silence.wait()
            finally:
                requests.remove(request)

        transport = httpx.MockTransport(never_answer)
        client = await self.enterAsyncContext(AsyncFreshet(URL, transport=transport, direct=False))
        for _ in range(3):
            reads = [asyncio.wait_for(client.page("a"), 0.3) for _ in range(60)]
            await asyncio.gather(*reads, return_exceptions=True)
            self.assertLessEqual(len(requests), 64)
        async with asyncio.timeout(30):
            while requests:
                await asyncio.sleep(0.05)
