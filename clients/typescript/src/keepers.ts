// A client's keepers, and the one that its calls try first.

import { readFileSync } from 'node:fs';
import { createSecureContext } from 'node:tls';

import { Keeper } from './keeper.js';
import { Outbox } from './outbox.js';

export class Keepers {
  readonly all: Keeper[];
  readonly outboxes: Map<Keeper, Outbox>;
  /** The keeper that calls try first. */
  current: Keeper;

  constructor(urls: readonly string[], token: string, ca: string | Buffer | undefined) {
    // The HTTP library would quote a malformed token in its error. `trim` also drops a byte order mark.
    if (!/^[!-~]+$/.test(token.trim())) throw new RangeError('the token is empty, or has characters that no token has');
    // Node.js would otherwise build a context for each connection.
    const trust = createSecureContext({ ca: ca === undefined ? undefined : readAuthority(ca) });
    this.all = [...new Set(urls)].map((url) => new Keeper(url, `Bearer ${token.trim()}`, trust));
    this.outboxes = new Map(this.all.map((keeper) => [keeper, new Outbox(keeper)]));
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
