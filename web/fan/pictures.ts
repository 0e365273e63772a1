// The replays' small pictures. A whole house wants each at once, so a page asks only for those in view, and for one at a
// time: a second connection would cost its link more than the picture does.
const PATIENCE_MS = 5000;
const TRIES = 3;

export class Pictures {
  private readonly urls = new WeakMap<Element, () => string | undefined>();
  private queue = Promise.resolve();
  private readonly viewport = new IntersectionObserver((entries) => {
    for (const { target, isIntersecting } of entries) {
      if (!isIntersecting) continue;
      this.viewport.unobserve(target);
      this.enqueue(target as HTMLImageElement, TRIES);
    }
  });

  /** `url` is asked at each try, since links come and go. */
  fill(image: HTMLImageElement, url: () => string | undefined): void {
    if (this.urls.has(image)) return;
    this.urls.set(image, url);
    image.crossOrigin = "anonymous"; // or it would not share the connection that asks for the list of feeds
    this.viewport.observe(image);
  }

  private enqueue(image: HTMLImageElement, tries: number): void {
    this.queue = this.queue.then(async () => {
      if (!image.isConnected || (await load(image, this.urls.get(image)!()))) return;
      image.removeAttribute("src");
      if (tries > 1) setTimeout(() => this.enqueue(image, tries - 1), PATIENCE_MS);
    });
  }
}

const load = (image: HTMLImageElement, url: string | undefined) =>
  new Promise<boolean>((settle) => {
    if (!url) return settle(false);
    [image.onload, image.onerror, image.src] = [() => settle(true), () => settle(false), url];
    setTimeout(settle, PATIENCE_MS, false);
  });
