// Reads the little that the page needs of MP4's boxes. Origins have checked and signed them.

const numberAt = (box: Uint8Array, at: number) => new DataView(box.buffer, box.byteOffset).getUint32(at);

/** The contents of every box that a path of types leads to. */
function boxes(within: Uint8Array, type: string, ...deeper: string[]): Uint8Array[] {
  const found: Uint8Array[] = [];
  for (let rest = within; rest.length >= 8 && numberAt(rest, 0) >= 8; rest = rest.subarray(numberAt(rest, 0))) {
    if (String.fromCharCode(...rest.subarray(4, 8)) === type) found.push(rest.subarray(8, numberAt(rest, 0)));
  }
  return deeper.length > 0 ? found.flatMap((box) => boxes(box, deeper[0], ...deeper.slice(1))) : found;
}

/** In a track's header and its media's, the field after two dates, which are twice as long in version 1. */
const afterDates = (box: Uint8Array) => numberAt(box, box[0] === 1 ? 20 : 12);

/** The media time of a part's first picture, in milliseconds, if it has one. */
export function firstPictureMs(init: Uint8Array, part: Uint8Array): number | undefined {
  const track = boxes(init, "moov", "trak").find((trak) => boxes(trak, "mdia", "minf", "vmhd").length > 0);
  if (!track) return undefined;
  const [id, scale] = [...boxes(track, "tkhd"), ...boxes(track, "mdia", "mdhd")].map(afterDates);
  const [time] = boxes(part, "moof", "traf")
    .filter((traf) => numberAt(boxes(traf, "tfhd")[0], 4) === id)
    .flatMap((traf) => boxes(traf, "tfdt"));
  return time && (1000 * (time[0] === 1 ? numberAt(time, 4) * 2 ** 32 + numberAt(time, 8) : numberAt(time, 4))) / scale;
}
