// Decides where a request goes, when it is sent again, and when to give up.

import { addAbortListener, setMaxListeners } from 'node:events';

import { Attempt, type Ending, type Failure, type Owner } from './attempt.js';
import { Misconfigured, Unavailable } from './errors.js';
import type { Keeper } from './keeper.js';
import type { Keepers } from './keepers.js';
import type { Answer, Operation } from './operations.js';

/** How long a keeper may hold a request. A resend joins an invocation that is still running. */
const WAIT_MS = 3000;
/** A keeper that has sent nothing to any call for this long may be paused, so another is asked too. */
const SILENCE_MS = 200;
/** One that answers other calls gets longer, as hedging would add to the load of a busy cluster. */
const LATEST_HEDGE_MS = 2000;
const FIRST_BACKOFF_MS = 50;
const LONGEST_BACKOFF_MS = 2000;
/** `setTimeout` fires at once if it is given more. */
const LONGEST_TIMER_MS = 2 ** 31 - 1;

/** The problems that hold for a key whatever other attempts do. Any other speaks for one attempt. */
const FINAL_CODES = ['bounced', 'cancelled', 'declined', 'diverged', 'entity_deleted', 'handler_failed', 'key_expired', 'key_reused', 'reply_erased'];

/** One operation's attempts, of which several may be open at once. The first answer counts. */
export class Call implements Owner {
  readonly #deadline: number;
  readonly #silenceMs: number;
  readonly #latestHedgeMs: number;
  readonly #first: Keeper;
  #next: Keeper;
  #open: Attempt[] = [];
  #timer?: NodeJS.Timeout;
  #backoffMs = FIRST_BACKOFF_MS;
  /** How many attempts may have started the operation. */
  #mayHaveRun = 0;
  #failures?: Map<Keeper, Failure>;
  #answer?: Answer;
  #onEnd?: () => void;

  constructor(private readonly operation: Operation, private readonly keepers: Keepers, private readonly timeoutMs: number) {
    if (!(timeoutMs > 0)) throw new RangeError(`a timeout is a positive number of milliseconds, and not ${timeoutMs}`);
    this.#deadline = performance.now() + timeoutMs;
    this.#silenceMs = Math.min(SILENCE_MS, timeoutMs / 4);
    this.#latestHedgeMs = Math.min(LATEST_HEDGE_MS, timeoutMs / 2);
    this.#first = this.#next = keepers.current;
  }

  /** Resolves to the body of the answer, which may be a problem. */
  async run(signal?: AbortSignal): Promise<Answer> {
    signal?.throwIfAborted();
    // Many calls may share a signal, which Node.js would report as a leak.
    if (signal) setMaxListeners(0, signal);
    const listener = signal && addAbortListener(signal, () => this.#end());
    await new Promise<void>((resolve) => {
      this.#onEnd = resolve;
      this.#send();
    });
    listener?.[Symbol.dispose]();
    if (this.#answer) return this.#answer;
    signal?.throwIfAborted();
    const causes = [...(this.#failures ?? [])].map(([{ url }, { why }]) => `${url}: ${why}`).join('; ') || 'its time was up before it could be sent';
    if (this.#hasOnlyWrongUrls() && this.#mayHaveRun === 0) throw new Misconfigured(`no URL leads to a keeper that is trusted: ${causes}`);
    throw new Unavailable(`${this.#mayHaveRun > 0 ? 'the outcome is unknown' : 'this call started nothing'}: ${causes}`);
  }

  isLate(now: number): boolean {
    return this.#deadline - now < this.timeoutMs / 2;
  }

  noteDeparture(attempt: Attempt, now: number): number {
    // The keeper's wait ends before the deadline, so that it can still say what it knows. A poll
    // leaves time for polls of other keepers.
    const { isPoll } = this.operation;
    const waitMs = Math.min(WAIT_MS, Math.max(this.#deadline - now, 0) * (isPoll ? 0.3 : 0.9));
    attempt.since = isPoll ? now + waitMs : now;
    if (this.#open.length > 1) {
      // Of the attempts that wait in outboxes together, only the first to leave is sent.
      for (const other of this.#open.filter((it) => it.isQueued)) {
        other.withdraw();
        this.#mayHaveRun -= 1;
      }
      this.#open = this.#open.filter((it) => !it.isQueued);
      this.#wake(attempt.since + this.#silenceMs, now, () => this.#hedge(attempt));
    }
    return waitMs;
  }

  noteEnding(attempt: Attempt, ending: Ending): void {
    this.#open = this.#open.length > 1 ? this.#open.filter((other) => other !== attempt) : [];
    if ('why' in ending) this.#noteFailure(attempt.keeper, ending);
    else if (this.operation.isWrite && ending.answer.code && !FINAL_CODES.includes(ending.answer.code)) this.#noteRefusal(attempt.keeper, ending.answer);
    else this.#noteAnswer(attempt.keeper, ending.answer);
  }

  #send(): void {
    const [now, keeper] = [performance.now(), this.#freeKeeper()];
    if (!keeper || now >= this.#deadline) return this.#awaitDeadline();
    const attempt = new Attempt(this, this.operation, keeper, now);
    this.#mayHaveRun += 1;
    this.#next = this.keepers.after(keeper);
    this.#open = this.#open.length > 0 ? [...this.#open, attempt] : [attempt];
    this.#wake(now + this.#silenceMs, now, () => this.#hedge(attempt));
    this.keepers.outboxes.get(keeper)?.add(attempt);
  }

  #freeKeeper(): Keeper | undefined {
    let keeper = this.#next;
    for (let left = this.keepers.all.length; left > 0; left--, keeper = this.keepers.after(keeper)) {
      if (!this.#open.some((attempt) => attempt.keeper === keeper)) return keeper;
    }
    // A lone URL may be a load balancer, which gives a second connection to another keeper.
    return this.#open.length === 1 ? keeper : undefined;
  }

  /** Asks another keeper too, once this attempt has waited long enough. */
  #hedge(attempt: Attempt): void {
    const [now, { since, keeper, isQueued }] = [performance.now(), attempt];
    // Time in the client's own outbox is no reason to pass a keeper that answers other calls.
    const at = Math.min(Math.max(since, keeper.heardAt) + this.#silenceMs, isQueued ? Infinity : since + this.#latestHedgeMs);
    if (at <= now) this.#send();
    else this.#wake(at, now, () => this.#hedge(attempt));
  }

  #noteAnswer(keeper: Keeper, answer: Answer): void {
    this.keepers.move(this.#first, keeper);
    // Once the invocation is known to have committed, no other problem can be its outcome.
    if (!this.#answer || answer.code === undefined || answer.code === 'bounced') this.#answer = answer;
    if (answer.sends !== 'pending') return this.#end();
    this.#next = keeper;
    this.#sendLater(0);
  }

  #noteFailure(keeper: Keeper, failure: Failure): void {
    this.#record(keeper, failure);
    this.keepers.move(keeper, this.keepers.after(keeper));
    if (this.#hasOnlyWrongUrls() && this.#open.length === 0) this.#end();
    // A 503 may be the trouble of this keeper alone, so the others are asked at once.
    else if (failure.mayHaveRun && this.keepers.all.some((other) => !this.#failures?.has(other))) this.#sendLater(0);
    else this.#sendLater(failure.leastPauseMs ?? 0);
  }

  /** A refusal says nothing of other attempts, so `Refused` could be a false promise. */
  #noteRefusal(keeper: Keeper, problem: Answer): void {
    this.#record(keeper, { why: problem.detail ?? '', mayHaveRun: false });
    if (!this.#answer && this.#mayHaveRun === 0) this.#answer = problem;
    else if (this.#open.length > 0) return this.#awaitDeadline();
    this.#end();
  }

  #record(keeper: Keeper, failure: Failure): void {
    (this.#failures ??= new Map()).set(keeper, failure);
    if (!failure.mayHaveRun) this.#mayHaveRun -= 1;
  }

  #hasOnlyWrongUrls(): boolean {
    return this.keepers.all.every((keeper) => this.#failures?.get(keeper)?.isWrongUrl);
  }

  #sendLater(leastPauseMs: number): void {
    const now = performance.now();
    const [earliest, latest] = [now + leastPauseMs, this.#deadline - this.#silenceMs];
    const pauseMs = Math.random() * this.#backoffMs;
    this.#backoffMs = Math.min(2 * this.#backoffMs, LONGEST_BACKOFF_MS);
    if (earliest < latest) this.#wake(Math.min(earliest + pauseMs, latest), now, () => this.#send());
    else if (this.#open.length > 0) this.#awaitDeadline();
    else this.#end();
  }

  #awaitDeadline(): void {
    this.#wake(this.#deadline, performance.now(), () => this.#end());
  }

  /** The call has one timer, which never goes past the deadline. */
  #wake(at: number, now: number, action: () => void): void {
    clearTimeout(this.#timer);
    const delayMs = Math.min(Math.max(Math.ceil(Math.min(at, this.#deadline) - now), 1), LONGEST_TIMER_MS);
    this.#timer = setTimeout(at < this.#deadline ? action : () => this.#end(), delayMs);
  }

  #end(): void {
    clearTimeout(this.#timer);
    for (let attempt; (attempt = this.#open.shift()); ) {
      attempt.withdraw();
      const why = attempt.isQueued ? 'it was still waiting for its turn to be sent' : 'no answer in time';
      this.#record(attempt.keeper, { why, ...this.#failures?.get(attempt.keeper), mayHaveRun: !attempt.isQueued });
    }
    this.#onEnd?.();
  }
}
