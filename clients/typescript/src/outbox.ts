// Gathers the attempts for one keeper into batches.
//
// A request keeps its connection until its slowest call has ended. No call ever waits for one of those
// connections. Instead the requests are spaced out as more are open, which bounds their number and
// makes each carry more calls. With no request open, a call leaves at once.

import type { Attempt } from './attempt.js';
import type { Keeper } from './keeper.js';
import { Request } from './request.js';

const GAP_PER_OPEN_REQUEST_MS = 1;
/** A keeper holds a request for 3 s at most, so this leaves under 400 open. */
const LONGEST_GAP_MS = 8;
const BATCH_SIZE = 64 << 10;
/** A keeper's limit. A body that is far over it would have its whole batch refused. */
const BODY_SIZE = 256 << 10;
/** What a call adds to a batch besides its target and its body, roughly. */
const LINE_SIZE = 100;
/** Calls stay here while a slow link still carries this much, so that their hedges cost it nothing. */
const UNRECEIVED_SIZE = 256 << 10;
/** A larger call goes as a batch even if it is alone, as a keeper confirms only a batch's receipt. */
const PLAIN_SIZE = 16 << 10;

/** In characters, which is near enough to bytes. */
const sizeOf = ({ operation: { target, body = '' } }: Attempt) => LINE_SIZE + target.length + body.length;

export class Outbox {
  #queue: Attempt[] = [];
  #queuedSize = 0;
  #unreceivedSize = 0;
  #openRequests = 0;
  #sentAt = -Infinity;
  #isFlushDue = false;
  #gap?: NodeJS.Timeout;

  constructor(private readonly keeper: Keeper) {}

  add(attempt: Attempt): void {
    const { operation } = attempt;
    if (operation.goesAlone || (operation.body?.length ?? 0) > BODY_SIZE) {
      attempt.depart(performance.now());
      return new Request(this.keeper, [attempt], operation).send();
    }
    this.#queue.push(attempt);
    this.#queuedSize += sizeOf(attempt);
    if (!this.#gap) this.#flushSoon();
  }

  /** The callbacks that are ready now may add their calls first. */
  #flushSoon(): void {
    if (this.#isFlushDue || this.#queue.length === 0) return;
    this.#isFlushDue = true;
    setImmediate(() => this.#flush());
  }

  #flush(): void {
    clearTimeout(this.#gap);
    [this.#isFlushDue, this.#gap] = [false, undefined];
    while (this.#queue.length > 0 && this.#unreceivedSize < UNRECEIVED_SIZE) {
      const now = performance.now();
      const leftMs = this.#sentAt + Math.min(this.#openRequests * GAP_PER_OPEN_REQUEST_MS, LONGEST_GAP_MS) - now;
      if (leftMs > 0 && this.#queuedSize < BATCH_SIZE) {
        this.#gap = setTimeout(() => this.#flush(), Math.ceil(leftMs));
        return;
      }
      this.#sendBatch(now);
    }
  }

  /**
   * Oldest first, and newest first while the oldest is late (adaptive LIFO).
   * Under lasting overload, each call would otherwise leave just in time to miss its deadline.
   */
  #takeBatch(now: number): { attempts: Attempt[]; size: number } {
    const oldest = this.#queue.findIndex((it) => it.owner);
    for (const ended of this.#queue.splice(0, oldest)) this.#queuedSize -= sizeOf(ended);
    const isLate = this.#queue[0]?.owner?.isLate(now);
    const attempts: Attempt[] = [];
    let [size, taken] = [0, 0];
    for (let attempt; size < BATCH_SIZE && (attempt = this.#queue.at(isLate ? -1 - taken : taken)); taken++) {
      this.#queuedSize -= sizeOf(attempt);
      if (!attempt.owner) continue;
      attempt.depart(now);
      attempts.push(attempt);
      size += sizeOf(attempt);
    }
    this.#queue.splice(isLate ? -taken : 0, taken);
    return { attempts, size };
  }

  #sendBatch(now: number): void {
    const { attempts, size } = this.#takeBatch(now);
    if (attempts.length === 0) return;
    const plain = attempts.length === 1 && size <= PLAIN_SIZE ? attempts[0]?.operation : undefined;
    let unreceived = plain ? 0 : size;
    const onReceipt = () => {
      this.#unreceivedSize -= unreceived;
      unreceived = 0;
      if (!this.#gap) this.#flushSoon();
    };
    const onEnd = (unsent: Attempt[]) => {
      this.#openRequests -= 1;
      for (const attempt of unsent) this.add(attempt);
      onReceipt();
      this.#flushSoon();
    };
    this.#openRequests += 1;
    this.#unreceivedSize += unreceived;
    this.#sentAt = now;
    new Request(this.keeper, attempts, plain, { onReceipt, onEnd }).send();
  }
}
