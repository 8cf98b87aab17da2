"""Random histories of a thread, served by three processes, and compared with LangGraph's own saver.

`FRESHET_TEST_SEED` repeats one history, or gives a range of them, such as `100-199`.
"""

import asyncio
import multiprocessing
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from unittest import TestCase

import graph_worker
from graph_worker import Calls, outcome_of, with_hold
from langgraph.checkpoint.memory import InMemorySaver
from rig import URL, mint

from freshet import Freshet, FreshetError

FIRST, _, LAST = os.environ.get("FRESHET_TEST_SEED", "0-11").partition("-")
SEEDS = range(int(FIRST), int(LAST or FIRST) + 1)
CALLS = 12
# Each worker's client, and how many seconds its clock is ahead.
WORKERS = [("plain", 0), ("asyncio", 3600), ("plain under asyncio", -3600)]
DURABILITIES = ["sync", "async", "exit"]

PROCESSES = multiprocessing.get_context("forkserver")
PROCESSES.set_forkserver_preload(["graph_worker"])


class Process:
    def __init__(self, token, kind, skew):
        self._args = URL, token, kind, skew
        self.start()

    def start(self):
        self._pipe, theirs = PROCESSES.Pipe()
        self._process = PROCESSES.Process(target=graph_worker.serve, args=(theirs, *self._args))
        self._process.start()
        theirs.close()

    def kill(self):
        self._process.kill()
        self._process.join()
        self._pipe.close()

    def call(self, method, *args):
        self._pipe.send((method, args))
        return self._pipe.recv()


class Reference(InMemorySaver):
    """It is deaf while it stands for a worker that has died."""

    is_deaf = False
    # Two threads that store a checkpoint's first writes at once can each make its table of writes.
    _writing = threading.Lock()

    def put(self, config, *args):
        return config if self.is_deaf else super().put(config, *args)

    def put_writes(self, config, writes, task_id, task_path=""):
        if not self.is_deaf:
            with self._writing:
                super().put_writes(config, writes, task_id, task_path)


class History:
    def __init__(self, test, client, workers, seed):
        self.test, self.client, self.workers = test, client, workers
        self.random = random.Random(seed)
        # LangGraph treats an ID that is no `str` in another way.
        thread_id = seed if seed % 2 else f"thread-{seed}"
        self.thread = {"configurable": {"thread_id": thread_id}}
        self.stream = f"langgraph/@{thread_id}/@"
        self.saver = Reference()
        self.reference = Calls(self.saver)
        self.story = [f"seed {seed}"]

    def run(self):
        moves = [self.ask] * 4 + [self.answer, self.go_back, self.cut, self.cut_and_go_on] * 3
        moves += [self.update, self.delete, self.expire]
        self.ask()
        for _ in range(CALLS):
            self.random.choice(moves)()
            self.both(self.random.choice(["state", "history"]))
        self.both("history")

    def check(self, got, expected):
        self.test.assertEqual(got, expected, "\n".join(self.story))

    def at(self, worker, method, *args):
        self.story.append(f"worker {self.workers.index(worker)}: {method} {args}")
        return worker.call(method, *args)

    def expected(self, method, *args):
        # On a crowded machine, LangGraph's own saver would now and then store a join too late.
        args = ["sync" if it == "async" else it for it in args]
        return asyncio.run(outcome_of(getattr(self.reference, method)(*args)))

    def both(self, method, *args):
        got = self.at(self.random.choice(self.workers), method, self.thread, *args)
        self.check(got, self.expected(method, self.thread, *args))

    def text(self):
        return f"text {len(self.story)}"

    def durability(self):
        return self.random.choice(DURABILITIES)

    def plan(self):
        odds = {"helper": 0.7, "expert": 0.7, "fan": 0.3}
        odds |= dict.fromkeys(["ask helper", "ask expert", "ask left", "ask last"], 0.15)
        return [it for it, chance in odds.items() if self.random.random() < chance]

    def ask(self):
        # After an update, other nodes may run beside the last. Its failure would cut them off at random.
        failure = ["fail last"] if self.random.random() < 0.15 else []
        self.both("ask", self.text(), self.plan() + failure, self.durability())

    def answer(self):
        self.both("answer", self.text(), self.durability())

    def update(self):
        self.both("update", self.text(), self.plan())

    def go_back(self):
        how = self.random.choice(["replay", "replay", "edit", "copy"])
        self.both("go_back", self.random.random(), how, self.durability())

    def delete(self):
        self.both("delete")

    def expire(self):
        """Shortens the TTL, so that no pause of a crowded machine can end a thread that is in use."""
        self.story.append("the thread expires")
        try:
            self.check(self.client.info(self.stream).ttl, 3600)
            self.client.configure(self.stream, ttl=1)
            while self.client.info(self.stream):
                time.sleep(0.1)
        except FreshetError as error:
            self.check(error.code, "not_found")
        self.check([*self.client.list(self.stream.removesuffix("@"))], [])
        self.expected("delete", self.thread)

    def hold(self, nodes, durability):
        """Begins a turn, and holds it at one of the nodes."""
        worker, node = self.random.choice(self.workers), self.random.choice(nodes)
        question = self.text(), ["helper", "expert"], durability
        self.check(self.at(worker, "begin", self.thread, node, *question), "held")
        return worker, node, question

    def end_held_run(self, worker, how, successor):
        if how == "kill":
            self.story.append("it is killed")
            worker.kill()
            worker.start()
        elif how == "stop":
            self.at(worker, "stop")
        successor()
        if how == "overtake":
            self.check(self.at(worker, "release"), "StaleWorkerError")

    def cut(self):
        """A turn ends at a node that runs alone, and the thread is then put to another use."""
        how = self.random.choice(["kill", "stop", "overtake"])
        durability = "sync" if how == "stop" else self.random.choice(["sync", "exit"])
        worker, node, question = self.hold(["first", "expert", "last"], durability)

        def die(name):
            if name == node:
                self.saver.is_deaf = True
                raise InterruptedError

        self.check(self.expected("ask", with_hold(self.thread, die), *question), "InterruptedError")
        self.saver.is_deaf = False
        self.end_held_run(worker, how, self.random.choice([self.ask, self.update, self.delete]))

    def cut_and_go_on(self):
        """A turn ends while it is ahead of its checkpoints. Its successor must end it as it would have."""
        how = self.random.choice(["kill", "stop", "overtake"])
        worker, _, question = self.hold(["first", "left", "helper"], "async")
        while question[0] not in self.at(worker, "state", self.thread)[0][0].get("log", []):
            self.story.pop()

        def go_on():
            got = self.at(self.random.choice(self.workers), "go_on", self.thread, "async")
            self.check(got, self.expected("ask", self.thread, *question))

        self.end_held_run(worker, how, go_on)


class Histories(TestCase):
    maxDiff = None

    def test_the_saver_agrees_with_langgraphs_own(self):
        token = mint(read=["langgraph/"], write=["langgraph/"])
        client = self.enterContext(Freshet(URL, token=mint))

        def check(seed):
            workers = [Process(token, *it) for it in WORKERS]
            try:
                History(self, client, workers, seed).run()
            finally:
                for worker in workers:
                    with suppress(OSError):
                        worker.kill()

        with ThreadPoolExecutor(6) as pool:
            for seed, checking in [(it, pool.submit(check, it)) for it in SEEDS]:
                with self.subTest(seed=seed):
                    checking.result()
