// The replays that the origins hold, and the event: watch, approve, retitle, withdraw, offer again, and start anew.
import { type ListedReplay, type Status, type VenueEvent, type Withdrawal, answerTo, call, whyNotOffered } from "./api";
import { seconds } from "./cuts";
import { count, dateOf, find, link, make, report, say } from "./dom";
import { onListing, refreshListing } from "./listing";

const MOST_ROWS = 50;

const filter = find<HTMLInputElement>("#library [name=filter]");
const output = find("#library output");
const list = find("#library tbody");
/** By full name. A row lasts as long as its replay is shown, so that a button does not change under the pointer. */
let rows = new Map<string, Row>();
let replays: ListedReplay[] = [];
let origins: string[] = [];

/** The line stays on the screen, so it says only what stays true. */
function savedOn(names: string[]): string {
  const absent = origins.filter((name) => !names.includes(name));
  const later = absent.length
    ? ` ${absent.join(" and ")} did not confirm it then: an origin catches up by itself.`
    : "";
  return `Saved on ${names.join(" and ")}.${later}`;
}

async function act(change: string, action: () => Promise<string>) {
  await report(output, change, action);
  await refreshListing();
}

function button(text: string, needs: string, press: () => void): HTMLElement {
  const element = Object.assign(make("button", "", text), { onclick: press });
  element.dataset.needs = needs;
  return element;
}

const pathOf = (fullName: string) => `replays/${encodeURIComponent(fullName)}`;

/** It is fetched whole, so that it can be sought. */
async function preview(fullName: string, title: string) {
  const video = find<HTMLVideoElement>("#preview");
  await report(output, "The preview", async () => {
    const file = await (await answerTo(`api/v1/${pathOf(fullName)}/mp4?lowest`, {})).blob();
    URL.revokeObjectURL(video.src);
    [video.src, video.hidden] = [URL.createObjectURL(file), false];
    video.play().catch(() => {}); // its controls then show that it is paused
    video.scrollIntoView({ block: "nearest" });
    return `This is ${title}.`;
  });
}

class Row {
  private readonly title = make("b");
  private readonly facts = make("small", "dim");
  private readonly offer = button("Offer again", "replay", () => this.offerAgain());
  private readonly approval = button("Approve", "replay", () => this.approve());
  private readonly files = make("small");
  private readonly buttons = [
    button("Retitle", "replay", () => this.retitle()),
    button("Withdraw", "operator", () => this.withdraw()),
  ];
  readonly element = make(
    "tr",
    "",
    make("td", "", this.title, this.facts, this.files),
    make("td", "", this.approval, this.offer, ...this.buttons),
  );

  constructor(private replay: ListedReplay) {}

  show(replay: ListedReplay): Row {
    this.replay = replay;
    const facts = [replay.name, seconds(replay.length_ms), dateOf(replay.created)];
    facts.push(replay.saved_on.length ? `on ${replay.saved_on.join(" and ")}` : "not saved whole");
    if (replay.thin_ms) facts.push(`${seconds(replay.thin_ms)} without its top rungs`);
    const why = whyNotOffered(replay);
    if (why) facts.push(why);
    say(this.title, replay.title || replay.name, why ? "dim" : "");
    say(this.facts, facts.join(" · "));
    this.offer.hidden = !replay.earlier && !replay.held;
    this.approval.hidden = !replay.unapproved;
    this.showFiles([replay.full_name, ...(replay.angles ?? [])]);
    return this;
  }

  private showFiles(fullNames: string[]) {
    if (this.files.childElementCount === 2 * fullNames.length) return;
    this.files.replaceChildren(
      ...fullNames.flatMap((name, i) => {
        const camera = i ? ` ${name.slice(fullNames[0].indexOf("~") + 1, name.indexOf("~"))}` : "";
        const onclick = () => (void preview(name, this.quoted + (camera && ` from${camera}`)), false);
        return [
          Object.assign(link(`Watch${camera}`, "#"), { onclick }),
          Object.assign(link("MP4", `api/v1/${pathOf(name)}/mp4`), { download: "" }),
        ];
      }),
    );
  }

  private get path(): string {
    return pathOf(this.replay.full_name);
  }

  private approve() {
    void act(`The approval of ${this.quoted}`, async () => {
      const approved = await call<ListedReplay>("POST", `${this.path}/approve`);
      return `${this.quoted} is approved. ${savedOn(approved.saved_on)}`;
    });
  }

  private get quoted(): string {
    return `“${this.title.textContent}”`;
  }

  private retitle() {
    const title = prompt(`A new title for ${this.quoted}`, this.replay.title);
    if (title === null) return;
    void act(`The new title of ${this.quoted}`, async () => {
      const edited = await call<ListedReplay>("PATCH", this.path, { title });
      return `It is now called “${edited.title}”. ${savedOn(edited.saved_on)}`;
    });
  }

  private offerAgain() {
    void act(`Offering ${this.quoted} again`, async () => {
      const edited = await call<ListedReplay>("PATCH", this.path, { earlier: false });
      return `Fans are offered ${this.quoted} again. ${savedOn(edited.saved_on)}`;
    });
  }

  private withdraw() {
    if (!confirm(`Withdraw ${this.quoted}? It is deleted for good, with all of its angles.`)) return;
    void act(`The withdrawal of ${this.quoted}`, async () => {
      const withdrawal = await call<Withdrawal>("DELETE", this.path);
      const held = withdrawal.held && `Other takes that may be the same play are held: ${withdrawal.held.join(", ")}.`;
      const done = withdrawal.confirmed
        ? `${this.quoted} is withdrawn.`
        : `${this.quoted} is withdrawn, but that is not yet confirmed: most of the controllers have yet to save it.`;
      return [done, savedOn(withdrawal.saved_on), held, withdrawal.doubt].filter(Boolean).join(" ");
    });
  }
}

function draw() {
  const wanted = filter.value.trim().toLowerCase();
  const found = replays.filter(({ title, full_name }) => `${title} ${full_name}`.toLowerCase().includes(wanted));
  const shown = found.slice(0, MOST_ROWS);
  rows = new Map(shown.map((one) => [one.full_name, (rows.get(one.full_name) ?? new Row(one)).show(one)]));
  const elements = [...rows.values()].map(({ element }) => element);
  if (elements.length !== list.children.length || elements.some((element, i) => element !== list.children[i]))
    list.replaceChildren(...elements);
  const some = found.length > shown.length ? `These are the newest ${MOST_ROWS} of ${count(found.length)}.` : "";
  say(find("#library caption"), found.length ? some : "There is none.");
}

/** The event that the page knows of. A new one names it, so that a repeat of the call starts no second one. */
let eventNumber: number | undefined;

onListing((listing) => {
  const { event, unheard, failure } = listing;
  if (failure || !event) return say(find("#event"), `This list may be old: ${failure}`, "bad");
  eventNumber = Math.max(eventNumber ?? 0, event.number);
  const name = `Event ${event.number}${event.title && `, “${event.title}”,`}`;
  const started = event.started ? `${name} started on ${dateOf(event.started)}.` : "";
  if (unheard) say(find("#event"), `${started} This list may be old: no answer from ${unheard}.`.trim(), "warn");
  else say(find("#event"), started, "");
  replays = listing.replays;
  draw();
});

filter.oninput = draw;
find("#new-event").onclick = () => {
  const title = prompt(
    "Start a new event? This ends the report of the night, and starts the next. Fans' list of replays is emptied, but none is deleted. Its title:",
  );
  if (title === null) return;
  void act("The new event", async () => {
    const event = await call<VenueEvent & { saved_on: string[] }>("POST", "event", { title, after: eventNumber });
    eventNumber = event.number;
    return `Event ${event.number} has started. ${savedOn(event.saved_on)}`;
  });
};

export function followOrigins(status: Status) {
  origins = status.origins.map(({ name }) => name);
}
