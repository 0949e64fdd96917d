// Shares a limited number of places, such as connections, among the kinds of call.
//
// A call that waits for a slow bank keeps its place for seconds. In order of arrival, such calls would
// take every place, and the quick calls of other handlers would time out behind them. Equal shares
// would starve the slow calls instead. So only a kind that holds few places goes ahead of its turn.

/** Once the places are taken, there are spare ones for each kind that holds only a few. */
const SPARE = 64;
const FEW = 16;

export class Shares {
  readonly #held = new Map<string, number>();
  #taken = 0;

  constructor(private readonly places: number) {}

  /** The kind whose turn it is, with its queue. If there is no room for it, there is none for the others. */
  nextOf<Queue>(queues: Map<string, Queue>, firstArrival: (queue: Queue) => number): [string, Queue] | undefined {
    let found;
    for (const entry of queues) {
      const [held, arrival] = [Math.min(this.#heldBy(entry[0]), FEW), firstArrival(entry[1])];
      if (!found || (held - found.held || arrival - found.arrival) < 0) found = { entry, held, arrival };
    }
    return found?.entry;
  }

  holdsFew(kind: string): boolean {
    return this.#heldBy(kind) < FEW;
  }

  hasRoomFor(kind: string): boolean {
    return this.#taken < this.places + (this.holdsFew(kind) ? SPARE : 0);
  }

  take(kind: string): void {
    this.#taken += 1;
    this.#held.set(kind, this.#heldBy(kind) + 1);
  }

  giveBack(kind: string): void {
    this.#taken -= 1;
    const left = this.#heldBy(kind) - 1;
    if (left > 0) this.#held.set(kind, left);
    else this.#held.delete(kind);
  }

  #heldBy(kind: string): number {
    return this.#held.get(kind) ?? 0;
  }
}
