// The connections to one keeper. Each open request has one to itself.

import type { Socket } from 'node:net';
import type { SecureContext } from 'node:tls';

import { buildConnector, Client } from 'undici';

const CONNECT_MS = 5000;
/** It is below the idle time of keepers and of common load balancers. */
const IDLE_MS = 30_000;

export interface Connection {
  readonly client: Client;
  /** undici's own pool does not show it, and a request that nobody waits for must be able to unref it. */
  socket?: Socket;
}

export class Connections {
  readonly #connect: buildConnector.connector;
  readonly #idle: Connection[] = [];

  constructor(private readonly origin: string, secureContext: SecureContext) {
    this.#connect = buildConnector({ secureContext, timeout: CONNECT_MS });
  }

  take(): Connection {
    for (let idle; (idle = this.#idle.pop()); void idle.client.destroy()) {
      if (idle.socket?.writable) return idle;
    }
    const connect: buildConnector.connector = (options, callback) => this.#connect(options, (...result) => {
      connection.socket = result[1] ?? undefined;
      callback(...result);
    });
    const connection: Connection = { client: new Client(this.origin, { connect, keepAliveTimeout: IDLE_MS }) };
    return connection;
  }

  release(connection: Connection): void {
    this.#idle.push(connection);
  }
}
