import assert from 'node:assert/strict';
import { execFileSync, spawn } from 'node:child_process';
import { once } from 'node:events';
import { mkdtempSync, renameSync, writeFileSync } from 'node:fs';
import { test } from 'node:test';

const TWINRUN = process.env.TWINRUN ?? 'twinrun';

const program = (field: string, result: string) => `
  import { entity } from '@twinrun/sdk';
  import { z } from 'zod';
  entity('till', z.object({ ${field}: z.number().default(0) })).public('ring', { input: z.null() }, async (cx) => {
    (await cx.state()).${field}++;
    return ${result};
  });`;

test('each save becomes the active build, unless it cannot load or cannot read what is stored', { timeout: 170_000 }, async (t) => {
  const folder = mkdtempSync('dist/dev-');
  const save = (text: string) => {
    writeFileSync(`${folder}/draft`, text);
    renameSync(`${folder}/draft`, `${folder}/index.ts`);
  };
  const twinrun = (...parts: string[]) => execFileSync(TWINRUN, [...parts, '--cluster', `${folder}/cluster`, '--json', '--wait', '60'], { stdio: 'pipe' });
  const ring = () => (JSON.parse(twinrun('invoke', 'till/a', 'ring').toString()) as { result: unknown }).result;

  save(program('rung', '1'));
  const dev = spawn(TWINRUN, ['dev', '--dir', `${folder}/cluster`, '--port', '0', '--workers', '6', '--app', `${folder}/index.ts`]);
  const ended = once(dev, 'close');
  t.after(() => (dev.kill(), ended));
  let output = '';
  for (const pipe of [dev.stdout, dev.stderr]) pipe.on('data', (text: Buffer) => dev.emit('printed', (output += text.toString())));
  const printed = async (pattern: RegExp) => {
    while (!pattern.test(output)) await Promise.race([once(dev, 'printed'), ended.then(() => assert.fail(output))]);
    output = '';
  };

  await printed(/ready;/);
  assert.equal(ring(), 1);
  // An operator's choice ends deployment by restarts, so the second round takes the other way.
  for (const result of [2, 3]) {
    save(program('rung', `${result}`));
    await printed(/is active/);
    assert.equal(ring(), result);

    save(program('renamed', '0'));
    await printed(/`rung` is stored, and this build would drop it[^]*is active/);
    assert.equal(ring(), result);
    const { builds } = JSON.parse(twinrun('build').toString()) as { builds: { id: string; state: string }[] };
    twinrun('build', 'activate', builds.find((it) => it.state === 'active')?.id ?? '');
  }
  save('throw new Error("unfinished");');
  await printed(/unfinished[^]*the last build still serves/);
  save('const = ;');
  await printed(/Expected identifier/);
  save(program('rung', '1'));
  await printed(/is active/);
  assert.equal(ring(), 1);
});
