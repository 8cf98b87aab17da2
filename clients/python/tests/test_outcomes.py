"""The client reports only what has happened, and never stalls in silence."""

import asyncio
import json
import re
import subprocess
import sys
import textwrap
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from unittest import IsolatedAsyncioTestCase, TestCase

import httpx
import rig
from rig import NODES, URL, FaultyTransport, end_at, mint
from test_client import fails_with, values

from freshet import AsyncFreshet, Freshet


def answer(status, *lines):
    """The fault that answers with these lines of JSON, in a node's place."""

    async def fault(_):
        return httpx.Response(status, content="".join(json.dumps(it) + "\n" for it in lines))

    return fault


def refusal(code):
    return {"error": {"code": code, "message": code}}


def run_to_end(text, url=URL):
    """Runs a program that has `url` and `token`."""
    start = f"import asyncio, multiprocessing, os, freshet; url, token = {url!r}, {mint()!r}\n"
    command = [sys.executable, "-W", "ignore", "-c", start + textwrap.dedent(text)]
    return subprocess.run(command, check=False, capture_output=True, text=True, timeout=60)


def run_program(text, url=URL):
    """Like `run_to_end`, but fails unless the program ends well and says nothing."""
    ended = run_to_end(text, url)
    assert (ended.returncode, ended.stderr) == (0, ""), ended.stderr


def deliver(copies):
    with httpx.Client() as http:
        for request in copies:
            # The client's trace of its own attempt is asynchronous, and no part of what is sent.
            request.extensions.pop("trace", None)
            http.send(request)


class Plain(TestCase):
    def setUp(self):
        self.client = self.connect()

    def connect(self, url=URL, **options):
        self.network = FaultyTransport()
        options = {"token": mint, "transport": self.network, **options}
        return self.enterContext(Freshet(url, **options))

    def test_forked_processes_share_no_producer_id_connection_or_thread(self):
        run_program("""
            import signal
            producer = freshet.Freshet(url, token=token).producer(create=True)
            producer.append("forked/plain", 0).result()

            def work(number):
                signal.alarm(30)
                producer.append("forked/plain", number)

            for number in (1, 2):
                child = multiprocessing.get_context("fork").Process(target=work, args=[number])
                child.start()
                child.join()
            producer.append("forked/plain", 3).result()
        """)
        self.assertEqual(values(self.client.read("forked/plain")), [0, 1, 2, 3])

    def test_forked_processes_share_no_producer_id_with_asyncio_either(self):
        run_program("""
            producer = freshet.AsyncFreshet(url, token=token).producer(create=True)
            is_parent = bool(os.fork() and os.wait())
            asyncio.run(producer.append_all("forked/asyncio", [is_parent]))
        """)
        self.assertEqual(values(self.client.read("forked/asyncio")), [False, True])

    def test_a_transport_that_the_parent_has_used_is_refused_in_the_child(self):
        run_program("""
            import httpx, signal
            client = freshet.Freshet(url, token=token, transport=httpx.AsyncHTTPTransport())
            client.create("forked/transport")
            if os.fork() == 0:
                signal.alarm(30)
                try:
                    client.info("forked/transport")
                except RuntimeError as error:
                    raise SystemExit("fork()" not in str(error))
                raise SystemExit(1)
            assert os.wait()[1] == 0
            client.info("forked/transport")
        """)

    def test_queued_records_are_stored_at_exit_with_a_host_name_and_a_token_function(self):
        program = """
            client = freshet.Freshet(url, token=lambda: token, patience=10)
            client.producer(create=True, linger=1).append("at exit", 1)
        """
        run_program(program, NODES[0]["url"].replace("127.0.0.1", "localhost"))
        self.assertEqual(values(self.client.read("at exit")), [1])

    def test_a_flush_that_fails_at_exit_fails_the_program_and_skips_no_other_handler(self):
        ended = run_to_end("""
            import atexit, sys
            atexit.register(print, "the last handler", file=sys.stderr, flush=True)
            freshet.Freshet(url, token=token).producer().append("missing", 1)
        """)
        self.assertEqual(ended.returncode, 120)
        self.assertRegex(ended.stderr, r"not_found.*\nthe last handler\n$")

    def test_a_flush_that_fails_at_exit_fails_a_child_of_multiprocessing(self):
        ended = run_to_end("""
            producer = freshet.Freshet(url, token=token).producer()
            fork = multiprocessing.get_context("fork")
            child = fork.Process(target=producer.append, args=["missing", 1])
            child.start()
            child.join()
            print(child.exitcode)
        """)
        self.assertEqual((ended.returncode, ended.stdout), (0, "120\n"))

    def test_the_flush_of_another_thread_does_not_take_a_failure_from_its_appender(self):
        producer = self.client.producer()
        producer.append("missing", 1)
        with ThreadPoolExecutor(1) as other, fails_with("not_found"):
            other.submit(producer.flush).result()
        with fails_with("not_found"):
            producer.flush()
        self.client.producer().flush()

    def test_a_client_that_is_closing_takes_no_record_that_it_would_not_settle(self):
        async def append_meanwhile(forward):
            late.append(other.submit(producer.append, "closing", 2))
            await asyncio.wait([asyncio.wrap_future(late[0])])
            return await forward()

        late = []
        other = self.enterContext(ThreadPoolExecutor(1))
        self.client.create("closing")
        self.network.plan.append(append_meanwhile)
        producer = self.client.producer(linger=1)
        receipt = producer.append("closing", 1)
        self.client.close()
        self.assertEqual(receipt.result(0), 0)
        self.assertRegex(repr(late[0].exception()), "RuntimeError.*the client is closed")

    def test_a_call_that_would_wait_in_a_callback_raises_and_holds_up_no_record(self):
        run_program("""
            import faulthandler, threading
            faulthandler.dump_traceback_later(30, exit=True)
            is_added = threading.Event()
            client = freshet.Freshet(url, token=lambda: is_added.wait() and token)
            producer = client.producer(create=True)
            errors = []

            def call_back(receipt):
                assert receipt.result() == 0
                for call in (
                    client.close,
                    producer.flush,
                    lambda: client.info("called back"),
                    lambda: next(client.read("called back")),
                    lambda: producer.append_all("called back", ["refused"]),
                    lambda: producer.append("called back", 2).result(),
                    lambda: producer.append("called back", 3).exception(),
                ):
                    try:
                        call()
                    except RuntimeError as error:
                        errors.append(str(error))

            producer.append("called back", 1).add_done_callback(call_back)
            is_added.set()
            producer.flush()
            assert ["callback" in error for error in errors] == [True] * 7, errors
            producer.append("called back", 4)
        """)
        self.assertEqual(values(self.client.read("called back")), [1, 2, 3, 4])

    def test_a_callback_can_close_a_worker(self):
        self.client.create("stopped/a")
        run_program("""
            import faulthandler, rig, time
            faulthandler.dump_traceback_later(30, exit=True)

            async def once_the_callback_is_added(forward):
                while not receipts:
                    await asyncio.sleep(0.01)
                return await forward()

            network = rig.FaultyTransport()
            network.look_up_plan.append(once_the_callback_is_added)
            client = freshet.Freshet(url, token=token, transport=network)
            work = client.work("stopped/", group="groups/stopped", auto_commit=True)
            receipts = []
            for change in work:
                receipt = client.producer().append("stopped/a", 1)
                receipt.add_done_callback(lambda _: work.close())
                receipts.append(receipt)
                # The worker leaves though its loop is still at this change.
                while not any(b'"leave"' in body for body in network.requests):
                    time.sleep(0.01)
            assert [receipt.result() for receipt in receipts] == [0]
        """)

    def test_a_signals_handler_can_close_the_client_anywhere_in_an_append_or_a_flush(self):
        run_program("""
            import contextlib, faulthandler, httpx, itertools, sys
            faulthandler.dump_traceback_later(55, exit=True)

            def append_another(_):
                with contextlib.suppress(RuntimeError):
                    receipts.append(producer.append("signalled", 2))

            # Stands in for a handler, which Python runs at calls and returns.
            def close_at_a_call_or_return(frame, event, _):
                global steps_left
                steps_left -= 1
                if steps_left == 0:
                    with contextlib.suppress(freshet.FreshetError):
                        client.close()

            class Forbidding(httpx.AsyncBaseTransport):
                async def handle_async_request(self, request):
                    return httpx.Response(403)

            for step in itertools.count(1):
                client = freshet.Freshet(url, transport=Forbidding())
                producer = client.producer(linger=0.02)
                receipts = [producer.append("signalled", 0)]
                receipts[0].add_done_callback(append_another)
                steps_left = step
                with contextlib.suppress(RuntimeError, freshet.FreshetError):
                    sys.setprofile(close_at_a_call_or_return)
                    receipts.append(producer.append("signalled", 1))
                    producer.flush()
                sys.setprofile(None)
                with contextlib.suppress(freshet.FreshetError):
                    client.close()
                assert all(receipt.done() for receipt in receipts), step
                if steps_left > 0:
                    break
        """)

    def test_a_signal_during_the_closing_loses_no_record(self):
        for place, handler in enumerate(["(client.close(), os._exit(0))", "sys.exit(0)"]):
            run_program(f"""
                import httpx, signal, sys, threading

                class Signalling(httpx.AsyncHTTPTransport):
                    async def handle_async_request(self, request):
                        if b"append" in request.content:
                            signal.pthread_kill(threading.main_thread().ident, signal.SIGTERM)
                            await asyncio.sleep(0.5)
                        return await super().handle_async_request(request)

                signal.signal(signal.SIGTERM, lambda *_: {handler})
                with freshet.Freshet(url, token=token, transport=Signalling()) as client:
                    client.producer(create=True, linger=1).append("interrupted/{place}", 1)
            """)
            self.assertEqual(values(self.client.read(f"interrupted/{place}")), [1])

    def test_a_signals_handler_can_close_the_client_inside_a_method_of_a_future(self):
        ended = run_to_end("""
            import faulthandler, sys
            client = freshet.Freshet(url, token=token)
            receipt = client.producer(create=True, linger=1).append("locked", 1)
            faulthandler.dump_traceback_later(30, exit=True)
            with receipt._condition:
                client.close()
        """)
        self.assertEqual(ended.returncode, 0, ended.stderr)
        self.assertEqual(values(self.client.read("locked")), [1])

    def test_an_exit_that_leaves_a_future_locked_stores_the_queued_records(self):
        run_program("""
            import faulthandler, sys
            client = freshet.Freshet(url, token=token)
            receipt = client.producer(create=True, linger=1).append("left locked", 1)
            faulthandler.dump_traceback_later(30, exit=True)
            receipt._condition.acquire()
            sys.exit(0)
        """)
        self.assertEqual(values(self.client.read("left locked")), [1])

    def test_a_signals_handler_can_close_the_client_under_a_lock_that_a_callback_takes(self):
        ended = run_to_end("""
            import faulthandler, signal, threading
            is_added = threading.Event()
            client = freshet.Freshet(url, token=lambda: is_added.wait() and token)
            lock = threading.Lock()
            receipt = client.producer(create=True).append("under a lock", 1)
            receipt.add_done_callback(lambda _: lock.acquire())
            signal.signal(signal.SIGTERM, lambda *_: client.close())
            faulthandler.dump_traceback_later(5, exit=True)
            with lock:
                is_added.set()
                signal.raise_signal(signal.SIGTERM)
        """)
        self.assertEqual(ended.returncode, 0, ended.stderr)
        self.assertEqual(values(self.client.read("under a lock")), [1])

    def test_a_signals_handler_can_close_the_client_inside_a_wait_for_futures(self):
        run_program("""
            import concurrent.futures, faulthandler, sys, threading
            is_closing = threading.Event()
            client = freshet.Freshet(url, token=lambda: is_closing.wait() and token)
            producer = client.producer(create=True, max_in_flight=1)
            receipts = [producer.append("waited for", "x" * (1 << 20)) for _ in range(2)]

            def close_once_the_waiter_is_locked(frame, event, _):
                if (event, frame.f_code.co_qualname) == ("call", "Condition.wait"):
                    is_closing.set()
                    client.close()

            faulthandler.dump_traceback_later(30, exit=True)
            sys.setprofile(close_once_the_waiter_is_locked)
            concurrent.futures.wait(receipts, return_when="FIRST_COMPLETED")
            sys.setprofile(None)
            assert [receipt.result() for receipt in receipts] == [0, 1]
        """)

    def test_the_exit_waits_for_a_slow_callback(self):
        ended = run_to_end("""
            import threading, time
            is_added = threading.Event()
            with freshet.Freshet(url, token=lambda: is_added.wait() and token) as client:
                receipt = client.producer(create=True).append("slowly called back", 1)
                receipt.add_done_callback(lambda _: (time.sleep(2.5), print("called")))
                is_added.set()
        """)
        self.assertEqual((ended.returncode, ended.stdout), (0, "called\n"))

    def test_the_time_for_which_the_program_is_stopped_takes_none_of_a_calls_patience(self):
        run_program("""
            import rig, signal, subprocess

            async def stand_still(forward):
                script = f"kill -STOP {os.getpid()}; sleep 5; kill -CONT {os.getpid()}"
                subprocess.run(["sh", "-c", script])
                return await rig.lose_request(forward)

            network = rig.FaultyTransport()
            network.plan.append(stand_still)
            freshet.Freshet(url, token=token, transport=network, patience=4).create("thawed")
        """)

    def test_a_producer_stores_nothing_behind_a_failed_record_and_a_new_one_may(self):
        for stream in ("gap", "gapless"):
            self.client.create(stream)
        producer = self.client.producer()
        producer.append("gap", 0).result()
        self.network.plan.append(rig.forbid)
        for code in ("forbidden", "halted", "halted"):
            self.assertEqual(producer.append("gap", code).exception().code, code)
            with fails_with("forbidden"):
                producer.flush()
        with fails_with("halted"):
            producer.append_all("gap", ["halted"])
        self.assertEqual(producer.append("gapless", 0).result(), 0)
        successor = self.client.producer()
        successor.append("gap", 1)
        successor.flush()
        self.assertEqual(values(self.client.read("gap")), [0, 1])

    def test_producers_with_the_same_options_share_their_id_and_closing_flushes_them_all(self):
        for number in range(100):
            self.client.producer(create=True).append("handles", number)
        # These are more sets of options than a client keeps.
        for ttl in range(3600, 3620):
            self.client.producer(create=True, ttl=ttl).append(f"handles/{ttl}", 1)
        self.client.close()
        ids = set(re.findall(rb'"id":"\w+"', b"".join(self.network.requests)))
        reader = self.connect()
        self.assertEqual(values(reader.read("handles")), list(range(100)))
        self.assertEqual((len(ids), [it.next for it in reader.list("handles/")]), (21, [1] * 20))

    def test_forgotten_deletions_fail_a_feed_unless_it_has_a_handler(self):
        def compare():
            events.append(list(self.client.list("nothing/")))

        warning = {"warning": {"code": "deletions_forgotten", "message": "too old"}}
        self.network.plan += [answer(200, warning, {"position": "end", "up_to_date": True})] * 2
        events = []
        options = {"live": False, "on_position": events.append}
        with fails_with("deletions_forgotten"):
            list(self.client.feed("", **options))
        list(self.client.feed("", on_deletions_forgotten=compare, **options))
        self.assertEqual(events, [[], "end"])

    def test_a_feed_fails_if_a_new_record_has_the_number_of_one_that_it_has_given(self):
        fields = {"stream": "a", "id": "1.0", "first": 0, **end_at(1), "records": [1]}
        fields |= {"closed": False, "deleted": False}
        changes = [{"change": {**fields, "timestamps_ms": [ms]}} for ms in (5, 5, 6)]
        self.network.plan.append(answer(200, *changes, {"position": "end", "up_to_date": True}))
        with fails_with("rolled_back"):
            list(self.client.feed("", live=False))

    def test_a_feed_fails_if_a_deleted_stream_comes_back_with_other_records(self):
        stream = {"stream": "a", "id": "1.0", "closed": False}
        write = {**stream, "first": 0, **end_at(1), "records": [1], "deleted": False}
        first, other = ({"change": {**write, "timestamps_ms": [ms]}} for ms in (5, 6))
        deletion = {"change": {**stream, **end_at(0), "deleted": True}}
        end = {"position": "end", "up_to_date": True}
        self.network.plan += [answer(200, first, deletion, again, end) for again in (first, other)]
        self.assertEqual(len(list(self.client.feed("", live=False))), 2)
        with fails_with("rolled_back"):
            list(self.client.feed("", live=False))

    def test_a_feed_gives_a_stream_again_once_for_each_deletion_that_is_undone(self):
        stream = {"stream": "a", "id": "1.0", "closed": False, "deleted": False}
        write = {**stream, "first": 0, **end_at(1), "records": [1], "timestamps_ms": [5]}
        back, later = ({**write, "undeleted_ms": ms} for ms in (7, 9))
        deletion = {**stream, **end_at(0), "deleted": True}
        lines = [{"change": it} for it in (write, deletion, back, back, deletion, back, later)]
        self.network.plan.append(answer(200, *lines, {"position": "end", "up_to_date": True}))
        given = [(it.undeleted_ms, len(it.records)) for it in self.client.feed("", live=False)]
        self.assertEqual(given, [(None, 1), (None, 0), (7, 1), (None, 0), (7, 1), (9, 1)])

    def test_a_feed_fails_if_a_deleted_stream_comes_back_and_grows(self):
        self.client.create("undeleted")
        stream = {"stream": "undeleted", "id": self.client.info("undeleted").id, "closed": False}
        write = {"first": 0, **end_at(1), "records": [1], "timestamps_ms": [5], "deleted": False}
        deletion = {"change": {**stream, **end_at(0), "deleted": True}}
        lines = deletion, {"change": {**stream, **write}}, {"position": "end", "up_to_date": True}
        self.network.plan += [answer(200, *lines)]
        with fails_with("rolled_back"):
            list(self.client.feed("", live=False))
        self.client.delete("undeleted")
        self.network.plan += [answer(200, *lines)]
        self.assertEqual(len(list(self.client.feed("", live=False))), 1)

    def test_a_feed_gives_metadata_but_repeats_none_of_a_stream_that_has_gone(self):
        name = "titled/1"
        self.client.append(name, [1], create=True, meta={"title": "Trip"})
        live = self.client.info(name).id
        state = {"stream": name, **end_at(0), "closed": False}
        lines = [
            {"change": {**state, "id": "0.0", "deleted": True}},
            {"metadata": {"stream": name, "id": "0.0", "meta": {"title": "Old"}}},
            {"change": {**state, "id": live, "deleted": False}},
            {"metadata": {"stream": name, "id": "0.1", "meta": {"title": "Old"}}},
        ]
        self.network.plan.append(answer(200, *lines))
        given = []

        def on_meta(change):
            given.append((change.id, change.meta, self.client.info(change.stream).next))

        list(self.client.feed("titled/", live=False, keys=True, on_meta=on_meta))
        # The cluster may repeat its own line.
        self.assertEqual(given, [(live, {"title": "Trip"}, 1)] * max(len(given), 1))

    def test_a_proxys_answer_is_never_taken_for_a_nodes(self):
        client = self.connect(patience=0)
        client.create("proxied")
        for fault, code in [(answer(404), "unavailable"), (answer(200, [{"a": {}}]), "unknown")]:
            self.network.plan.append(fault)
            with fails_with(code):
                client.delete("proxied")
            self.network.plan.append(fault)
            with fails_with(code):
                client.fork("proxied/fork", source="proxied")
        with fails_with("not_found"):
            client.fork("proxied/fork", source="missing")

    def test_a_record_in_doubt_is_unknown_whatever_refuses_its_retry(self):
        self.client.create("doubted")
        for code in ("damaged", "store_full", "stale_producer", "not_found"):
            self.network.plan += [rig.lose_response, answer(200, [refusal(code)])]
            with fails_with("unknown"):
                self.client.producer().append_all("doubted", [1])

    def test_a_record_that_is_refused_by_itself_fails_no_other_streams(self):
        client = self.connect(token=mint(read=["own/"], write=["own/"]))
        producer = client.producer(create=True, linger=1)
        own, foreign = [producer.append(stream, 1) for stream in ("own/a", "foreign/a")]
        self.assertEqual((own.result(), foreign.exception().code), (0, "forbidden"))
        with fails_with("forbidden"):
            producer.flush()

    def test_a_record_stays_in_doubt_when_its_stream_is_sent_apart(self):
        streams = ["apart/a", "apart/b"]
        for stream in streams:
            self.client.create(stream)
        self.network.plan += [rig.lose_response] + [rig.forbid] * 3
        producer = self.client.producer(linger=1)
        receipts = [producer.append(stream, 1) for stream in streams]
        self.assertEqual([receipt.exception().code for receipt in receipts], ["unknown"] * 2)
        self.assertEqual(self.network.plan, [])
        with fails_with("unknown"):
            producer.flush()

    def test_a_producer_creates_its_stream_through_every_fault(self):
        each = [rig.refuse, rig.lose_request, rig.lose_response, rig.cut_response, rig.no_fault]
        self.network.plan += each * 2
        self.client.producer(create=True).append_all("faulty/new", [1, 2])
        self.assertEqual((self.network.plan, values(self.client.read("faulty/new"))), ([], [1, 2]))

    def test_a_retry_does_not_bring_back_a_stream_that_was_deleted(self):
        async def delete_after_the_record(forward):
            if b"secret" not in self.network.requests[-1]:
                return await forward()
            await (await forward()).aread()
            self.network.plan.clear()
            await asyncio.to_thread(self.client.delete, "erased")
            raise httpx.ReadError("lost")

        self.network.plan += [delete_after_the_record] * 2
        with fails_with("unknown"):
            self.client.producer(create=True).append_all("erased", ["secret"])
        with fails_with("not_found"):
            self.client.info("erased")

    def test_append_all_brings_no_deleted_stream_back_and_goes_on_in_no_later_one(self):
        def interrupted(producer, stream, successor):
            yield "old"
            producer.flush()
            self.client.delete(stream)
            if successor == "another's":
                self.client.create(stream)
            if successor == "queued before":
                later.append(producer.append(stream, "new"))
            yield "old"
            if successor == "queued behind":
                later.append(producer.append(stream, "new"))

        for successor in ("none", "another's", "queued before", "queued behind"):
            stream = f"cleared/{successor}"
            later = []
            self.client.create(stream)
            producer = self.client.producer(create=successor != "another's")
            with fails_with("not_found"):
                producer.append_all(stream, interrupted(producer, stream, successor))
            if successor == "none":
                with fails_with("not_found"):
                    self.client.info(stream)
            else:
                expected = ["new" for receipt in later if receipt.result() == 0]
                self.assertEqual(values(self.client.read(stream)), expected)

    def copies_of_requests(self, call):
        """Runs `call`, whose first request is held up on its way, and returns all of its requests."""
        copies = []

        class Copying(httpx.AsyncHTTPTransport):
            async def handle_async_request(self, request):
                copies.append(request)
                if len(copies) == 1:
                    raise httpx.ReadError("held up")
                return await super().handle_async_request(request)

        call(self.connect(transport=Copying()))
        return copies

    def test_a_late_copy_of_a_creation_brings_no_deleted_stream_back(self):
        self.client.create("late/source")
        for creation in (
            lambda client: client.create("late/doomed"),
            lambda client: client.fork("late/doomed", source="late/source"),
            lambda client: client.producer(create=True).append_all("late/doomed", [1]),
            lambda client: client.create("late/doomed"),
        ):
            copies = self.copies_of_requests(creation)
            self.client.delete("late/doomed")
            deliver(copies)
            with fails_with("not_found"):
                self.client.info("late/doomed")

    def test_a_copy_of_a_close_a_trim_or_a_deletion_harms_no_later_stream(self):
        # The first deletion finds no stream.
        for change in (
            lambda client: client.delete("late/spared"),
            lambda client: client.close_stream("late/spared"),
            lambda client: client.trim("late/spared", before=1),
            lambda client: client.delete("late/spared"),
        ):
            copies = self.copies_of_requests(change)
            self.client.delete("late/spared")
            self.client.producer(create=True).append_all("late/spared", [1])
            deliver(copies)
            info = self.client.info("late/spared")
            self.assertEqual((info.first, info.closed), (0, False))

    def test_a_creation_ends_within_its_patience_though_its_name_is_deleted_again_and_again(self):
        other = self.client
        other.create("churned/source")
        churns = []

        class Churning(httpx.AsyncHTTPTransport):
            async def handle_async_request(self, request):
                if churns and b"look_up" not in request.content:
                    churns.pop()
                    await asyncio.to_thread(other.create, "churned/name")
                    await asyncio.to_thread(other.delete, "churned/name")
                return await super().handle_async_request(request)

        impatient = self.connect(transport=Churning(), patience=0)
        for creation in (
            lambda: impatient.create("churned/name"),
            lambda: impatient.fork("churned/name", source="churned/source"),
        ):
            churns.extend(range(2))
            with fails_with("unavailable"):
                creation()
            # To learn of one deletion takes no patience.
            creation()
            other.delete("churned/name")

    def test_a_producer_that_creates_puts_no_deleted_record_in_a_later_stream(self):
        # The producer creates the first stream, and finds the second.
        for _ in range(2):
            copies = self.copies_of_requests(
                lambda client: client.producer(create=True).append_all("late/reused", ["secret"])
            )
            self.client.delete("late/reused")
            self.client.create("late/reused")
            deliver(copies)
            self.assertEqual(values(self.client.read("late/reused")), [])

    def test_a_producer_that_does_not_create_puts_no_deleted_record_in_a_later_stream(self):
        self.client.create("late/again")
        for _ in range(2):
            copies = self.copies_of_requests(
                lambda client: client.producer().append_all("late/again", ["secret"])
            )
            self.client.delete("late/again")
            self.client.create("late/again")
            deliver(copies)
            self.assertEqual(values(self.client.read("late/again")), [])

    def test_a_producer_stores_once_through_every_fault_though_its_name_has_been_deleted(self):
        for change in (self.client.create, self.client.delete, self.client.create):
            change("faulty/again")
        for plan in (self.network.look_up_plan, self.network.plan):
            plan += [rig.refuse, rig.lose_request, rig.lose_response, rig.cut_response]
        self.client.producer().append_all("faulty/again", [1, 2])
        self.assertEqual(self.network.look_up_plan + self.network.plan, [])
        self.assertEqual(values(self.client.read("faulty/again")), [1, 2])

    def test_calls_tails_and_feeds_leave_a_node_that_is_cut_off(self):
        class CutOff(httpx.AsyncHTTPTransport):
            async def handle_async_request(self, request):
                if request.url.host != "cut-off":
                    return await super().handle_async_request(request)
                if request.url.path == "/v1/batch":
                    return await answer(200, [refusal("unavailable")])(None)
                return await answer(200, {"stream": "leaving/a", **refusal("unavailable")})(None)

        def fresh():
            return self.connect(["http://cut-off", URL], transport=CutOff(), patience=10)

        self.client.producer(create=True).append_all("leaving/a", [1])
        fresh().close_stream("leaving/a")
        self.assertEqual(values(fresh().tail("leaving/a")), [1])
        self.assertTrue(list(fresh().feed("leaving/", live=False))[-1].closed)

    def test_a_tail_that_resumes_gives_no_record_from_before_its_time(self):
        read = {"id": self.client.create("early").id, "first": 0, **end_at(0), "closed": False}
        read |= {"records": [], "timestamps_ms": []}
        self.client.producer().append_all("early", [1])
        self.client.close_stream("early")
        self.network.plan.append(answer(200, {"stream": "early", "read": read}))
        since = datetime(2999, 1, 1, tzinfo=UTC)
        self.assertEqual(values(self.client.tail("early", since=since)), [])

    def test_a_feed_repeats_nothing_of_a_name_that_has_been_used_twice(self):
        fields = {"stream": "twice", **end_at(1), "closed": False}
        history = [("1.0", False), ("1.0", True), ("1.1", False)]
        changes = [{"change": {**fields, "id": id, "deleted": deleted}} for id, deleted in history]
        end = {"position": "end", "up_to_date": True}
        self.network.plan += [answer(200, *changes), answer(200, *changes, end)]
        self.assertEqual(len(list(self.client.feed("twice", live=False))), 3)

    def test_a_feed_that_goes_back_to_an_earlier_stream_of_a_name_ends_on_the_live_one(self):
        fields = {"stream": "twice", **end_at(1), "closed": False}
        earlier = {"change": {**fields, "id": "1.0", "deleted": True}}
        live = {"change": {**fields, "id": "1.1", "deleted": False}}
        end = {"position": "end", "up_to_date": True}
        self.network.plan += [answer(200, live), answer(200, earlier, live, end)]
        self.assertEqual(list(self.client.feed("twice", live=False))[-1].id, "1.1")

    def test_a_record_that_python_cannot_parse_holds_up_no_other(self):
        client = self.connect(patience=0)
        huge = [b"9" * 5000, b"[" * 100_000 + b"]" * 100_000]
        usual = {"records": [1, {"records": 0}], "text": '"records":[,]\\'}
        body = b"[%b,%b,%b]" % (huge[0], json.dumps(usual, separators=",:").encode(), huge[1])
        headers = {"authorization": f"Bearer {mint()}", "stream-closed": "true"}
        headers["content-type"] = "application/json"
        httpx.put(f"{URL}/v1/stream/huge/a", headers=headers, content=body).raise_for_status()

        def from_feed():
            for change in client.feed("huge/", live=False):
                yield from change.records

        for records in (client.read("huge/a"), client.tail("huge/a"), from_feed()):
            number, parsed, nested = values(records)
            self.assertTrue([number.text, nested.text] == huge)
            self.assertEqual(parsed, usual)

    def test_a_token_function_that_gives_nothing_or_a_word_for_a_while_is_retried(self):
        for body in ("", "Error"):
            answers = [mint()] + [body] * 10
            self.connect(token=answers.pop, patience=10).create("after no token")

    def test_an_error_page_from_the_token_function_is_not_kept(self):
        answers = [mint(), "<html>\r\n502 Bad Gateway\r\n</html>"]
        self.connect(token=answers.pop, patience=10).create("after a bad token")


class Asyncio(IsolatedAsyncioTestCase):
    async def asyncSetUp(self):
        self.network = FaultyTransport()
        client = AsyncFreshet(URL, token=mint(), transport=self.network, patience=0.1)
        self.client = await self.enterAsyncContext(client)

    async def test_every_flush_that_waits_for_a_failed_record_raises(self):
        producer = self.client.producer()
        receipt = await producer.append("missing", 1)
        waits = asyncio.gather(receipt, producer.flush(), producer.flush(), return_exceptions=True)
        self.assertEqual([error and error.code for error in await waits], ["not_found"] * 3)

    async def test_append_all_brings_no_deleted_stream_back(self):
        client = await self.enterAsyncContext(AsyncFreshet(URL, token=mint()))
        producer = client.producer(create=True)

        async def interrupted():
            yield "old"
            await producer.flush()
            await client.delete("cleared/asyncio")
            yield "old"

        with fails_with("not_found"):
            await producer.append_all("cleared/asyncio", interrupted())
        with fails_with("not_found"):
            await client.info("cleared/asyncio")

    async def test_append_all_brings_no_stream_back_if_a_value_comes_during_its_look_up(self):
        network = FaultyTransport()
        client = await self.enterAsyncContext(AsyncFreshet(URL, token=mint(), transport=network))
        producer = client.producer(create=True, max_in_flight=1)
        is_looking_up = asyncio.Event()
        is_queued = asyncio.Event()

        async def hold(forward):
            is_looking_up.set()
            await is_queued.wait()
            return await forward()

        async def interrupted():
            yield "old"
            await producer.flush()
            await client.delete("emptied/a")
            network.look_up_plan.append(hold)
            yield "old"
            await is_looking_up.wait()
            yield "old"
            is_queued.set()

        with fails_with("not_found"):
            await producer.append_all("emptied/a", interrupted())
        # With one call in flight, this goes behind whatever else the producer sends.
        await producer.append_all("emptied/b", [1])
        with fails_with("not_found"):
            await client.info("emptied/a")

    async def test_calls_that_wait_their_turn_at_a_silent_node_end_with_their_patience(self):
        async def silence(forward):
            await asyncio.sleep(2)
            return await rig.lose_request(forward)

        self.network.plan += [silence] * 200
        calls = [self.client.create("silent") for _ in range(200)]
        codes = [error.code for error in await asyncio.gather(*calls, return_exceptions=True)]
        self.assertEqual(codes, ["unknown"] * 64 + ["unavailable"] * 136)
        self.assertEqual(len(self.network.requests), 64)

    async def test_a_tail_or_a_feed_that_only_repeats_itself_ends_within_its_patience(self):
        page = {"id": "1.0", "first": 0, **end_at(0), "closed": False}
        page |= {"records": [], "timestamps_ms": []}
        for line, reading in [
            ({"stream": "a", "read": page}, self.client.tail(["a", "b"])),
            ({"position": "same", "up_to_date": False}, self.client.feed("")),
        ]:
            away = {"stream": "b", **refusal("unavailable")}
            self.network.plan[:] = [answer(200, line, away)] * 100
            with fails_with("unavailable"):
                await anext(reading)
