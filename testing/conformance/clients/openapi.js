// The OpenAPI document is valid, and a running node does what it says.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Validator } from "@seriousme/openapi-schema-validator";
import Ajv from "ajv/dist/2020.js";
import { cluster } from "./cluster.js";

const base = cluster.nodes[0].url;
const served = await (await fetch(`${base}/openapi.json`)).json();
const validator = new Validator();
const verdict = await validator.validate(served);
const ajv = new Ajv({ strict: false, validateFormats: false });

function assertFits(schema, value) {
  assert(ajv.validate(schema, value), `${ajv.errorsText()} in ${JSON.stringify(value)}`);
}

/** Holds both the request and the response against the document. */
async function exchange(status, line, { json, ...headers } = {}) {
  const [method, target] = line.split(" ");
  const url = new URL(target, base);
  const path = url.pathname.replace(/(?<=^\/v1\/stream\/).*/, "{name}");
  const operation = validator.resolveRefs().paths[path][method.toLowerCase()];
  for (const name of [...url.searchParams.keys(), ...Object.keys(headers)]) {
    assert(operation.parameters.some((it) => it.name === name), `${line} takes ${name}`);
  }
  const taken = operation.requestBody?.content["application/json"];
  if (taken && (json || operation.requestBody.required)) assertFits(taken.schema, json);

  if (json) headers["Content-Type"] = "application/json";
  const response = await fetch(url, { method, headers, body: json && JSON.stringify(json) });
  const text = await response.text();
  assert.equal(response.status, status, `${line}: ${text}`);
  const said = operation.responses[status];
  for (const [name, value] of response.headers) {
    if (!/^(stream-|producer-|freshet-|etag|location)/.test(name)) continue;
    const [, header] = Object.entries(said.headers).find(([it]) => it.toLowerCase() === name) ?? [];
    assert(header, `${line} answers ${status} with ${name}`);
    assertFits(header.schema, header.schema.type === "string" ? value : JSON.parse(value));
  }
  const type = response.headers.get("content-type");
  if (!text || !type.includes("json")) return;
  const bodies = text.split("\n").filter(Boolean).map((body) => JSON.parse(body));
  bodies.forEach((body) => assertFits(said.content[type].schema, body));
  return bodies[0];
}

test("the document is valid OpenAPI", () => assert.deepEqual(verdict, { valid: true }));

test("each path takes the methods that the document has, and no other", async () => {
  for (const [path, operations] of Object.entries(served.paths)) {
    for (const method of ["GET", "HEAD", "POST", "PUT", "PATCH", "DELETE"]) {
      const { status } = await fetch(base + path.replace("{name}", "openapi/methods"), { method });
      const responses = operations[method.toLowerCase()]?.responses ?? { 405: true };
      assert(status in responses, `${method} ${path} answers ${status}`);
    }
  }
});

test("a stream's life goes as the document says", async () => {
  const stream = "/v1/stream/openapi/s";
  const offset = (seq) => `${`${seq}`.padStart(16, "0")}_${"0".repeat(16)}`;
  const settings = { "Stream-TTL": "600", "Freshet-Retention": "600", json: [0, 1] };
  const producer = { "Producer-Id": "p", "Producer-Epoch": "1", "Producer-Seq": "0", json: [2] };
  await exchange(404, `HEAD ${stream}`);
  await exchange(201, `PUT ${stream}`, settings);
  await exchange(200, `PUT ${stream}`, settings);
  await exchange(200, `POST ${stream}`, producer);
  await exchange(204, `POST ${stream}`, producer);
  await exchange(403, `POST ${stream}`, { ...producer, "Producer-Epoch": "0" });
  await exchange(412, `POST ${stream}`, { "Freshet-If-Next": offset(0), json: [3] });
  const fork = { "Stream-Forked-From": stream, "Stream-Fork-Offset": offset(1) };
  await exchange(201, `PUT ${stream}/fork`, { ...fork, "Stream-Fork-Sub-Offset": "1" });
  await exchange(204, `POST ${stream}`, { "Stream-Closed": "true", "Stream-Seq": "a", json: [3] });
  await exchange(409, `POST ${stream}`, { json: [4] });
  await exchange(204, `DELETE ${stream}?before=${offset(1)}`);
  await exchange(410, `GET ${stream}?offset=${offset(0)}`);
  await exchange(400, `GET ${stream}?offset=${offset(9)}`);
  await exchange(200, `GET ${stream}?last=1&live=long-poll&cursor=1`);
  await exchange(204, `GET ${stream}?offset=now&live=long-poll`);
  await exchange(200, `GET ${stream}?since=2001-01-01T00:00:00Z&live=sse`);
  const [record] = await exchange(200, `GET ${stream}?format=records`);
  assertFits(validator.resolveRefs().components.schemas.Record, record);
  await exchange(200, `HEAD ${stream}`);
  await exchange(200, "GET /v1/streams?prefix=openapi/&after=a&limit=1");
  await exchange(200, "GET /v1/streams?prefix=openapi/");
  await exchange(204, `DELETE ${stream}`);
  await exchange(410, `HEAD ${stream}`);
  await exchange(200, "GET /v1/forks?stream=openapi/s");
  await exchange(200, "GET /v1/forks?stream=openapi/s/fork");
  const plan = await exchange(200, "GET /v1/erase?prefix=openapi/s");
  await exchange(200, "POST /v1/erase?prefix=openapi/s");
  await exchange(200, "POST /v1/erase", { json: plan.streams });
  await exchange(404, "GET /v1/forks?stream=openapi/s");
});

test("the batch calls go as the document says", async () => {
  const [stream, bytes] = ["openapi/json", "openapi/bytes"];
  const producer = { id: "p", epoch: 0, seq: 0 };
  const results = await exchange(200, "POST /v1/batch", {
    json: [
      { create: { stream, records: [{ n: 0 }], ttl: 600, retention: 600 } },
      { append: { stream, records: [1], producer, if_next: 1 } },
      { append: { stream: bytes, base64: ["aGk="], create: true } },
      { read: { stream, last: 1 } },
      { read: { stream: bytes } },
      { trim: { stream, before: 1 } },
      { close: { stream } },
      { delete: { stream: bytes } },
      { inspect: { stream: bytes } },
    ],
  });
  assert.equal(results.findIndex((result) => result.error), 8);
  await exchange(200, "POST /v1/tail", { json: [{ stream, from: 1 }, { stream: bytes }] });
  await exchange(200, "GET /v1/map");
  const misspelt = { json: [{ create: { stream, retentions: 1 } }] };
  await assert.rejects(exchange(400, "POST /v1/batch", misspelt), /additional properties/);
});
