// Sends one request to one keeper, and says what came of it.

import type { IncomingHttpHeaders } from 'node:http';

import type { Dispatcher } from 'undici';

import type { Connection, Waiter } from './connections.js';
import { isAnswerTo, requestHeaders } from './digests.js';
import { decode } from './json.js';
import type { Keeper } from './keepers.js';
import type { Answer, Operation } from './operations.js';

/** A connection that is silent for this long, beyond the wait that was asked for, is given up. */
export const GRACE_MS = 2000;
/** What a web server that is no keeper answers to the API's paths. */
const STRANGERS_STATUSES = [301, 302, 303, 307, 308, 404, 405, 501];
/** The codes of an unknown host, a port that does not speak TLS, and a certificate that is not trusted. */
const WRONG_URL = /^ENOTFOUND$|^ERR_SSL_|CERT|^UNABLE_TO_/;
const WITHDRAWN = new Error('the call has ended');

/** An attempt that another keeper, or a later one, may do better at. */
export interface Failure {
  why: string;
  mayHaveRun: boolean;
  leastPauseMs?: number;
  /** The URL leads to no keeper that the client trusts, which no resend will change. */
  isWrongUrl?: boolean;
}

export type Ending = { answer: Answer } | Failure;

/** It queues for a connection, and its owner calls `send` from `onAdmission`. */
export class Attempt implements Dispatcher.DispatchHandler, Waiter {
  isWithdrawn = false;
  #connection?: Connection;
  #sent: Record<string, string> = {};
  #isWritten = false;
  #isReleased = false;
  #operation?: Operation;
  /** When a withdrawn attempt stops reading an answer that trickles. */
  #givenUpAt = Infinity;
  #status = 0;
  #headers: IncomingHttpHeaders = {};
  readonly #pieces: Buffer[] = [];

  constructor(readonly keeper: Keeper, readonly kind: string, readonly staleAt: number, private readonly onAdmission: () => void, private readonly onEnd: (ending: Ending) => void) {}

  get isQueued(): boolean {
    return this.#connection === undefined;
  }

  admit(connection: Connection): void {
    this.#connection = connection;
    this.onAdmission();
  }

  /** The keeper may hold the request for `waitMs`. */
  send(operation: Operation, authorization: string, waitMs: number): void {
    const { method, target, key, keyPadding, body, isImmediate } = operation;
    const headers = (this.#sent = requestHeaders(operation));
    this.#operation = operation;
    headers.authorization = authorization;
    headers['content-type'] = 'application/json';
    // A compressed answer would no longer match its digests.
    headers['accept-encoding'] = 'identity';
    if (!isImmediate) headers.prefer = `wait=${(waitMs / 1000).toFixed(3)}`;
    // Each character of a header is written as one byte, and a key is UTF-8.
    if (key !== undefined) headers['idempotency-key'] = Buffer.from(key).toString('latin1');
    if (keyPadding !== undefined) headers['twinrun-key-padding'] = keyPadding;
    const silenceMs = Math.ceil(waitMs) + GRACE_MS;
    this.#givenUpAt = performance.now() + silenceMs;
    this.#connection?.client.dispatch({ method, path: this.keeper.prefix + target, headers, body, headersTimeout: silenceMs, bodyTimeout: silenceMs }, this);
  }

  /**
   * `onEnd` is not called after this, and a request that is not written yet never is. One that is
   * under way may finish, as ending it would cost its connection, but it keeps no process alive.
   */
  withdraw(): void {
    this.isWithdrawn = true;
    this.#connection?.socket?.unref();
  }

  onRequestStart(controller: Dispatcher.DispatchController): void {
    this.#isWritten = true;
    if (this.isWithdrawn) controller.abort(WITHDRAWN);
  }

  onResponseStart(_: unknown, status: number, headers: IncomingHttpHeaders): void {
    [this.#status, this.#headers] = [status, headers];
  }

  onResponseData(controller: Dispatcher.DispatchController, piece: Buffer): void {
    this.#pieces.push(piece);
    this.keeper.heardAt = performance.now();
    if (this.isWithdrawn && this.keeper.heardAt > this.#givenUpAt) controller.abort(WITHDRAWN);
  }

  onResponseEnd(): void {
    this.#release();
    if (!this.isWithdrawn) this.onEnd(this.#judge(Buffer.concat(this.#pieces)));
  }

  onResponseError(_: unknown, { message, code = '' }: NodeJS.ErrnoException): void {
    this.#release();
    const mayHaveRun = this.#isWritten;
    if (!this.isWithdrawn) this.onEnd({ why: message || code, mayHaveRun, isWrongUrl: !mayHaveRun && WRONG_URL.test(code) });
  }

  /** undici reports an error after the end, if reading the answer has thrown. */
  #release(): void {
    if (this.#connection && !this.#isReleased) this.keeper.connections.release(this.#connection, this.kind);
    this.#isReleased = true;
  }

  /** Any answer but a keeper's own may be a proxy's error page, after a write that ran. */
  #mayFollowWrite(body: Buffer): boolean {
    if (!this.#operation?.isWrite) return false;
    const asGot = requestHeaders({ ...this.#operation, target: this.keeper.prefix + this.#operation.target }, this.#sent['twinrun-nonce']);
    return !isAnswerTo(asGot, this.#status, this.#headers, body);
  }

  #judge(body: Buffer): Ending {
    const status = this.#status;
    if (!isAnswerTo(this.#sent, status, this.#headers, body)) {
      // A keeper binds its 404 to the path that it got, which is another one if the URL has a path.
      const isStranger = !this.#headers['twinrun-answer-digest'] || this.keeper.prefix !== '';
      return isStranger && STRANGERS_STATUSES.includes(status)
        ? { why: `its answer (${status}) is not from Twinrun's API`, mayHaveRun: this.#mayFollowWrite(body), isWrongUrl: !this.keeper.hasAnswered }
        : { why: `its answer (${status}) failed the digest check`, mayHaveRun: true };
    }
    this.keeper.hasAnswered = true;
    const text = body.toString();
    const answer = decode(text) as Answer;
    answer.text = text;
    if (![408, 429, 503].includes(status)) return { answer };
    return { why: answer.detail ?? '', mayHaveRun: status === 503, leastPauseMs: 1000 * (Number(this.#headers['retry-after']) || 0) };
  }
}
