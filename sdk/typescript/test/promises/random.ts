/** Seeded choices. Each task has its own stream, so its choices do not depend on the scheduling of others. */

import { createHash } from "node:crypto";

export class Random {
  private drawCount = 0;
  constructor(private readonly seed: string) {}

  /** Returns an integer that is at least `minimum` and below `limit`. */
  drawInteger(minimum: number, limit: number): number {
    const digest = createHash("sha256").update(`${this.seed}/${this.drawCount++}`).digest();
    return minimum + (digest.readUIntBE(0, 6) % (limit - minimum));
  }

  forkStream(): Random {
    return new Random(`${this.seed}/fork/${this.drawCount++}`);
  }

  drawBoolean(percent: number): boolean {
    return this.drawInteger(0, 100) < percent;
  }

  pickItem<T>(items: readonly T[]): T {
    return items[this.drawInteger(0, items.length)];
  }

  shuffleItems<T>(items: readonly T[]): T[] {
    const remaining = [...items];
    return items.map(() => remaining.splice(this.drawInteger(0, remaining.length), 1)[0]);
  }
}
