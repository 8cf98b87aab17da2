// The Durable Streams conformance suite, unmodified, against the server at FRESHET_URL.

import { runConformanceTests } from "@durable-streams/server-conformance-tests";
import { Agent, setGlobalDispatcher } from "undici";

const baseUrl = process.env.FRESHET_URL;
if (!baseUrl) throw new Error("Set FRESHET_URL, or run scripts/conformance.");

// Without keep-alive, the balancer sends each request to another node than the one before.
setGlobalDispatcher(new Agent({ pipelining: 0 }));

runConformanceTests({ baseUrl, subscriptions: true });
