export { Client, type CallOptions, type ChangesOptions, type DeleteOptions, type HistoryOptions, type InvokeOptions, type LookupOptions, type Options, type SubmitOptions } from './client.js';
export { LosslessNumber } from 'lossless-json';
export { newKey } from './keys.js';
export type { Invocation } from './operations.js';
export * from './errors.js';
export type * from './results.js';
export type { TypedClient } from './typed.js';
