"""Feeds, and a pool of worker processes of which one is killed."""

import asyncio
import itertools
import json
import os
import signal
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import aclosing, closing, suppress
from unittest import IsolatedAsyncioTestCase, TestCase

import httpx
from rig import NODES, URL, FaultyTransport, end_at, mint

from freshet import AsyncFreshet, Freshet

# The worker of docs/clients.md, with no more rights than it says.
WORKER = """
import sys
from freshet import Freshet

with Freshet(sys.argv[1], token=sys.argv[2]) as client:
    for change in client.work("orders/", group="groups/billing", auto_commit=True, lease=3):
        for record in change.records:
            print(record.stream, record.seq, flush=True)
"""


def until(condition):
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.02)


class FourChanges(httpx.AsyncBaseTransport):
    """A feed with a position behind each change. Each busy commit is told of a rebalance."""

    def __init__(self):
        self.commits = []

    async def handle_async_request(self, request):
        body = json.loads(request.content)
        if request.url.path.endswith("/commit"):
            self.commits.append(body)
            share = {"generation": 1, "position": "0", "rebalance": "busy" in body}
            return httpx.Response(200, json=share)
        lines = []
        for name in "1234":
            change = {"stream": name, "id": name, **end_at(0), "closed": False, "deleted": False}
            lines += [{"change": change}, {"position": name, "up_to_date": True}]
        rest = lines if body["from"] == "0" else lines[-1:]
        return httpx.Response(200, content="".join(json.dumps(it) + "\n" for it in rest))


class Asyncio(IsolatedAsyncioTestCase):
    async def test_a_batch_is_committed_only_once_its_handler_has_been_awaited(self):
        async def handle(changes):
            await asyncio.sleep(0)
            return 1 / (3 - int(changes[0].stream))

        network = FourChanges()
        client = await self.enterAsyncContext(AsyncFreshet(URL, transport=network))
        with self.assertRaises(ZeroDivisionError):
            await client.work_in_batches("", handle, group="g")
        self.assertEqual([network.commits[-1][key] for key in ("leave", "position")], [True, "2"])

    async def test_a_feed_that_resumes_repeats_nothing_and_its_position_can_be_saved(self):
        async def cut_after_a_change(forward):
            text = ""
            async for line in (await forward()).aiter_lines():
                text += line + "\n"
                if '"change"' in line:
                    return httpx.Response(200, content=text)

        network = FaultyTransport()
        client = await self.enterAsyncContext(AsyncFreshet(URL, token=mint(), transport=network))
        producer = client.producer(create=True)
        for name in ("cut/a", "cut/b", "cut-not"):
            await producer.append(name, name, headers={"of": name})
        await producer.flush()

        positions = []

        async def save(position):
            await asyncio.sleep(0)
            positions.append(position)

        network.plan.append(cut_after_a_change)
        changes = [change async for change in client.feed("cut/", live=False, on_position=save)]
        found = sorted((it.value, it.headers["of"]) for each in changes for it in each.records)
        self.assertEqual(found, [("cut/a", "cut/a"), ("cut/b", "cut/b")])

        await client.delete("cut/b")
        later = client.feed("cut/", live=False, from_position=positions[-1], records=False)
        self.assertIn(("cut/b", True), [(it.stream, it.deleted) async for it in later])

    async def test_a_worker_whose_share_changes_repeats_what_is_unsaved(self):
        # Another worker may have had the share meanwhile, and left its streams in an earlier state.
        generations = itertools.count()
        change = {"stream": "back/a", "id": "1.0", **end_at(1), "closed": False, "deleted": False}

        def always_reassign(request):
            if request.url.path.endswith("/commit"):
                share = {"generation": next(generations), "position": "saved", "rebalance": False}
                return httpx.Response(200, json=share)
            lines = [{"change": change}, {"position": "saved", "up_to_date": True}]
            return httpx.Response(200, content="".join(json.dumps(it) + "\n" for it in lines))

        transport = httpx.MockTransport(always_reassign)
        client = await self.enterAsyncContext(AsyncFreshet(URL, transport=transport))
        changes = client.work("back/", group="groups/back", auto_commit=True)
        async with aclosing(changes), asyncio.timeout(30):
            self.assertEqual([(await anext(changes)).stream for _ in range(2)], ["back/a"] * 2)

    async def test_a_worker_whose_iterator_is_kept_leaves_with_its_loop(self):
        network = FaultyTransport()
        client = await self.enterAsyncContext(AsyncFreshet(URL, token=mint(), transport=network))
        await client.producer(create=True).append_all("left/a", [1])
        changes = client.work("left/", group="groups/left", auto_commit=True)
        async for _ in changes:
            break
        await asyncio.to_thread(until, lambda: any(b'"leave"' in it for it in network.requests))

    async def test_closing_a_worker_ends_its_loop(self):
        client = await self.enterAsyncContext(AsyncFreshet(URL, token=mint()))
        for stream in ("closed/a", "closed/b"):
            await client.producer(create=True).append_all(stream, [1])
        changes = client.work("closed/", group="groups/closed", auto_commit=True)
        async with asyncio.timeout(30):
            self.assertEqual([await changes.aclose() async for _ in changes], [None])

    async def test_a_worker_whose_client_is_closed_is_given_no_further_change(self):
        client = await self.enterAsyncContext(AsyncFreshet(URL, token=mint()))
        producer = client.producer(create=True)
        await asyncio.gather(*(producer.append_all(f"shut/{nth}", [1]) for nth in range(200)))
        changes = client.work("shut/", group="groups/shut", auto_commit=True)
        async with asyncio.timeout(30):
            self.assertEqual([await client.aclose() async for _ in changes], [None])

    async def test_another_task_can_close_a_worker_that_waits(self):
        client = await self.enterAsyncContext(AsyncFreshet(URL, token=mint()))
        await client.create("waits/a")
        changes = client.work("waits/", group="groups/waits", auto_commit=True)
        async with asyncio.timeout(30):
            await anext(changes)
            waiting = asyncio.ensure_future(anext(changes, None))
            await asyncio.sleep(0)
            await changes.aclose()
            await client.create("waits/b")
            self.assertIsNone(await waiting)

    async def test_a_worker_whose_client_is_closed_as_it_joins_leaves_and_its_loop_ends(self):
        async def close_meanwhile(forward):
            closings.append(asyncio.create_task(client.aclose()))
            await asyncio.sleep(0.1)
            return await forward()

        closings = []
        network = FaultyTransport()
        network.plan.append(close_meanwhile)
        client = AsyncFreshet(URL, token=mint(), transport=network)
        self.assertEqual(
            [it async for it in client.work("joins/", group="groups/joins", auto_commit=True)], []
        )
        await closings[0]
        self.assertIn(b'"leave"', network.requests[-1])

    async def test_a_loop_that_waits_ends_when_another_task_closes_its_client(self):
        client = AsyncFreshet(URL, token=mint())
        await client.create("ends/a")
        changes = client.work("ends/", group="groups/ends", auto_commit=True)
        await anext(changes)
        waiting = asyncio.ensure_future(anext(changes, None))
        await asyncio.sleep(0)
        await client.aclose()
        self.assertIsNone(await waiting)


class Plain(TestCase):
    def test_another_thread_can_close_a_worker_that_waits_or_its_client(self):
        for closed in ("work", "client"):
            network = FaultyTransport()
            client = self.enterContext(Freshet(URL, token=mint(), transport=network))
            client.create(f"{closed}/a")
            work = client.work(f"{closed}/", group=f"groups/{closed}", auto_commit=True)
            changes = iter(work)
            next(changes)
            with ThreadPoolExecutor(1) as other, client:
                waiting = other.submit(next, changes, None)
                until(lambda changes=changes: changes.gi_running)
                (work if closed == "work" else client).close()
                self.assertTrue(any(b'"leave"' in body for body in network.requests))
                self.assertIsNone(waiting.result(30))

    def test_a_slow_change_renews_its_lease_and_a_failed_one_comes_again(self):
        network = FaultyTransport()
        with suppress(ZeroDivisionError), Freshet(URL, token=mint(), transport=network) as client:
            client.producer(create=True).append("slow/a", 1).result()
            for _ in client.work("slow/", group="groups/slow", auto_commit=True, lease=2):
                until(lambda: sum(b'"busy"' in body for body in network.requests) >= 3)
                raise ZeroDivisionError
        self.assertIn(b'"leave"', network.requests[-1])

        with Freshet(URL, token=mint()) as client:
            self.assertEqual(
                next(client.work("slow/", group="groups/slow", auto_commit=True)).stream, "slow/a"
            )
            self.assertEqual([it.next for it in client.feed("slow/", live=False)][-1], 1)

    def test_a_worker_whose_iterator_is_kept_leaves_with_its_loop_and_repeats_what_has_raised(self):
        network = FaultyTransport()
        client = self.enterContext(Freshet(URL, token=mint(), transport=network))
        client.producer(create=True).append_all("kept/a", [1])
        kept = [client.work("kept/", group="groups/kept", auto_commit=True) for _ in range(2)]
        for leaves, changes in enumerate(kept, 1):
            with suppress(ZeroDivisionError):
                for change in changes:
                    self.assertEqual(change.stream, "kept/a")
                    raise ZeroDivisionError
            until(lambda n=leaves: sum(b'"leave"' in body for body in network.requests) == n)

    def test_a_second_loop_over_a_worker_raises_and_loops_over_its_iterator_get_all_changes(self):
        client = self.enterContext(Freshet(URL, token=mint()))
        for number in range(20):
            client.create(f"short/{number}")
        work = client.work("short/", group="groups/short", auto_commit=True)
        changes = iter(work)
        seen = {it.stream for _ in range(20) for it in itertools.islice(changes, 1)}
        self.assertEqual(len(seen), 20)
        for again in (iter, next):
            self.assertRaisesRegex(RuntimeError, "only one loop", again, work)

    def test_a_worker_saves_only_what_is_committed(self):
        network = FourChanges()
        client = self.enterContext(Freshet(URL, transport=network))
        self.assertRaisesRegex(TypeError, "auto_commit=True if", client.work, "", group="g")
        work = client.work("", group="g", auto_commit=False)
        held = []
        for change in work:
            held.append(change)
            if len(held) == 4:
                work.commit(held[1])
                break
        until(lambda: "leave" in network.commits[-1])
        self.assertEqual(network.commits[-1]["position"], "2")
        self.assertRaisesRegex(RuntimeError, "commit inside the loop", work.commit, held[3])

    def test_changes_that_finish_out_of_order_are_saved_up_to_the_first_that_has_not(self):
        network = FourChanges()
        client = self.enterContext(Freshet(URL, transport=network))
        with closing(client.work("", group="g", auto_commit=False)) as work:
            held = [next(work) for _ in range(4)]
            for place in (3, 2, 0):
                work.commit_only(held[place])
        self.assertEqual(network.commits[-1]["position"], "1")

    def test_a_worker_whose_share_is_due_waits_for_its_changes_before_it_takes_more(self):
        network = FourChanges()
        client = self.enterContext(Freshet(URL, transport=network))
        with closing(client.work("", group="g", auto_commit=False, lease=1)) as work:
            first = next(work)
            until(lambda: len(network.commits) > 2)
            threading.Timer(0.1, work.commit_only, [first]).start()
            next(work)
            self.assertIn("1", [it["position"] for it in network.commits if "busy" not in it])

    def test_each_record_has_a_key_of_its_own_if_the_feed_asks_for_it(self) -> None:
        client = self.enterContext(Freshet(URL, token=mint()))
        client.append("keyed/1", ["same", "same"], create=True)

        def keys(wanted: bool) -> list[str | None]:
            changes = client.feed("keyed/", live=False, keys=wanted)
            return [record.key for change in changes for record in change.records]

        first = keys(True)
        self.assertEqual((len(set(first) - {None}), keys(True)), (2, first))
        self.assertEqual(keys(False), [None, None])

    def test_a_parked_change_comes_again_when_it_is_retried(self):
        client = self.enterContext(Freshet(URL, token=mint()))
        name = {"prefix": "parking/", "group": "groups/parking"}
        headers = {"authorization": f"Bearer {mint()}"}
        client.append("parking/1", ["poison"], create=True)
        with closing(client.work(**name, auto_commit=True)) as work:
            poison = next(work)
            client.park(change=poison, reason=ValueError("\ud800 is bad"), **name)
            client.append("parking/1", ["healthy"])
            self.assertEqual([it.value for it in next(work).records], ["healthy"])
            [parked] = httpx.post(f"{URL}/v1/feed/parked", json=name, headers=headers).json()
            self.assertEqual(parked["change"]["reason"], "? is bad")
            self.assertEqual(client.group_status(**name).parked, 1)
            retry = name | {"retry": [parked["number"]]}
            httpx.post(f"{URL}/v1/feed/parked", json=retry, headers=headers).raise_for_status()
            self.assertEqual(next(work), poison)

    def test_a_groups_status_shows_its_workers(self):
        client = self.enterContext(Freshet(URL, token=mint()))
        client.create("status/1")
        with closing(client.work("status/", group="groups/status", auto_commit=False)) as work:
            next(work)
            status = client.group_status("status/", group="groups/status")
        [worker] = status.workers
        self.assertEqual((status.first_pass, worker.share, worker.lag_ms), (True, 1, status.lag_ms))

    def test_a_worker_keeps_its_share_until_it_has_committed(self):
        network = FourChanges()
        client = self.enterContext(Freshet(URL, transport=network))
        work = client.work("", group="g", auto_commit=False, lease=1)
        changes = iter(work)
        *_, last = itertools.islice(changes, 4)
        before = len(network.commits)

        def hand_overs():
            return [it["position"] for it in network.commits[before:] if "busy" not in it]

        with ThreadPoolExecutor(1) as other, closing(work):
            other.submit(list, changes)
            until(lambda: len(network.commits) > before + 6)
            self.assertEqual((hand_overs(), network.commits[-1]["position"]), ([], "0"))
            work.commit(last)
            until(hand_overs)
            self.assertEqual(hand_overs()[0], "4")

    def test_a_batch_whose_handler_raises_is_not_committed(self):
        def handle(changes):
            batches.append([change.stream for change in changes])
            return 1 / (2 - len(batches))

        batches = []
        network = FourChanges()
        client = self.enterContext(Freshet(URL, transport=network))
        with self.assertRaises(ZeroDivisionError):
            client.work_in_batches("", handle, group="g", max_records=2, linger=3600, lease=3600)
        until(lambda: "leave" in network.commits[-1])
        self.assertEqual(network.commits[-1]["position"], batches[0][-1])

    def test_the_successor_of_a_worker_with_a_backlog_repeats_about_a_second_of_its_work(self):
        network = FaultyTransport()
        client = self.enterContext(Freshet(URL, token=mint(), transport=network))
        items = [{"create": {"stream": f"behind/{number}"}} for number in range(2000)]
        headers = {"authorization": f"Bearer {mint()}"}
        httpx.post(f"{URL}/v1/batch", headers=headers, json=items, timeout=60).raise_for_status()
        done = set()
        with closing(client.work("behind/", group="groups/behind", auto_commit=True)) as changes:
            for change in itertools.islice(changes, 20):
                time.sleep(0.2)
                done.add(change.stream)
        saved = next(
            json.loads(body)["position"] for body in network.requests if b'"leave"' in body
        )
        later = {it.stream for it in client.feed("behind/", live=False, from_position=saved)}
        self.assertLess(len(done & later), 10)

    def test_a_renewal_that_is_not_answered_is_followed_by_another_within_the_lease(self):
        silent = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        renewals = []

        class SilentOnce(httpx.AsyncHTTPTransport):
            async def handle_async_request(self, request):
                if b'"busy"' in request.content:
                    renewals.append(time.monotonic())
                    if len(renewals) == 1:
                        request.url = httpx.URL("http://{}:{}".format(*silent.getsockname()))
                return await super().handle_async_request(request)

        client = self.enterContext(Freshet(URL, token=mint(), transport=SilentOnce()))
        client.producer(create=True).append_all("silent/a", [1])
        for _ in client.work("silent/", group="groups/silent", auto_commit=True):
            until(lambda: len(renewals) > 1)
            break
        self.assertLess(renewals[1] - renewals[0], 14)

    def test_a_late_copy_of_a_commit_takes_no_stream_from_a_busy_worker(self):
        def commit(body):
            headers = {"authorization": f"Bearer {mint()}"}
            return httpx.post(f"{URL}/v1/feed/commit", headers=headers, json=body).json()

        network = FaultyTransport()
        client = self.enterContext(Freshet(URL, token=mint(), transport=network))
        client.producer(create=True).append_all("late/a", [1])
        other = {"group": "groups/late", "prefix": "late/", "worker": "other"}
        for _ in client.work("late/", group="groups/late", auto_commit=True, lease=3600):
            commit(other)
            commit(json.loads(next(body for body in network.requests if b'"group"' in body)))
            self.assertIsNone(commit(other)["position"])
            break

    def test_workers_miss_nothing_though_one_of_them_and_a_node_are_killed(self):
        token = mint(read=["orders/", "groups/billing"], write=["groups/billing"])
        command = [sys.executable, "-c", WORKER, URL, token]
        workers = [subprocess.Popen(command, stdout=subprocess.PIPE, text=True) for _ in range(3)]
        done = [set(), set(), set()]
        for worker, own in zip(workers, done):
            self.enterContext(worker)
            self.addCleanup(worker.kill)
            lines = map(str.strip, worker.stdout)
            threading.Thread(target=own.update, args=[lines], daemon=True).start()
        producer = self.enterContext(Freshet(URL, token=mint())).producer(create=True)

        def append_to_all():
            receipts = {f"orders/{n}": producer.append(f"orders/{n}", n) for n in range(100)}
            return {f"{name} {receipt.result()}" for name, receipt in receipts.items()}

        def wait_for(records):
            until(lambda: all(any(record in own for own in done) for record in records))

        def is_shared():
            records = append_to_all()
            wait_for(records)
            shares = [sum(record in own for record in records) for own in done]
            return all(shares) and sum(shares) == len(records)

        until(is_shared)
        records = append_to_all()
        workers[0].kill()
        records |= append_to_all()
        os.kill(NODES[0]["pid"], signal.SIGKILL)
        records |= append_to_all()
        wait_for(records)
        self.assertEqual([worker.poll() for worker in workers[1:]], [None, None])
