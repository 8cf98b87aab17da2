"""Who may write a LangGraph thread, what a load costs, and the threads that 0.4.0 has stored."""

import asyncio
import base64
import gc
import json
import multiprocessing
import operator
import re
import threading
import time
import uuid
import weakref
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Annotated, TypedDict
from unittest import IsolatedAsyncioTestCase
from unittest.mock import patch

import httpx
from graph_worker import Calls
from langgraph.checkpoint.base import empty_checkpoint
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.errors import EmptyInputError
from langgraph.graph import START, StateGraph
from langgraph.runtime import RunControl
from langgraph.types import Send
from rig import URL, FaultyTransport, lose_response, mint
from test_langgraph import State, chain, new_thread, step

from freshet import AsyncFreshet, Freshet, FreshetError
from freshet._threads.guarded_log import CONTENT_TYPE, GuardedLog
from freshet.langgraph import FreshetSaver, StaleWorkerError

BYTES = {"content_type": "application/octet-stream"}


def gist_of(value):
    return sorted(value) if isinstance(value, set) else value.node


def has_checkpoint(request):
    """Whether the body of a batch appends a checkpoint."""
    values = re.findall(rb'"([A-Za-z0-9+/]{200})', request)
    return any(b'"channels":[' in base64.b64decode(it) for it in values)


def in_child(work, *args, **options):
    child = multiprocessing.get_context("fork").Process(target=work, args=args, kwargs=options)
    child.start()
    child.join()
    assert child.exitcode == 0


class Pause:
    """A node that waits until it is told to go on."""

    def __init__(self, name):
        self.name, self.is_reached, self.may_end = name, asyncio.Event(), asyncio.Event()

    async def __call__(self, _):
        self.is_reached.set()
        await self.may_end.wait()
        return {"steps": [self.name]}

    async def within(self, run):
        running = asyncio.create_task(run)
        await self.is_reached.wait()
        return running


class Reads(httpx.AsyncHTTPTransport):
    """Keeps the stream of each read that it has sent."""

    def __init__(self):
        super().__init__()
        self.sent = []

    async def handle_async_request(self, request):
        if b'"read"' in request.content:
            self.sent.append(json.loads(request.content)[0]["read"]["stream"])
        return await super().handle_async_request(request)


class WithSavers(IsolatedAsyncioTestCase):
    async def asyncSetUp(self):
        asyncio.get_running_loop().set_debug(False)
        self.prefix, self.thread = f"{uuid.uuid4()}/", new_thread()
        self.client = await self.enterAsyncContext(AsyncFreshet(URL, token=mint))

    async def saver(self, ttl=None, **options):
        client = await self.enterAsyncContext(AsyncFreshet(URL, token=mint, **options))
        return FreshetSaver(client, self.prefix, ttl=ttl)

    async def streams(self):
        return [it.name async for it in self.client.list(self.prefix)]


class Fence(WithSavers):
    async def test_the_newest_run_wins_though_the_older_writes_first(self):
        for thread_id in "text", uuid.uuid4():
            for is_nested in False, True:
                self.prefix = f"{uuid.uuid4()}/"
                await self.check_newest_wins({"configurable": {"thread_id": thread_id}}, is_nested)

    async def check_newest_wins(self, thread, is_nested):
        saver, older, newer = await self.saver(), Pause("older"), Pause("newer")

        def graph(pause):
            steps = chain(step("a"), ("b", pause))
            return (chain(("inner", steps.compile())) if is_nested else steps).compile(saver)

        first = await older.within(graph(older).ainvoke({"steps": []}, thread, durability="sync"))
        second = await newer.within(graph(newer).ainvoke(None, thread))
        older.may_end.set()
        with self.assertRaises(StaleWorkerError):
            await first
        newer.may_end.set()
        self.assertEqual((await second)["steps"], ["a", "newer"])

    async def test_a_run_that_is_overtaken_while_a_write_is_in_doubt_is_stale(self):
        network, rival = FaultyTransport(), chain(step("a")).compile(await self.saver())

        async def overtake(forward):
            await rival.ainvoke({"steps": []}, self.thread)
            return await lose_response(forward)

        async def work(_):
            network.plan = [overtake]
            return {"steps": ["stale"]}

        graph = chain(("a", work)).compile(await self.saver(transport=network))
        with self.assertRaises(StaleWorkerError):
            await graph.ainvoke({"steps": []}, self.thread, durability="exit")

    async def test_a_wide_step_takes_few_connections_while_its_writes_wait(self):
        network, flying, counts = FaultyTransport(), set(), []

        async def delay_appends(forward):
            if b'"append"' not in network.requests[-1]:
                return await forward()
            flying.add(forward)
            counts.append(len(flying))
            try:
                await asyncio.sleep(1.5)
                return await forward()
            finally:
                flying.remove(forward)

        async def work(number):
            await asyncio.sleep(number / 100)
            return {"steps": [number]}

        network.plan = [delay_appends] * 10_000
        steps = StateGraph(State).add_node("work", work)
        steps.add_conditional_edges(START, lambda _: [Send("work", it) for it in range(100)])
        graph = steps.compile(await self.saver(transport=network))
        await graph.ainvoke({"steps": []}, self.thread)
        self.assertEqual((await graph.aget_state(self.thread)).values["steps"], [*range(100)])
        self.assertLessEqual(max(counts), 16)

    async def test_an_append_has_its_record_by_the_time_that_an_eager_task_would_send_it(self):
        """Python has eager tasks only from 3.12 on."""
        sent = []

        class Eager(GuardedLog):
            def _store(self, values, *rest):
                sent.append([*values])
                return super()._store(values, *rest)

        log = await Eager.claim(
            self.client, self.prefix + "log", {"content_type": CONTENT_TYPE}, None
        )
        log.append(b"first")
        await log.wait_until_stored()
        self.assertEqual(sent, [[b"first"]])

    async def test_a_write_is_repeated_after_the_stream_has_forgotten_its_number(self):
        network, answers, is_far_behind = FaultyTransport(), [], asyncio.Event()

        async def lose_the_first_answer(forward):
            response = await forward()
            answers.append(await response.aread())
            if len(answers) > 1:
                return httpx.Response(200, content=response.content)
            await is_far_behind.wait()
            raise httpx.ReadError("lost")

        client = (await self.saver(transport=network))._client
        log = await GuardedLog.claim(
            client, self.prefix + "log", {"content_type": CONTENT_TYPE}, None
        )
        network.plan = [lose_the_first_answer] * 1000
        log.append(b"first")
        first = log._latest
        while not answers:
            await asyncio.sleep(0.01)
        for _ in range(33):
            log.append(b"later")
            await log.wait_until_stored()
        is_far_behind.set()
        await first
        self.assertEqual((await client.info(self.prefix + "log")).next, 34)

    async def test_a_subgraph_that_begins_late_does_not_join_the_newer_run(self):
        await self.check_late_subgraph(control=None)

    async def test_a_late_subgraph_does_not_join_a_newer_run_with_the_same_control(self):
        await self.check_late_subgraph(control=RunControl())

    async def test_a_node_with_a_timeout_calls_a_subgraph_in_a_thread_whose_id_is_no_text(self):
        inner = chain(step("inner")).compile()

        async def call(state):
            return await inner.ainvoke(state)

        outer = StateGraph(State).add_node("outer", call, timeout=600).add_edge(START, "outer")
        thread = {"configurable": {"thread_id": uuid.uuid4()}}
        result = await outer.compile(await self.saver()).ainvoke({"steps": []}, thread)
        self.assertEqual(result["steps"], ["inner"])

    async def check_late_subgraph(self, **options):
        saver, older, newer = await self.saver(), Pause("older"), Pause("newer")
        thread, inner = {"configurable": {"thread_id": 7}}, chain(step("inner")).compile()

        async def call_late(state):
            await older(state)
            return await inner.ainvoke(state)

        late, other = (chain(("a", it)).compile(saver) for it in (call_late, newer))
        first = await older.within(
            late.ainvoke({"steps": []}, thread, durability="sync", **options)
        )
        second = await newer.within(other.ainvoke(None, thread, **options))
        older.may_end.set()
        with self.assertRaises(StaleWorkerError):
            await first
        newer.may_end.set()
        await second
        namespaces = {
            it.config["configurable"]["checkpoint_ns"] async for it in saver.alist(thread)
        }
        self.assertEqual(namespaces, {""})

    async def test_an_update_that_is_refused_leaves_nothing_behind(self):
        self.assertEqual(await self.run_that_overtakes("edit"), ["plan", "tool"])

    async def test_a_huge_update_that_is_refused_leaves_nothing_behind(self):
        steps = await self.run_that_overtakes("x" * (4 << 20))
        self.assertTrue(steps == ["plan", "tool"])

    async def test_a_huge_update_that_is_stored_shows_as_the_result_of_its_node(self):
        graph = chain(step("plan"), step("tool")).compile(
            await self.saver(), interrupt_before=["tool"]
        )
        await graph.ainvoke({"steps": []}, self.thread)
        edit = {"steps": ["x" * (4 << 20)]}
        await graph.aupdate_state(self.thread, edit, "tool")
        _, before, *_ = [it async for it in graph.aget_state_history(self.thread)]
        self.assertTrue([it.result for it in before.tasks] == [edit])

    async def run_that_overtakes(self, edit):
        """The steps of a run that begins just before an update's checkpoint is sent."""
        steps, ran = chain(step("plan"), step("tool")), []
        rival = steps.compile(await self.saver(), interrupt_before=["tool"])

        async def overtake(forward):
            if not ran and has_checkpoint(network.requests[-1]):
                ran.append(await rival.ainvoke(None, self.thread))
            return await forward()

        network = FaultyTransport()
        network.plan = [overtake] * 1000
        graph = steps.compile(await self.saver(transport=network))
        await rival.ainvoke({"steps": []}, self.thread)
        with self.assertRaises(StaleWorkerError):
            await graph.aupdate_state(self.thread, {"steps": [edit]}, "tool")
        return ran[0]["steps"]

    async def test_an_update_shows_as_the_result_of_its_node(self):
        saver = FreshetSaver(self.enterContext(Freshet(URL, token=mint)), self.prefix)
        graph = chain(step("plan"), step("tool")).compile(saver, interrupt_before=["tool"])
        graph.invoke({"steps": []}, self.thread)
        graph.update_state(self.thread, {"steps": ["edit"]}, "tool")
        _, before, *_ = graph.get_state_history(self.thread)
        self.assertEqual([it.result for it in before.tasks], [{"steps": ["edit"]}])

    async def test_the_queued_checkpoints_of_a_stopped_run_do_not_replace_the_next_turn(self):
        may_store, pause = asyncio.Event(), Pause("stopped")

        class Slow(FreshetSaver):
            async def aput(self, config, checkpoint, metadata, versions):
                if "is_slow" in config["configurable"] and metadata["source"] == "loop":
                    await may_store.wait()
                return await super().aput(config, checkpoint, metadata, versions)

        saver = Slow(self.client, self.prefix)
        slow = {"configurable": self.thread["configurable"] | {"is_slow": True}}
        graph = chain(step("a"), ("b", pause)).compile(saver)
        stopped = await pause.within(graph.ainvoke({"steps": ["first"]}, slow))
        while not await saver.aget_tuple(self.thread):
            pass
        stopped.cancel()
        state = (
            await chain(step("a"), step("b"))
            .compile(saver)
            .ainvoke({"steps": ["next"]}, self.thread)
        )
        may_store.set()
        await asyncio.wait([stopped])
        self.assertEqual((await graph.aget_state(self.thread)).values, state)

    async def test_a_run_does_not_bring_back_a_thread_that_was_deleted_and_begun_anew(self):
        saver = FreshetSaver(self.enterContext(Freshet(URL, token=mint())), self.prefix)
        pause, other = Pause("old"), chain(step("a")).compile(saver)
        graph = chain(("a", pause)).compile(await self.saver())
        other.invoke({"steps": ["secret"]}, self.thread, durability="exit")
        run = await pause.within(graph.ainvoke({"steps": []}, self.thread, durability="exit"))
        in_child(saver.delete_thread, self.thread["configurable"]["thread_id"])
        in_child(other.invoke, {"steps": ["fresh"]}, self.thread, durability="exit")
        pause.may_end.set()
        with self.assertRaises(StaleWorkerError):
            await run
        self.assertEqual((await graph.ainvoke({}, self.thread))["steps"], ["fresh", "a", "old"])

    async def test_no_look_at_a_thread_disturbs_its_run_nor_does_a_node_of_another(self):
        saver, pause = await self.saver(), Pause("a")
        graph = chain(("a", pause)).compile(saver)
        run = await pause.within(graph.ainvoke({"steps": []}, self.thread, durability="sync"))

        async def look(_, config):
            await saver.aget_tuple({"configurable": config["configurable"] | looked_at})
            await graph.aget_state(self.thread, subgraphs=True)

        looked_at = self.thread["configurable"] | {"checkpoint_ns": ""}
        await chain(("look", look)).compile(saver).ainvoke({"steps": []}, new_thread())
        json.dumps([it.config async for it in graph.aget_state_history(self.thread)])
        pause.may_end.set()
        self.assertEqual((await run)["steps"], ["a"])

    async def test_a_node_may_run_a_subgraph_in_another_thread_or_on_another_loop(self):
        inner, elsewhere = chain(step("b"), step("c")).compile(checkpointer=True), new_thread()

        def call(_, config):
            names = config["configurable"] | elsewhere["configurable"]
            asyncio.run(inner.ainvoke({"steps": []}))
            return asyncio.run(inner.ainvoke({"steps": []}, config | {"configurable": names}))

        graph = chain(("call", call)).compile(await self.saver())
        for turns in 1, 2:
            state = await graph.ainvoke({"steps": []}, new_thread())
            self.assertEqual(state["steps"], ["b", "c"] * turns)

    async def test_the_configs_that_a_run_shows_are_json(self):
        graph = chain(("inner", chain(step("a")).compile())).compile(await self.saver())
        shown = graph.astream({"steps": []}, self.thread, stream_mode="checkpoints", subgraphs=True)
        configs = [it["config"] async for _, it in shown]
        configs.append((await graph.aget_state(self.thread)).config)
        self.assertEqual(json.loads(json.dumps(configs)), configs)

    async def test_a_forked_child_can_take_a_turn_between_its_parents(self):
        saver = FreshetSaver(self.enterContext(Freshet(URL, token=mint())), self.prefix)
        graph = chain(step("a")).compile(saver)
        graph.invoke({"steps": []}, self.thread)
        in_child(graph.invoke, {"steps": []}, self.thread)
        self.assertEqual(graph.invoke({"steps": []}, self.thread)["steps"], ["a"] * 3)


class Contents(WithSavers):
    async def test_a_checkpoint_that_is_stored_late_does_not_have_later_branches(self):
        class Late(FreshetSaver):
            async def aput(self, *args):
                await has_ended.wait()
                return await super().aput(*args)

        async def end(_):
            has_ended.set()

        def build(is_deferred, is_sent):
            """Two rounds of a short and a long branch. `Send` may begin the short one."""
            steps = (
                StateGraph(State).add_node(*step("join"), defer=is_deferred).add_node("end", end)
            )
            for name, earlier in ("a", START), ("c", "a"), ("d", "c"), ("e", "d"):
                steps.add_node(*step(name)).add_edge(earlier, name)
            steps.add_node(*step("b")).add_edge(["b", "e"], "join")
            steps.add_conditional_edges("a", lambda it: [Send("b", it)] if is_sent else "b")
            return steps.add_conditional_edges(
                "join", lambda it: "a" if it["steps"].count("join") % 2 else "end"
            )

        for steps in build(False, False), build(True, False), build(False, True):
            histories, thread = [], new_thread()
            for saver, durability in (Late(self.client), "async"), (InMemorySaver(), "sync"):
                graph = steps.compile(saver)
                for _ in range(2):
                    has_ended = asyncio.Event()
                    await graph.ainvoke({"steps": []}, thread, durability=durability)
                histories.append(
                    [it.checkpoint["channel_values"] async for it in saver.alist(thread)]
                )
            self.assertEqual(*(json.dumps(it, default=gist_of, sort_keys=True) for it in histories))

    async def test_a_checkpoint_that_is_stored_late_lacks_what_a_reducer_adds_in_place(self):
        class InPlace(TypedDict):
            steps: Annotated[list, operator.iadd]

        class Late(FreshetSaver):
            async def aput(self, *args):
                await has_ended.wait()
                return await super().aput(*args)

        async def end(_):
            has_ended.set()

        has_ended = asyncio.Event()
        steps = chain(step("a"), step("b"), ("end", end), state=InPlace)
        graph = steps.compile(Late(self.client, self.prefix))
        await graph.ainvoke({"steps": []}, self.thread)
        before = {it.next: it.values async for it in graph.aget_state_history(self.thread)}
        self.assertEqual(before[("b",)], {"steps": ["a"]})

    async def test_a_blocking_graphs_late_checkpoints_lack_what_a_subgraph_adds_in_place(self):
        class InPlace(TypedDict):
            steps: Annotated[list, operator.iadd]

        class Late(FreshetSaver):
            def put(self, *args):
                has_ended.wait()
                return super().put(*args)

        has_ended = threading.Event()
        saver = Late(self.enterContext(Freshet(URL, token=mint)), self.prefix)
        steps = chain(step("a"), step("b"), ("end", lambda _: has_ended.set()), state=InPlace)
        graph = chain(("inner", steps.compile())).compile(saver)
        # LangGraph's threads must suffice for all the checkpoints that wait.
        graph.invoke({"steps": []}, self.thread | {"max_concurrency": 32})
        inner = [it for it in saver.list(self.thread) if it.config["configurable"]["checkpoint_ns"]]
        stored = [it.checkpoint["channel_values"].get("steps") for it in inner]
        self.assertEqual(stored, [["a", "b"], ["a", "b"], ["a"], [], None])
        self.assertEqual(saver._queued._by_id, {})

    async def test_a_thread_with_subgraphs_has_one_ttl(self):
        graph = chain(("inner", chain(step("a")).compile())).compile(await self.saver(ttl=3600))
        await graph.ainvoke({"steps": []}, self.thread)
        self.assertEqual([(await self.client.info(it)).ttl for it in await self.streams()], [3600])

    async def test_a_thread_expires_only_after_its_run_however_long_a_step_takes(self):
        slow = chain(("slow", lambda _: time.sleep(20) or {"steps": ["slow"]}))
        plain = FreshetSaver(self.enterContext(Freshet(URL, token=mint)), self.prefix, ttl=8)
        graphs = slow.compile(await self.saver(ttl=8)), slow.compile(plain)
        threads = new_thread(), new_thread()
        await asyncio.gather(
            graphs[0].ainvoke({"steps": []}, threads[0]),
            asyncio.to_thread(graphs[1].invoke, {"steps": []}, threads[1]),
        )
        for graph, thread in zip(graphs, threads):
            self.assertEqual((await graph.aget_state(thread)).values, {"steps": ["slow"]})
        while await self.streams():
            await asyncio.sleep(0.5)

    async def test_a_thread_expires_after_a_run_that_has_failed_as_it_began(self):
        plain = FreshetSaver(self.enterContext(Freshet(URL, token=mint)), self.prefix, ttl=8)
        graphs = [chain(step("a")).compile(it) for it in (await self.saver(ttl=8), plain)]
        # Their tracebacks keep the runs from being collected.
        errors = await asyncio.gather(
            graphs[0].ainvoke(None, new_thread()),
            asyncio.to_thread(graphs[1].invoke, None, new_thread()),
            return_exceptions=True,
        )
        self.assertEqual([type(it) for it in errors], [EmptyInputError] * 2)
        async with asyncio.timeout(120):
            while await self.streams():
                await asyncio.sleep(0.5)

    async def test_a_saver_keeps_nothing_of_a_run(self):
        class Document(dict):
            pass

        class Chat(TypedDict):
            document: dict

        saver, document = await self.saver(), Document()
        inner = chain(("read", lambda _: None), state=Chat).compile()
        graph = chain(("inner", inner), state=Chat).compile(saver)
        await graph.ainvoke({"document": document}, self.thread)
        kept = weakref.ref(document)
        del document
        # Connections and their timers may have been made within the run.
        await saver._client.aclose()
        await asyncio.sleep(0)
        gc.collect()
        self.assertIsNone(kept())

    async def test_a_plain_client_needs_no_thread_of_the_applications_loop(self):
        async def model(_):
            return {"steps": ["a"]}

        saver = FreshetSaver(self.enterContext(Freshet(URL, token=mint)), self.prefix)
        loop, has_ended = asyncio.get_running_loop(), threading.Event()
        loop.set_default_executor(ThreadPoolExecutor(1))
        busy = loop.run_in_executor(None, has_ended.wait, 60)
        try:
            await chain(("a", model)).compile(saver).ainvoke({"steps": []}, self.thread)
            self.assertFalse(busy.done())
        finally:
            has_ended.set()

    async def test_a_history_of_any_number_of_pages_can_be_read(self):
        class SmallPages(httpx.AsyncHTTPTransport):
            """Makes each page end after one record, as it does for a large state."""

            async def handle_async_request(self, request):
                if b'"read"' in request.content:
                    items = [
                        {"read": it["read"] | {"max_bytes": 1}}
                        for it in json.loads(request.content)
                    ]
                    headers = {k: v for k, v in request.headers.items() if k != "content-length"}
                    request = httpx.Request("POST", request.url, headers=headers, json=items)
                return await super().handle_async_request(request)

        graph = chain(*map(step, "abcdefghijklmnopqrst")).compile(await self.saver())
        await graph.ainvoke({"steps": []}, self.thread)
        reader = await self.saver(transport=SmallPages())
        self.assertEqual(len([it async for it in reader.alist(self.thread)]), 22)

    async def test_a_load_reads_little_however_many_subgraphs_have_run(self):
        calls = 150
        inner = chain(step("x")).compile()
        expert = chain(step("memory")).compile(checkpointer=True)
        steps = chain(("expert", expert)).add_node("inner", inner)
        steps.add_conditional_edges("expert", lambda _: [Send("inner", {"steps": []})] * calls)
        saver, network = await self.saver(), Reads()
        await steps.compile(saver).ainvoke({"steps": []}, self.thread)
        everything = [it async for it in saver.alist(self.thread)]
        latest = {it.config["configurable"]["checkpoint_ns"]: it for it in reversed(everything)}
        self.assertEqual(len(latest), calls + 2)

        reader = await self.saver(transport=network)
        for namespace in "", "expert", "inner:never", *[*latest][2::10]:
            network.sent.clear()
            names = self.thread["configurable"] | {"checkpoint_ns": namespace}
            found, expected = (
                await reader.aget_tuple({"configurable": names}),
                latest.get(namespace),
            )
            self.assertEqual(found and found.checkpoint, expected and expected.checkpoint)
            # The last records, the directory's segments, and the namespace's own.
            self.assertLessEqual(len(network.sent), 12 if namespace else 1)

    async def test_a_program_may_write_at_once_without_a_run(self):
        saver = await self.saver()
        config = await saver.aput(self.thread, empty_checkpoint(), {}, {})
        await asyncio.gather(*(saver.aput_writes(config, [("c", it)], it) for it in "abcde"))
        writes = (await saver.aget_tuple(self.thread)).pending_writes
        self.assertEqual(writes, [(it, "c", it) for it in "abcde"])


class From040(WithSavers):
    """The sample is what the saver of 0.4.0 stored for `graph_worker`'s graph. Never write it anew.

    Its second turn waits for an answer within a subgraph, and another subgraph has a memory of the first.
    """

    SAMPLE = json.loads((Path(__file__).parent / "data/thread-0.4.0.json").read_text())

    async def asyncSetUp(self):
        await super().asyncSetUp()
        self.thread = {"configurable": {"thread_id": self.SAMPLE["thread_id"]}}
        for name, records in self.SAMPLE["streams"].items():
            headers, values = zip(*((own, base64.b64decode(it)) for own, it in records))
            await self.client.append(
                self.prefix + name, values, headers=headers, create=True, **BYTES
            )
        self.reference = Calls(InMemorySaver())
        for method, *args in self.SAMPLE["calls"]:
            await getattr(self.reference, method)(self.thread, *args)

    async def test_a_thread_loads_whole_and_can_be_continued_and_deleted(self):
        saver = await self.saver()
        calls = [
            ["answer", "yes", "sync"],
            ["ask", "three", ["helper", "expert"], "sync"],
            ["go_back", 0.9, "replay", "sync"],
            ["update", "four", ["expert"]],
            ["go_on", "exit"],
            ["delete"],
        ]
        for call in [["history"], *calls]:
            for method, *args in call, ["state"], ["history"]:
                got, expected = [
                    await getattr(it, method)(self.thread, *args)
                    for it in (Calls(saver, is_async=True), self.reference)
                ]
                self.assertEqual(got, expected, call)
            listed = [it async for it in saver.alist(None)]
            self.assertEqual(len(listed), len([*self.reference.graph.checkpointer.list(None)]))
        self.assertEqual(await self.streams(), [])

    async def test_a_load_renews_the_streams_of_subgraphs_that_the_thread_still_needs(self):
        network = Reads()
        saver = await self.saver(ttl=3600, transport=network)

        async def renewed():
            network.sent.clear()
            await saver.aget_tuple(self.thread)
            return sorted(set(network.sent))

        root, expert, helper = await self.streams()
        self.assertEqual(await renewed(), [root, expert, helper])
        await Calls(saver, is_async=True).answer(self.thread, "yes", "sync")
        self.assertEqual(await renewed(), [root, expert])

    async def test_a_history_and_a_runs_writes_renew_the_streams_of_subgraphs_too(self):
        network, pause, streams = Reads(), Pause("a"), await self.streams()
        saver = await self.saver(ttl=3600, transport=network)
        await anext(
            saver.alist({"configurable": self.thread["configurable"] | {"checkpoint_ns": ""}})
        )
        self.assertEqual(sorted(set(network.sent)), streams)

        graph = chain(("a", pause)).compile(saver)
        with patch("freshet._timing.THREAD_RENEWAL_INTERVAL", 0):
            run = await pause.within(graph.ainvoke({"steps": []}, self.thread, durability="exit"))
            network.sent.clear()
            pause.may_end.set()
            await run
        self.assertIn(streams[1], network.sent)

    async def test_what_a_stale_worker_of_0_4_0_adds_to_a_subgraph_does_not_count(self):
        saver, (_, expert, _) = await self.saver(), await self.streams()
        await chain(step("a")).compile(saver).ainvoke({"steps": []}, self.thread)
        before = [it async for it in saver.alist(self.thread)]
        oldest = (await self.client.page(expert)).records[0]
        for stream in expert, f"{expert}2":
            headers = [{**oldest.headers, "checkpoint": "late"}]
            await self.client.append(stream, [oldest.value], headers=headers, create=True, **BYTES)
        self.assertEqual([it async for it in saver.alist(self.thread)], before)

    async def test_a_worker_of_0_4_0_stores_nothing_once_a_run_has_written(self):
        """Such a worker appends at the end that it has loaded, and needs each record's headers to load."""
        root = await self.client.info((await self.streams())[0])
        await Calls(await self.saver(), is_async=True).answer(self.thread, "yes", "sync")
        with self.assertRaises(FreshetError) as raised:
            await self.client.append(root.name, [b"late"], if_next=root.next, **BYTES)
        self.assertEqual(raised.exception.code, "not_next")
        self.assertEqual((await self.client.page(root.name, last=1)).records[0].headers, {})
