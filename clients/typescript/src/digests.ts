// The digests that cover a body, and that bind an answer to its request.

import { createHash } from 'node:crypto';

import type { Operation } from './operations.js';

const digest = (content: string | Uint8Array) => `sha-256=:${createHash('sha256').update(content).digest('base64')}:`;

export function requestHeaders({ method, target, key = '', body = '' }: Operation) {
  const content = digest(body);
  const request = digest([method, decodeURIComponent(target), key, content].join('\n'));
  return { 'content-digest': content, 'twinrun-request-digest': request };
}

/** Whether the response is intact, and answers the request that had these headers. */
export function isAnswerTo({ status, headers }: Response, body: Uint8Array, sent: ReturnType<typeof requestHeaders>): boolean {
  const content = digest(body);
  const answer = digest([sent['twinrun-request-digest'], status, content].join('\n'));
  return headers.get('content-digest') === content && headers.get('twinrun-answer-digest') === answer;
}
