"""A WAL in three log buckets, one of which fails while nodes do, under the steady load, feeds, backups and erasures."""

from collections import Counter

from feeds import stage as feeds
from outages.safety import History
from rig.record import Recorder, grouped, middle, unless
from zones import backups, buckets, erasures

__all__ = ["observe", "History", "FORGERIES", "describe"]
SECONDS = 170


async def observe(out):
    async def faults():
        bucket_faults = buckets.BucketFaults(cluster, recorder)
        await bucket_faults.run(SECONDS)
        await bucket_faults.inflict(bucket_faults.rebuild_with_an_emptied_bucket)

    key, token_flags = await feeds.ask_for_tokens(out)
    recorder = Recorder(out / "run.jsonl")
    with buckets.ZonedCluster(out, 1400, [*buckets.FLAGS, *token_flags]) as cluster:
        await cluster.up()
        await feeds.run_workloads(cluster, recorder, key, (*feeds.FEED_WORKLOADS, backups.Backups, erasures.Erasures), faults)


def plain_appends(h):
    return [a for a in h.append if a["stream"].startswith("hot") and not a["producer"] and "item" not in a]


def sent_while_a_bucket_is_down(h):
    return [(outage, a) for outage in h.bucket_outage for a in plain_appends(h) if outage["t0"] < a["t0"] < outage["t1"] - 3]


def appends_go_on_while_a_log_bucket_is_down(h):
    return (unless(a["result"] == "stored" and a["t1"] < outage["t1"], a) for outage, a in sent_while_a_bucket_is_down(h))


def p4_a_zone_and_its_log_bucket_are_replaced_within_10_s(h):
    for outage in h.zone_outage:
        appends = [a for a in plain_appends(h) if a["node"] in outage["survivors"] and outage["t0"] < a["t0"] < outage["t1"]]
        for lane in grouped(appends, "stream", "node"):
            yield unless(any(a["result"] == "stored" and a["t1"] < outage["t0"] + 10 for a in lane), outage, lane[0])


def wait_for_the_zone(h):
    for append in h.append:
        if h.zone_outage[0]["t0"] < append["t0"] < h.zone_outage[0]["t1"]:
            append["t1"] += 10


FORGERIES = feeds.FEED_FORGERIES | backups.FORGERIES | erasures.FORGERIES | {
    appends_go_on_while_a_log_bucket_is_down: lambda h: middle([a for _, a in sent_while_a_bucket_is_down(h)]).update(result="refused"),
    p4_a_zone_and_its_log_bucket_are_replaced_within_10_s: wait_for_the_zone,
}


def describe(h):
    feeds.describe(h)
    print(f"backups ended with {dict(Counter((command['code'], command['said']) for command in h.backup_command))}")
    print(f"restores ended with {dict(Counter((command['code'], command['said']) for command in h.restore_command))}")
    print(f"the restored backups' windows were {[round(restored['until'] - restored['time'], 1) for restored in h.restored]} s")
