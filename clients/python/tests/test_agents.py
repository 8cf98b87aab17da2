"""Runs as AG-UI events, and the example of an agent, while workers and nodes die."""

import asyncio
import json
import os
import signal
import socket
import subprocess
import sys
import threading
import time
from contextvars import copy_context
from pathlib import Path
from typing import TypedDict
from unittest import IsolatedAsyncioTestCase
from unittest.mock import patch

import httpx
from ag_ui.core import Event, SubagentFinishedEvent, SubagentStartedEvent
from expected_failure import expect_failure
from langgraph.config import get_stream_writer
from langgraph.graph import START, StateGraph
from pydantic import TypeAdapter
from rig import NODES, URL, FaultyTransport, mint

from freshet import AsyncFreshet, Freshet, FreshetError
from freshet.agui import follow_run, store_run
from freshet.langgraph import FreshetSaver, StaleWorkerError

EXAMPLE = Path(__file__).parents[3] / "examples/agent"
JUDGE = Path(__file__).parents[3] / "testing/clients/agui/judge.js"
STARTED = {"type": "RUN_STARTED", "threadId": "t", "runId": "r"}
FINISHED = STARTED | {"type": "RUN_FINISHED"}


async def parse(lines):
    """Yields each event with its ID, once AG-UI's own types have accepted it."""
    event_id = None
    async for line in lines:
        if line.startswith("id: "):
            event_id = line[4:]
        elif line.startswith("data: "):
            TypeAdapter(Event).validate_json(line[6:])
            yield event_id, json.loads(line[6:])


async def read_run(client, stream, last_event_id=None):
    texts = [text async for text in follow_run(client, stream, last_event_id)]
    return [it async for it in parse(iterate("".join(texts).splitlines()))]


async def iterate(values):
    for value in values:
        if callable(value):
            await value()
        else:
            yield value


class Runs(IsolatedAsyncioTestCase):
    async def client(self):
        return await self.enterAsyncContext(AsyncFreshet(URL, token=mint))

    async def test_a_slow_worker_is_not_lost_and_a_device_resumes_where_it_left_off(self):
        client = await self.client()
        reading = asyncio.create_task(read_run(client, "slow"))
        await store_run(client, "slow", iterate([STARTED, lambda: asyncio.sleep(9), FINISHED]))
        [(first_id, first), (last_id, last)] = await reading
        self.assertEqual([first, last], [STARTED, FINISHED])
        self.assertEqual(await read_run(client, "slow", first_id), [(last_id, FINISHED)])
        self.assertEqual(await read_run(client, "slow", last_id), [])
        await store_run(client, "slow", iterate([self.fail]))

    async def test_a_reader_whose_tail_is_frozen_does_not_take_the_worker_for_lost(self):
        class FrozenTails(httpx.AsyncHTTPTransport):
            async def handle_async_request(self, request):
                await asyncio.sleep(8.5 if request.url.path == "/v1/tail" else 0)
                return await super().handle_async_request(request)

        reader = AsyncFreshet(URL, token=mint, transport=FrozenTails())
        reading = asyncio.create_task(read_run(await self.enterAsyncContext(reader), "frozen"))
        events = iterate([STARTED, lambda: asyncio.sleep(8), FINISHED])
        await store_run(await self.client(), "frozen", events)
        self.assertEqual([event for _, event in await reading], [STARTED, FINISHED])

    async def test_a_successor_fences_the_worker_and_ends_what_that_has_left_open(self):
        client, has_begun = await self.client(), asyncio.Event()
        opened = [
            {"type": "STEP_STARTED", "stepName": "done"},
            {"type": "STEP_FINISHED", "stepName": "done"},
            {"type": "STEP_STARTED", "stepName": "s"},
            {"type": "TOOL_CALL_START", "toolCallId": "c", "toolCallName": "n"},
        ]

        async def hang():
            while len([it async for it in client.read("taken") if it.value in opened]) < len(
                opened
            ):
                await asyncio.sleep(0.05)
            has_begun.set()
            await asyncio.Future()

        stale = asyncio.create_task(
            store_run(await self.client(), "taken", iterate([STARTED, *opened, hang]))
        )
        await has_begun.wait()
        await store_run(client, "taken", iterate([STARTED, FINISHED]))
        with self.assertRaises(FreshetError) as raised:
            await stale
        self.assertEqual(raised.exception.code, "stale_producer")
        ended = [
            {"type": "TOOL_CALL_END", "toolCallId": "c"},
            {"type": "STEP_FINISHED", "stepName": "s"},
        ]
        *events, result, last = [event for _, event in await read_run(client, "taken")]
        self.assertEqual([*events, last], [STARTED, *opened, *ended, FINISHED])
        self.assertEqual((result["type"], result["toolCallId"]), ("TOOL_CALL_RESULT", "c"))

    async def test_a_reader_whose_tail_never_answers_gets_all_of_a_finished_run(self):
        class DeadTails(httpx.AsyncHTTPTransport):
            async def handle_async_request(self, request):
                if request.url.path == "/v1/tail":
                    await asyncio.Future()
                return await super().handle_async_request(request)

        await store_run(await self.client(), "behind", iterate([STARTED, FINISHED]))
        reader = await self.enterAsyncContext(AsyncFreshet(URL, token=mint, transport=DeadTails()))
        events = [event for _, event in await read_run(reader, "behind")]
        self.assertEqual(events, [STARTED, FINISHED])

    async def test_a_worker_whose_call_waits_at_a_frozen_node_is_not_lost(self):
        async def freeze_once(forward):
            if b"held" in network.requests[-1] and not held:
                held.append(True)
                await asyncio.wait([reading], timeout=12)
            return await forward()

        network, held, word = FaultyTransport(), [], new_event("CUSTOM", name="held", value=1)
        network.plan = [freeze_once] * 1000
        worker = await self.enterAsyncContext(AsyncFreshet(URL, token=mint, transport=network))
        reading = asyncio.create_task(read_run(await self.client(), "stuck"))
        events = [STARTED, lambda: asyncio.sleep(1), word, lambda: asyncio.sleep(13), FINISHED]
        await store_run(worker, "stuck", iterate(events))
        self.assertEqual([event for _, event in await reading], [STARTED, word, FINISHED])

    async def test_a_reader_that_may_not_write_learns_that_the_worker_is_lost(self):
        with self.assertRaises(ValueError):
            await store_run(await self.client(), "lost", iterate([STARTED]))
        reader = await self.enterAsyncContext(AsyncFreshet(URL, token=mint(write=[])))
        [(_, first), (_, last)] = await read_run(reader, "lost")
        self.assertEqual((first, last.get("code")), (STARTED, "worker_lost"))


def new_event(kind, **fields):
    return {"type": kind, **fields}


def step(*inside, **owner):
    started, finished = (
        new_event(f"STEP_{it}", stepName="model") for it in ("STARTED", "FINISHED")
    )
    return [started | owner, *inside, finished | owner]


def message(name, kind="TEXT_MESSAGE", role="assistant", **owner):
    return [
        new_event(f"{kind}_START", messageId=name, role=role, **owner),
        new_event(f"{kind}_CONTENT", messageId=name, delta="words", **owner),
        new_event(f"{kind}_END", messageId=name, **owner),
    ]


def call(name, tool, **owner):
    return [
        new_event("TOOL_CALL_START", toolCallId=name, toolCallName=tool, **owner),
        new_event("TOOL_CALL_ARGS", toolCallId=name, delta="{}", **owner),
        new_event("TOOL_CALL_END", toolCallId=name, **owner),
    ]


def work_of(worker, subagent):
    """A step that uses each thing that can be left open. It ends with two calls for the page to run."""
    own = {"subagentRunId": subagent}
    return step(
        new_event("REASONING_START", messageId=f"span {worker}"),
        *message(f"thought {worker}", "REASONING_MESSAGE", "reasoning"),
        new_event("REASONING_END", messageId=f"span {worker}"),
        SubagentStartedEvent(subagent_run_id=subagent, name="search"),
        *step(*message(f"note {worker}", **own), *call(f"find {worker}", "find", **own), **own),
        new_event(
            "TOOL_CALL_RESULT", toolCallId=f"find {worker}", messageId=worker, content="", **own
        ),
        SubagentFinishedEvent(subagent_run_id=subagent),
        *call(f"pay {worker}", "pay"),
        new_event("TOOL_CALL_CHUNK", toolCallId=f"mail {worker}", toolCallName="mail", delta="{"),
        new_event("TOOL_CALL_CHUNK", delta="}"),
    )


class Takeovers(IsolatedAsyncioTestCase):
    async def asyncSetUp(self):
        self.client = await self.enterAsyncContext(AsyncFreshet(URL, token=mint))

    async def judged(self, *runs, options=()):
        """Each run is its workers' events. All workers but the last die when theirs are stored."""

        async def text_of(number, workers):
            stream = f"{self.id()}/{number}"
            for events in workers[:-1]:
                with self.assertRaises(ValueError):
                    await store_run(self.client, stream, iterate([STARTED, *events]))
            await store_run(self.client, stream, iterate([STARTED, *workers[-1], FINISHED]))
            return "".join([it async for it in follow_run(self.client, stream)])

        texts = json.dumps(await asyncio.gather(*(text_of(*it) for it in enumerate(runs))))
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        node = await asyncio.create_subprocess_exec("node", JUDGE, *options, **pipes)
        output, errors = await node.communicate(texts.encode())
        self.assertEqual(node.returncode, 0, errors)
        return json.loads(output.splitlines()[-1])

    async def test_ag_uis_client_accepts_a_run_wherever_two_workers_have_died(self):
        first, second, last = (work_of(it, f"agent {it}") for it in "abc")
        cuts = range(len(first) + 1)
        runs = [[first[:cut], second[: cut * 7 % len(cuts)], last] for cut in cuts]
        for run, seen in zip(runs, await self.judged(*runs)):
            finished = [
                it.subagent_run_id
                for events in run
                for it in events
                if isinstance(it, SubagentFinishedEvent)
            ]
            expected = {"error": None, "succeeded": finished, "pending": ["pay c", "mail c"]}
            self.assertEqual(seen, expected, [*map(len, run)])

    async def test_a_successor_may_begin_a_subagent_again_under_its_id(self):
        first, last = (work_of(it, "agent") for it in "ab")
        expected = {"error": None, "succeeded": ["agent"], "pending": ["pay b", "mail b"]}
        for seen in await self.judged(*([first[:cut], last] for cut in range(len(first) + 1))):
            self.assertEqual(seen, expected)

    async def test_a_call_in_chunks_stays_for_the_page_only_if_it_is_whole(self):
        first = new_event("TOOL_CALL_CHUNK", toolCallId="pay", toolCallName="pay")
        chunks = [first, first | {"delta": '{"euros": 1'}, new_event("TOOL_CALL_CHUNK", delta="}")]
        seen = await self.judged(*([chunks[:cut], message("no")] for cut in (1, 2, 3)))
        self.assertEqual([it["pending"] for it in seen], [[], [], ["pay"]])

    async def test_other_events_may_come_between_a_calls_chunks(self):
        def chunks(name, **owner):
            first = new_event("TOOL_CALL_CHUNK", toolCallId=name, toolCallName=name, **owner)
            return first | {"delta": "{"}, new_event("TOOL_CALL_CHUNK", delta="}", **owner)

        (pay, end), raw = chunks("pay"), new_event("RAW", event={})
        started = SubagentStartedEvent(subagent_run_id="agent", name="search")
        find, found = chunks("find", subagentRunId="agent")
        runs = [pay, raw, end], [started, pay, find, end, found], [pay | {"delta": ""}, raw]
        seen = await self.judged(*([it, []] for it in runs))
        self.assertEqual([it["pending"] for it in seen], [["pay"], ["pay", "find"], []])

    @expect_failure("bug 871")
    async def test_a_successor_may_begin_with_its_predecessors_last_call_in_chunks(self):
        first = new_event("TOOL_CALL_CHUNK", toolCallId="pay", toolCallName="pay")
        cut_off, whole = (first | {"delta": it} for it in ('{"euros": 1', '{"euros": 12}'))
        runs = [[cut_off], [whole]], [[whole], [whole]]
        seen = await self.judged(*runs, options=["--arguments"])
        self.assertEqual([it["error"] for it in seen], [None, None])
        self.assertEqual([it["pending"] for it in seen], [[whole["delta"]]] * 2, "bug 871")

    async def test_a_successor_may_go_on_behind_a_stored_step(self):
        """The first worker's whole call stays for the page, and its subagent can still succeed."""
        *started, finished = step(*call("pay", "pay"))
        started.insert(0, SubagentStartedEvent(subagent_run_id="agent", name="search"))
        rest = [finished, SubagentFinishedEvent(subagent_run_id="agent")]
        expected = {"error": None, "succeeded": ["agent"], "pending": ["pay"]}
        self.assertEqual(await self.judged([started, rest]), [expected])


class Answer(TypedDict, total=False):
    answer: str


class RunsOfGraphs(IsolatedAsyncioTestCase):
    async def asyncSetUp(self):
        self.client, self.thread = await self.connect(), {"configurable": {"thread_id": self.id()}}

    async def connect(self, **options):
        return await self.enterAsyncContext(AsyncFreshet(URL, token=mint, **options))

    def graph(self, node):
        steps = StateGraph(Answer).add_node("model", node).add_edge(START, "model")
        return steps.compile(FreshetSaver(self.client))

    async def events(self, node, news):
        yield STARTED
        graph = self.graph(node)
        async for it in graph.astream(news, self.thread, stream_mode="custom", durability="sync"):
            yield it
        yield FINISHED

    async def state_after_a_refused_word(self, events_of):
        """`events_of` gives a run's events for a node. The one with the node's answer is refused."""
        network = FaultyTransport()

        async def refuse_the_last_word(forward):
            is_refused = b"last word" in network.requests[-1]
            return httpx.Response(403) if is_refused else await forward()

        async def model(_):
            get_stream_writer()(new_event("CUSTOM", name="word", value="last word"))
            return {"answer": "last word"}

        network.plan = [refuse_the_last_word] * 1000
        with self.assertRaises(FreshetError):
            await store_run(await self.connect(transport=network), self.id(), events_of(model))
        state = await self.graph(model).aget_state(self.thread)
        return state.values, state.next

    async def test_a_step_is_not_stored_before_its_events(self):
        state = await self.state_after_a_refused_word(lambda model: self.events(model, {}))
        self.assertEqual(state, ({}, ("model",)))

    async def test_a_step_is_not_stored_before_its_events_by_a_graph_in_another_task(self):
        async def events(model):
            yield STARTED
            graph = self.graph(model)
            async for it in graph.astream_events(
                {}, self.thread, stream_mode="custom", durability="sync"
            ):
                if it["event"] == "on_chain_stream" and not it["parent_ids"]:
                    yield it["data"]["chunk"]
            yield FINISHED

        self.assertEqual(await self.state_after_a_refused_word(events), ({}, ("model",)))

    async def test_a_step_is_not_stored_before_its_updates(self):
        async def events(model):
            yield STARTED
            options = {"stream_mode": "updates", "durability": "sync"}
            async for it in self.graph(model).astream({}, self.thread, **options):
                yield new_event("CUSTOM", name="word", value=it)
            yield FINISHED

        state = await self.state_after_a_refused_word(events)
        self.assertEqual(state, ({}, ("model",)))

    @expect_failure("bug 651")
    async def test_a_step_is_not_stored_before_an_event_that_is_held_back(self):
        async def events(model):
            async for it in self.events(model, {}):
                if it.get("name") == "word":
                    await asyncio.sleep(1)
                yield it

        state = await self.state_after_a_refused_word(events)
        self.assertEqual(state, ({}, ("model",)), "bug 651")

    async def test_a_fenced_worker_stores_nothing_after_its_successors_look(self):
        await self.look_while_a_write_is_late(FreshetSaver(self.client).aget_tuple)

    async def test_nor_after_a_blocking_look_at_the_history(self):
        saver = FreshetSaver(self.enterContext(Freshet(URL, token=mint)))
        await self.look_while_a_write_is_late(
            lambda thread: asyncio.to_thread(lambda: next(saver.list(thread), None))
        )

    @expect_failure("bug 870")
    async def test_a_fenced_workers_blocking_graph_stores_nothing_after_its_successors_look(self):
        saver = FreshetSaver(self.enterContext(Freshet(URL, token=mint)))
        is_at_work, has_looked, runs = threading.Event(), threading.Event(), []

        def model(_):
            is_at_work.set()
            has_looked.wait(60)
            return {"answer": "late"}

        async def run():
            runs.append(asyncio.create_task(asyncio.to_thread(graph.invoke, {}, self.thread)))
            await asyncio.Future()

        graph = self.graph(model).builder.compile(saver)
        first = asyncio.create_task(store_run(self.client, self.id(), iterate([STARTED, run])))
        await asyncio.to_thread(is_at_work.wait, 60)
        events = iterate([STARTED, lambda: graph.aget_state(self.thread), FINISHED])
        await store_run(await self.connect(), self.id(), events)
        has_looked.set()
        await asyncio.gather(first, *runs, return_exceptions=True)
        self.assertEqual((await graph.aget_state(self.thread)).values, {}, "bug 870")

    async def look_while_a_write_is_late(self, look):
        network, is_held, has_looked = FaultyTransport(), asyncio.Event(), asyncio.Event()
        arrivals = []

        async def arrive_late(forward):
            await has_looked.wait()
            await (await forward()).aread()

        async def hold_the_threads_writes(forward):
            if b'"base64"' not in network.requests[-1]:
                return await forward()
            arrivals.append(asyncio.create_task(arrive_late(forward)))
            is_held.set()
            await asyncio.wait(arrivals)
            return await forward()

        async def model(_):
            return {"answer": "first"}

        async def first_events():
            yield STARTED
            graph = self.graph(model).builder.compile(FreshetSaver(held_client))
            await graph.ainvoke({"answer": "question"}, self.thread)

        async def look_twice():
            self.assertIsNone(await look(self.thread))
            has_looked.set()
            await asyncio.gather(*arrivals)
            self.assertIsNone(await look(self.thread))

        network.plan = [hold_the_threads_writes] * 1000
        held_client = await self.connect(transport=network)
        first = asyncio.create_task(store_run(self.client, self.id(), first_events()))
        await is_held.wait()
        await store_run(await self.connect(), self.id(), iterate([STARTED, look_twice, FINISHED]))
        with self.assertRaises((FreshetError, StaleWorkerError)):
            await first

    async def test_a_blocking_call_on_another_thread_does_not_wait_for_the_loop(self):
        saver = FreshetSaver(self.enterContext(Freshet(URL, token=mint)))
        inner, answers = self.graph(lambda _: {"answer": "inner"}).builder, []

        def call_both():
            helper = {"configurable": {"thread_id": f"helper of {self.id()}"}}
            answers.extend([inner.compile().invoke({}), inner.compile(saver).invoke({}, helper)])

        async def block(_):
            other = threading.Thread(target=copy_context().run, args=[call_both], daemon=True)
            other.start()
            other.join(60)
            self.assertEqual(answers, [{"answer": "inner"}] * 2)

        async def events():
            yield STARTED
            await self.graph(block).builder.compile(saver).ainvoke({}, self.thread)
            yield FINISHED

        await store_run(self.client, "batch", events())

    async def test_a_job_that_a_run_has_started_outlasts_a_takeover(self):
        jobs, is_at_work, may_answer = [], asyncio.Event(), asyncio.Event()

        async def model(_):
            is_at_work.set()
            await may_answer.wait()
            return {"answer": "job"}

        async def start_job():
            jobs.append(asyncio.create_task(self.graph(model).ainvoke({}, self.thread)))
            await asyncio.Future()

        events = iterate([STARTED, start_job])
        first = asyncio.create_task(store_run(await self.connect(), "job", events))
        await is_at_work.wait()
        await store_run(self.client, "job", iterate([STARTED, FINISHED]))
        with self.assertRaises(FreshetError):
            await first
        may_answer.set()
        self.assertEqual(await jobs[0], {"answer": "job"})

    async def test_a_graph_may_block_the_loop_that_stores_its_events(self):
        saver = FreshetSaver(self.enterContext(Freshet(URL, token=mint)))
        inner = self.graph(lambda _: {"answer": "inner"}).builder.compile()

        async def call_inner(state):
            return inner.invoke(state)

        async def events():
            yield STARTED
            await self.graph(call_inner).builder.compile(saver).ainvoke({}, self.thread)
            state = inner.builder.compile(saver).invoke({"answer": ""}, self.thread)
            yield FINISHED | {"result": state}

        await store_run(self.client, "blocked", events())
        *_, (_, last) = await read_run(self.client, "blocked")
        self.assertEqual(last["result"], {"answer": "inner"})

    async def test_a_fenced_worker_stops_its_graph_before_it_fails(self):
        has_begun, has_stopped = asyncio.Event(), asyncio.Event()

        async def talk(_):
            try:
                has_begun.set()
                while True:
                    get_stream_writer()(new_event("CUSTOM", name="word", value=None))
                    await asyncio.sleep(0.01)
            finally:
                has_stopped.set()

        events = self.events(talk, {})
        first = asyncio.create_task(store_run(await self.connect(), "talk", events))
        await has_begun.wait()
        await store_run(self.client, "talk", self.events(lambda _: {"answer": "second"}, None))
        with self.assertRaises(FreshetError):
            await first
        self.assertTrue(has_stopped.is_set())
        self.assertIsNone(events.ag_frame)

    async def test_a_fenced_worker_that_reaches_its_graph_late_takes_no_thread(self):
        is_waiting, is_at_work, may_answer = asyncio.Event(), asyncio.Event(), asyncio.Event()

        async def late():
            is_waiting.set()
            await is_at_work.wait()
            await self.graph(lambda _: {"answer": "late"}).ainvoke({}, self.thread)

        async def model(_):
            is_at_work.set()
            await may_answer.wait()
            return {"answer": "successor"}

        # The first worker does not learn from a beat that it is fenced.
        with patch("freshet._timing.RUN_BEAT_INTERVAL", 3600):
            first = asyncio.create_task(store_run(await self.connect(), "late", iterate([late])))
            await is_waiting.wait()
            second = asyncio.create_task(store_run(self.client, "late", self.events(model, {})))
            await asyncio.gather(first, return_exceptions=True)
            may_answer.set()
            await second
        state = await self.graph(model).aget_state(self.thread)
        self.assertEqual(state.values, {"answer": "successor"})


class TheExample(IsolatedAsyncioTestCase):
    """It kills a node, so its name makes it run last."""

    def start_worker(self, module):
        with socket.create_server(("127.0.0.1", 0)) as port:
            token = mint(read=["agent/"], write=["agent/"])
            command = [sys.executable, "-m", "uvicorn", f"{module}:app", "--fd", str(port.fileno())]
            env = os.environ | {"FRESHET_SERVER": URL, "FRESHET_TOKEN": token}
            command += ["--log-level", "warning", "--app-dir", str(Path(__file__).parent)]
            worker = self.enterContext(
                subprocess.Popen(command, cwd=EXAMPLE, env=env, pass_fds=[port.fileno()])
            )
            self.addCleanup(worker.kill)
            return worker, f"http://127.0.0.1:{port.getsockname()[1]}/threads/1/runs/1"

    async def test_a_run_outlasts_its_worker_and_its_streams_owner(self):
        (worker, first_url), (_, url) = map(self.start_worker, ["held_example", "app"])
        page = await self.enterAsyncContext(httpx.AsyncClient(timeout=60))
        events, last_id, killed_at = [], None, None

        async def follow():
            headers = {"last-event-id": last_id} if last_id else {}
            async with page.stream("GET", url, headers=headers) as response:
                async for it in parse(response.aiter_lines()):
                    yield it

        await page.put(first_url, json={"question": "count"})
        async for last_id, event in follow():
            events.append(event)
            if event.get("delta") == "5 ":
                worker.kill()
                killed_at = time.monotonic()
        self.assertEqual(events.pop().get("code"), "worker_lost")
        self.assertLess(time.monotonic() - killed_at, 10)

        await page.put(url, json={"question": "count"})
        admin = {"authorization": f"Bearer {mint(admin=True)}"}
        owner = (
            await page.get(f"{NODES[0]['admin_url']}/owner/agent/runs/1/1", headers=admin)
        ).json()
        async for _, event in follow():
            events.append(event)
            if event.get("delta") == "1 ":
                os.kill(
                    next(it["pid"] for it in NODES if it["url"] == owner["url"]), signal.SIGKILL
                )

        kinds = [it["type"] for it in events if "delta" not in it]
        self.assertEqual(
            kinds, ["RUN_STARTED", *["TEXT_MESSAGE_START", "TEXT_MESSAGE_END"] * 3, "RUN_FINISHED"]
        )
        texts = {}
        for event in (it for it in events if "delta" in it):
            texts[event["messageId"]] = texts.get(event["messageId"], "") + event["delta"]
        plan, cut_off, answer = texts.values()
        self.assertEqual(
            (plan, answer), ("I will count ", "".join(f"{it} " for it in range(1, 61)))
        )
        self.assertTrue(answer.startswith(cut_off) and cut_off != answer)
