// Refuses options that would be dropped in silence, since plain JavaScript has no compiler to do so.

const LIFE = ["ttlSeconds", "expiresAt", "retentionSeconds", "keepLast"];
const SETTINGS = ["contentType", ...LIFE];
const PRODUCER = [...SETTINGS, "create", "lingerMs", "maxInFlight", "slowCallMs", "bufferBytes"];
const START = ["from", "last", "since"];
const RANGE = [...START, "before", "until", "limit", "backwards"];
const LIST = ["meta", "last", "depth", "since"];
const CHANGES = ["from", "records", "keys", "onMeta", "onDeletionsForgotten", "signal"];
const GROUP = [...CHANGES, "group", "worker", "leaseSeconds"];

const KNOWN_OPTIONS = {
  Freshet: ["url", "direct", "token", "patienceMs", "fetch"],
  create: [...SETTINGS, "meta"],
  fork: ["source", "before"],
  configure: [...LIFE, "meta"],
  producer: PRODUCER,
  claim: PRODUCER,
  append: [...SETTINGS, "create", "ifNext", "key", "trim", "close", "headers", "meta", "snapshot"],
  "a producer's append": ["headers"],
  list: LIST,
  latest: [...LIST, "limit"],
  watch: [...LIST, "limit", "signal"],
  close: [],
  delete: [],
  erase: [],
  trim: ["before"],
  read: [...RANGE, "signal"],
  page: [...RANGE, "maxBytes", "signal"],
  "a batch's read": [...RANGE, "maxBytes"],
  "this item": ["stream"],
  tail: [...START, "signal", "onEnd"],
  follow: [...START, "signal"],
  "a tail's stream": [...START, "stream"],
  feed: [...CHANGES, "live", "onPosition"],
  storeAnswer: ["producer", "stream", "message", "answer", "tokenTtlSeconds"],
  stopAnswer: ["client", "stream", "turns"],
  loadPage: ["size"],
  "a transport's follow": ["onError"],
  work: [...GROUP, "autoCommit"],
  groupStatus: ["group"],
  park: ["group", "reason"],
  workInBatches: [...GROUP, "maxRecords", "lingerMs"],
};

/** For a call that changes a stream, and would otherwise ignore a condition such as `ifNext`. */
export type NoOptions = Record<string, never>;

/** Throws for an unknown option, and for `NaN` or an invalid date, which JSON would turn into `null`. */
export function checkOptions(taker: keyof typeof KNOWN_OPTIONS, options: object): void {
  const known: string[] = KNOWN_OPTIONS[taker];
  for (const [name, value] of Object.entries(options)) {
    if (value !== undefined && !known.includes(name)) {
      throw new TypeError(`${taker} has no option ${name}; give ${known.join(", ") || "none"}`);
    }
    if (Number.isNaN(value instanceof Date ? value.getTime() : value)) {
      throw new TypeError(`the option ${name} is ${value}`);
    }
  }
}
