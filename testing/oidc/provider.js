// An OpenID Connect provider on a port of loopback, with new keys at each start: `node provider.js PORT RS256`.
// Its clients get JWT access tokens by the client credentials grant, for whichever resource they name.

import { generateKeyPairSync, randomUUID } from "node:crypto";
import Provider from "oidc-provider";

const [port, alg] = process.argv.slice(2);
const groups = { alice: ["red", "blue"], olga: ["operators"] };

function newKey(type, options, use) {
  return { ...generateKeyPairSync(type, options).privateKey.export({ format: "jwk" }), kid: randomUUID(), use };
}

const provider = new Provider(`http://127.0.0.1:${port}`, {
  jwks: {
    keys: [
      newKey("rsa", { modulusLength: 2048 }, "sig"),
      newKey("ec", { namedCurve: "P-256" }, "sig"),
      // Providers publish such keys too, and a node must pass over them.
      newKey("x25519", {}, "enc"),
    ],
  },
  clients: Object.keys(groups).map((name) => ({
    client_id: name,
    client_secret: "secret",
    grant_types: ["client_credentials"],
    redirect_uris: [],
    response_types: [],
  })),
  extraTokenClaims: (_, token) => ({ groups: groups[token.clientId], freshet: { admin: true } }),
  ttl: { ClientCredentials: 600 },
  features: {
    encryption: { enabled: true },
    clientCredentials: { enabled: true },
    devInteractions: { enabled: false },
    resourceIndicators: {
      getResourceServerInfo: (_, resource) => ({
        audience: resource,
        scope: "streams:write",
        accessTokenFormat: "jwt",
        jwt: { sign: { alg } },
      }),
    },
  },
});
provider.listen(Number(port), "127.0.0.1");
