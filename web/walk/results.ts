// The walk's results. Each is offered to the edges in turn until one has judged it, also after a reload.
import { element } from "../fan/dom";
import { forGood } from "../fan/storage";
import type { Link } from "../player/discovery";
import { shown } from "../player/seal";
import type { Figures } from "./trial";

const KEY = "walk-unsent";
const PATIENCE_MS = 5000;
const RETRY_MS = 1000;

export interface Result extends Figures {
  link: number;
  edge: string;
}

interface Answer {
  link: string;
  fault?: string;
  saved?: boolean;
}

export const seconds = (ms?: number) => (ms ? `${(ms / 1000).toFixed(1)} s` : "–");
export const mbit = (kbps?: number) => (kbps ? `${(kbps / 1000).toFixed(1)} Mbit/s` : "–");

export class Results {
  private readonly unsent: Result[] = [];
  private sending = Promise.resolve();
  private readonly names = new Map<number, string>();
  private turn = 0;

  constructor(
    private readonly list: HTMLElement,
    private readonly edges: Link[],
    private readonly ticket: string,
  ) {
    for (const result of JSON.parse(forGood?.getItem(KEY) ?? "[]")) this.add(result);
  }

  /** Is empty until an edge has told it. */
  nameOf(link: number): string {
    if (!this.names.has(link)) {
      this.names.set(link, "");
      void this.ask(link).then(({ link: name }) => this.names.set(link, name), Boolean);
    }
    return this.names.get(link)!;
  }

  add(result: Result): void {
    const figures = `${mbit(result.kbps)}, start-up ${seconds(result.start_ms)}, delay ${seconds(result.behind_ms)}`;
    const item = element("li");
    const show = (title: string, fate: string, className = "") => {
      item.className = className;
      item.replaceChildren(title, element("small", `${figures}. ${fate}`));
    };
    show(this.nameOf(result.link), "Waiting to send it…");
    this.list.prepend(item);
    this.unsent.push(result);
    this.keep();
    this.sending = this.sending.then(async () => {
      try {
        const { link, fault, saved } = await this.ask(result.link, result);
        const fate = saved ? "The console has it." : fault ? "Not saved." : "Not saved: that takes a walker's ticket.";
        show(`${link}: ${fault ?? "passed"}`, fate, fault ? "failed" : "passed");
      } catch (error) {
        show(this.nameOf(result.link), `Not saved: ${(error as Error).message}`, "failed");
      }
      this.unsent.shift();
      this.keep();
    });
  }

  private keep(): void {
    forGood?.setItem(KEY, JSON.stringify(this.unsent));
  }

  /** Fails only if an edge refuses. */
  private async ask(link: number, result?: Result): Promise<Answer> {
    for (;;) {
      const { id, url } = this.edges[this.turn % this.edges.length];
      const signal = AbortSignal.timeout(PATIENCE_MS);
      const [status, text] = await fetch(
        `${url}/v1/walk/${link}${result ? `?ticket=${shown(this.ticket, id)}` : ""}`,
        result ? { signal, method: "POST", body: JSON.stringify(result) } : { signal },
      )
        .then(async (response) => [response.status, await response.text()] as const)
        .catch(() => [0, ""] as const);
      if (status === 200) return JSON.parse(text);
      if (status === 400 || status === 404 || text.startsWith("bad ticket")) throw new Error(text);
      this.turn++;
      await new Promise((wake) => setTimeout(wake, RETRY_MS));
    }
  }
}
