// The digests that cover a body, and that bind an answer to its request.

import { hash, randomUUID } from 'node:crypto';
import type { IncomingHttpHeaders } from 'node:http';

import type { Operation } from './operations.js';

const digest = (content: string | Buffer) => `sha-256=:${hash('sha256', content, 'base64')}:`;
const digestOfParts = (escaped: string[]) => digest(escaped.map(decodeURIComponent).join('\n'));

/** Without the nonce, the answer to an earlier read would pass for that to a later one. */
export function requestHeaders({ method, target, key: padded, body = '' }: Operation, nonce: string = randomUUID()): Record<string, string> {
  const [, before = '', key = '', after = ''] = /^( *)(.*?)( *)$/s.exec(padded ?? '') ?? [];
  const content = digest(body);
  const request = digest(`${method}\n${decodeURIComponent(target)}\n${key}\n${content}\n${nonce}`);
  const headers: Record<string, string> = { 'content-digest': content, 'twinrun-nonce': nonce, 'twinrun-request-digest': request };
  // Each character of a header is written as one byte, and a key is UTF-8.
  if (padded !== undefined) headers['idempotency-key'] = Buffer.from(key).toString('latin1');
  // A header cannot carry the spaces round its value, so they are counted.
  if (before || after) headers['twinrun-key-padding'] = `${before.length} ${after.length}`;
  const [path = '', query = ''] = target.split('?', 2);
  // A proxy that decodes an escape may move the borders between the parts, or make a space of a +.
  if (path.includes('%')) headers['twinrun-path-digest'] = digestOfParts(path.split('/').slice(1));
  if (query.includes('%')) headers['twinrun-query-digest'] = digestOfParts(query.split(/[&=]/));
  return headers;
}

/** Whether a response is intact, and answers the request whose headers were `sent`. */
export function isAnswerTo(sent: Record<string, string>, status: number, headers: IncomingHttpHeaders, body: Buffer): boolean {
  const content = digest(body);
  const answer = digest(`${sent['twinrun-request-digest']}\n${status}\n${content}`);
  return headers['content-digest'] === content && headers['twinrun-answer-digest'] === answer;
}

/** Whether a line is intact, and answers this batch. `covered` is all before its digest. */
export function isLineOf(requestDigest: string, covered: string, line: string): boolean {
  return line.endsWith(hash('sha256', `${requestDigest}\n${covered}`, 'base64'), line.length - ':"}'.length);
}
