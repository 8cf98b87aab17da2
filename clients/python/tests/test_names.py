"""What stands in for a name's addresses when it cannot be looked up."""

import asyncio
import socket
import unittest
from unittest.mock import patch

from freshet import _names, _timing

FOUND = [(socket.AF_INET, socket.SOCK_STREAM, 6, "", ("127.0.0.1", 0))]
FAILED = socket.gaierror(socket.EAI_AGAIN, "Temporary failure in name resolution")
GONE = socket.gaierror(socket.EAI_NONAME, "Name or service not known")


async def address_of(host):
    try:
        return await _names.connect(host, lambda address: asyncio.sleep(0, address))
    except OSError:
        return None


class NamesTest(unittest.IsolatedAsyncioTestCase):
    @patch.multiple(_timing, ANSWER_FRESH_FOR=0, LAST_ANSWER_AFTER=60)
    async def test_the_last_answer_stands_in_for_a_failure_but_not_for_a_name_that_is_gone(self):
        with patch("socket.getaddrinfo", side_effect=[FOUND, FAILED, GONE, FAILED, FOUND]):
            addresses = [await address_of("cluster.test") for _ in range(5)]
        self.assertEqual(addresses, ["127.0.0.1", "127.0.0.1", None, None, "127.0.0.1"])
