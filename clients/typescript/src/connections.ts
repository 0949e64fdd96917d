// The connections to one keeper, and the attempts that wait for one.
//
// A TLS handshake costs the client as much as many calls. If each call that waits opened a connection,
// the handshakes would make more calls wait. So attempts queue here, where they cost nothing, and few
// connections are opened at a time.

import type { Socket } from 'node:net';
import type { SecureContext } from 'node:tls';

import { buildConnector, Client } from 'undici';

import { Shares } from './shares.js';

const CONNECTIONS_PER_KEEPER = 512;
const HANDSHAKES_PER_KEEPER = 16;
/** A slower handshake makes way for another, as a load balancer may have given it to a paused keeper. */
const HANDSHAKE_MS = 500;
const CONNECT_MS = 5000;
/** It is below the idle time of keepers and of common load balancers. */
const IDLE_MS = 30_000;

export interface Connection {
  readonly client: Client;
  socket?: Socket;
}

export interface Waiter {
  readonly kind: string;
  readonly isWithdrawn: boolean;
  /** When half of its call's time has gone. */
  readonly staleAt: number;
  /** It has the connection to itself until it calls `release`. */
  admit(connection: Connection): void;
}

export class Connections {
  readonly #connect: buildConnector.connector;
  /** By the kind of call. */
  readonly #queues = new Map<string, { waiter: Waiter; arrival: number }[]>();
  readonly #idle: Connection[] = [];
  readonly #handshakes = new Map<Connection, NodeJS.Timeout>();
  readonly #busy = new Shares(CONNECTIONS_PER_KEEPER);
  #arrivals = 0;

  constructor(private readonly origin: string, secureContext: SecureContext) {
    this.#connect = buildConnector({ secureContext, timeout: CONNECT_MS });
  }

  get hasBacklog(): boolean {
    return this.#queues.size > 0;
  }

  enqueue(waiter: Waiter): void {
    const queue = this.#queues.get(waiter.kind) ?? [];
    queue.push({ waiter, arrival: this.#arrivals++ });
    this.#queues.set(waiter.kind, queue);
    this.#admit();
  }

  release(connection: Connection, kind: string): void {
    this.#busy.giveBack(kind);
    this.#idle.push(connection);
    this.#endHandshake(connection);
  }

  #admit(): void {
    for (let next; (next = this.#busy.nextOf(this.#queues, ([first]) => first?.arrival ?? 0)); ) {
      const [kind, queue] = next;
      const oldest = queue[0]?.waiter;
      if (!oldest || oldest.isWithdrawn) {
        while (queue[0]?.waiter.isWithdrawn) queue.shift();
        if (queue.length === 0) this.#queues.delete(kind);
        continue;
      }
      while (this.#idle.length > 0 && !this.#idle.at(-1)?.socket?.writable) void this.#idle.pop()?.client.destroy();
      const canConnect = this.#idle.length > 0 || this.#handshakes.size < HANDSHAKES_PER_KEEPER;
      if (!canConnect || !this.#busy.hasRoomFor(kind)) return;
      // Under overload, the oldest calls would all be sent too late to be answered.
      const waiter = (oldest.staleAt < performance.now() ? queue.pop() : queue.shift())?.waiter;
      if (queue.length === 0) this.#queues.delete(kind);
      if (!waiter || waiter.isWithdrawn) continue;
      this.#busy.take(kind);
      waiter.admit(this.#idle.pop() ?? this.#open());
    }
  }

  #open(): Connection {
    const connect: buildConnector.connector = (options, callback) => this.#connect(options, (...result) => {
      connection.socket = result[1] ?? undefined;
      callback(...result);
      this.#endHandshake(connection);
    });
    const connection: Connection = { client: new Client(this.origin, { connect, keepAliveTimeout: IDLE_MS }) };
    this.#handshakes.set(connection, setTimeout(() => this.#endHandshake(connection), HANDSHAKE_MS).unref());
    return connection;
  }

  #endHandshake(connection: Connection): void {
    clearTimeout(this.#handshakes.get(connection));
    this.#handshakes.delete(connection);
    // undici may be in the middle of the last request, and has not yet closed a connection that it will not keep.
    if (this.hasBacklog) queueMicrotask(() => this.#admit());
  }
}
