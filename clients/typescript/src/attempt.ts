// One try of a call at one keeper.

import type { Keeper } from './keeper.js';
import type { Answer, Operation } from './operations.js';

/** An attempt that another keeper, or a later one, may do better at. */
export interface Failure {
  why: string;
  mayHaveRun: boolean;
  leastPauseMs?: number;
  /** The URL leads to no keeper that the client trusts, which no resend will change. */
  isWrongUrl?: boolean;
}

export type Ending = { answer: Answer } | Failure;

export interface Owner {
  /** Whether half of its time has passed. */
  isLate(now: number): boolean;
  /** Gives the milliseconds for which the keeper may hold the request. */
  noteDeparture(attempt: Attempt, now: number): number;
  noteEnding(attempt: Attempt, ending: Ending): void;
}

export class Attempt {
  /** The request that carries it. */
  request?: { noteOver(): void };
  /** Whether it has yet to leave its outbox. */
  isQueued = true;
  waitMs = 0;

  /**
   * @param owner Absent once it has ended or is withdrawn.
   * @param since From when the keeper's silence counts.
   */
  constructor(public owner: Owner | undefined, readonly operation: Operation, readonly keeper: Keeper, public since: number) {}

  depart(now: number): void {
    this.isQueued = false;
    this.waitMs = this.owner?.noteDeparture(this, now) ?? 0;
  }

  end(ending: Ending): void {
    const { owner } = this;
    this.withdraw();
    owner?.noteEnding(this, ending);
  }

  /** Its owner hears no more of it, and if it is not written yet it never is. */
  withdraw(): void {
    if (this.owner) this.request?.noteOver();
    this.owner = undefined;
  }
}
