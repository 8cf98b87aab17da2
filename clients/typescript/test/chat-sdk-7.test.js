// What version 7 of the AI SDK does differently. The other tests use version 6.

import assert from "node:assert/strict";
import { register } from "node:module";
import { test } from "node:test";

import { startCluster, until } from "../../../testing/clients/rig.js";

const hook = `export const resolve = (name, context, next) => next(name === "ai" ? "ai-7" : name, context);`;
register(`data:text/javascript,${encodeURIComponent(hook)}`);
const { validateUIMessages } = await import("ai");
const { App, call, callsIn, decide, gist, words } = await import("./chat-rig.js");
const { searchDevices } = await import("./chat-devices.js");
const { searchFollowers } = await import("./chat-followers.js");
const { testPages } = await import("./chat-pages.js");

searchDevices(7);
searchFollowers(7);
testPages(7);

test(
  "a page that resumes an answer shows its user's decisions",
  { timeout: 120_000 },
  async (t) => {
    const app = new App(await startCluster(t));
    let mayFinish = false;
    app.tools.pay.execute = () => app.payments.push("paid") && until(() => mayFinish);
    app.script.push([call("pay", "denied"), call("pay", "approved")], words("done"));
    const chat = await app.open();
    await chat.sendMessage({ text: "Q" });
    await decide(chat, "denied", false, "too dear");
    await decide(chat, "approved", true);
    const sent = chat.sendMessage();
    await until(() => app.payments.length > 0);

    const reloaded = await app.open();
    const resumed = reloaded.resumeStream();
    await until(() => reloaded.status === "streaming");
    await until(() => callsIn(reloaded.messages)[1]?.state === "approval-responded");
    mayFinish = true;
    await Promise.all([sent, resumed]);
    await validateUIMessages({ messages: reloaded.messages });
    const decisions = (messages) =>
      callsIn(messages).map(({ approval }) => [approval.approved, approval.reason]);
    for (const messages of [chat.messages, reloaded.messages, await app.history()]) {
      assert.deepEqual(gist(messages), [
        "Q",
        "[denied output-denied][approved output-available]done",
      ]);
      assert.deepEqual(decisions(messages), [
        [false, "too dear"],
        [true, undefined],
      ]);
    }
  },
);
