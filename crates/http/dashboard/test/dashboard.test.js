// Makes trouble in a real cluster, and checks what the dashboard says of it in headless Chromium.
// The tests share the cluster and run in order. Set SCREENSHOTS to a folder to keep a picture of each.

import assert from 'node:assert/strict';
import { X509Certificate, createHash } from 'node:crypto';
import { readFileSync, rmSync } from 'node:fs';
import { join } from 'node:path';
import { after, before, test } from 'node:test';

import { chromium } from 'playwright-core';

import { diagnose } from '../health.js';
import { Traffic } from '../traffic.js';
import { LocalCluster, datedKey, until } from './cluster.js';

const MARKUP = '<img src=x onerror=alert(1)>';
const LONGEST_KEY = 'W'.repeat(256);
const DAY_MS = 86_400_000;
const DEPOSIT = { amount: 1 };
const AUTHORIZATION = { merchant: 'shop', amount: 1, currency: 'EUR' };
const PAYOUT = { amount: 1, destination: 'iban' };

const cluster = new LocalCluster();
const credentials = () => join(cluster.folder, 'config/nodes/keeper-0.pem');
/** @type {import('playwright-core').Browser} */
let browser;
/** @type {import('playwright-core').Page} */
let page;

before(async () => {
  await cluster.start();
  // The browser accepts keeper-0's own key, and no other that it cannot verify.
  const key = new X509Certificate(readFileSync(credentials())).publicKey.export({ type: 'spki', format: 'der' });
  const pin = `--ignore-certificate-errors-spki-list=${createHash('sha256').update(key).digest('base64')}`;
  browser = await chromium.launch({ executablePath: process.env.CHROMIUM, args: ['--disable-gpu', '--disable-quic', '--disable-background-networking', pin] });
});
after(() => Promise.all([browser?.close(), cluster.stop()]));

/** @param {string} selector @param {string | RegExp} hasText */
const shows = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
/** @param {string | RegExp} text */
const headline = (text) => shows('#findings p:first-child', text);
const errorCount = () => page.locator('#figures div', { hasText: 'Errors' }).locator('dd');
/** @param {string} token */
const signIn = (token) => page.fill('#token', token).then(() => page.click('#sign-in button'));
/** @param {string} name */
const picture = async (name) => process.env.SCREENSHOTS && page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}.png`), fullPage: true });

/** @param {string} entity @param {string} key */
async function lookUp(entity, key) {
  await page.fill('#lookup-entity', entity);
  await page.fill('#lookup-key', key);
  await page.click('#lookup button');
}

/** A lookup is drawn only once, so what it is to show must be there first.
 * @param {string} payee @param {string} payer @param {string} key */
const awaitCredit = (payee, payer, key) =>
  until(async () => {
    const { commits } = await cluster.call(`entities/account/${payee}/history`);
    return commits?.some((/** @type {Commit} */ it) => it.idempotency_key === key && it.origin === `account/${payer}`);
  });

const awaitNoPendingEffect = () => until(async () => (await cluster.call('effects?state=pending')).effects?.length === 0);

/** Runs a test on a new page. No page may load anything from outside, throw, or turn users' text into markup.
 * @param {string} name @param {() => Promise<unknown>} check */
function scenario(name, check) {
  test(name, async () => {
    /** @type {string[]} */
    const strays = [];
    page = await browser.newPage({ viewport: { width: 1360, height: 900 }, timezoneId: 'Asia/Tokyo' });
    page.setDefaultTimeout(60_000);
    page.on('request', (request) => new URL(request.url()).port === new URL(cluster.nodes[0].http).port || strays.push(request.url()));
    page.on('pageerror', (error) => strays.push(error.message));
    try {
      await page.goto(`${cluster.nodes[0].http}/dashboard`);
      await signIn(cluster.token);
      await shows('#summary', '8 workers');
      await check();
      assert.equal(await page.locator('img').count(), 0, "a user's text became markup");
      assert.deepEqual(strays, []);
    } catch (error) {
      console.log(await page.innerText('body'));
      throw error;
    } finally {
      await picture(name);
      await page.close();
    }
  });
}

scenario('a healthy cluster says that payments go through', async () => {
  await headline('The cluster is ready');
  await cluster.underLoad(MARKUP, 'deposit', DEPOSIT, async () => {
    await headline('Payments are going through');
    await shows('#hot td', MARKUP);
    for (const chart of ['rate', 'latency']) await page.locator(`#${chart} path[d*="L"]`).first().waitFor({ state: 'attached' });
  });
});

scenario('an index is searched in pages, and its entries lead to their entities', async () => {
  const merchant = `${MARKUP}, Ltd`;
  for (let at = 0; at < 30; at++) await cluster.call(`entities/slip/s${at}/file`, { merchant, status: 'paid', at });
  await page.selectOption('#index-name', 'slip/by_merchant');
  await page.fill('#index-prefix', `${JSON.stringify(merchant)}, paid`);
  await page.fill('#index-from', '5');
  await page.click('#search button');
  await shows('#entries tr:nth-child(2)', 'slip/s29');
  await page.click('#entries >> text=Next page');
  await shows('#entries tr:last-child', 'slip/s5');
  assert.equal(await page.locator('#entries tr').count(), 6);
  await page.click('#entries >> text=slip/s7');
  await shows('#found', '"at":7');
});

function stranger() {
  const headers = { authorization: 'Bearer wrong', 'idempotency-key': 'k' };
  return fetch(`${cluster.nodes[1].http}/v1/entities/account/a/deposit`, { method: 'POST', headers, body: '{}' }).then((answer) => answer.text());
}

scenario('the headline follows what callers get, at whichever keeper they ask', async () => {
  await until(async () => {
    await Promise.all(Array.from({ length: 10 }, stranger));
    return page.locator('#findings p:first-child.stopped', { hasText: /Payments are not going through.*401.*token/ }).count();
  });

  await cluster.order('handlers/account/withdraw/pause', {});
  await page.reload();
  await cluster.underLoad('a', 'withdraw', DEPOSIT, async () => {
    await headline(/Payments are not going through.*503.*account\/withdraw is paused/);
    await cluster.invoke('a', 'deposit', DEPOSIT);
    await headline(/Most payments are not going through.*503/);
  });
  await cluster.order('handlers/account/withdraw/resume', {});
});

scenario('a wrong token counts as an error', async () => {
  await headline('The cluster is ready');
  await Promise.all(Array.from({ length: 7 }, stranger));
  await errorCount().filter({ hasText: /^7$/ }).waitFor();
  await shows('#errors tr', /4017$/);
});

/** Repeats a call until the first line is red and names the cause. @param {() => Promise<unknown>} call @param {RegExp} cause */
async function failUntilRed(call, cause) {
  await until(async () => {
    await Promise.all(Array.from({ length: 5 }, call));
    return page.locator('#findings p:first-child.stopped', { hasText: 'Payments are not going through' }).filter({ hasText: cause }).count();
  });
  assert.notEqual(await errorCount().innerText(), '0');
}

scenario('Rust clients that all have a stale token are an outage', () => failUntilRed(() => cluster.invokeFromRust({ token: 'stale' }), /401.*token/));

scenario('Rust clients whose token may not invoke are an outage', () => {
  const token = readFileSync(join(cluster.folder, 'config/tokens/read.token'), 'utf8').trim();
  return failUntilRed(() => cluster.invokeFromRust({ token }), /403.*scope/);
});

scenario('Rust clients that all send bad input are an outage', () => failUntilRed(() => cluster.invokeFromRust({ input: {} }), /400.*active build/));

scenario('Rust clients whose clocks are all fast are an outage', () => failUntilRed(() => cluster.invokeFromRust({ key: datedKey(Date.now() + DAY_MS) }), /future.*clocks/));

scenario('Rust clients whose undated keys are all refused are an outage', async () => {
  await cluster.order('retention', { refuse_undated_keys: true });
  await failUntilRed(() => cluster.invokeFromRust({ key: crypto.randomUUID() }), /only dated/).finally(() => cluster.order('retention', { refuse_undated_keys: false }));
});

scenario('callers whose keys have all expired are an outage', async () => {
  const key = () => datedKey(Date.now() - 30 * DAY_MS);
  await failUntilRed(() => cluster.invokeFromRust({ key: key() }), /410.*expired/);
  await page.reload();
  await failUntilRed(() => cluster.invoke('a', 'deposit', DEPOSIT, key()), /410.*expired/);
});

scenario('Rust callers who all reuse one key are an outage', async () => {
  const key = datedKey(Date.now());
  await cluster.invoke('rust', 'deposit', { amount: 987_654 }, key);
  await failUntilRed(() => cluster.invokeFromRust({ key }), /422.*one idempotency key/);
});

scenario('a bank that refuses every payout is no success', async () => {
  await cluster.invoke('refused', 'deposit', { amount: 1_000_000 });
  Object.assign(cluster.service, { status: 402, outcome: 'refused' });
  await cluster.underLoad('refused', 'payout', PAYOUT, () => shows('#findings p:first-child.stopped', /service is refusing payments.*got a refusal/));
  await until(async () => (await cluster.call('entities/account/refused')).state.balance === 1_000_000);
  Object.assign(cluster.service, { status: 200, outcome: 'paid' });
});

scenario('a refused payout shows its refund, and a paid one shows none', async () => {
  const bury = () => Promise.all(Array.from({ length: 120 }, () => cluster.invoke('mixed', 'deposit', DEPOSIT)));
  /** @param {string} key */
  async function pay(key) {
    await cluster.invoke('mixed', 'payout', { ...PAYOUT, amount: 7 }, key);
    await until(async () => (await cluster.call('entities/account/mixed/history?limit=1')).commits?.[0].handler === 'payout_settled');
  }
  await bury();
  Object.assign(cluster.service, { status: 402, outcome: 'refused' });
  await pay('first');
  Object.assign(cluster.service, { status: 200, outcome: 'paid' });
  await pay('second');
  // Another entity's key of the same name is no part of this payout.
  await cluster.invoke('namesake', 'deposit', DEPOSIT);
  await cluster.invoke('namesake', 'transfer', { to: 'mixed', amount: 1 }, 'second');
  await bury();

  await lookUp('account/mixed', 'second');
  await shows('#sequel', /payout_settled.*"amount":0,.*"payout":"paid"/);
  await lookUp('account/mixed', 'first');
  await shows('#sequel', /not the last word: payout_settled.*"amount":7,"balance":120,"payout":"refused"/);
});

scenario("a payee's lookup finds the payment under its payer's key", async () => {
  await cluster.invoke('sender', 'deposit', { amount: 2 });
  const transfer = { to: 'payee', amount: 1 };
  for (const [handler, input] of Object.entries({ transfer, pay: { legs: [transfer] } })) {
    await cluster.invoke('sender', handler, input, `by-${handler}`);
    await awaitCredit('payee', 'sender', `by-${handler}`);
    await lookUp('account/payee', `by-${handler}`);
    await shows('#from-others', new RegExp(`has committed here: account/sender.*by-${handler}`));
    assert.doesNotMatch(await page.innerText('#found'), /may still arrive|is above/);
  }
});

scenario("a payee's own key of the same name hides no credit", async () => {
  await cluster.invoke('giver', 'deposit', { amount: 3 });
  await until(async () => (await cluster.call('entities/account/taker/invocations/cancelled/cancel', undefined, { method: 'POST' })).cancelled);
  await cluster.invoke('taker', 'withdraw', DEPOSIT, 'declined');
  await cluster.invoke('taker', 'deposit', DEPOSIT, 'committed');
  for (const key of ['cancelled', 'declined', 'committed']) {
    await cluster.invoke('giver', 'transfer', { to: 'taker', amount: 1 }, key);
    await awaitCredit('taker', 'giver', key);
    await lookUp('account/taker', key);
    await shows('#found', new RegExp(`Outcome${key}`));
    await shows('#from-others', new RegExp(`has committed here: account/giver.*${key}`));
  }
});

scenario('a credit that was erased with its payee is not awaited', async () => {
  await cluster.invoke('donor', 'deposit', DEPOSIT);
  await cluster.invoke('donor', 'transfer', { to: 'erased', amount: 1 }, 'gift');
  await awaitCredit('erased', 'donor', 'gift');
  await cluster.invoke('erased', 'withdraw', DEPOSIT, 'emptied');
  await until(async () => (await cluster.call('entities/account/erased', undefined, { method: 'DELETE', key: 'deletion' })).deleted);
  for (const [key, outcome] of [['emptied', 'has committed, and its reply was erased'], ['gift', 'has not been called under that key itself']]) {
    await lookUp('account/erased', key);
    await shows('#found', new RegExp(`deleted.*${outcome}.*Its history was erased`));
    assert.doesNotMatch(await page.innerText('#found'), /may still arrive|Not available/);
  }
});

scenario('an expired key shows its commit from the history', async () => {
  const { keep_keys_s } = await cluster.call('retention');
  await cluster.order('retention', { keep_keys_s: 10 });
  const [used, unused] = [0, 1].map(() => datedKey(Date.now()));
  await cluster.invoke('forgetful', 'deposit', { amount: 17 }, used);
  await until(async () => (await cluster.call(`entities/account/forgetful/invocations/${used}`)).code === 'key_expired');
  await cluster.order('retention', { keep_keys_s });
  await lookUp('account/forgetful', unused);
  await shows('#found', /has expired.*Its history has no commit of its own under it/);
  await lookUp('account/forgetful', used);
  await shows('#expired', /It has committed.*deposit.*"amount":17/);
});

scenario('transfers that all bounce are no success', async () => {
  await cluster.invoke('bouncer', 'deposit', { amount: 1_000_000 });
  await cluster.invoke('gone', 'close', {});
  await cluster.underLoad('bouncer', 'transfer', { to: 'gone', amount: 1 }, () => shows('#findings p:first-child.stopped', /Payments are bouncing.*\d+ sends bounced/));
  await until(async () => (await cluster.call('entities/account/bouncer')).state?.balance === 1_000_000);
});

scenario('a silent bank is noticed before any effect is in doubt', async () => {
  await cluster.invoke('patient', 'deposit', { amount: 12 });
  cluster.service.holdAll();
  try {
    await Promise.all(Array.from({ length: 12 }, () => cluster.invoke('patient', 'payout', PAYOUT)));
    await shows('#findings p:first-child.stopped', /through bank get no answer.*12 waiting/);
    assert.doesNotMatch(await page.innerText('#findings'), /are going through/);
  } finally {
    cluster.service.answerAll();
  }
  await shows('#waiting', 'None.');
  await headline(/ready|are going through/);
});

scenario('a stale token is no outage while other callers are served', async () => {
  await until(async () => {
    await Promise.all([cluster.invoke('a', 'deposit', DEPOSIT), ...Array.from({ length: 20 }, stranger)]);
    return page.locator('#findings p:first-child.impaired', { hasText: /Some callers are turned away.*401.*token/ }).count();
  });
  await page.reload();
  await until(async () => {
    await Promise.all([stranger(), ...Array.from({ length: 5 }, () => cluster.invoke('a', 'deposit', DEPOSIT))]);
    return page.locator('#findings p:first-child.well ~ p', { hasText: /turned away.*401/ }).count();
  });
});

scenario('hot entities and shards agree with the feed, credits included', async () => {
  const buyers = ['ann', 'ben', 'cy', 'di'];
  await Promise.all(buyers.map((buyer) => cluster.invoke(buyer, 'deposit', { amount: 1_000_000 })));
  const panels = () => page.$$eval('#hot, #shards', (both) => both.map((it) => [...it.querySelectorAll('tr')].slice(1).map((row) => [...row.cells].map((cell) => cell.textContent))));
  const { shard } = await cluster.call('placement/account/merchant');
  // The panel counts over windows of two seconds. A burst is repeated if it straddles two of them, or if no poll falls in its window.
  await until(async () => {
    await shows('#hot', 'None.');
    const since = new Date().toISOString();
    await Promise.all(buyers.map((buyer) => cluster.invoke(buyer, 'split', { legs: Array(5).fill({ to: 'merchant', amount: 1 }) })));
    let [[hottest = []], shards] = await panels();
    for (let polls = 0; polls < 5 && hottest[0] !== 'account/merchant'; polls++) {
      await page.waitForRequest('**/v1/cluster');
      [[hottest = []], shards] = await panels();
    }
    let credits = 0;
    for (let query = `since=${since}`, isOver = false; !isOver; ) {
      const { commits, next, more } = await cluster.call(`changes?${query}`);
      credits += commits.filter((/** @type {{entity: string}} */ it) => it.entity === 'account/merchant').length;
      [query, isOver] = [`cursor=${next}`, !more];
    }
    const [entity, itsShard, rate] = hottest;
    if (entity !== 'account/merchant' || Number(rate) !== credits / 2) return false;
    assert.deepEqual([itsShard, shards[0][0]], [`${shard}`, `${shard}`]);
    return Number(shards[0][4]) >= credits / 2;
  });
});

scenario("users' spaces and backquotes are shown as they are", async () => {
  const reads = (/** @type {string} */ panel, /** @type {string} */ text) => until(async () => (await page.innerText(panel)).includes(text));
  await cluster.underLoad('a', 'deposit', { 'two  spaces': 1 }, () => Promise.all(['#findings', '#errors'].map((panel) => reads(panel, '`two  spaces`'))));
  await cluster.invoke('a', 'deposit', DEPOSIT, 'wide  key');
  await lookUp('account/a', '');
  await reads('#found', 'wide  key');
});

scenario('a click survives news that comes between its press and its release', async () => {
  const link = page.locator('#hot button', { hasText: 'account/clicked' });
  await cluster.underLoad('clicked', 'deposit', DEPOSIT, () =>
    until(async () => {
      await page.mouse.up();
      await link.hover();
      await page.mouse.down();
      return link.and(page.locator(':active')).count();
    }),
  );
  await page.waitForResponse(async (answer) => answer.url().endsWith('/v1/cluster') && !(await answer.text()).includes('account/clicked'));
  // The next poll begins only when the page has dealt with that answer.
  await page.waitForRequest('**/v1/cluster');
  await page.mouse.up();
  assert.equal(await page.inputValue('#lookup-entity'), 'account/clicked');
  await link.waitFor({ state: 'detached' });
});

scenario('a keeper that reaches no worker is not up', async () => {
  await cluster.call('faults', { node: 'keeper-1', kind: 'cut', peers: ['workers'] });
  await shows('#findings', 'keeper-1 reaches no worker');
  await shows('.node.slow', 'keeper-1');
  await cluster.call('faults', undefined, { method: 'DELETE' });
  await shows('.node.up', 'keeper-1');
});

scenario('the page is found with a slash after its name', async () => {
  await page.goto(`${cluster.nodes[0].http}/dashboard/`);
  await shows('#summary', '8 workers');
});

scenario('signing out leaves no data, and a wrong token is named as the cause', async () => {
  await lookUp(`account/${MARKUP}`, '');
  await shows('#found', 'balance');
  await page.click('#sign-out');
  await page.locator('#sign-in').waitFor();
  assert.doesNotMatch(await page.content(), /balance|keeper-0|onerror/);
  assert.equal(await page.evaluate(() => sessionStorage.token), undefined);
  for (const token of ['wrong', 'pässwörd€']) {
    await signIn(token);
    await shows('#sign-in-error', 'does not accept this token');
  }
  await signIn(cluster.token);
  await shows('#summary', '8 workers');
  await page.evaluate(() => (sessionStorage.token = 'revoked'));
  await shows('#sign-in-error', 'does not accept this token');
});

scenario('support can look up an entity, its history and an idempotency key', async () => {
  await cluster.invoke('a/b', 'deposit', '{"amount": 9007199254740993}', 'order/17');
  await cluster.invoke('a/b', 'close', {}, 'refused');
  await lookUp('account/a/b', 'refused');
  await shows('#found', 'balance_not_zero');
  await lookUp('account/nobody', 'unused');
  await shows('#found', /never written.*no invocation with this idempotency key/);
  await lookUp('account/..', '');
  await shows('#found', 'use the command line');
  await lookUp('account/a/b', 'order/17');
  await shows('#found', /Schema1State\{"balance":9007199254740993\}.*committed as version 1/);
  await shows('#found tr', /UTCdepositorder\/17.*"amount":9007199254740993/);

  await lookUp(' account/a/b ', '');
  await shows('#found', 'balance');
  await cluster.invoke('a/b', 'deposit', DEPOSIT);
  await shows('#found-at', /As of .* UTC.*has changed since/);

  await cluster.invoke('shut', 'close', {});
  await cluster.invoke('a/b', 'transfer', { to: 'shut', amount: 1 }, 'bounces');
  await lookUp('account/a/b', 'bounces');
  await shows('#found', /committed as version 3.*bounced: .*account_closed/);

  for (let number = 1; number <= 12; number++) await cluster.invoke('busy', 'deposit', DEPOSIT, `key-${number}`);
  await lookUp('account/busy', '');
  await page.click('#found button');
  await shows('#found tr', /^1\d{4}-.*key-1\[/);
  assert.deepEqual(await page.locator('#found td:first-child').allInnerTexts(), '12 11 10 9 8 7 6 5 4 3 2 1'.split(' '));
  assert.equal(await page.locator('#found button').count(), 0);
});

scenario('a dead service explains the 503s and the stuck payouts', async () => {
  await cluster.invoke('payer', 'deposit', { amount: 1_000_000 });
  await cluster.order('services/bank', { paused: true });
  await cluster.invoke('payer', 'payout', PAYOUT, 'held');
  await lookUp('account/payer', 'held');
  await shows('#found tr', /bank[0-9a-f]{36}pending/);
  await headline(/through bank are stuck.*1 effect .*paused.*twinrun service resume bank/);
  await shows('#waiting tr', /bank1Not sent, because it is paused/);
  await picture('a paused bank');

  cluster.service.stop();
  await cluster.order('services/bank', { paused: false });
  await headline(/through bank are stuck.*Check the service/);
  await page.reload();
  await cluster.underLoad('payer', 'authorize', AUTHORIZATION, async () => {
    await headline(/Payments are not going through.*503.*account\.authorize.*risk/);
    await shows('#errors tr', /Put off by the handler503[1-9]/);
    await picture('a dead service');
  });
  await cluster.service.start();
  await shows('#waiting', 'None.');
});

scenario('an open payout that has no key is not denied', async () => {
  await awaitNoPendingEffect();
  await cluster.order('services/bank', { paused: true });
  await cluster.invoke('payer', 'payout', PAYOUT, 'indirect');
  // The ledger pays from no timer, send or callee, so the list is made to show this payout as one of theirs.
  let json = { effects: [{}] };
  await until(async () => (json = await cluster.call('effects?state=pending')).effects?.length === 1);
  Object.assign(json.effects[0], { idempotency_key: null });
  await page.route(/\/effects\?state=pending/, (route) => route.fulfill({ json }));
  try {
    await lookUp('account/payer', 'indirect');
    await shows('#found', /This entity has the effects below under no key.*bank[0-9a-f]{36}pending/);
    await lookUp('account/sender', 'by-pay');
    await shows('#found', 'Other entities have open effects under no key: 1.');
  } finally {
    await cluster.order('services/bank', { paused: false });
  }
  await awaitNoPendingEffect();
});

scenario('requests that hang are noticed before any has failed', async () => {
  cluster.service.holdAll();
  await cluster.call('entities/account/payer/payout_now', PAYOUT, { key: 'hangs' });
  await headline(/Payments are not going through.*none has finished/);
  cluster.service.answerAll();
  await cluster.invoke('payer', 'payout_now', PAYOUT, 'hangs');
});

scenario('an effect in doubt shows its request, and can be settled', async () => {
  cluster.service.status = 418;
  await cluster.invoke(LONGEST_KEY, 'deposit', { amount: 5 });
  await cluster.invoke(LONGEST_KEY, 'payout', { amount: 5, destination: MARKUP }, LONGEST_KEY);
  await shows('#findings', /in doubt.*1 effect/);
  cluster.service.status = 200;
  await shows('#effects tr', /\d\d:\d\d:\d\d UTC.*POST \/payouts.*"amount":5/);
  const [{ issued }] = (await cluster.call('effects?state=unknown')).effects;
  await shows('#effects time', issued.slice(11, 19));

  await page.getByTitle(`account/${LONGEST_KEY}`).last().click();
  await shows('#found', 'committed as version 2');
  await shows('#found tr', 'payout');
  await shows('#found tr', /bank[0-9a-f]{36}unknown/);
  const overflowing = await page.$$eval('html, section', (all) => all.filter((it) => it.scrollWidth > it.clientWidth).length);
  assert.equal(overflowing, 0, 'the longest key does not fit');
  await picture('the longest key');

  await page.click('#effects button:text("Settle")');
  await page.getByLabel('It was not performed').check();
  await page.getByLabel('Evidence').fill('not on the statement');
  await page.getByLabel('Your name').fill('ops');
  await page.getByLabel('Admin token').fill('wrong');
  await page.click('#dialog form button');
  await shows('#dialog', /not settled.*token/);
  await picture('the settlement form');
  await page.getByLabel('Admin token').fill('');
  await page.click('#dialog form button');
  await shows('#dialog', 'Settled as not performed');
  await page.click('#dialog header button');
  await page.click('#effects button:text("Resolve")');
  await shows('#dialog', 'never heard');
  await settle('It was not performed');
  await shows('#effects', 'None.');
  await until(async () => (await cluster.call(`entities/account/${LONGEST_KEY}`)).state.balance === 5);
});

/** @param {string} finding @param {string | RegExp} answer */
async function settle(finding, answer = /Settled as/) {
  await page.getByLabel(finding).check();
  await page.getByLabel('Evidence').fill('the statement');
  await page.getByLabel('Your name').fill('ops');
  await page.click('#dialog form button');
  await shows('#dialog', answer);
  await page.click('#dialog header button');
}

scenario('a settlement needs evidence, and shows it afterwards', async () => {
  await cluster.invoke('doubter', 'deposit', DEPOSIT);
  cluster.service.status = 418;
  await cluster.invoke('doubter', 'payout', PAYOUT, 'doubted');
  await page.click('#effects button:text("Settle")');
  cluster.service.status = 200;
  await page.getByLabel('It was performed').check();
  for (const label of ['Evidence', 'Your name']) await page.getByLabel(label).fill(' ');
  assert.equal(await page.locator('#dialog input:invalid').count(), 2);
  await settle('It was performed');
  await lookUp('account/doubter', 'doubted');
  await shows('#found tr', /settled as performed by ops.* at .* UTC, with the evidence “the statement”/);
});

scenario('a link that outlives its doubt says that the effect is already settled', async () => {
  await cluster.invoke('outdated', 'deposit', DEPOSIT);
  cluster.service.status = 418;
  await cluster.invoke('outdated', 'payout', PAYOUT, 'outdated');
  await shows('#effects tr', 'account/outdated');
  cluster.service.status = 200;
  await lookUp('account/outdated', 'outdated');
  await shows('#found button', 'Settle');
  await page.click('#effects button:text("Settle")');
  await settle('It was performed');
  await page.click('#found button:text("Settle")');
  await shows('#dialog', /Already settled.*as performed by ops/);
  assert.equal(await page.locator('#dialog form').count(), 0);
  assert.doesNotMatch(await page.innerText('#dialog'), /wrong|correct/);
});

scenario('a settlement that was reversed is shown before its reversal', async () => {
  await cluster.invoke('reversed', 'deposit', DEPOSIT);
  cluster.service.status = 418;
  await cluster.invoke('reversed', 'payout', PAYOUT, 'reversed');
  await page.click('#effects button:text("Settle")');
  cluster.service.status = 200;
  await settle('It was not performed');
  await until(async () => (await cluster.call('entities/account/reversed')).state?.balance === 1);
  await page.click('#effects button:text("Resolve")');
  await settle('It was performed');
  await lookUp('account/reversed', 'reversed');
  await shows('#found tr', /first settled as not performed by ops.*then settled as performed by ops.*reversed the first/);
});

scenario('a key that has passed to another request is shown with that request', async () => {
  await cluster.invoke('repeater', 'deposit', DEPOSIT);
  cluster.service.status = 418;
  await cluster.invoke('repeater', 'payout', PAYOUT);
  await shows('#effects tr:has-text("account/repeater")', 'amount');
  cluster.service.status = 200;
  // This stands for a repeat after a restore.
  await page.route(/\/v1\/effects/, async (route) => {
    if (route.request().method() !== 'GET') return route.continue();
    const response = await route.fetch();
    const json = await response.json();
    for (const effect of json.effects ?? [json]) Object.assign(effect, { issued: '2040-01-01T00:00:00Z' }, effect.request && { request: 'another request' });
    return route.fulfill({ response, json });
  });
  await shows('#effects tr:has-text("account/repeater")', 'another request');
  await page.click('#effects tr:has-text("account/repeater") button:text("Settle")');
  await shows('#dialog', 'another request');
  await page.unrouteAll({ behavior: 'wait' });
  await settle('It was performed');
});

scenario('a refused settlement names the button to use, and no flag', async () => {
  await cluster.invoke('refused', 'deposit', DEPOSIT);
  cluster.service.status = 418;
  await cluster.invoke('refused', 'payout', PAYOUT);
  await page.click('#effects tr:has-text("account/refused") button:text("Settle")');
  cluster.service.status = 200;
  const json = { code: 'refused', detail: 'correct its entity, and then close the conflict with `--close`' };
  await page.route('**/settle', (route) => route.fulfill({ status: 409, json }), { times: 1 });
  await settle('It was performed', 'close the conflict with Resolve');
  await page.click('#effects tr:has-text("account/refused") button:text("Settle")');
  await settle('It was performed');
});

scenario('every effect in doubt can be reached', async () => {
  const unknown = async () => /** @type {Effect[]} */ ((await cluster.call('effects?state=unknown')).effects);
  cluster.service.status = 418;
  for (let number = 0; number < 12; number++) await cluster.invoke('payer', 'payout', PAYOUT);
  await until(async () => (await unknown()).length === 12);
  cluster.service.status = 200;
  await shows('#effects', '12 effects');
  await page.click('#effects button:text("Show more")');
  await page.locator('#effects button:text("Settle")').nth(11).click();
  await settle('It was performed');
  for (const { key } of await unknown()) await cluster.call(`effects/${key}/settle`, { performed: true });
  await shows('#effects', 'None.');
});

scenario('a bank that answers every payout with 503 is an outage', async () => {
  const listed = async (/** @type {string} */ state) => /** @type {Effect[]} */ ((await cluster.call(`effects?state=${state}`)).effects);
  await cluster.invoke('payer', 'deposit', { amount: 100 });
  cluster.service.status = 503;
  try {
    // A 503 opens no circuit breaker, which has a finding of its own.
    await until(async () => {
      await cluster.invoke('payer', 'payout', PAYOUT);
      await page.waitForRequest('**/v1/cluster');
      return page.locator('#findings p:first-child.stopped', { hasText: /through bank are failing.*twinrun service pause bank/ }).count();
    });
    assert.doesNotMatch(await page.innerText('#findings'), /are going through/);
    await picture('a failing bank');
  } finally {
    cluster.service.status = 200;
    await awaitNoPendingEffect();
    for (const { key } of await listed('unknown')) await cluster.call(`effects/${key}/settle`, { performed: true });
  }
  await shows('#effects', 'None.');
});

scenario('a conflict is no doubt, and can be closed', async () => {
  cluster.service.holdAll();
  await cluster.invoke('payer', 'payout', PAYOUT);
  await page.click('#effects button:text("Settle")');
  await settle('It was performed');
  Object.assign(cluster.service, { status: 402, outcome: 'refused' }).answerAll();
  await shows('#findings', /booked wrongly.*1 effect/);
  Object.assign(cluster.service, { status: 200, outcome: 'paid' });
  assert.doesNotMatch(await page.innerText('#findings'), /in doubt/);
  await page.click('#effects button:text("Resolve")');
  await shows('#dialog', 'closes the conflict');
  await settle('It was not performed');
  await shows('#effects', 'None.');
});

scenario('a quarantine links to evidence that marks only the faulty worker', async () => {
  await cluster.call('faults', { node: 'worker-3', kind: 'flip_write' });
  let account = 0;
  await until(async () => {
    await Promise.all(Array.from({ length: 8 }, () => cluster.invoke(`${account++}`, 'deposit', DEPOSIT)));
    return page.locator('.node.quarantined').count();
  });
  await cluster.call('faults', { node: 'workers', kind: 'flip_write', entity: 'account/bob' });
  await page.reload();
  await cluster.underLoad('bob', 'deposit', DEPOSIT, async () => {
    await shows('#errors tr', /The copies disagreed500[1-9]/);
    await headline(/Payments are not going through.*\((500|429)/);
    await shows('#divergences summary', 'account/bob');
  });
  await picture('every request is rejected');

  await page.click('.node.quarantined button');
  await shows('#dialog tr', /UTCworker-3account\.deposit/);
  await shows('#dialog caption', 'The replays first differ');
  assert.doesNotMatch(await page.innerText('#dialog'), /account\/bob/, 'later reports are not evidence');
  const marked = await page.$$eval('#dialog mark', (marks) =>
    marks.map((mark) => mark.closest('table')?.rows[0].cells[mark.closest('td')?.cellIndex ?? -1].textContent),
  );
  assert.deepEqual([...new Set(marked)], ['worker-3']);
});

scenario('a parked send is listed', async () => {
  await cluster.invoke('payer', 'transfer', { to: 'bob', amount: 1 });
  await shows('#sends td', 'account/bob');
  await shows('#findings', /have not arrived.*1 send/);
  await cluster.call('faults', undefined, { method: 'DELETE' });
  await shows('#sends', 'None.');
});

scenario('a refund that the history has dropped is not denied', async () => {
  await cluster.order('retention', { keep_history_s: 2 });
  await until(async () => {
    await cluster.invoke('mixed', 'deposit', DEPOSIT);
    const { commits } = await cluster.call('entities/account/mixed/history?order=oldest&limit=1000');
    return commits?.every((/** @type {Commit} */ it) => it.idempotency_key !== 'first');
  });
  await cluster.order('retention', { keep_history_s: 0 });
  await lookUp('account/mixed', 'first');
  assert.match(await page.innerText('#sequel'), /^The history no longer reaches back to this commit/);
  await shows('#found', 'What is still kept of its history has nothing under that key');
  // Only the page that reaches the cut knows of it.
  const older = page.locator('#found button', { hasText: 'Older commits' });
  await until(async () => {
    await older.evaluateAll((buttons) => buttons.forEach((button) => /** @type {HTMLElement} */ (button).click()));
    return /The commits up to version \d+ are no longer kept/.test(await page.innerText('#found'));
  });
});

scenario('slow disks are named, and the network is not blamed', async () => {
  await cluster.call('faults', { node: 'keepers', kind: 'slow_disk', ms: 3000 });
  try {
    await cluster.underLoad('a', 'deposit', DEPOSIT, () => headline(/^(?!.*network).*not going through.*Check the slow disks of keeper-0 .*keeper-1 .*keeper-2/));
    await picture('slow disks');
  } finally {
    await cluster.call('faults', undefined, { method: 'DELETE' });
  }
  await cluster.invoke('a', 'deposit', DEPOSIT);
  await until(async () => !/slow disk|no leader/.test(await page.innerText('#findings')) && (await page.locator('.node.up', { hasText: 'keeper' }).count()) === 3);
});

scenario('losing keepers is explained at each step', async () => {
  const errors = errorCount();
  await headline(/ready|going through/);
  for (let account = 0; account < 30; account++) await cluster.invoke(`${account}`, 'deposit', { amuont: 1 });
  await errors.filter({ hasText: /^30$/ }).waitFor();

  cluster.kill('keeper-1');
  await shows('#findings', /keeper-1 is down\. If keeper-0 or keeper-2 fails too, up to (\d+) of \1 shards will stop/);
  await picture('one keeper is down');
  cluster.kill('keeper-2');
  await headline(/Payments are not going through.*no leader.*Start keeper-1 and keeper-2/);

  rmSync(cluster.node('keeper-1').data_dir, { recursive: true });
  cluster.restart('keeper-1');
  await shows('#recovering', /keeper-1 is recovering: waiting for .*keeper-2/);
  assert.equal(await errors.innerText(), '30', 'the count changed when its keepers restarted');
  await picture('a keeper waits');
  cluster.restart('keeper-2');
  await until(async () => (await page.locator('.node.up', { hasText: 'keeper' }).count()) === 3);
});

scenario('a page whose keeper is frozen is out of date within 3 s', async () => {
  // Only the test moves this page's time.
  await page.clock.install({ time: 0 });
  await page.clock.pauseAt(DAY_MS);
  await page.reload();
  await shows('#summary', '8 workers');
  await page.clock.runFor(1000);
  await headline('The cluster is ready');
  process.kill(cluster.node('keeper-0').pid, 'SIGSTOP');
  try {
    await page.clock.runFor(3000);
    assert.equal(await page.locator('main.stale').count(), 1);
    assert.match(await page.innerText('#findings'), /^This page is out of date[^\n]*keeper-0[^\n]*$/);
    await picture('a frozen keeper');
  } finally {
    process.kill(cluster.node('keeper-0').pid, 'SIGCONT');
  }
  await page.clock.resume();
  await page.locator('main:not(.stale)').waitFor();
  await until(async () => (await page.locator('.node.up', { hasText: 'keeper' }).count()) === 3);
});

scenario('the death of the keeper that serves the page is named', async () => {
  cluster.kill('keeper-0');
  await headline(/not known whether.*what keeper-0 said at .* UTC.*Open the dashboard on keeper-1 or keeper-2/);
  await shows('.node.down', 'keeper-0');
  await shows('#sends', 'does not answer');
  assert.equal(await page.locator('.node.up').count(), 0);
  assert.doesNotMatch(await page.innerText('body'), /Failed to fetch/);

  cluster.restart('keeper-0', '--https-certificate', credentials());
  cluster.nodes[0].http = cluster.nodes[0].http.replace('http:', 'https:');
  const probe = await browser.newPage();
  await until(() => probe.goto(`${cluster.nodes[0].http}/healthz`).then((answer) => answer?.ok(), () => false));
  await probe.close();
});

scenario("the page works over TLS with the keeper's own certificate", async () => {
  assert.match(page.url(), /^https:/);
  await lookUp('account/a/b', 'order/17');
  await shows('#found', 'committed as version 1');
  for (const worker of [0, 1, 2, 4, 5, 6]) cluster.kill(`worker-${worker}`);
  await headline(/Payments are not going through.*needs 2 worker machines/);
});

test('workers that all run a build which is not active stop payments', () => {
  const nodes = ['a', 'b'].map((name) => ({ name, machine: name, role: 'worker', state: 'up' }));
  /** @param {number} active */
  const firstLine = (active) => {
    const warnings = [`${active} worker machines are usable, and a retry on a second crew needs 4; others run a build that is not active`];
    const status = /** @type {unknown} */ ({ copies: 2, nodes, warnings, shards: [], recovering: [], effects: {} });
    return diagnose(/** @type {Cluster} */ (status), new Traffic(), {})[0];
  };
  assert.match(firstLine(0).text, /0 run the active build/);
  assert.deepEqual([firstLine(0).level, firstLine(2).level], ['stopped', 'idle']);
});
