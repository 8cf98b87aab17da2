// What the TypeScript and Python clients both do, with calls that the Rust client lacks or has in another form.

import assert from "node:assert/strict";

import { until, values } from "../rig.js";

export const scriptingCases = {
  async "an append gives the offset that a read gives, even if it was joined with others"({ connect, direct, stream }) {
    const call = await connect();
    await direct.create(stream);
    const item = { kind: "append", stream, records: [1] };
    const offsets = [...(await call("offsets", { items: [item] })), ...(await call("offsets", { items: [item, item] }))];
    assert.deepEqual(offsets, (await direct.page(stream)).records.map((it) => it.nextOffset));
  },

  async "a tail resumes by its offset, which a restored cluster can refuse"({ connect, network, direct, stream }) {
    const call = await connect();
    await direct.append(stream, [1], { create: true, close: true });
    network.plan("/v1/tail", async (forward) => {
      const answer = await forward();
      return { ...answer, body: `${answer.body}`.replace('"closed":true', '"closed":false') };
    });
    assert.deepEqual(await call("tail", { streams: [stream] }), [1, "closed"]);
    assert.ok(network.calls("/v1/tail")[1].text.includes((await direct.info(stream)).nextOffset));
  },
};
