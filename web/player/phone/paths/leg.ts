// One connection to an edge, from its dial on.
import {
  type Cameras,
  type Challenge,
  HANG_UP_AFTER,
  MOST_QUIET,
  Stage,
  type Status,
  type Welcome,
} from "../../generated";
import type { Duration, EdgeID, Granted, Kbps, LinkID } from "../../plan";
import { NO_FEED } from "../feed";
import type { Dialer } from "./dial";

/** Names one connection: the path, by its reach's link, and the edge that it leads to. */
export interface Route {
  link: LinkID;
  edge: EdgeID;
}

export const NO_GRANT: Granted = {
  plan: { epoch: 0, slot: 0 },
  born: 0,
  grant: { rung: 0, base: 0, tight: false, waiting: false, split: [] },
};

const noStatus = (): Status => ({
  type: "status",
  planned: false,
  draining: false,
  overloaded: false,
  resting: false,
  granted: NO_GRANT,
  pathKbps: 0,
  roundTrip: 0,
  slack: 0,
  ceiling: 0,
  liveDelay: 0,
  viewing: 0,
  lacks: false,
  feed: NO_FEED,
  statements: [],
  missing: [],
  placement: undefined,
});

/** What a link has said over the present connection. */
class Connection {
  ladder: Kbps[] = [];
  status = noStatus();
  statusAt: Duration = 0;
  seen = 0;
  stops = false;
  pieceAt: Duration = 0;
  statements: Uint8Array[] = [];
  latest: Uint8Array | undefined = undefined;
  greeted = false;
  cameras: Cameras | undefined = undefined;
  challenge: Challenge | undefined = undefined;
  heard: Duration = 0;
  missedAt: Duration = 0;
  repairedAt: Duration = 0;
  neededAt: Duration = 0;
  leastRoundTrip: Duration = 0;
  high: Kbps = 0;
  highAt: Duration = 0;
  next: Kbps = 0;
  nextAt: Duration = 0;
  outdated = false;
  edgesAsked = 0;
}

export class Leg extends Connection {
  scouts = false;

  constructor(
    public edge: EdgeID,
    public crosses: LinkID,
    public dialer: Dialer,
  ) {
    super();
  }

  get connected(): boolean {
    return this.dialer.stage === Stage.Connected;
  }

  forgetConnection(): void {
    Object.assign(this, new Connection());
  }

  welcome(now: Duration, { ladder, link }: Welcome): void {
    if (ladder.length === 0 || !this.dialer.dialling) return;
    this.dialer.welcomed();
    [this.ladder, this.status.roundTrip, this.crosses] = [ladder, now - this.heard, link];
  }

  hearStatus(now: Duration, m: Status): void {
    const granted = !m.granted.plan.epoch && this.status.placement?.moving ? this.status.granted : m.granted;
    const roundTrip = Math.min(Math.abs(m.roundTrip || this.status.roundTrip), HANG_UP_AFTER);
    this.status = {
      ...m,
      roundTrip: Math.min(roundTrip, MOST_QUIET),
      granted: { ...granted, born: Math.min(granted.born, now) },
      feed: { ...m.feed, endAt: Math.min(m.feed.endAt, now) },
      placement: m.placement && { ...m.placement, born: Math.min(m.placement.born, now) },
    };
    this.dialer.roundTrip = this.leastRoundTrip = Math.min(this.leastRoundTrip || roundTrip, roundTrip);
    this.statusAt = now;
  }
}
