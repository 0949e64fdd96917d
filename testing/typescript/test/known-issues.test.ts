// Each test asserts a promise that the system breaks today, and is expected to fail at that assertion.

import assert from 'node:assert/strict';
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { existsSync, mkdtempSync, readFileSync, writeFileSync } from 'node:fs';
import { test } from 'node:test';
import { setTimeout } from 'node:timers/promises';

const TWINRUN = process.env.TWINRUN ?? 'twinrun';

const HOARDING = `
  import { entity } from '@twinrun/sdk';
  import { z } from 'zod';
  const shed = entity('shed', z.object({}));
  const hoard = shed.internal('hoard', { input: z.null() }, async (cx) => {
    const held = new Uint8Array(32 << 20);
    await cx.sleep(5000);
    return held.length;
  });
  shed.public('fill', { input: z.null() }, (cx) => {
    for (let key = 0; key < 60; key++) cx.send(String(key), hoard, null);
  });`;

test('the heaps of waiting invocations still add up, and restart a worker', { timeout: 170_000 }, async (t) => {
  const folder = mkdtempSync('dist/hoard-');
  writeFileSync(`${folder}/index.ts`, HOARDING);
  const env = { ...process.env, TWINRUN_MEMORY_LIMIT_MIB: '256', TWINRUN_CLUSTER: `${folder}/cluster` };
  const start = (...parts: string[]) => {
    const child = spawn(TWINRUN, parts, { env, stdio: 'ignore' });
    const ended = once(child, 'close');
    t.after(() => (child.kill(), ended));
    return child;
  };

  const dev = start('dev', '--dir', env.TWINRUN_CLUSTER, '--port', '0', '--workers', '4', '--app', `${folder}/index.ts`);
  const description = `${env.TWINRUN_CLUSTER}/cluster.json`;
  while (!existsSync(description)) assert.equal(await setTimeout(100, dev.exitCode), null);
  const { nodes } = JSON.parse(readFileSync(description, 'utf8')) as { nodes: { log: string }[] };
  const hasRestarted = () => nodes.some(({ log }) => readFileSync(log, 'utf8').includes('over the memory limit'));
  assert.ok(!hasRestarted());

  const caller = start('invoke', 'shed/all', 'fill', '--wait', '120');
  while (caller.exitCode !== 0 && !hasRestarted()) await setTimeout(100, null, { signal: t.signal });
  assert.throws(() => assert.ok(!hasRestarted(), 'exhausted memory fails no worker'), /fails no worker/);
});
