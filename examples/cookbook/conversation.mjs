// A conversation: show the newest messages, page back through older ones, and get new ones live.

import assert from "node:assert/strict";
import { Freshet } from "freshet-client";

const { FRESHET_SERVER = "http://127.0.0.1:4437", FRESHET_TOKEN: token } = process.env;
const client = new Freshet({ url: FRESHET_SERVER.split(","), token });
const chat = `cookbook/chats/${crypto.randomUUID()}`;
const texts = (page) => page.records.map(({ value }) => value.text);

// The first message creates the chat. This one is temporary: it expires after a day without use.
const producer = client.producer({ create: true, ttlSeconds: 24 * 3600 });
await producer.appendAll(chat, Array.from({ length: 50 }, (_, n) => ({ text: `message ${n}` })));

// A page costs what it returns, however long the chat is.
const newest = await client.page(chat, { backwards: true, limit: 20 });
const older = await client.page(chat, { backwards: true, limit: 20, before: newest.firstOffset });
assert.deepEqual([texts(older)[0], texts(newest)[0], older.more], ["message 10", "message 30", true]);

// Following from the newest page's end misses nothing, not even what came in between.
await producer.append(chat, { text: "one more" });
for await (const { value } of client.follow(chat, { from: newest.nextOffset })) {
  assert.equal(value.text, "one more");
  break;
}

// The user wants to keep the chat.
const kept = await client.configure(chat, { ttlSeconds: null });
assert.equal(kept.ttlSeconds, undefined);
console.log(`${chat} has ${kept.next} messages, and is kept`);
