import assert from "node:assert/strict";
import { test } from "node:test";
import { MediaSourcePlayer } from "./mediasource";

Object.assign(globalThis, {
  MediaSource: class extends Blob {
    addEventListener() {}
  },
});

/** Like WebKitGTK's, it is muted in slow motion and at no other rate. */
class Video extends EventTarget {
  muted = false;
  set playbackRate(rate: number) {
    this.muted = rate < 0.8;
  }
}

test("TestAChangeOfRateLeavesTheSoundAsTheFanHadIt", () => {
  for (const muted of [true, false]) {
    const video = Object.assign(new Video(), { muted });
    const player = new MediaSourcePlayer(video as unknown as HTMLVideoElement);
    for (const rate of [0.5, 1]) {
      player.setRate(rate);
      assert.equal(video.muted, muted);
    }
    player.close();
  }
});

// The page takes an element that it finds paused for the fan's wish, and stops for good.
test("TestAChangeOfRatePausesNoElement", () => {
  /** Like WebKitGTK's before the fan's first tap, it pauses when it gains sound, and does not play with it. */
  class Untapped extends EventTarget {
    muted = true;
    paused = false;
    set playbackRate(_: number) {
      [this.muted, this.paused] = [false, true];
    }
    async play() {
      this.paused = !this.muted;
    }
  }
  for (const paused of [false, true]) {
    const video = Object.assign(new Untapped(), { paused });
    const player = new MediaSourcePlayer(video as unknown as HTMLVideoElement);
    player.setRate(1.1);
    assert.equal(video.paused, paused);
    player.close();
  }
});
