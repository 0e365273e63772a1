// What follows one tap, as in viewing.go.
import { Kind, LINGER, PIECE_BYTES, Speed } from "../generated";
import type { Header } from "../header";
import { type Position, parseID } from "../media";
import { type Duration, bytesIn, stretch } from "../plan";
import type { Clock } from "./clock";
import { PartBuffer } from "./fetch/buffer";
import type { Paths } from "./paths/set";
import { type Progress, Takes } from "./programme/takes";
import { type Cue, cueUp } from "./seek";

export class Viewing extends PartBuffer {
  ended = false;
  doubted = false;
  landing = false;
  played: Position = 0;
  last?: Header;
  longest = 0;
  outageAt: Duration = 0;
  readonly left = new Map<number, Position>();
  readonly takes: Takes;

  constructor(
    readonly tappedAt: Duration,
    number: number,
    readonly name: string,
    cue: Cue,
    paths: Paths,
  ) {
    super(tappedAt + Math.max(cue.in, 0), cue.speed, number, parseID(name).feed, paths);
    this.takes = new Takes(name);
    cueUp(this, cue);
  }

  progress(now: Duration): Progress {
    const { takes, active, started } = this;
    return {
      takes,
      take: this.feed.take,
      active,
      started,
      played: this.played > 0,
      chosen: this.rewound || this.cued,
      stalled: this.stalled(now),
    };
  }

  get plannedSpeed(): Speed {
    let { speed } = this;
    const room = () =>
      bytesIn(Math.ceil(this.paths.ladder()[0] / 2 ** (speed + 1)), stretch(this.speed, this.usualTime));
    while (this.longest > 0 && speed < Speed.QuarterSpeed && room() >= this.longest + PIECE_BYTES) speed++;
    return speed;
  }

  get goesOn(): boolean {
    const { take, kind, end } = this.feed;
    return (
      this.active &&
      !this.superseded &&
      !this.takes.removed(take) &&
      (kind !== Kind.Replay || this.start(this.segments.length) < end)
    );
  }

  get active(): boolean {
    return this.name !== "" && !this.ended;
  }

  get superseded(): boolean {
    const chosen = (this.cued && (this.rewound || !this.started)) || (this.feed.kind === Kind.Replay && this.started);
    return this.feed.take !== 0 && !chosen && this.takes.supersedes(this.feed.take);
  }

  wantsGrant(c: Clock): boolean {
    return this.active || (this.ended && this.paths.granted(c.now).grant.rung > 0 && !c.reached(this.due + LINGER));
  }

  stalled(now: Duration): Duration {
    return this.active ? Math.max(0, now - this.due) : 0;
  }
}
