// The running cluster that `TWINRUN_MANIFEST` names.

import assert from 'node:assert/strict';
import { randomUUID } from 'node:crypto';
import { readFileSync } from 'node:fs';
import type { TestContext } from 'node:test';

import { Client } from 'twinrun';

interface Manifest {
  token: string;
  nodes: { role: string; pid: number; http: string }[];
}

const manifest = JSON.parse(readFileSync(process.env.TWINRUN_MANIFEST ?? '', 'utf8')) as Manifest;
export const { token } = manifest;
export const keepers = manifest.nodes.filter((node) => node.role === 'keeper');
export const urls = keepers.map((keeper) => keeper.http);
export const client = new Client(urls, token);
export const newAccount = () => `account/${randomUUID()}`;

/** A client picks its first keeper at random. */
export function startingAtFirst(t: TestContext, urls: string[], timeoutMs: number): Client {
  const random = t.mock.method(Math, 'random', () => 0);
  const client = new Client(urls, token, { timeoutMs });
  random.mock.restore();
  return client;
}

export async function admin(method: string, path: string, body?: object): Promise<void> {
  const headers = { authorization: `Bearer ${token}` };
  const response = await fetch(`${urls[0]}/v1/${path}`, { method, headers, body: JSON.stringify(body) });
  assert.ok(response.ok, await response.text());
}
