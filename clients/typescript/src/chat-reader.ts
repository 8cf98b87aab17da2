// Follows one answer as it is written, through the client's shared tail.

import type { UIMessage, UIMessageChunk } from "ai";

import { assemble } from "./chat-assembly.js";
import { groupTurns, type Turn } from "./chat-history.js";
import {
  type ChatRecord,
  continuedBy,
  isChatRecord,
  type TokenRecord,
  tokenStream,
  type TurnAddress,
  withoutBigInts,
} from "./chat-records.js";
import type { Freshet } from "./client.js";
import { hasCode, streamReplaced } from "./error.js";
import { missingChunks } from "./message-chunks.js";
import type { Position, StreamRecord } from "./records.js";
import {
  awakeNow,
  FIRST_RETRY_PAUSE_MS,
  LONGEST_RETRY_PAUSE_MS,
  PROMPT_READ_MS,
  sleep,
  startTimer,
  TOKENS_PATIENCE_MS,
  WRITER_SILENCE_MS,
} from "./timing.js";

export class AnswerReader {
  readonly #client: Freshet;
  readonly #stallMs: number;
  readonly #signal: AbortSignal;
  readonly #address: TurnAddress;
  /** Where the answer goes on, in its token stream or else in the chat. */
  #from: Position | undefined;
  readonly #given: UIMessageChunk[] = [];

  /** `offset` is the position after the turn's message, if the page has read that. */
  constructor(
    client: Freshet,
    address: TurnAddress,
    options: { offset?: string; stallMs: number; signal: AbortSignal },
  ) {
    this.#client = client;
    this.#address = address;
    this.#from = address.tokens ? undefined : (options.offset ?? address.turn + 1);
    this.#stallMs = options.stallMs;
    this.#signal = options.signal;
  }

  /** Yields the answer's chunks until it is in the chat. It throws an `AbortError` if it has been stopped. */
  async *chunks(): AsyncGenerator<UIMessageChunk> {
    let giveUpAt: number | undefined;
    for (let pauseMs = FIRST_RETRY_PAUSE_MS; ; pauseMs *= 2) {
      const end = yield* this.#follow();
      if (end === "done") return;
      if (end === "closed") {
        yield { type: "abort" };
        // Only this error keeps the SDK from sending the next request by itself, after a tool's result.
        throw new DOMException("The answer has been stopped.", "AbortError");
      }
      // The tokens may have expired while this page was frozen.
      const turn = this.#address.tokens ? await this.#readTurn() : undefined;
      if (turn?.isDone) return yield* this.#restOf(turn);
      // The token stream is created beside the turn's message, and so may be yet to come.
      giveUpAt ??= awakeNow() + Math.min(this.#stallMs, TOKENS_PATIENCE_MS);
      if (end === "silent" || this.#from !== undefined || awakeNow() >= giveUpAt) {
        throw new Error("The answer's writer has stopped.");
      }
      await sleep(Math.min(pauseMs, LONGEST_RETRY_PAUSE_MS), this.#signal);
    }
  }

  /** The answer as far as it has been yielded. */
  async shown<Message extends UIMessage>(
    continued: Message | undefined,
  ): Promise<Message | undefined> {
    // The SDK shows the start of a step only with the next chunk, so the answer's own start is repeated.
    return (await assemble(continued, [...this.#given, ...this.#given.slice(0, 1)])) ?? continued;
  }

  /** Yields the chunks that come, and returns why no more will. */
  async *#follow(): AsyncGenerator<UIMessageChunk, "done" | "closed" | "silent" | "missing"> {
    const { stream, turn, tokens } = this.#address;
    const source = tokens ? tokenStream(stream, tokens) : stream;
    // A silent tail may be this page's fault, or its network's. Only a read that reaches the stream's
    // end, and finds nothing more of the turn, shows that the writer is silent.
    // A writer stores a record every second, whatever its model does. After a slow read, as in a failover,
    // it may not have had its chance, so it counts as dead after two prompt reads in a row that find none.
    const silenceMs = tokens ? WRITER_SILENCE_MS : Infinity;
    let stallsAt = awakeNow() + this.#stallMs;
    let emptyReads = 0;
    for (let isLive = true; ; isLive = !isLive) {
      this.#signal.throwIfAborted();
      const attempt = new AbortController();
      const abort = () => attempt.abort();
      const watch = () =>
        startTimer(abort, isLive ? Math.min(stallsAt - awakeNow(), silenceMs) : Infinity);
      const begunAt = awakeNow();
      const options = { from: this.#from, signal: attempt.signal };
      let hasNews = false;
      let stopWatching = watch();
      this.#signal.addEventListener("abort", abort);
      try {
        const records = this.#client[isLive ? "follow" : "read"]<TokenRecord & { turn?: number }>(
          source,
          options,
        );
        for await (const { value, nextOffset } of records) {
          this.#from = nextOffset;
          if (!tokens && !(isChatRecord(value) && value.turn === turn)) continue;
          if (value.done) return "done";
          if (value.chunk) stallsAt = awakeNow() + this.#stallMs;
          emptyReads = 0;
          stopWatching();
          stopWatching = watch();
          if (!value.chunk) continue;
          hasNews = true;
          this.#given.push(withoutBigInts(value.chunk));
          // The SDK keeps a chunk of data as a part, and changes it.
          yield { ...value.chunk };
        }
        if (isLive) return "closed";
        const isEmpty = this.#from === options.from && awakeNow() - begunAt < PROMPT_READ_MS;
        emptyReads = isEmpty ? emptyReads + 1 : 0;
        if (emptyReads === 2 || (!hasNews && awakeNow() >= stallsAt)) return "silent";
      } catch (error) {
        if (tokens && hasCode(error, "not_found", "lost")) return "missing";
        if (!attempt.signal.aborted) throw error;
      } finally {
        stopWatching();
        this.#signal.removeEventListener("abort", abort);
      }
    }
  }

  async #readTurn(): Promise<Turn<UIMessage>> {
    const { stream, turn: number, tokens } = this.#address;
    const records: StreamRecord<ChatRecord>[] = [];
    const readFrom = async (from: number): Promise<void> => {
      try {
        for await (const record of this.#client.read<ChatRecord>(stream, {
          from,
          signal: this.#signal,
        })) {
          const value = withoutBigInts(record.value);
          records.push(record);
          if (isChatRecord(value) && "done" in value && value.turn === number) return;
        }
      } catch (error) {
        if (!hasCode(error, "lost")) throw error;
        await readFrom(error.next!);
      }
    };
    await readFrom(number);
    const [turn] = groupTurns<UIMessage>(records);
    if (!turn || turn.tokens !== tokens) throw streamReplaced();
    return turn;
  }

  /** Yields what the page lacks of an answer that is in the chat. */
  async *#restOf({ posted, chunks, answer }: Turn<UIMessage>): AsyncGenerator<UIMessageChunk> {
    if (!answer) return yield* chunks.slice(this.#given.length);
    const shown = await this.shown(continuedBy(posted));
    yield* missingChunks(shown?.id === answer.id ? shown.parts : [], this.#given, answer);
  }
}
