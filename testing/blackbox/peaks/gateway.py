"""The steady load of rig/load.py from a back end with one HTTP/2 connection to each node.

A busy node serves such a connection later than those that have one request each.
"""

import asyncio
import sys
from collections import defaultdict

from rig import load
from rig.clients import Client
from rig.multiplexed import Multiplexed
from rig.wire import Answer


class Gateway(Client):
    def __init__(self, ports, recorder):
        super().__init__(ports, recorder)
        self.connections, self.dialling = {}, defaultdict(asyncio.Lock)

    async def call(self, port, method, target, body=b"", headers=None, patience=30):
        async with self.dialling[port]:
            connection = self.connections.get(port)
            if not connection or connection.is_dismissed or connection.receiving.done():
                try:
                    connection = self.connections[port] = await Multiplexed().open(port)
                except OSError:
                    return Answer(sent=False)
        return await connection.call(method, target, body, (headers or {}) | {"Prefer": "wait=30"}, patience)


if __name__ == "__main__":
    asyncio.run(load.main(*sys.argv[1:], kind=Gateway))
