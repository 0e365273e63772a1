// Each tap gives the video element a new source, which blanks it. So its last picture is held over it until it has the next.

export function holdPictures(video: HTMLVideoElement, still: HTMLCanvasElement): void {
  let source = "";
  const hold = () => {
    if (!still.hidden || !video.videoWidth || video.readyState < video.HAVE_CURRENT_DATA) return;
    [still.width, still.height, source] = [video.videoWidth, video.videoHeight, video.src];
    still.getContext("2d")!.drawImage(video, 0, 0);
    still.hidden = false;
  };
  const release = () => {
    if (!video.seeking && video.readyState >= video.HAVE_CURRENT_DATA) still.hidden = true;
  };
  // The picture must be copied before a control acts, and is let go at once if that has left the source alone.
  for (const event of ["click", "change"]) {
    addEventListener(event, hold, true);
    addEventListener(event, () => video.src === source && (still.hidden = true));
  }
  for (const event of ["loadeddata", "seeked", "timeupdate"]) video.addEventListener(event, release);
}
