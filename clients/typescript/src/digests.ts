// The digests that cover a body, and that bind an answer to its request.

import { hash, randomUUID } from 'node:crypto';
import type { IncomingHttpHeaders } from 'node:http';

import type { Operation } from './operations.js';

const digest = (content: string | Buffer) => `sha-256=:${hash('sha256', content, 'base64')}:`;

/** Without the nonce, the answer to an earlier read would pass for that to a later one. */
export function requestHeaders({ method, target, key = '', body = '' }: Operation, nonce: string = randomUUID()): Record<string, string> {
  const content = digest(body);
  const request = digest(`${method}\n${decodeURIComponent(target)}\n${key}\n${content}\n${nonce}`);
  const headers: Record<string, string> = { 'content-digest': content, 'twinrun-nonce': nonce, 'twinrun-request-digest': request };
  const [path = ''] = target.split('?', 1);
  // A proxy that decodes an escape may move the borders between the path's segments.
  if (path.includes('%')) headers['twinrun-path-digest'] = digest(path.split('/').slice(1).map(decodeURIComponent).join('\n'));
  return headers;
}

/** Whether a response is intact, and answers the request whose headers were `sent`. */
export function isAnswerTo(sent: Record<string, string>, status: number, headers: IncomingHttpHeaders, body: Buffer): boolean {
  const content = digest(body);
  const answer = digest(`${sent['twinrun-request-digest']}\n${status}\n${content}`);
  return headers['content-digest'] === content && headers['twinrun-answer-digest'] === answer;
}
