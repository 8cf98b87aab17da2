"""Nodes at 60 to 85% of their CPU, with 500,000 idle streams each, under every kind of client and single and double faults."""

import asyncio
from pathlib import Path

from churn import forgeries as churn
from churn import kinship, pipes
from churn.families import Families
from feeds import stage as feeds
from outages import forgeries as outages
from outages import safety, timeliness
from peaks import checks, extensions, webhooks
from peaks.background import Background
from peaks.checks import describe
from peaks.cluster import PinnedCluster
from peaks.faults import BusyFaults
from rig import load
from rig.clients import Client
from rig.cluster import NODES
from rig.record import Recorder
from rig.wire import call, path
from strains import libraries, scattered

__all__ = ["FORGERIES", "History", "describe", "observe"]
GATEWAY = "multiplexed"  # floods/patience.py knows the streams of a shared connection by this word.
USERS = libraries.USERS | {"stock": ["node", Path(__file__).with_name("stock.mjs")]}


class Seldom:
    """At a quarter of the churn's pace, which leaves the processors to the background load."""

    async def every(self, seconds, begin):
        await super().every(4 * seconds, begin)


class SeldomFamilies(Seldom, Families):
    pass


class SeldomPipes(Seldom, pipes.Pipes):
    pass


WORKLOADS = (*feeds.FEED_WORKLOADS, *extensions.WORKLOADS, webhooks.Webhooks, SeldomFamilies, SeldomPipes)


async def observe(out, flags=(), kind_of_cluster=PinnedCluster, kind_of_faults=BusyFaults):
    async def faults():
        gateway, users = await load.start(cluster, GATEWAY, "peaks.gateway"), libraries.Libraries(cluster, recorder, USERS)
        cluster.put_loads_last()
        writing = asyncio.create_task(names.run())
        await kind_of_faults(cluster, recorder, load.hot_streams(0) + load.hot_streams(GATEWAY), background).run()
        names.running = False
        gateway.stdin.close()
        await asyncio.gather(writing, users.conclude())
        assert not await asyncio.to_thread(gateway.wait), "the gateway's process failed"
        cluster.record_seals(recorder)

    key, token_flags = await feeds.ask_for_tokens(out)
    tenants = [await key.sign({"read": ["*"], "write": ["*"]}, sub=f"tenant{n}") for n in range(2)]
    recorder = Recorder(out / "run.jsonl")
    with kind_of_cluster(out, 3400, [*flags, *token_flags, "--allow-loopback-webhooks"]) as cluster:
        await cluster.up()
        background, names = Background(cluster, recorder, tenants), scattered.Scattered(Client(cluster.ports, recorder))
        usage = asyncio.create_task(cluster.record_usage(recorder))
        await asyncio.gather(background.create_idle_streams(), names.create(), call(cluster.ports[0], "PUT", path("quiet")))
        await feeds.run_workloads(cluster, recorder, key, WORKLOADS, faults)
        await names.conclude()
        usage.cancel()
        for says, word in (("no token is in a log", "eyJ"), ("no thread has panicked", "panicked")):
            recorder.claim(says, [word in log for log in cluster.logs()], [False] * len(NODES))


class History(safety.History):
    def __init__(self, record):
        # The churn's other workloads, which the families' checks also look at, do not run here.
        super().__init__(record | {"life": [], "shelving": []})


TIMES = (
    timeliness.p3_tails_get_a_record_within_2_s,
    timeliness.p4_a_healthy_node_always_answers,
    timeliness.a_dead_or_paused_node_is_replaced_within_seconds,
    timeliness.producers_and_tails_carry_on_when_another_node_dies_or_pauses,
    timeliness.plain_appends_in_flight_succeed_when_their_owner_dies,
    timeliness.appends_and_reads_go_on_without_the_database,
    timeliness.sse_ends_in_good_order_when_its_node_shuts_down,
)
FORGERIES = {
    **feeds.FEED_FORGERIES,
    **{check: forge for check, forge in churn.FORGERIES.items() if check.__module__ in (kinship.__name__, pipes.__name__)},
    **libraries.FORGERIES,
    **scattered.FORGERIES,
    **extensions.FORGERIES,
    **webhooks.FORGERIES,
    **checks.FORGERIES,
    **{check: outages.FORGERIES[check] for check in TIMES},
    timeliness.p4_appends_are_held_up_for_at_most_10_s: outages.refuse_for(11, "kill"),
}
