// One keeper's connections, and what a client has learnt of it.

import type { SecureContext } from 'node:tls';

import { Connections } from './connections.js';

export class Keeper {
  readonly connections: Connections;
  /** The URL's own path, which a proxy takes off. */
  readonly prefix: string;
  /** When it last sent a part of any call's answer, by `performance.now()`. */
  heardAt = 0;
  /** Whether a keeper's answer has ever come from this URL. */
  hasAnswered = false;

  constructor(readonly url: string, readonly authorization: string, trust: SecureContext) {
    const parsed = URL.parse(url);
    if (!parsed || !/^https?:$/.test(parsed.protocol) || parsed.username || /[?#]/.test(url)) {
      throw new RangeError('a keeper\'s URL has no user or query, as in "https://keeper-0:7480"');
    }
    this.prefix = parsed.pathname.replace(/\/+$/, '');
    this.connections = new Connections(parsed.origin, trust);
  }
}
