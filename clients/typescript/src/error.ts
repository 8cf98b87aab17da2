// Why a call failed, once the client has stopped trying.

/** The codes of the batch calls, those for a whole request, and those of producers and feeds. */
export type ErrorCode =
  | "not_found"
  | "gone"
  | "exists"
  | "deleted_since"
  | "closed"
  | "wrong_content_type"
  | "not_next"
  | "key_reused"
  | "no_retention"
  | "meta_too_large"
  | "too_many_streams"
  | "not_finalised"
  | "stale_producer"
  | "epoch_starts_late"
  | "producer_gap"
  | "trimmed"
  | "lost"
  | "beyond_tail"
  | "time_stepped"
  | "damaged"
  | "store_full"
  | "overloaded"
  | "unavailable"
  | "unknown"
  | "invalid"
  | "unauthorized"
  | "forbidden"
  | "halted"
  | "deletions_forgotten"
  | "rolled_back";

/** An error as a node writes it in the result of a batch call. */
export interface ErrorFields {
  code: ErrorCode;
  message: string;
  first?: number;
  next?: number;
  epoch?: number;
  last_deletion?: string;
}

/** A failed call. After `unknown` a change may have been stored. After any other code it was not. */
export class FreshetError extends Error {
  override readonly name = "FreshetError";
  readonly code: ErrorCode;
  /** For `trimmed`, the oldest record that is kept. For `lost`, the first that is lost. */
  readonly first: number | undefined;
  /** For `closed`, `not_next` and `beyond_tail`, the stream's end. For `lost`, the first record after it. */
  readonly next: number | undefined;
  /** For `stale_producer`, the epoch of the claim that has taken over. */
  readonly epoch: number | undefined;
  /** For `deleted_since`, which the client deals with by itself. */
  readonly lastDeletion: string | undefined;
  /** The ID of the last attempt, if a node has answered that. The node's log and traces know it. */
  readonly requestId: string | undefined;

  constructor(
    { code, message, first, next, epoch, last_deletion }: ErrorFields,
    options?: ErrorOptions & { headers?: Pick<Headers, "get"> },
  ) {
    const requestId = options?.headers?.get("freshet-request-id");
    super(requestId ? `${message} (request ${requestId})` : message, options);
    const cause = options?.cause;
    this.requestId = requestId ?? (cause instanceof FreshetError ? cause.requestId : undefined);
    this.code = code;
    this.first = first;
    this.next = next;
    this.epoch = epoch;
    this.lastDeletion = last_deletion;
  }
}

/** A 413, which may be a proxy's. The same records may pass in smaller calls. */
export class TooLarge extends FreshetError {}

export function hasCode(error: unknown, ...codes: ErrorCode[]): error is FreshetError {
  return error instanceof FreshetError && codes.includes(error.code);
}

/** Whether the same call may well succeed later. */
export function isTransient(error: unknown): error is FreshetError {
  return hasCode(error, "overloaded", "unavailable", "unknown");
}

/**
 * The error to report for a change that an earlier attempt may have made. Only a success ends that
 * doubt: a refusal may be given before the stream is asked, or by a later stream of the same name.
 */
export function afterDoubt(error: FreshetError): FreshetError {
  if (error.code === "unknown") return error;
  const message = `the change may have been stored; its last retry failed: ${error.message}`;
  return new FreshetError({ code: "unknown", message }, { cause: error });
}

/** The error for a value that could not be encoded. */
export function asInvalid(cause: unknown): FreshetError {
  if (cause instanceof FreshetError) return cause;
  return new FreshetError({ code: "invalid", message: `${cause}` }, { cause });
}

/** The error for a success that did not come from a node, but from a proxy or another server. */
export function foreignAnswer(): FreshetError {
  return new FreshetError({
    code: "unknown",
    message: "the answer is not a node's; check the URL",
  });
}

export function streamReplaced(): FreshetError {
  const message = "the stream was deleted, and another has its name";
  return new FreshetError({ code: "not_found", message });
}

/** The error of a change that was meant for a stream which has been deleted since it was looked up. */
export function streamDeleted(): FreshetError {
  return new FreshetError({ code: "not_found", message: "the stream was deleted" });
}
