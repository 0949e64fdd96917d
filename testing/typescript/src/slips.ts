// Slips that the compiler lets pass, and that must not cost or make money.

import { type Context, decline, effect, entity, lookup } from '@twinrun/sdk';
import { z } from 'zod';

const Pocket = z.object({ amount: z.bigint() });
const EMPTY = { amount: 0n };
const Notes = z.record(z.string(), z.unknown());
const Debts = z.record(z.string(), z.bigint());

export const wallet = entity(
  'wallet',
  z.object({
    balance: z.bigint().default(100n),
    notes: Notes.default({}),
    debts: Debts.default({}),
    slots: z.array(z.bigint()).default([]),
    pockets: z.object({ eur: Pocket, usd: Pocket }).default({ eur: EMPTY, usd: EMPTY }),
    // Stored keys are sorted, so this can hold for a value and not for its text.
    queue: Debts.refine((it) => Object.keys(it)[0] !== 'a' || Object.keys(it).length === 1, 'a is first').default({}),
  }),
);
type Cx = Context<typeof wallet>;
type State = Awaited<ReturnType<Cx['state']>>;

const tariff = entity('tariff', z.object({}), { shared: true });
const risk = lookup('risk', { request: () => ({ path: '/' }), interpret: ({ text }) => text });
const credit = wallet.internal('credit', { input: Notes }, async (cx) => void ((await cx.state()).balance += 10n));
const Memoed = Pocket.extend({ memo: z.string().default('') });
const turnDown = wallet.internal('turn_down', { input: Memoed }, () => decline('closed'));
const refund = wallet.bounce('refund', { input: Pocket }, () => undefined);
const echo = wallet.internal('echo', { input: z.bigint() }, (_, amount) => amount);
const wire = effect('bank', { input: Notes, request: (json) => ({ path: '/', json }), judge: () => 'performed' });
const wired = wallet.outcome('wired', wire, () => undefined);

const paying = (name: string, slip: (cx: Cx, state: State) => unknown) =>
  wallet.public(name, { input: z.null() }, async (cx) => {
    const state = await cx.state();
    state.balance -= 10n;
    await slip(cx, state);
  });

function requesting(name: string, request: object) {
  const of = effect('bank', { input: z.null(), request: () => ({ path: '/', ...request }), judge: () => 'performed' });
  const onOutcome = wallet.outcome(`${name}_done`, of, () => undefined);
  return paying(name, (cx) => cx.effect(of, null, onOutcome));
}

async function refuseAfter(wait: Promise<unknown>): Promise<void> {
  await wait;
  decline('refused');
}

const take = wallet.internal('take', { input: z.boolean() }, async (cx, accepts) => (accepts ? void ((await cx.state()).balance += 10n) : decline('no')));
const takeAll = (cx: Cx, answers: boolean[]) => Promise.all(answers.map((accepts, at) => cx.call(`${cx.key}-${at}`, take, accepts)));

const VAST = { order: 2n ** 70n };
const PROTO = '__proto__' as string;

/** These must fail, and write nothing. */
export const slips = {
  unawaitedShared: paying('unawaited_shared', (cx) => void refuseAfter(cx.shared(tariff, 'eur'))),
  unawaitedLookup: paying('unawaited_lookup', (cx) => void refuseAfter(cx.lookup(risk, undefined))),
  unawaitedSleep: paying('unawaited_sleep', (cx) => void refuseAfter(cx.sleep(1))),
  lostRace: paying('lost_race', (cx) => Promise.race([cx.sleep(1), refuseAfter(cx.sleep(50))])),
  timedOutHelper: paying('timed_out_helper', (cx) => cx.timeout(1, refuseAfter(cx.sleep(50))).catch(() => undefined)),
  caughtFirstDecline: paying('caught_first_decline', (cx) => takeAll(cx, [false, true]).catch(() => undefined)),
  caughtLastDecline: paying('caught_last_decline', (cx) => takeAll(cx, [true, false]).catch(() => undefined)),
  vastInState: paying('vast_in_state', (_, state) => (state.notes = VAST)),
  vastInSend: paying('vast_in_send', (cx) => cx.send('other', credit, VAST)),
  vastInEffect: paying('vast_in_effect', (cx) => cx.effect(wire, VAST, wired)),
  orderOfKeys: paying('order_of_keys', (_, state) => (state.queue = { b: 1n, a: 1n })),
  protoKey: paying('proto_key', (_, state) => (state.debts[PROTO] = 10n)),
  symbolKey: paying('symbol_key', (_, state) => (state.notes = { [Symbol()]: 1 })),
  negativeIndex: paying('negative_index', (_, state) => (state.slots[-1] = 10n)),
  vastIndex: paying('vast_index', (_, state) => (state.slots[2 ** 32] = 10n)),
  bounceLacksADefault: paying('bounce_lacks_a_default', (cx) => cx.send('other', turnDown, { amount: 10n }, { bounce: refund })),
  twoDelays: paying('two_delays', (cx) => cx.send('other', credit, {}, { after: 1000, at: 0 })),
  unknownPart: requesting('unknown_part', { data: { amount: 10 } }),
  undefinedSegment: requesting('undefined_segment', { segments: [undefined] }),
  notANumberInQuery: requesting('not_a_number_in_query', { query: { amount: NaN } }),
  queryOfAClass: requesting('query_of_a_class', { query: new URLSearchParams({ amount: '10' }) }),
  timeZone: paying('time_zone', () => new Date(0).toLocaleDateString('en-CA', { timeZone: 'America/New_York' })),
  currency: paying('currency', () => 10n.toLocaleString(undefined, { style: 'currency', currency: 'EUR' })),
  collation: paying('collation', () => 'a10'.localeCompare('a9', 'en', { numeric: true })),
  misfitResult: wallet.public('misfit_result', { input: z.null(), result: z.bigint().positive() }, async (cx) => ((await cx.state()).balance -= 200n)),
};

export const withNoLocale = wallet.query('with_no_locale', { input: z.null() }, () => [(12).toLocaleString(), 'a'.localeCompare('b')]);
export const noteProto = paying('note_proto', (_, state) => (state.notes.inner = Object.assign({}, { [PROTO]: 1 })));
export const giveUp = paying('give_up', (cx) => cx.timeout(1, cx.sleep(50)).catch(() => undefined));
export const declineAll = paying('decline_all', (cx) => takeAll(cx, [true, false]).catch(() => decline('not all')));
export const echoes = wallet.public('echoes', { input: z.bigint() }, async (cx, amount) => (await cx.call('other', echo, amount)) === amount);
export const owe = wallet.public('owe', { input: Debts }, async (cx, debts) => void ((await cx.state()).debts = debts));
export const balance = wallet.query('balance', { input: z.null(), result: z.object({ balance: z.bigint() }) }, (cx) => cx.state());
export const addEuro = paying('add_euro', (_, state) => (state.pockets.eur.amount += 10n));
