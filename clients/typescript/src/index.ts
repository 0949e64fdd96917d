export { Client, type ChangesOptions, type HistoryOptions, type Options } from './client.js';
export * from './errors.js';
export type * from './results.js';
