// Paying money out through `bank`, at most once. Money stays debited for as long as the bank may have paid it.

import { badRequest, effect } from '@twinrun/sdk';
import { z } from 'zod';

import { Amount, Balance, type Cx, account, change, post, reopen } from './account';

const DESTINATION_BYTES = 256;

const Payout = z.strictObject({ amount: Amount, destination: z.string() });
const Status = z.enum(['paid', 'refused', 'unknown']);
/** The body that `bank` gets. `reference` is the caller's idempotency key. */
const BankPayout = z.object({ account: z.string(), amount: Amount, destination: z.string(), reference: z.string() });

const bankPayout = effect('bank', {
  input: BankPayout,
  answer: BankPayout.partial().extend({ status: Status }),
  request: (payout) => ({ path: '/payouts', json: payout }),
  // The status code and the body must say the same thing. The bank applies its rate limit before it
  // looks at a payout, but a 503 may come from a proxy that has already passed the payout on.
  judge({ status, json }) {
    if (status === 200 && json?.status === 'paid') return 'performed';
    if (status === 402 && json?.status === 'refused') return 'refused';
    return status === 429 && !json ? 'try_later' : 'unknown';
  },
  lookup: (_, key) => ({ path: '/payouts', segments: [key] }),
  // The bank's record must be of this very payout, as a restored cluster can use a key again for another.
  judgeLookup(payout, { status, json }) {
    const isThis = status === 200 && BankPayout.keyof().options.every((field) => json?.[field] === payout[field]);
    if (!isThis || !json || json.status === 'unknown') return 'unknown';
    return json.status === 'paid' ? 'performed' : 'refused';
  },
});

function forBank(cx: Cx, { amount, destination }: z.infer<typeof Payout>) {
  const bytes = new TextEncoder().encode(destination).length;
  if (bytes < 1 || bytes > DESTINATION_BYTES) badRequest(`a destination has 1 to ${DESTINATION_BYTES} bytes`);
  return { account: cx.key, amount, destination, reference: cx.idempotencyKey ?? '' };
}

/** Records what became of a payout that was debited, and refunds it if it did not happen. */
const settled = account.outcome('payout_settled', bankPayout, async (cx, { effect, finding }) => {
  const state = await cx.state();
  if (finding === 'performed') return cx.emit({ amount: 0n, balance: state.balance, payout: 'paid' });
  await reopen(cx);
  cx.emit({ ...change(state, effect.amount), payout: 'refused' });
});

/** Debits a payout whose own debit never committed. The account has been held since, so the money is still there. */
const orphaned = account.repair('payout_orphaned', bankPayout, async (cx, { effect, finding }) => {
  if (finding !== 'refused') await post(cx, -effect.amount);
});

account.public('payout', { input: Payout, result: Balance }, async (cx, input) => {
  const payout = forBank(cx, input);
  const balance = await post(cx, -payout.amount);
  cx.effect(bankPayout, payout, settled);
  return balance;
});

account.public('payout_now', { input: Payout, result: Balance.extend({ outcome: Status }) }, async (cx, input) => {
  const payout = forBank(cx, input);
  const state = await cx.state();
  const debit = change(state, -payout.amount);
  const { finding } = await cx.effectNow(bankPayout, payout, { onLateOutcome: settled, onOrphan: orphaned });
  if (finding === 'refused') change(state, payout.amount);
  else cx.emit(debit);
  return { balance: state.balance, outcome: finding === 'performed' ? ('paid' as const) : finding };
});
