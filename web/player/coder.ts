// The kinds of field in a message, as in internal/core/proto/coder.go. generated.ts puts the messages together from them.

const MAX_COUNT = 2 ** 31 - 1;
const MAX_ZIGZAG = 2 ** 41;
const MAX_DATE_MS = 2 ** 47;
const NANOSECONDS_PER_MS = 1e6;
export const MAC_BYTES = 8;

/** Thrown for bytes that are not a message. */
export class Malformed extends Error {
  constructor() {
    super("malformed message");
  }
}

export class Reader {
  private at = 0;

  constructor(private readonly bytes: Uint8Array) {}

  get left(): number {
    return this.bytes.length - this.at;
  }

  get atFlag(): boolean {
    return this.bytes[this.at] <= 1;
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
}

export interface Codec<T> {
  write(out: number[], value: T): void;
  read(from: Reader): T;
}

export type Value<C> = C extends Codec<infer T> ? T : never;

/** A varint. It writes a number outside 0 to most as the nearest one inside. */
export const upTo = (most: number): Codec<number> => ({
  write(out, n) {
    for (n = Math.min(Math.max(n, 0), most); n >= 128; n = Math.floor(n / 128)) out.push(128 + (n % 128));
    out.push(n);
  },
  read: (from) => from.upTo(most),
});

const converted = <T, Wire>(codec: Codec<Wire>, toWire: (value: T) => Wire, fromWire: (wire: Wire) => T): Codec<T> => ({
  write: (out, value) => codec.write(out, toWire(value)),
  read: (from) => fromWire(codec.read(from)),
});

export const count = upTo(MAX_COUNT);

export const flag = converted<boolean, number>(upTo(1), Number, Boolean);

export const millis = converted(
  upTo(MAX_ZIGZAG),
  (time: number) => {
    const ms = Math.floor(time / NANOSECONDS_PER_MS);
    return ms < 0 ? -2 * ms - 1 : 2 * ms;
  },
  (zigzag) => (zigzag % 2 === 1 ? -(zigzag + 1) / 2 : zigzag / 2) * NANOSECONDS_PER_MS,
);

export const rest: Codec<Uint8Array> = {
  write: (out, bytes) => bytes.forEach((byte) => out.push(byte)),
  read: (from) => from.take(from.left),
};

export const blob = (most: number): Codec<Uint8Array> => ({
  write(out, bytes) {
    upTo(most).write(out, bytes.length);
    rest.write(out, bytes.subarray(0, most));
  },
  read: (from) => from.take(from.upTo(most)),
});

export const text = (most: number) =>
  converted(
    blob(most),
    (text: string): Uint8Array => new TextEncoder().encode(text),
    (bytes) => new TextDecoder().decode(bytes),
  );

const array = <T>(length: number, item: Codec<T>): Codec<T[]> => ({
  write: (out, items) => items.slice(0, length).forEach((value) => item.write(out, value)),
  read: (from) => Array.from({ length }, () => item.read(from)),
});

export const list = <T>(most: number, item: Codec<T>): Codec<T[]> => ({
  write(out, items) {
    upTo(most).write(out, items.length);
    array(most, item).write(out, items);
  },
  read: (from) => array(from.upTo(most), item).read(from),
});

/** A list of numbers, without the zeros at its end. */
export const trimmed = (length: number, most: number) =>
  converted(
    list(length, upTo(most)),
    (numbers: number[]) => numbers.filter((_, i) => numbers.slice(i).some(Boolean)),
    (numbers) => numbers,
  );

/** A message's last field, which begins with a flag. Anything else there, or nothing, means undefined. */
export const trailing = <T>(field: Codec<T>): Codec<T | undefined> => ({
  write(out, value) {
    if (value !== undefined) field.write(out, value);
  },
  read: (from) => (from.atFlag ? field.read(from) : undefined),
});

/** The fields go in the order in which they are listed. */
export function record<T>(fields: { [Name in keyof T]: Codec<T[Name]> }): Codec<T> {
  const names = Object.keys(fields) as (keyof T)[];
  return {
    write: (out, value) => names.forEach((name) => fields[name].write(out, value[name])),
    read: (from) => Object.fromEntries(names.map((name) => [name, fields[name].read(from)])) as T,
  };
}

/** A seal with no date has no code either. */
export const seal: Codec<{ dateMs: number; mac: Uint8Array }> = {
  write(out, { dateMs, mac }) {
    upTo(MAX_DATE_MS).write(out, dateMs);
    if (dateMs > 0) blob(MAC_BYTES).write(out, mac);
  },
  read(from) {
    const dateMs = from.upTo(MAX_DATE_MS);
    return { dateMs, mac: dateMs > 0 ? blob(MAC_BYTES).read(from) : new Uint8Array() };
  },
};

/** The codec of a message's body, whose value also says which message it is. */
export const message = <Type extends string, T>(type: Type, kind: number, body: Codec<T>) => ({
  kind,
  write: (out: number[], value: T & { type: Type }) => body.write(out, value),
  read: (from: Reader) => ({ ...body.read(from), type }),
});

/** With no padding. */
export const toBase64URL = (bytes: Uint8Array) =>
  btoa(String.fromCharCode(...bytes))
    .replaceAll("+", "-")
    .replaceAll("/", "_")
    .replaceAll("=", "");
