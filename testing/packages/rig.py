"""A release's files, and nodes that run from them in a folder outside the checkout."""

import os
import socket
import ssl
import subprocess
import tempfile
import time
import tomllib
import unittest
import urllib.request
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
RELEASE = Path(os.environ["RELEASE_DIR"])
VERSION = tomllib.loads((ROOT / "Cargo.toml").read_text())["workspace"]["package"]["version"]
PATIENCE_S = 180
# What a package needs, it has to bring along.
CLEAN_ENV = {k: v for k, v in os.environ.items() if not k.startswith(("FRESHET_", "PYTHONPATH"))}
GIT = ["git", "-c", "user.name=a", "-c", "user.email=a@b.invalid", "-c", "commit.gpgsign=false"]

needs_git = unittest.skipUnless((ROOT / ".git").exists(), "this is no git checkout")


def run(*command, env=None, **options):
    """Returns what the command prints. Its failure is an error with what it has complained of."""
    options = {"input": "", "capture_output": True, "text": True} | options
    # Unlike Python's own timeout, this ends the command's children too.
    limited = ["timeout", "--verbose", str(PATIENCE_S), *command]
    done = subprocess.run(limited, env=CLEAN_ENV | (env or {}), check=False, **options)
    if done.returncode != 0:
        raise ChildProcessError(f"{command[0]}: {done.stdout}{done.stderr}")
    return done.stdout


def released(pattern):
    (file,) = RELEASE.glob(pattern)
    return file


def wait_for(what, condition):
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(what)
        time.sleep(0.05)


def answers(url):
    """Probes as the kubelet does, which checks no certificate."""
    tls = urllib.request.HTTPSHandler(context=ssl._create_unverified_context())
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({}), tls).open(url, timeout=5):
            return True
    except OSError:
        return False


class PackageTest(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def unpack_archive(self):
        run("tar", "-xf", released("*-linux.tar.gz"), "--strip-components=1", cwd=self.folder)
        return self.folder / "freshet"

    def reserve_port(self):
        """A port that a node can listen on, and that the kernel gives to nobody else meanwhile."""
        holder = self.enterContext(socket.socket())
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("", 0))
        return str(holder.getsockname()[1])

    def addresses(self):
        """The variables that move a node and the command line off the default ports."""
        clients, admin, peers = (f"127.0.0.1:{self.reserve_port()}" for _ in range(3))
        return {
            "FRESHET_LISTEN": clients,
            "FRESHET_ADMIN_LISTEN": admin,
            "FRESHET_PEER_LISTEN": peers,
            "FRESHET_SERVER": f"http://{clients}",
            "FRESHET_ADMIN": f"http://{admin}",
        }

    def spawn(self, command, env, **options):
        env = CLEAN_ENV | {"FRESHET_LOG": "error", "FRESHET_THREADS": "2"} | env
        process = self.enterContext(subprocess.Popen(command, env=env, text=True, **options))
        self.addCleanup(process.kill)
        return process

    def start_node(self, command, env, cwd=None, probe=None):
        node = self.spawn(command, env, cwd=cwd or self.folder)
        probe = probe or f"{env['FRESHET_ADMIN']}/ready"
        wait_for("a node's start", lambda: node.poll() is not None or answers(probe))
        self.assertIsNone(node.poll())
        return node

    def stop_node(self, node):
        node.terminate()
        self.assertEqual(node.wait(PATIENCE_S), 0)

    def append_and_tail(self, freshet, env):
        run(freshet, "create", "chats/1", env=env)
        command = ["timeout", str(PATIENCE_S), freshet, "tail", "chats/1", "--limit=2"]
        tail = self.spawn(command, env, stdout=subprocess.PIPE)
        for record in ["1\n", "2\n"]:
            run(freshet, "append", "chats/1", input=record, env=env)
            self.assertEqual(tail.stdout.readline(), record)

    def assert_replays(self, freshet, env):
        self.assertEqual(run(freshet, "read", "chats/1", env=env), "1\n2\n")
