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

const digest = (text: string) => `sha-256=:${hash('sha256', text, 'base64')}:`;

/** Answers as a keeper would, with sound digests. */
export const answerWith = (body: string, status = 200): Fault => ({ headers }) => {
  const bound = digest(`${headers.get('twinrun-request-digest')}\n${status}\n${digest(body)}`);
  return Promise.resolve(new Response(body, { status, headers: { 'content-digest': digest(body), 'twinrun-answer-digest': bound } }));
};

/** Stands in for a keeper at which only some calls of batches end. Without `ends`, it does not even confirm that a batch has come. */
export async function holding(t: TestContext, ends?: (key: string) => boolean) {
  const keeper = { url: '', requests: 0, keys: [] as string[], answers: [] as http.ServerResponse[] };
  const serve = async (incoming: http.IncomingMessage, outgoing: http.ServerResponse) => {
    keeper.requests += 1;
    if (incoming.url !== '/v1/batch') return;
    const keys = (await buffer(incoming)).toString().trim().split('\n').map((call) => (JSON.parse(call) as { key: string }).key);
    keeper.keys.push(...keys);
    keeper.answers.push(outgoing);
    if (ends) outgoing.flushHeaders();
    for (const [index, key] of keys.entries()) {
      const line = `{"line":${index + 1},"status":200,"answer":{"result":1}`;
      if (ends?.(key)) outgoing.write(`${line},"digest":"${digest(`${String(incoming.headers['twinrun-request-digest'])}\n${line}`)}"}\n`);
    }
  };
  keeper.url = `http://${await listen(t, http.createServer((incoming, outgoing) => void serve(incoming, outgoing).catch(() => null)))}`;
  return keeper;
}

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
