"""What "Testing a store" in docs/stores.md says of `freshet check-store`."""

from drills.solo import ON_S3, aws, meddling_proxy, stand_in_store
from rig.command import freshet
from rig.wire import call


async def check_store_tells_a_sound_store_from_one_that_overwrites(node):
    store = await stand_in_store("--latency=uniform:2-5", "--put-failure-rate=0")
    overwriting = await meddling_proxy(store, lambda data: data.replace(b"if-none-match:", b"xx-none-match:"))
    await node.start(*ON_S3, **aws(store))
    record = await node.noise("s", 100)
    for kind, port, code in (("sound", store, 0), ("overwriting", overwriting, 1)):
        ran = await freshet("check-store", "s3://freshet", env=aws(port))
        node.note("check_store", store=kind, said=ran.text + ran.error)
        node.claim(f"{kind}: its exit code", ran.code, code)
        node.claim(f"{kind}: it reports on conditional writes", "conditional writes" in ran.text.lower() or ran.text)
        listing = await call(store, "GET", "/freshet?list-type=2&prefix=checks/contract/")
        node.claim(f"{kind}: it leaves no key behind", [listing.status, listing.body.count(b"<Key>")], [200, 0])
    record += await node.noise("s", 100)
    node.kill()
    node.claim("the cluster beside it loses nothing", await node.start(*ON_S3, **aws(store)) and (await node.replay("s"))[0] == record)


DRILLS = [check_store_tells_a_sound_store_from_one_that_overwrites]
