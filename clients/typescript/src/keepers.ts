// A client's connections, and what it has learnt of each keeper.

import { readFileSync } from 'node:fs';
import { createSecureContext, type SecureContext } from 'node:tls';

import { Connections } from './connections.js';
import { Lobby } from './lobby.js';

export class Keeper {
  readonly connections: Connections;
  /** The URL's own path, which a proxy takes off. */
  readonly prefix: string;
  /** When it last sent anything to any call, by `performance.now()`. */
  heardAt = 0;
  /** Whether a keeper's answer has ever come from this URL. */
  hasAnswered = false;

  constructor(readonly url: string, trust: SecureContext) {
    const parsed = URL.parse(url);
    if (!parsed || !/^https?:$/.test(parsed.protocol) || parsed.username || /[?#]/.test(url)) {
      throw new RangeError('a keeper\'s URL has no user or query, as in "https://keeper-0:7480"');
    }
    this.prefix = parsed.pathname.replace(/\/+$/, '');
    this.connections = new Connections(parsed.origin, trust);
  }
}

export class Keepers {
  readonly all: Keeper[];
  readonly authorization: string;
  readonly lobby = new Lobby();
  /** The keeper that calls try first. */
  current: Keeper;

  constructor(urls: readonly string[], token: string, ca: string | Buffer | undefined) {
    // The HTTP library would quote a malformed token in its error. `trim` also drops a byte order mark.
    if (!/^[!-~]+$/.test(token.trim())) throw new RangeError('the token is empty, or has characters that no token has');
    this.authorization = `Bearer ${token.trim()}`;
    // Node.js would otherwise build a context for each connection.
    const trust = createSecureContext({ ca: ca === undefined ? undefined : readAuthority(ca) });
    this.all = [...new Set(urls)].map((url) => new Keeper(url, trust));
    const any = this.all[Math.floor(Math.random() * this.all.length)];
    if (!any) throw new RangeError('give one or more keepers\' URLs, such as "https://keeper-0:7480"');
    this.current = any;
  }

  after(keeper: Keeper): Keeper {
    return this.all[(this.all.indexOf(keeper) + 1) % this.all.length] ?? keeper;
  }

  /** Calls that fail together move on by one keeper in all, and not by one each. */
  move(origin: Keeper, to: Keeper): void {
    if (this.current === origin) this.current = to;
  }
}

function readAuthority(ca: string | Buffer): string {
  const isPath = typeof ca === 'string' && !ca.includes('-----BEGIN');
  const pem = (isPath ? readFileSync(ca) : ca).toString().trim();
  // Node.js would ignore such a file in silence, and trust nobody.
  if (!pem.includes('-----BEGIN CERTIFICATE-----')) throw new RangeError('`ca` holds no certificate in PEM form, as ASCII or UTF-8 text');
  return pem;
}
