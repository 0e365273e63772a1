// Listens to a page's video element, whose picture flashes and whose sound beeps once in 2 s, and notes when each begins by the page's clock.
window.ears = { beeps: [], flashes: [], resumed: [] };
{
  const context = new AudioContext();
  const analyser = new AnalyserNode(context, { fftSize: 8192 });
  context.createMediaElementSource(video).connect(analyser).connect(context.destination);
  const samples = new Float32Array(analyser.fftSize);
  setInterval(() => {
    analyser.getFloatTimeDomainData(samples);
    const onset = samples.findIndex((sample) => Math.abs(sample) > 0.1);
    const { contextTime, performanceTime } = context.getOutputTimestamp();
    const at = performanceTime + 1000 * (context.currentTime - contextTime - (samples.length - onset) / context.sampleRate);
    if (onset > 100 && !(at < ears.beeps.at(-1) + 400)) ears.beeps.push(at);
  }, 20);

  let [lit, source, first] = [true, video.currentSrc, undefined];
  const shown = (_, { expectedDisplayTime: at, mediaTime }) => {
    const [wasLit, fresh] = [lit, source !== video.currentSrc];
    [lit, source] = [spy.pixels(1)[0] > 128, video.currentSrc];
    if (lit && !wasLit && !fresh) ears.flashes.push(at);
    if (fresh) first = mediaTime;
    if (mediaTime > first) (ears.resumed.push(at - spy.tapped), (first = undefined)); // the picture moves, and so the sound plays
    video.requestVideoFrameCallback(shown);
  };
  video.requestVideoFrameCallback(shown);
}

/** How long after its flash the last beep since some time came, in milliseconds. */
ears.lag = (since) => {
  const flash = ears.flashes.findLast((at) => at > since && ears.beeps.at(-1) > at - 250);
  const beep = ears.beeps.find((at) => at > flash - 250);
  return beep < flash + 1000 ? beep - flash : undefined;
};
