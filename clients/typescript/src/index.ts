// A client for Freshet. It needs only `fetch`, so it runs in browsers and in Node.js.

export { Freshet, type ListedStream, type StreamInfo } from "./client.js";
export type { ClientOptions } from "./cluster.js";
export type { ProducerOptions } from "./dispatcher.js";
export { type ErrorCode, FreshetError } from "./error.js";
export type { Change, ChangeOptions, FeedOptions } from "./feed.js";
export type { AppendOptions, Producer } from "./producer.js";
export type { Position, RecordHeaders, StreamRecord, StreamSettings } from "./records.js";
export type { ReadOptions, Start, TailOptions, TailSource } from "./tail.js";
export type { BatchOptions, GroupOptions, GroupStatus, Work, WorkOptions } from "./worker.js";
