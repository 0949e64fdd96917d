// The features that the example ledger does not use.

import { Declined, HOUR, Key, SECOND, Unavailable, decline, effect, entity, lookup, retry } from '@twinrun/sdk';
import { z } from 'zod';

export const card = entity(
  'card',
  z.object({ held: z.bigint().default(0n), timer: z.string().optional(), payout: z.string().optional(), status: z.string().default('new') }),
  { indexes: { by_status: ['status', 'held'] } },
);
const Amount = z.bigint().positive();

export const add = card.public('add', { input: Amount, result: z.bigint() }, async (cx, amount) => {
  const state = await cx.state();
  if (amount === 13n) decline('unlucky');
  cx.emit(amount);
  return (state.held += amount);
});

export const hold = card.public('hold', { input: z.object({ amount: Amount, until: z.number().optional() }) }, async (cx, { amount, until }) => {
  (await cx.state()).timer = until === undefined ? cx.sendAfter(HOUR, add, amount) : cx.sendAt(new Date(until), add, amount);
});

export const release = card.public('release', { input: z.null() }, async (cx) => cx.cancel((await cx.state()).timer ?? ''));

export const tick = card.public('tick', { input: z.int() }, async (cx, left) => {
  (await cx.state()).held++;
  if (left > 1) cx.sendAfter(SECOND, tick, left - 1);
});

export const later = card.public('later', { input: Key }, (cx, to) => {
  cx.send(to, add, 1n, { after: HOUR });
  cx.send(to, add, 2n, { at: cx.now() + 2 * HOUR });
});

export const whoAmI = card.public('who_am_i', { input: z.null() }, (cx) => [cx.entity, cx.key, cx.idempotencyKey, cx.caller ?? null]);

export const addToEach = card.public('add_to_each', { input: z.record(z.string(), Amount) }, async (cx, amounts) => {
  const ended = await Promise.allSettled(Object.entries(amounts).map(([key, amount]) => cx.call(key, add, amount)));
  return ended.map((it) => (it.status === 'fulfilled' ? it.value + 1n : (it.reason as Declined).reason));
});

const stubborn = card.posting('stubborn', { input: z.null() }, () => decline('no'));
export const postInVain = card.public('post_in_vain', { input: Key }, (cx, to) => cx.post(to, stubborn, null));

const rate = lookup('rates', {
  answer: z.object({ rate: z.bigint() }),
  request: (pair: string) => ({ path: '/rates', segments: [pair], query: { day: 1, unused: undefined }, headers: { Accept: 'a/b' } }),
  interpret: ({ json, headers }) => (json ? json.rate * BigInt(headers['x-scale'] ?? 1) : retry('no rate')),
});

const receipt = lookup('receipts', {
  answer: z.object({ paid: z.boolean(), count: z.number().optional(), note: z.unknown().optional() }),
  request: () => ({ path: '/' }),
  interpret: ({ json }) => json ?? 'no json',
});

export const readReceipt = card.public('read_receipt', { input: z.null() }, (cx) => cx.lookup(receipt, undefined));

export const convert = card.public('convert', { input: z.string() }, async (cx, pair) => {
  try {
    return await cx.timeout(SECOND, cx.lookup(rate, pair));
  } catch (error) {
    if (error instanceof Unavailable) return error.message;
    throw error;
  }
});

const wire = effect('bank', {
  input: z.object({ amount: Amount, id: z.string() }),
  request: ({ amount }) => ({ method: 'PUT', path: '/wires', body: { type: 'text/plain', content: `${amount}` } }),
  judge: ({ status }) => (status === 200 ? 'performed' : status === 429 ? 'try_later' : 'unknown'),
});

const wired = card.outcome('wired', wire, async (cx, { finding, answer }) => {
  (await cx.state()).status = `${finding} ${answer?.text ?? 'with no answer'}`;
});

export const send = card.public('send', { input: Amount }, async (cx, amount) => {
  const id = ((await cx.state()).payout = cx.nextEffectId());
  cx.effect(wire, { amount, id }, wired);
});

export const webhook = card.public('webhook', { input: z.boolean() }, async (cx, performed) => {
  cx.settle((await cx.state()).payout ?? '', performed);
});
