// Entity types whose stored shape has changed.

import { entity } from '@twinrun/sdk';
import { z } from 'zod';

const Hold = z.discriminatedUnion('kind', [
  z.object({ kind: z.literal('cash'), amount: z.bigint() }),
  z.object({ kind: z.literal('share'), part: z.tuple([z.number(), z.bigint()]) }),
]);

export const purse = entity('purse', z.object({ cents: z.bigint().default(0n), holds: z.array(Hold).default([]), note: z.string().optional() }), {
  schema: 2,
  carried: ['note'],
  migrate: ({ euros }: { euros: bigint }) => ({ cents: euros * 100n }),
  upgrade: ({ pence, ...rest }: { pence?: bigint }) => ({ ...rest, cents: pence }),
});

const Fill = z.object({ cents: z.bigint(), note: z.string().optional() }).meta({ id: 'Fill' });

export const fill = purse.public(
  'fill',
  { input: Fill, result: z.bigint().max(2n ** 63n - 1n), upgrade: (cents: unknown) => ({ cents }) },
  async (cx, { cents, note }) => {
    const state = await cx.state();
    if (note) state.note = note;
    return (state.cents += cents);
  },
);

export const jar = entity('jar', z.object({ cents: z.bigint().default(0n), rate: z.number().optional() }));

export const shake = jar.public('shake', { input: z.object({ times: z.bigint().default(1n) }) }, async (cx) => (await cx.state()).cents);
