import { z } from 'zod';

import { isInWorker, keyFault } from './host.js';

export type { Context, EntityType, Frozen, Handler, ReadingContext, SendOptions, StateOf } from './context.js';
export type { Upgrade } from './declarations.js';
export { Declined, Unavailable, badRequest, decline, retry } from './endings.js';
export { type Bounced, type Entity, type EntityOptions, type RustEntity, type Signature, entity, rustEntity } from './entity.js';
export { type Answer, type Effect, type Finding, type Lookup, type Outcome, type Request, effect, lookup } from './services.js';

export const SECOND = 1000;
export const MINUTE = 60 * SECOND;
export const HOUR = 60 * MINUTE;
export const DAY = 24 * HOUR;

/** A valid key of an entity. As a field of an input, it turns a bad key into a bad request. */
export const Key = z
  .string()
  .refine((key) => !isInWorker || keyFault(key) === undefined, { error: (issue) => keyFault(issue.input) })
  .meta({ description: "An entity's key, such as alice", minLength: 1 });
