// Sends a request to one keeper after another, until one answers it or the time is up.

import { setTimeout as sleep } from 'node:timers/promises';

import { isAnswerTo, requestHeaders } from './digests.js';
import { Unavailable } from './errors.js';
import { decode } from './json.js';
import { error, type Operation, type Outcome, type Problem } from './operations.js';

/** How long a keeper may hold a request. A resend joins an invocation that is still running. */
const WAIT_MS = 3000;
/** A keeper that is this late with its answer is taken to be paused or cut off. */
const GRACE_MS = 2000;
const FIRST_BACKOFF_MS = 50;
const LONGEST_BACKOFF_MS = 2000;

interface Answered {
  status: number;
  answer: unknown;
}

/** An attempt that another keeper, or a later one, may do better at. */
interface Failed {
  why: string;
  mayHaveRun: boolean;
  leastPauseMs?: number;
}

export class Keepers {
  readonly #urls: string[];
  readonly #authorization: string;
  readonly #timeoutMs: number;
  readonly #fetch: typeof fetch;
  /** The keeper that all calls use until it fails. */
  #current: number;

  constructor(urls: readonly string[], token: string, timeoutMs: number, send: typeof fetch) {
    if (urls.length === 0 || !urls.every((url) => /^https?:\/\/./.test(url))) {
      throw new RangeError('give one or more keepers\' URLs, such as "https://keeper-0:7480"');
    }
    // `fetch` would quote a malformed token in its error.
    if (!/^[!-~]+$/.test(token.trim())) throw new RangeError('the token is empty, or has characters that no token has');
    this.#urls = urls.map((url) => url.replace(/\/+$/, ''));
    this.#authorization = `Bearer ${token.trim()}`;
    this.#timeoutMs = timeoutMs;
    this.#fetch = send;
    this.#current = Math.floor(Math.random() * urls.length);
  }

  /** Resolves to the body of a successful answer. A problem becomes its error. */
  async call<Answer>(operation: Operation): Promise<Answer> {
    const deadline = performance.now() + this.#timeoutMs;
    let mayHaveRun = false;
    let pending: Answer | undefined;
    let failure: string | undefined;
    for (let backoff = FIRST_BACKOFF_MS; ; backoff = Math.min(2 * backoff, LONGEST_BACKOFF_MS)) {
      const keeper = this.#current;
      const url = this.#urls[keeper] ?? '';
      const attempt = await this.#attempt(url, operation, Math.max(0, Math.min(WAIT_MS, deadline - performance.now())));
      let pause = Math.random() * backoff;
      if ('why' in attempt) {
        failure = `${url}: ${attempt.why}`;
        mayHaveRun ||= attempt.mayHaveRun;
        pause += attempt.leastPauseMs ?? 0;
        // Calls that fail together move on by one keeper in all, and not by one each.
        if (this.#current === keeper) this.#current = (keeper + 1) % this.#urls.length;
      } else if (attempt.status < 300) {
        if ((attempt.answer as Outcome<unknown>).sends !== 'pending') return attempt.answer as Answer;
        pending = attempt.answer as Answer;
      } else if (pending || (mayHaveRun && [401, 403].includes(attempt.status))) {
        // This says nothing of the earlier attempt, so `Refused` would be a false promise.
        failure = `${url}: ${(attempt.answer as Problem).detail}`;
        break;
      } else {
        throw error(attempt.answer as Problem);
      }
      if (performance.now() + pause >= deadline) break;
      await sleep(pause);
    }
    if (pending) return pending;
    throw new Unavailable(`the outcome is unknown; the last attempt was at ${failure}`);
  }

  async #attempt(url: string, operation: Operation, waitMs: number): Promise<Answered | Failed> {
    const { method, target, key, body, isImmediate } = operation;
    const digests = requestHeaders(operation);
    const headers = {
      ...digests,
      authorization: this.#authorization,
      // A compressed answer would no longer match its digests.
      'accept-encoding': 'identity',
      'content-type': 'application/json',
      ...(isImmediate ? {} : { prefer: `wait=${(waitMs / 1000).toFixed(3)}` }),
      // `fetch` writes each character of a header as one byte, and a key is UTF-8.
      ...(key === undefined ? {} : { 'idempotency-key': Buffer.from(key).toString('latin1') }),
    };
    const signal = AbortSignal.timeout(Math.ceil(waitMs) + GRACE_MS);
    let response: Response, content: Buffer;
    try {
      response = await this.#fetch(url + target, { method, headers, body, signal, redirect: 'manual' });
      content = Buffer.from(await response.arrayBuffer());
    } catch (thrown) {
      const { message, code } = ((thrown as Error).cause ?? thrown) as NodeJS.ErrnoException;
      return { why: message || String(code), mayHaveRun: code !== 'ECONNREFUSED' };
    }
    const { status } = response;
    if (!isAnswerTo(response, content, digests)) return { why: `its answer (${status}) failed the digest check`, mayHaveRun: true };
    const answer = decode(content.toString());
    if (status !== 429 && status !== 503) return { status, answer };
    const leastPauseMs = 1000 * Number(response.headers.get('retry-after'));
    return { why: (answer as Problem).detail, mayHaveRun: status === 503, leastPauseMs };
  }
}
