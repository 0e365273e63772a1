// Watches a page from underneath, so that a test need not take the page's word for anything.
window.spy = {
  wire: [], // every WebSocket frame, in either direction
  greetings: [], // the first frame of each
  hosts: new Set(), // with which a frame has passed
  hangUps: 0, // open sockets that have ended without the page's wish
  appended: [], // all that has been given to the decoder, but for init segments
  fetched: [], // each XMLHttpRequest, with the bitrate that its answer is said to have
  frames: [], // every picture shown
  errors: [],
  tapped: 0,
  clock: false, // whether the pictures are of a clock
};

const base64 = (data) => btoa(Array.from(new Uint8Array(data), (byte) => String.fromCharCode(byte)).join(""));

window.WebSocket = class extends WebSocket {
  constructor(url, protocols) {
    super(url, protocols);
    const greeting = protocols[1].replaceAll("-", "+").replaceAll("_", "/");
    spy.greetings.push(btoa(atob(greeting)));
    // A dial that fails, as at an expired certificate, has sent nothing.
    this.addEventListener("open", () => this.note(Uint8Array.from(atob(greeting), (c) => c.charCodeAt(0))));
    this.addEventListener("message", ({ data }) => this.note(data));
    this.addEventListener("open", () => (this.wanted = true));
    this.addEventListener("close", () => this.wanted && spy.hangUps++);
  }
  close(...why) {
    this.wanted = false;
    super.close(...why);
  }
  send(data) {
    this.note(data);
    super.send(data);
  }
  note(data) {
    const { host } = new URL(this.url);
    spy.hosts.add(host);
    spy.wire?.push({ host, frame: base64(data) });
  }
};

const send = XMLHttpRequest.prototype.send;
XMLHttpRequest.prototype.send = function (body) {
  this.addEventListener("readystatechange", () => {
    if (this.readyState !== this.HEADERS_RECEIVED) return;
    spy.fetched.push({ url: this.responseURL, bitrate: this.getResponseHeader("CMSD-Static") });
  });
  send.call(this, body);
};

const runs = []; // from which time of which source on the decoder adds which offset to the stamps
const append = SourceBuffer.prototype.appendBuffer;
SourceBuffer.prototype.appendBuffer = function (data) {
  let media = data;
  while (["ftyp", "moov"].includes(String.fromCharCode(...media.subarray(4, 8)))) {
    media = media.subarray(new DataView(media.buffer, media.byteOffset).getUint32(0));
  }
  if (media.length > 0 && spy.wire) spy.appended.push(base64(media));
  if (spy.clock) {
    const { buffered, timestampOffset: offset } = this;
    const from = buffered.length > 0 ? buffered.end(buffered.length - 1) : 0;
    runs.push({ source: document.querySelector("video").currentSrc, from, offset });
  }
  append.call(this, data);
};

addEventListener("error", (event) => spy.errors.push(event.message));
addEventListener("unhandledrejection", (event) => spy.errors.push(String(event.reason)));
addEventListener("pointerup", (event) => (spy.tapped = event.timeStamp), true);
addEventListener("DOMContentLoaded", () => {
  const video = document.querySelector("video");
  let source; // that the pictures are now from
  video?.addEventListener("loadedmetadata", () => (source = video.currentSrc));
  const shown = (_, { expectedDisplayTime: at, height, mediaTime, presentedFrames: presented }) => {
    const bits = spy.clock ? spy.pixels(16).filter((_, i) => i % 4 === 0) : [];
    const clock = bits.reduce((time, red, bit) => time + (red > 128) * 2 ** bit, 0);
    const run = runs.findLast((run) => run.source === source && run.from <= mediaTime);
    const stampMs = run && 1000 * (mediaTime - run.offset);
    spy.frames.push({ at, height, mediaTime, source, clock, presented, stampMs });
    video.requestVideoFrameCallback(shown);
  };
  video?.requestVideoFrameCallback(shown);
});

/** The picture on the screen, squeezed into one row of pixels, as red, green, blue and alpha. */
spy.pixels = (width) => {
  const pen = new OffscreenCanvas(width, 1).getContext("2d");
  pen.imageSmoothingEnabled = false;
  pen.drawImage(document.querySelector("video"), 0, 0, width, 1);
  return [...pen.getImageData(0, 0, width, 1).data];
};
