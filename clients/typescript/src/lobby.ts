// Where calls wait while many others have yet to get a connection.
//
// A call in a keeper's queue watches that keeper, and joins another queue if it seems silent. With tens
// of thousands of them, that alone takes all of a client's time. A call here does nothing until it is
// let in or its deadline comes. Even so it burdens the garbage collector, so one that would not be
// let in by then is turned away.

import { Shares } from './shares.js';

/** Enough to fill all of a keeper's connections at once. */
const UNSENT_CALLS = 512;
/** No call is turned away while fewer wait, as the cause may be a failover that is about to end. */
const FEW_CALLS = 4096;

export interface Guest {
  readonly kind: string;
  /** When half of its time has gone. */
  readonly staleAt: number;
  sendFirst(): void;
}

/** The calls of one kind that wait. */
class Queue {
  /** Each has its number among the arrivals of all kinds. */
  readonly #waiting = new Map<Guest, number>();
  /** In order of arrival. Those before `#oldest`, and some after it, wait no more. */
  #arrivals: Guest[] = [];
  #oldest = 0;

  get size(): number {
    return this.#waiting.size;
  }

  firstArrival(): number {
    for (let oldest; (oldest = this.#arrivals[this.#oldest]); this.#oldest++) {
      const arrival = this.#waiting.get(oldest);
      if (arrival !== undefined) return arrival;
    }
    return Infinity;
  }

  add(call: Guest, arrival: number): void {
    this.#waiting.set(call, arrival);
    this.#arrivals.push(call);
  }

  delete(call: Guest): void {
    this.#waiting.delete(call);
    if (this.#arrivals.length > 2 * this.size) [this.#arrivals, this.#oldest] = [[...this.#waiting.keys()], 0];
  }

  /** The call whose turn it is, which must then be deleted. */
  next(): Guest | undefined {
    for (let oldest; (oldest = this.#arrivals[this.#oldest]); ) {
      // Under overload, the oldest calls would all be sent too late to be answered.
      const isStale = this.#waiting.has(oldest) && oldest.staleAt < performance.now();
      const call = isStale ? this.#arrivals.pop() : this.#arrivals[this.#oldest++];
      if (call && this.#waiting.has(call)) return call;
    }
    return undefined;
  }
}

export class Lobby {
  readonly #unsent = new Set<Guest>();
  readonly #shares = new Shares(UNSENT_CALLS);
  /** By the kind of call. None is empty. */
  readonly #queues = new Map<string, Queue>();
  #arrivals = 0;
  #isWoken = false;
  /** Since when calls have waited, and how many have been let in. */
  #crowdedAt = 0;
  #letIn = 0;

  /** Whether a new call would wait for longer than this, at the pace so far. */
  isTooSlowFor(kind: string, timeoutMs: number): boolean {
    // A kind with a short queue has the spare places, so the long ones say little of it.
    if ((this.#queues.get(kind)?.size ?? 0) * this.#queues.size < FEW_CALLS) return false;
    const waiting = [...this.#queues.values()].reduce((sum, queue) => sum + queue.size, 0);
    if (waiting < FEW_CALLS || this.#letIn === 0) return false;
    const elapsedMs = performance.now() - this.#crowdedAt;
    return elapsedMs > timeoutMs / 4 && waiting * elapsedMs > this.#letIn * timeoutMs;
  }

  /** Whether the call may go ahead. If not, its `sendFirst` is called when it may. */
  enter(call: Guest): boolean {
    const mayPass = !this.#queues.has(call.kind) && this.#shares.holdsFew(call.kind);
    if ((mayPass || this.#queues.size === 0) && this.#shares.hasRoomFor(call.kind)) {
      this.#unsent.add(call);
      this.#shares.take(call.kind);
      return true;
    }
    if (this.#queues.size === 0) [this.#crowdedAt, this.#letIn] = [performance.now(), 0];
    const queue = this.#queues.get(call.kind) ?? new Queue();
    queue.add(call, this.#arrivals++);
    this.#queues.set(call.kind, queue);
    return false;
  }

  /** The call has a connection, or has ended. */
  leave(call: Guest): void {
    this.#stopWaiting(call);
    if (this.#unsent.delete(call)) this.#shares.giveBack(call.kind);
    if (this.#queues.size === 0 || this.#isWoken) return;
    this.#isWoken = true;
    queueMicrotask(() => this.#letCallsIn());
  }

  #stopWaiting(call: Guest): void {
    const queue = this.#queues.get(call.kind);
    queue?.delete(call);
    if (queue?.size === 0) this.#queues.delete(call.kind);
  }

  #letCallsIn(): void {
    for (let next; (next = this.#shares.nextOf(this.#queues, (queue) => queue.firstArrival())); ) {
      const [kind, queue] = next;
      const call = this.#shares.hasRoomFor(kind) && queue.next();
      if (!call) break;
      this.#stopWaiting(call);
      this.#unsent.add(call);
      this.#shares.take(kind);
      this.#letIn += 1;
      call.sendFirst();
    }
    this.#isWoken = false;
  }
}
