// Stands between a client and the keepers, to spoil what passes.

import { hash } from 'node:crypto';
import { once } from 'node:events';
import * as http from 'node:http';
import * as https from 'node:https';
import * as net from 'node:net';
import { buffer } from 'node:stream/consumers';
import type { TestContext } from 'node:test';

import { urls } from './cluster.js';

export type Fault = (request: Request) => Promise<Response>;

/** Gives a URL for each keeper. Each attempt meets the next fault, until they are used up. */
export function faulty(t: TestContext, faults: Fault[], tls?: https.ServerOptions): Promise<string[]> {
  // A hedged attempt must not overtake the one that meets the fault.
  let turn: Promise<unknown> = Promise.resolve();
  const relay = async (keeper: string, incoming: http.IncomingMessage, outgoing: http.ServerResponse) => {
    const { method, url, headers } = incoming;
    const body = method === 'POST' ? await buffer(incoming) : undefined;
    const request = new Request(keeper + url, { method, headers: headers as Record<string, string>, body });
    request.headers.delete('content-length');
    const answered = turn.then(() => (faults.shift() ?? fetch)(request));
    turn = answered.catch(() => {});
    const response = await answered;
    outgoing.writeHead(response.status, Object.fromEntries(response.headers));
    for await (const piece of response.body ?? []) {
      if (outgoing.destroyed) return;
      outgoing.write(piece);
    }
    outgoing.end();
  };
  return Promise.all(urls.map(async (keeper) => {
    const serve: http.RequestListener = (incoming, outgoing) => void relay(keeper, incoming, outgoing).catch(() => outgoing.destroy());
    return `${tls ? 'https' : 'http'}://${await listen(t, tls ? https.createServer(tls, serve) : http.createServer(serve))}`;
  }));
}

/** Answers as a keeper would, with sound digests. */
export const answerWith = (body: string): Fault => ({ headers }) => {
  const digest = (text: string) => `sha-256=:${hash('sha256', text, 'base64')}:`;
  const bound = digest(`${headers.get('twinrun-request-digest')}\n200\n${digest(body)}`);
  return Promise.resolve(new Response(body, { headers: { 'content-digest': digest(body), 'twinrun-answer-digest': bound } }));
};

/** As with a paused keeper, connections are taken and never read. */
export const paused = async (t: TestContext) => `http://${await listen(t, net.createServer({ pauseOnConnect: true }))}`;

/** Every connection is broken off. */
export const broken = async (t: TestContext) => `http://${await listen(t, net.createServer((socket) => socket.destroy()))}`;

async function listen(t: TestContext, server: net.Server): Promise<string> {
  const sockets: net.Socket[] = [];
  server.on('connection', (socket) => sockets.push(socket)).listen(0, '127.0.0.1', 2048);
  t.after(() => {
    server.close();
    for (const socket of sockets) socket.destroy();
  });
  await once(server, 'listening');
  return `127.0.0.1:${(server.address() as net.AddressInfo).port}`;
}
