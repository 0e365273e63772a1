// The fields of a message, as in internal/core/proto/coder.go.
import { type Duration, MILLISECOND } from "./plan";

const MAX_COUNT = 2 ** 31 - 1;
const MAX_ZIGZAG = 2 ** 41;

/** Thrown for bytes that are not a message. */
export class Malformed extends Error {
  constructor() {
    super("malformed message");
  }
}

export class Writer {
  readonly bytes: number[] = [];

  /** Writes a number outside 0 to most as the nearest one inside. */
  upTo(n: number, most: number): void {
    for (n = Math.min(Math.max(n, 0), most); n >= 128; n = Math.floor(n / 128)) this.bytes.push(128 + (n % 128));
    this.bytes.push(n);
  }

  count(n: number): void {
    this.upTo(n, MAX_COUNT);
  }

  millis(time: Duration): void {
    const ms = Math.floor(time / MILLISECOND);
    this.upTo(ms < 0 ? -2 * ms - 1 : 2 * ms, MAX_ZIGZAG);
  }

  flag(yes: boolean): void {
    this.bytes.push(yes ? 1 : 0);
  }

  text(text: string, most: number): void {
    this.list([...new TextEncoder().encode(text)], most, (byte) => this.bytes.push(byte));
  }

  list<T>(items: T[], most: number, item: (item: T) => void): void {
    this.upTo(items.length, most);
    items.slice(0, most).forEach(item);
  }
}

export class Reader {
  private at = 0;

  constructor(private readonly bytes: Uint8Array) {}

  get left(): number {
    return this.bytes.length - this.at;
  }

  /** The next n bytes, not copied. */
  take(n: number): Uint8Array {
    if (n > this.left) throw new Malformed();
    return this.bytes.subarray(this.at, (this.at += n));
  }

  upTo(most: number): number {
    let n = 0;
    for (let scale = 1; scale < 2 ** 64 && this.left > 0; scale *= 128) {
      const byte = this.bytes[this.at++];
      n += (byte % 128) * scale;
      if (n > most) break;
      if (byte < 128) return n;
    }
    throw new Malformed();
  }

  count(): number {
    return this.upTo(MAX_COUNT);
  }

  millis(): Duration {
    const zigzag = this.upTo(MAX_ZIGZAG);
    return (zigzag % 2 === 1 ? -(zigzag + 1) / 2 : zigzag / 2) * MILLISECOND;
  }

  flag(): boolean {
    return this.upTo(1) === 1;
  }

  blob(most: number): Uint8Array {
    return this.take(this.upTo(most));
  }

  text(most: number): string {
    return new TextDecoder().decode(this.blob(most));
  }

  list<T>(most: number, item: () => T): T[] {
    return Array.from({ length: this.upTo(most) }, item);
  }
}
