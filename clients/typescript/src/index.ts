// A client for Freshet. It needs only `fetch`, so it runs in browsers and in Node.js.

export type { Claim } from "./claim.js";
export { type BatchItem, type BatchResult, Freshet } from "./client.js";
export type { ClientOptions } from "./cluster.js";
export type { ProducerOptions } from "./dispatcher.js";
export type { Erased } from "./erasure.js";
export { type ErrorCode, FreshetError } from "./error.js";
export type { Change, ChangedMeta, ChangeOptions, FeedOptions } from "./feed.js";
export type { ListedStream, Meta, StreamInfo } from "./info.js";
export type { AppendResult, AtomicAppendOptions, MetaChange } from "./operations.js";
export type { AppendOptions, Producer } from "./producer.js";
export type { PageRange, ReadRange, RecordPage } from "./read.js";
export type {
  Position,
  RecordHeaders,
  SettingsChange,
  StreamRecord,
  StreamSettings,
} from "./records.js";
export type { ReadOptions, Start, TailOptions, TailSource } from "./tail.js";
export type { LatestOptions, ListOptions, ViewedStream, WatchOptions } from "./view.js";
export type {
  BatchOptions,
  GroupOptions,
  GroupStatus,
  ParkOptions,
  Work,
  WorkOptions,
} from "./worker.js";
