// Gives AG-UI's own client each text of server-sent events in the JSON list on stdin, and prints what a
// page would then know of each run. A pending call is given by its ID, or with `--arguments` by those.

import { json } from "node:stream/consumers";

import { HttpAgent } from "@ag-ui/client";

async function judge(text) {
  const fetch = async () => new Response(text, { headers: { "content-type": "text/event-stream" } });
  const agent = new HttpAgent({ url: "http://127.0.0.1/", threadId: "t", fetch });
  const succeeded = [];
  const onEvent = ({ event }) => {
    if (event.type === "SUBAGENT_FINISHED") succeeded.push(event.subagentRunId);
  };
  const error = await agent.runAgent({ runId: "r" }, { onEvent }).then(
    () => null,
    (it) => it.message,
  );
  const answered = agent.messages.map((it) => it.toolCallId);
  const calls = agent.messages.flatMap((it) => it.toolCalls ?? []);
  const pending = calls.filter((it) => !answered.includes(it.id));
  const gist = (it) => (process.argv.includes("--arguments") ? it.function.arguments : it.id);
  return { error, succeeded, pending: pending.map(gist) };
}

const texts = await json(process.stdin);
process.stdout.write(`\n${JSON.stringify(await Promise.all(texts.map(judge)))}`);
