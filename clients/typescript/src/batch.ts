// The lines of a batch, and those of its answer.

import type { Attempt } from './attempt.js';
import { isLineOf } from './digests.js';
import type { Operation } from './operations.js';

/** What ends each line of an answer: `,"digest":"sha-256=:…:"}`. */
const DIGEST_LENGTH = 67;
const [LINE, ANSWER] = ['{"line":', ',"answer":'];

/** The request that carries these. `waitMs` is what its header asks for. */
export function batchOf(attempts: Attempt[], waitMs: number): Operation {
  let body = '';
  for (const attempt of attempts) {
    const { method, target, key, body: text, traceparent } = attempt.operation;
    // A target is percent-encoded, so it has nothing that JSON must escape.
    body += `{"method":"${method}","path":"${target}"`;
    if (key !== undefined) body += `,"key":${JSON.stringify(key)}`;
    if (traceparent !== undefined) body += `,"traceparent":${JSON.stringify(traceparent)}`;
    // Half of a surrogate pair would be escaped here, and a keeper would refuse the whole batch.
    if (text !== undefined) body += `,"body_text":${JSON.stringify(text.toWellFormed())}`;
    body += attempt.waitMs === waitMs ? '}\n' : `,"wait":${seconds(attempt.waitMs)}}\n`;
  }
  return { method: 'POST', target: '/v1/batch', body, isWrite: attempts.some((it) => it.operation.isWrite) };
}

export const seconds = (ms: number) => (ms / 1000).toFixed(3);

/** Gives the index of the call, its status and its body, unless the line fails its digest. */
export function readLine(requestDigest: string, line: string): { index: number; status: number; text: string } | undefined {
  const covered = line.slice(0, -DIGEST_LENGTH);
  if (!isLineOf(requestDigest, covered, line)) return undefined;
  // As in `{"line":17,"status":200,"answer":`.
  const at = covered.indexOf(ANSWER);
  return { index: Number(covered.slice(LINE.length, covered.indexOf(','))) - 1, status: Number(covered.slice(at - 3, at)), text: covered.slice(at + ANSWER.length) };
}
