"""Tokens as anybody's backend would mint them, and as a forger would."""

import base64
import hmac
import json
import time
from tempfile import NamedTemporaryFile

from rig.command import freshet


def encode(part):
    return base64.urlsafe_b64encode(part if isinstance(part, bytes) else json.dumps(part).encode()).decode().rstrip("=")


class Key:
    def __init__(self, file, key_set):
        self.file, self.key_set = file, key_set

    async def make(self):
        self.id = (await freshet("key", "new", "--signing-key", self.file, "--auth-keys", self.key_set)).text
        return self

    async def retire(self):
        assert (await freshet("key", "retire", "--auth-keys", self.key_set, "--", self.id)).code == 0

    async def token(self, read=None, write=None, fork=None, admin=False, metrics=False):
        """From `freshet token`."""
        rights = [f"--{right}={scope}" for right, scope in (("read", read), ("write", write), ("fork", fork)) if scope]
        rights += ["--admin"] * admin + ["--metrics"] * metrics
        return (await freshet("token", "--signing-key", self.file, *rights)).text

    async def sign(self, rights, kid=None, **claims):
        """With OpenSSL. A claim of None is left out."""
        claims = {"exp": int(time.time()) + 3600, "freshet": rights} | claims
        signed = f"{encode({'alg': 'EdDSA', 'kid': kid or self.id})}.{encode({k: v for k, v in claims.items() if v is not None})}"
        with NamedTemporaryFile(buffering=0) as message:
            message.write(signed.encode())
            ran = await freshet("pkeyutl", "-sign", "-rawin", "-inkey", self.file, "-in", message.name, program="openssl")
        return f"{signed}.{encode(ran.output)}"

    async def invalid_tokens(self, stranger):
        """Each claims every right. `stranger` is a key that no node trusts."""
        everything, now = {"read": ["*"], "write": ["*"], "admin": True}, int(time.time())
        header, claims, _ = (await self.sign(everything)).split(".")
        symmetric = f"{encode({'alg': 'HS256', 'kid': self.id})}.{claims}"
        public = base64.urlsafe_b64decode(json.loads(self.key_set.read_text())["keys"][0]["x"] + "=")
        return {
            "none": None,
            "rubbish": "a.b.c",
            "unsigned": f"{header}.{claims}.",
            "alg none": f"{encode({'alg': 'none', 'kid': self.id})}.{claims}.",
            "signed with the public key": f"{symmetric}.{encode(hmac.digest(public, symmetric.encode(), 'sha256'))}",
            "a good token's signature": f"{header}.{claims}.{(await self.token(read='x')).split('.')[2]}",
            "a stranger's": await stranger.sign(everything),
            "a stranger's, with our key's id": await stranger.sign(everything, kid=self.id),
            "expired": await self.sign(everything, exp=now - 1),
            "no exp": await self.sign(everything, exp=None),
            "not yet valid": await self.sign(everything, nbf=now + 1800),
            "another audience's": await self.sign(everything, aud="other"),
            "other audiences'": await self.sign(everything, aud=["other", "freshet2"]),
            "too long": await self.sign(everything, padding="x" * 4096),
        }
