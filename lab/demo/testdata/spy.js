// Watches a page from underneath, so that a test need not take the page's word for anything.
window.spy = {
  wire: [], // every WebSocket frame, in either direction
  greetings: [], // the first frame of each
  appended: [], // the SHA-256 of every segment given to the decoder
  frames: [], // every picture shown
  errors: [],
  tapped: 0,
};

const base64 = (data) => btoa(Array.from(new Uint8Array(data), (byte) => String.fromCharCode(byte)).join(""));
const hex = (data) => Array.from(new Uint8Array(data), (byte) => byte.toString(16).padStart(2, "0")).join("");

window.WebSocket = class extends WebSocket {
  constructor(url, protocols) {
    super(url, protocols);
    const greeting = protocols[1].replaceAll("-", "+").replaceAll("_", "/");
    spy.greetings.push(btoa(atob(greeting)));
    // A dial that fails, as at an expired certificate, has sent nothing.
    this.addEventListener("open", () => this.note(Uint8Array.from(atob(greeting), (c) => c.charCodeAt(0))));
    this.addEventListener("message", ({ data }) => this.note(data));
  }
  send(data) {
    this.note(data);
    super.send(data);
  }
  note(data) {
    if (spy.wire) spy.wire.push({ host: new URL(this.url).host, frame: base64(data) });
  }
};

const append = SourceBuffer.prototype.appendBuffer;
SourceBuffer.prototype.appendBuffer = function (data) {
  const isSegment = String.fromCharCode(...data.subarray(4, 8)) === "moof";
  if (isSegment && spy.wire) crypto.subtle?.digest("SHA-256", data).then((sum) => spy.appended.push(hex(sum)));
  append.call(this, data);
};

addEventListener("error", (event) => spy.errors.push(event.message));
addEventListener("unhandledrejection", (event) => spy.errors.push(String(event.reason)));
addEventListener("pointerup", (event) => (spy.tapped = event.timeStamp), true);
addEventListener("DOMContentLoaded", () => {
  const video = document.querySelector("video");
  const shown = (_, { expectedDisplayTime: at, height, mediaTime }) => {
    spy.frames.push({ at, height, mediaTime });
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
