// Where calls wait while many others have yet to get a connection.
//
// A call in a keeper's queue watches that keeper, and joins another queue if it seems silent. With tens
// of thousands of them, that alone takes all of a client's time. A call here does nothing until it is
// let in or its deadline comes. Even so it burdens the garbage collector, so one that would not be
// let in by then is turned away.

/** Enough to fill all of a keeper's connections at once. */
const UNSENT_CALLS = 512;
/** No call is turned away while fewer wait, as the cause may be a failover that is about to end. */
const FEW_CALLS = 4096;

export interface Guest {
  /** When half of its time has gone. */
  readonly staleAt: number;
  sendFirst(): void;
}

export class Lobby {
  readonly #unsent = new Set<Guest>();
  readonly #waiting = new Set<Guest>();
  /** In order of arrival. Those before `#oldest`, and some after it, wait no more. */
  #arrivals: Guest[] = [];
  #oldest = 0;
  #isWoken = false;
  /** Since when calls have waited, and how many have been let in. */
  #crowdedAt = 0;
  #letIn = 0;

  /** Whether a new call would wait for longer than this, at the pace so far. */
  isTooSlowFor(timeoutMs: number): boolean {
    if (this.#waiting.size < FEW_CALLS || this.#letIn === 0) return false;
    const elapsedMs = performance.now() - this.#crowdedAt;
    return elapsedMs > timeoutMs / 4 && this.#waiting.size * elapsedMs > this.#letIn * timeoutMs;
  }

  /** Whether the call may go ahead. If not, its `sendFirst` is called when it may. */
  enter(call: Guest): boolean {
    if (this.#waiting.size === 0) {
      if (this.#unsent.size < UNSENT_CALLS) return Boolean(this.#unsent.add(call));
      [this.#crowdedAt, this.#letIn] = [performance.now(), 0];
    }
    this.#waiting.add(call);
    this.#arrivals.push(call);
    return false;
  }

  /** The call has a connection, or has ended. */
  leave(call: Guest): void {
    this.#waiting.delete(call);
    this.#unsent.delete(call);
    if (this.#arrivals.length === 0 || this.#isWoken) return;
    this.#isWoken = true;
    queueMicrotask(() => this.#letCallsIn());
  }

  #letCallsIn(): void {
    for (let oldest; this.#unsent.size < UNSENT_CALLS && (oldest = this.#arrivals[this.#oldest]); ) {
      // Under overload, the oldest calls would all be sent too late to be answered.
      const isStale = this.#waiting.has(oldest) && oldest.staleAt < performance.now();
      const call = isStale ? this.#arrivals.pop() : this.#arrivals[this.#oldest++];
      if (!call || !this.#waiting.delete(call)) continue;
      this.#unsent.add(call);
      this.#letIn += 1;
      call.sendFirst();
    }
    if (this.#arrivals.length > 2 * this.#waiting.size) [this.#arrivals, this.#oldest] = [[...this.#waiting], 0];
    this.#isWoken = false;
  }
}
