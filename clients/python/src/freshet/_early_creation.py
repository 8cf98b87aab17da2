"""Creates the stream of an `append_all` whose first value is slow to come.

The look-up of a free name goes out of date once the cluster forgets whose deletions came after it, as
a purge must. It stays good for as long as a stream has the name.
"""

import asyncio
import json
from collections.abc import Callable

from . import _timing
from ._batch import Item, send_batch
from ._cluster import Cluster
from ._error import FreshetError
from ._records import StreamSettings, encode_settings

# How often the creation is repeated within a TTL, which it renews.
_RENEWALS_PER_TTL = 3


async def create_early(
    cluster: Cluster,
    stream: str,
    settings: StreamSettings,
    last_deletion: str,
    is_waiting: Callable[[], bool],
) -> None:
    """A refusal is left for the first record to meet."""
    create = {"stream": stream, **encode_settings(settings), "last_deletion": last_deletion}
    await asyncio.sleep(_timing.EARLY_CREATION_DELAY)
    while is_waiting():
        item = Item(stream, "idempotent", json.dumps({"create": create}))
        await send_batch(cluster, [item], cluster.router.owner_of(stream))
        last = item.last
        may_be_empty = last.is_transient if isinstance(last, FreshetError) else last["next"] == 0
        if not may_be_empty or not (ttl := settings.get("ttl")):
            return
        await asyncio.sleep(ttl / _RENEWALS_PER_TTL)
