"""The checkpointer for LangGraph, against a real cluster."""

import asyncio
import json
import operator
import uuid
from typing import Annotated, TypedDict
from unittest import IsolatedAsyncioTestCase, TestCase

import rig
from langgraph.channels import DeltaChannel
from langgraph.checkpoint.conformance import checkpointer_test, validate
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt
from rig import URL, FaultyTransport, mint

from freshet import AsyncFreshet, Freshet
from freshet.langgraph import FreshetSaver, StaleWorkerError


class State(TypedDict):
    steps: Annotated[list, operator.add]


def chain(*nodes, state=State):
    """A graph of these named nodes, one after another."""
    graph = StateGraph(state)
    for (name, node), (earlier, _) in zip(nodes, [(START, None), *nodes]):
        graph.add_node(name, node).add_edge(earlier, name)
    return graph


def step(name):
    return name, lambda _: {"steps": [name]}


def new_thread():
    return {"configurable": {"thread_id": f"a/../é {uuid.uuid4()}"}}


class Plain(TestCase):
    def saver(self, **options):
        return FreshetSaver(self.enterContext(Freshet(URL, token=mint, **options)))

    def test_another_worker_resumes_a_subgraph_that_has_been_interrupted(self):
        inner = chain(step("b"), ("ask", lambda _: {"steps": [interrupt("?")]})).compile()
        graph, thread = chain(step("a"), ("inner", inner), step("c")), new_thread()
        self.assertIn("__interrupt__", graph.compile(self.saver()).invoke({"steps": []}, thread))
        resumed = graph.compile(self.saver())
        state = resumed.invoke(Command(resume="yes"), thread)
        self.assertEqual(state["steps"], ["a", "a", "b", "yes", "c"])
        history = [it.metadata["step"] for it in resumed.get_state_history(thread)]
        self.assertEqual(history, [3, 2, 1, 0, -1])

    def test_lost_requests_and_answers_store_each_step_once(self):
        network = FaultyTransport()
        graph, thread = chain(step("a"), step("b"), step("c")), new_thread()
        network.plan = [rig.no_fault, rig.lose_request, rig.lose_response, rig.refuse] * 3
        graph.compile(self.saver(transport=network)).invoke({"steps": []}, thread)
        history = [*graph.compile(self.saver()).get_state_history(thread)]
        self.assertEqual([len(it.values["steps"]) for it in history], [3, 2, 1, 0, 0])
        self.assertEqual(network.plan, [])

    def test_a_channel_of_deltas_is_rebuilt_from_its_ancestors(self):
        class Deltas(TypedDict):
            steps: Annotated[
                list, DeltaChannel(lambda old, news: old + [it for new in news for it in new])
            ]

        graph, thread = chain(step("a"), step("b"), state=Deltas), new_thread()
        for turn in range(4):
            state = graph.compile(self.saver()).invoke({"steps": [turn]}, thread)
        self.assertEqual(state["steps"], [it for turn in range(4) for it in (turn, "a", "b")])


class Async(IsolatedAsyncioTestCase):
    async def saver(self, **options):
        return FreshetSaver(await self.enterAsyncContext(AsyncFreshet(URL, token=mint, **options)))

    async def test_it_passes_the_conformance_suite_with_either_client(self):
        async def check(client):
            @checkpointer_test(name="Freshet")
            async def registered():
                yield FreshetSaver(client, f"{uuid.uuid4()}/")

            capabilities = ["put", "put_writes", "get_tuple", "list", "delete_thread"]
            reports = [validate(registered, capabilities={it}) for it in capabilities]
            for capability, report in zip(capabilities, await asyncio.gather(*reports)):
                result = report.results[capability]
                self.assertTrue(result.passed and result.tests_passed > 0, result.failures)

        plain = self.enterContext(Freshet(URL, token=mint))
        await asyncio.gather(
            check(plain), check(await self.enterAsyncContext(AsyncFreshet(URL, token=mint)))
        )

    async def test_a_stale_worker_stores_nothing_and_can_take_the_next_turn(self):
        looks = ["never", "once", "after each turn", "at its own checkpoint"]
        await asyncio.gather(
            *(self.check_stale_worker(it, is_new) for it in looks for is_new in [True, False])
        )

    async def check_stale_worker(self, looks, is_new):
        has_paused, may_go_on, thread = asyncio.Event(), asyncio.Event(), new_thread()

        async def pause(_):
            has_paused.set()
            await may_go_on.wait()
            return {"steps": ["stale"]}

        stale = chain(step("a"), ("b", pause), step("c")).compile(await self.saver())
        successor = chain(step("a"), step("b"), step("c")).compile(await self.saver())
        if not is_new:
            await successor.ainvoke({"steps": []}, thread)
        run = asyncio.create_task(stale.ainvoke({"steps": []}, thread, durability="sync"))
        await has_paused.wait()
        own = (await successor.aget_state(thread)).config
        await successor.ainvoke(None, thread)
        if looks != "never":
            await stale.aget_state(own if looks == "at its own checkpoint" else thread)
        if looks == "after each turn":
            await successor.ainvoke({"steps": []}, thread)
            await stale.aget_state(thread)
        may_go_on.set()
        with self.assertRaises(StaleWorkerError, msg=looks):
            await run
        steps = [*"abc"] * (1 + (not is_new) + (looks == "after each turn"))
        self.assertEqual((await successor.aget_state(thread)).values["steps"], steps)
        state = await stale.ainvoke({"steps": []}, thread)
        self.assertEqual(state["steps"], [*steps, "a", "stale", "c"])
        # Going back to the stale run's checkpoint is a new run.
        self.assertEqual((await stale.ainvoke(None, own))["steps"][-3:], ["a", "stale", "c"])

    async def test_an_update_does_not_replace_a_turn_that_it_has_not_seen(self):
        """The rival's turn comes between the update's load and its write."""
        rival = chain(step("a")).compile(await self.saver())

        class Overtaken(FreshetSaver):
            async def aput(self, *args):
                await rival.ainvoke({"steps": []}, thread)
                await self.aget_tuple(thread)
                return await super().aput(*args)

        client = await self.enterAsyncContext(AsyncFreshet(URL, token=mint))
        graph, thread = chain(step("a")).compile(Overtaken(client)), new_thread()
        # The first update finds no thread.
        for turns, (values, node) in enumerate(
            [({"steps": ["x"]}, "a")] * 2 + [(None, "__copy__")]
        ):
            with self.assertRaises(StaleWorkerError):
                await graph.aupdate_state(thread, values, node)
            self.assertEqual((await rival.aget_state(thread)).values["steps"], ["a"] * (turns + 1))

    async def test_a_step_waits_for_one_append(self):
        """Answers are given in rounds, each when the client has sent all that it can."""
        network, held = FaultyTransport(), []

        async def hold(forward):
            response = await forward()
            if any("append" in it for it in json.loads(network.requests[-1])):
                held.append(asyncio.Event())
                await held[-1].wait()
            return response

        network.plan = [hold] * 100
        graph = chain(*map(step, "abcd")).compile(await self.saver(transport=network))
        run = asyncio.create_task(graph.ainvoke({"steps": []}, new_thread(), durability="sync"))
        released, rounds = 0, 0
        while not run.done():
            await asyncio.sleep(0.05)
            if len(held) == sum(b'"append"' in it for it in network.requests) > released:
                await asyncio.sleep(0.5)
                while len(held) < sum(b'"append"' in it for it in network.requests):
                    await asyncio.sleep(0.05)
                released, rounds = len(held), rounds + 1
                for answer in held:
                    answer.set()
        self.assertEqual(run.result()["steps"], [*"abcd"])
        # The input and the start are steps too.
        self.assertLessEqual(rounds, 6)
