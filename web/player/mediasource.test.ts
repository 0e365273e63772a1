import assert from "node:assert/strict";
import { test } from "node:test";
import { MediaSourcePlayer } from "./mediasource";

/** Like WebKitGTK's, it is muted in slow motion and at no other rate. */
class Video extends EventTarget {
  muted = false;
  set playbackRate(rate: number) {
    this.muted = rate < 0.8;
  }
}

test("TestBugAChangeOfRateLeavesTheSoundAsTheFanHadIt", () => {
  Object.assign(globalThis, {
    MediaSource: class extends Blob {
      addEventListener() {}
    },
  });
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
