"""The README's five minutes, and docs/cli.md."""

import asyncio
import json
import os

from rig.command import BINARIES, freshet
from rig.wire import call


async def the_readmes_five_minutes_work(node):
    async def says(line, expected, given=b""):
        ran = await node.command(*line.split(), given=given)
        node.claim(line, [ran.code, expected in ran.text or ran.text], [0, True])

    await node.start()
    await says("create chats/42 --type json", "")
    tail = asyncio.create_task(node.command("tail", "chats/42"))
    await says("append chats/42", "", b'{"say": "hello"} {"say": "again"}\n')
    await node.expect("curl appends", [204], "POST", "chats/42", {"say": "from curl"})
    node.kill()
    await asyncio.sleep(20)
    await node.start()
    await says("append chats/42", "", b'{"say": "back"}')
    await says("read chats/42 --last 2 --json", '{"seq":2,"timestamp_ms":')
    await says("create chats/43 --fork-of chats/42", "")
    await says("ls --long chats/", "chats/43")
    await says("close chats/42", "")
    said = ["hello", "again", "from curl", "back"]
    for name, ran in (("the tail, through a kill", await tail), ("the fork", await node.command("read", "chats/43"))):
        node.claim(name, [ran.code, [json.loads(line)["say"] for line in ran.text.splitlines()]], [0, said])
    for target, sign in (("/", b"<html"), ("/metrics", b"freshet_requests_total{"), ("/stats", b'"events"')):
        node.claim(f"the admin port has {target}", sign in (await call(node.admin, "GET", target)).body)


async def the_command_line_prints_and_exits_as_described(node):
    async def run(line, code, output=None, given=b""):
        ran = await node.command(*line.split(), given=given)
        node.claim(line, [ran.code, output is None or ran.output == output or ran.output[:200].decode("latin1")], [code, True])

    await node.start()
    anything = os.urandom(50_000) + b"x" * (2**21 + 5) + b"\n\n\xff no newline"
    for step in (
        ("append raw --create --type binary", 0, None, anything),
        ("read raw", 0, anything),
        ("append text --create --type text", 0, None, anything),
        ("read text", 0, anything),
        ("append j --create --type json", 0, None, b"[1,\n2] 3\n4 5"),
        ("read j --from 1 --limit 2", 0, b"3\n4\n"),
        ("read j --since 15m --limit 1 ", 0),
        ("create j --type json", 0),
        ("create j --type text", 4),
        ("append j", 1, None, b"6 not json"),
        ("create f --fork-of j --before 2", 0),
        ("read f --last 1", 0, b"3\n"),
        ("trim j --before 1", 0),
        ("read j --from 0", 4),
        ("trim f --keep 1", 0),
        ("read f", 0, b"3\n"),
        ("rm j absent", 3),
        ("info j", 0),
        ("rm j absent --force", 0),
        ("info j", 4),
        ("ls", 0, b"f\nraw\ntext\n"),
        ("ls --after f --limit 1", 0, b"raw\n"),
        ("append n --create --type text --close", 0, None, b"".join(b"%d\n" % n for n in range(20))),
        ("tail n", 0, b"".join(b"%d\n" % n for n in range(10, 20))),
        ("append n", 4, None, b"more\n"),
        ("read absent", 3),
        ("read --no-such-flag", 2),
        ("cluster status", 0),
        ("cluster drain 99", 3),
        ("cluster drain 1", 4),
        ("completions bash", 0),
    ):
        await run(*step)
    script = f'"$0" read text --server http://127.0.0.1:{node.port} | head -c 1; exit ${{PIPESTATUS[0]}}'
    node.claim("it ends with 0 when its reader goes", (await freshet("-c", script, BINARIES / "freshet", program="bash")).code, 0)
    node.kill()
    await run("read text --patience 1s", 6)


DRILLS = [the_readmes_five_minutes_work, the_command_line_prints_and_exits_as_described]
