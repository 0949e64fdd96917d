// What calls return. The type of a result or a state is the caller's word, and is not checked.

/** An integer from the cluster: a `number` if that holds it exactly, and otherwise a `bigint`. */
export type Integer = number | bigint;

export interface Committed<Result = unknown> {
  result: Result;
  version: number;
  /** The workers that agreed. */
  copies: string[];
  attempts: number;
  /** Whether a send was still on its way at the timeout. The commit itself is final. */
  sendsPending: boolean;
}

export interface BouncedSend {
  /** Its place among the handler's undelayed sends, from 0. */
  index: number;
  to: string | null;
  handler: string | null;
  reason: string;
}

export interface State<Value = unknown> {
  version: number;
  state: Value;
}
