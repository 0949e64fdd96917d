// Sends attempts to a keeper in one request, and tells each what came of it.

import type { IncomingHttpHeaders } from 'node:http';

import type { Dispatcher } from 'undici';

import type { Attempt, Ending } from './attempt.js';
import { batchOf, readLine, seconds } from './batch.js';
import type { Connection } from './connections.js';
import { isAnswerTo, requestHeaders } from './digests.js';
import { decode } from './json.js';
import type { Keeper } from './keeper.js';
import type { Answer, Operation } from './operations.js';

/** A connection that is silent for this long, beyond the wait that was asked for, is given up. */
const GRACE_MS = 2000;
/** A keeper's `Retry-After`, which the lines of a batch do not repeat. */
const RETRY_AFTER_MS = 1000;
/** What a web server that is no keeper answers to the API's paths. */
const STRANGERS_STATUSES = [301, 302, 303, 307, 308, 404, 405, 501];
/** The codes of an unknown host, a port that does not speak TLS, and a certificate that is not trusted. */
const WRONG_URL = /^ENOTFOUND$|^ERR_SSL_|CERT|^UNABLE_TO_/;
const NEWLINE = 10;
const WITHDRAWN = new Error('the call has ended');
const UNBOUND = new Error('its answer (200) failed the digest check');

export interface Listener {
  /** The keeper has the whole request. */
  onReceipt(): void;
  /** `unsent` were not written, because another attempt was withdrawn while the request was connecting. */
  onEnd(unsent: Attempt[]): void;
}

export class Request implements Dispatcher.DispatchHandler {
  readonly #connection: Connection;
  readonly #operation: Operation;
  readonly #sent: Record<string, string>;
  readonly #waitMs: number = 0;
  /** When it stops reading an answer that trickles, if nobody waits for it. */
  readonly #givenUpAt: number;
  /** How many of its attempts have neither ended nor been withdrawn. */
  #wanted: number;
  #isWritten = false;
  #isOver = false;
  #status = 0;
  #headers: IncomingHttpHeaders = {};
  /** What has not been read yet: a whole answer, or the start of a line. */
  #pieces: Buffer[] = [];

  /** `plain` is the operation of the only attempt, unless they go as a batch. */
  constructor(private readonly keeper: Keeper, private readonly attempts: Attempt[], private readonly plain: Operation | undefined, private readonly listener?: Listener) {
    this.#wanted = attempts.length;
    for (const attempt of attempts) {
      attempt.request = this;
      this.#waitMs = Math.max(this.#waitMs, attempt.waitMs);
    }
    this.#givenUpAt = performance.now() + this.#waitMs + GRACE_MS;
    this.#operation = plain ?? batchOf(attempts, this.#waitMs);
    this.#sent = requestHeaders(this.#operation);
    this.#connection = keeper.connections.take();
  }

  send(): void {
    const [{ method, target, body, isImmediate, traceparent }, headers] = [this.#operation, this.#sent];
    headers.authorization = this.keeper.authorization;
    headers['content-type'] = this.plain ? 'application/json' : 'application/jsonl';
    // A compressed answer would no longer match its digests.
    headers['accept-encoding'] = 'identity';
    if (traceparent !== undefined) headers.traceparent = traceparent;
    if (!isImmediate) headers.prefer = `wait=${seconds(this.#waitMs)}`;
    const silenceMs = Math.ceil(this.#waitMs) + GRACE_MS;
    this.#connection.client.dispatch({ method, path: this.keeper.prefix + target, headers, body, headersTimeout: silenceMs, bodyTimeout: silenceMs }, this);
  }

  /** A request that nobody waits for may finish, as ending it would cost its connection, but it keeps no process alive. */
  noteOver(): void {
    if (--this.#wanted === 0 && !this.#isOver) this.#connection.socket?.unref();
  }

  onRequestStart(controller: Dispatcher.DispatchController): void {
    this.#isWritten = this.#wanted === this.attempts.length;
    if (!this.#isWritten) controller.abort(WITHDRAWN);
  }

  onResponseStart(_: unknown, status: number, headers: IncomingHttpHeaders): void {
    [this.#status, this.#headers] = [status, headers];
    this.listener?.onReceipt();
  }

  onResponseData(controller: Dispatcher.DispatchController, piece: Buffer): void {
    this.#pieces.push(piece);
    this.keeper.heardAt = performance.now();
    if (this.#wanted === 0 && this.keeper.heardAt > this.#givenUpAt) controller.abort(WITHDRAWN);
    else if (this.#isStream() && piece.includes(NEWLINE) && !this.#readLines()) controller.abort(UNBOUND);
  }

  onResponseEnd(): void {
    this.#end(this.#isStream() ? { why: 'its answer to a batch was cut short', mayHaveRun: true } : this.#judge(Buffer.concat(this.#pieces)));
  }

  onResponseError(_: unknown, error: NodeJS.ErrnoException): void {
    const [{ message, code = '' }, mayHaveRun] = [error, this.#isWritten];
    if (error === WITHDRAWN && !mayHaveRun) this.#end();
    else this.#end({ why: message || code, mayHaveRun, isWrongUrl: !mayHaveRun && WRONG_URL.test(code) });
  }

  /** `ending` is that of the attempts which have had no line of their own. Without one, they are handed back. */
  #end(ending?: Ending): void {
    // undici reports an error after the end, if reading the answer has thrown.
    if (this.#isOver) return;
    this.#isOver = true;
    this.keeper.connections.release(this.#connection);
    const left = this.#wanted > 0 ? this.attempts.filter((it) => it.owner) : [];
    this.listener?.onEnd(ending ? [] : left);
    if (ending) for (const attempt of left) attempt.end(ending);
  }

  #isStream(): boolean {
    return !this.plain && this.#status === 200;
  }

  /** Says whether every line has passed its digest. */
  #readLines(): boolean {
    const [bytes, digest = ''] = [Buffer.concat(this.#pieces), this.#sent['twinrun-request-digest']];
    let start = 0;
    // Each line is decoded by itself, or a result that the caller keeps would keep all of them.
    for (let end; (end = bytes.indexOf(NEWLINE, start)) >= 0; start = end + 1) {
      const line = readLine(digest, bytes.toString('utf8', start, end));
      if (!line) return false;
      this.keeper.hasAnswered = true;
      this.attempts[line.index]?.end(endingOf(line.status, line.text));
    }
    this.#pieces = [bytes.subarray(start)];
    return true;
  }

  /** Any answer but a keeper's own may be a proxy's error page, after a write that ran. */
  #mayFollowWrite(body: Buffer): boolean {
    if (!this.#operation.isWrite) return false;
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
    const ending = endingOf(status, body.toString());
    // Only a refusal of the token holds for each call. A 404 must not pass for a missing entity.
    if (this.plain || 'why' in ending || status === 401 || status === 403) return ending;
    return { why: `it refused a batch: ${ending.answer.detail}`, mayHaveRun: false };
  }
}

function endingOf(status: number, text: string): Ending {
  const answer = decode(text) as Answer;
  answer.text = text;
  if (status !== 408 && status !== 429 && status !== 503) return { answer };
  return { why: answer.detail ?? '', mayHaveRun: status === 503, leastPauseMs: status === 408 ? 0 : RETRY_AFTER_MS };
}
