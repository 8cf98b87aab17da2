// The cluster that scripts/conformance has started.

import { readFileSync } from "node:fs";

export const cluster = JSON.parse(readFileSync(process.env.FRESHET_STATE, "utf8"));

/** The path of a stream that `node` owns, or will when it has been created. */
export async function streamOf(node, prefix) {
  for (let number = 0; ; number++) {
    const owner = await fetch(`${node.admin_url}/owner/${prefix}/${number}`);
    if ((await owner.json()).url === node.url) return `/v1/stream/${prefix}/${number}`;
  }
}
